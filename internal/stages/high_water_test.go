package stages_test

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// These tests hold a node that has lost data to take no answer back, even with a stale start.

// headRecord stands for both of its copies, wherever a test harms a path.
const headRecord = "blocks.record?"

func expand(paths ...string) (files []string) {
	for _, path := range paths {
		if copies := blockstore.RecordPaths("blocks"); path == headRecord {
			files = append(files, copies[:]...)
		} else {
			files = append(files, path)
		}
	}
	return files
}

func (n *node) snapshotOfDisk() *vfs.MemFS { return n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}) }

// cutPowerAndLose leaves the node down, and without some files.
func (n *node) cutPowerAndLose(paths ...string) {
	n.t.Helper()
	n.fs, n.damaged = n.snapshotOfDisk(), true
	n.lose(paths...)
}

// lose deletes files for good.
func (n *node) lose(paths ...string) {
	n.t.Helper()
	for _, path := range expand(paths...) {
		if err := n.fs.RemoveAll(path); err != nil {
			n.t.Fatal(err)
		}
	}
	for _, dir := range []string{"", "blocks"} {
		if d, err := n.fs.OpenDir(dir); err == nil {
			_ = errors.Join(d.Sync(), d.Close()) // a disk in memory does not fail
		}
	}
}

func (n *node) newestLog() string {
	names, _ := n.fs.List("blocks")
	return "blocks/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }))
}

// stopped is a live node on a chain that has stopped. Its state is on disk at one height, and
// its head is at another. It also returns the disk as it was at block 2.
func stopped(t *testing.T, state, head uint64) (n *node, tip *block, older *vfs.MemFS) {
	w := newWorld()
	tip = w.grow(w.genesis, int(head), signedAt(-time.Second))
	n = start(t, w, stages.Config{AllowStaleStart: true})
	n.announce(tip.at(2))
	older = n.snapshotOfDisk()
	n.announce(tip.at(state))
	flush(n)
	n.push(tip.after(state)...)
	n.wantHead(tip)
	n.wantMode(stages.Live)
	return n, tip, older
}

// wantRefusalsUpTo has a node start twice, and be given all but the last block of a chain.
func (n *node) wantRefusalsUpTo(tip *block) {
	n.t.Helper()
	n.withheld[tip.ref()] = true
	for range 2 { // the second start finds no new damage
		n.mustBoot()
		n.wantMode(stages.Syncing)
		n.announce(tip.parent)
		n.pass(time.Minute)
		n.wantMode(stages.Syncing)
		n.fs = n.snapshotOfDisk()
	}
	clear(n.withheld)
	n.mustBoot()
}

func (n *node) putBack(older vfs.FS, path string) {
	n.t.Helper()
	for _, path := range expand(path) {
		if _, err := vfs.Clone(older, n.fs, path, path, vfs.CloneSync); err != nil {
			n.t.Fatal(err)
		}
	}
}

// putBackRecord leaves the bytes of an older copy in both files of the head record.
func (n *node) putBackRecord(older vfs.FS) {
	n.t.Helper()
	n.putBack(older, headRecord)
	n.syncDirectories()
}

// moveToACopy leaves the node down, on a copy of its directory. For all it knows that is an older one.
func (n *node) moveToACopy() {
	n.t.Helper()
	original := n.fs
	n.fs = vfs.NewCrashableMem()
	n.putBack(original, "blocks")
	n.putBack(original, "state")
	n.putBackRecord(original)
}

// announceNewBlock signs a block now, and hands it over.
func (n *node) announceNewBlock(parent *block) *block {
	b := n.world.grow(parent, 1, signedAt(n.now.Sub(epoch)+time.Millisecond))
	n.announce(b)
	return b
}

// makeFinal certifies a block that the node has, and gives it a second to save that.
func (n *node) makeFinal(b *block) {
	n.OfferCertificate(b.certificate())
	n.pass(time.Second)
}

// announceFinal gives a node that does not know its former head what it waits for, if the block is new.
func (n *node) announceFinal(b *block) {
	n.announce(b)
	n.makeFinal(b)
}

func TestTheFormerHeadIsKnownExactlyWhateverIsLostInTheBlocksDirectory(t *testing.T) {
	for name, lose := range map[string]func(n *node, older vfs.FS){
		"all of it":                   func(n *node, _ vfs.FS) { n.cutPowerAndLose("blocks") },
		"all of it, and the state":    func(n *node, _ vfs.FS) { n.cutPowerAndLose("blocks", "state") },
		"the newest log and manifest": func(n *node, _ vfs.FS) { n.cutPowerAndLose(n.newestLog(), "blocks/MANIFEST") },
		"all since an older copy": func(n *node, older vfs.FS) {
			n.cutPowerAndLose("blocks")
			n.putBack(older, "blocks")
		},
	} {
		for _, state := range []uint64{3, 8, 20} {
			t.Run(name, func(t *testing.T) {
				n, tip, older := stopped(t, state, 24)
				lose(n, older)
				n.wantRefusalsUpTo(tip)
				n.announce(tip)
				n.wantHead(tip)
				n.wantMode(stages.Live)
			})
		}
	}
}

func TestALossThatAlsoTakesTheRecordOfTheFormerHeadEndsTheStaleStart(t *testing.T) {
	for name, lose := range map[string]func(n *node, older vfs.FS){
		"the newest log": func(n *node, _ vfs.FS) { n.cutPowerAndLose(headRecord, n.newestLog()) },
		"all blocks":     func(n *node, _ vfs.FS) { n.cutPowerAndLose(headRecord, "blocks") },
		"all blocks since an older copy": func(n *node, older vfs.FS) {
			n.cutPowerAndLose(headRecord, "blocks")
			n.putBack(older, "blocks")
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, tip, older := stopped(t, 20, 24)
			lose(n, older)
			n.wantRefusalsUpTo(tip)
			n.announceFinal(n.world.grow(tip, 1, signedAt(time.Second)))
			n.wantMode(stages.Live)
			n.pass(time.Second)
			n.cutPower()
			n.wantMode(stages.Live)
		})
	}
}

func TestARecordThatIsDeletedUnderARunningNodeIsWrittenAgain(t *testing.T) {
	n, tip, _ := stopped(t, 20, 24)
	n.lose(headRecord)
	tip = n.world.grow(tip, 1, signedAt(-time.Second))
	n.push(tip)
	n.cutPowerAndLose(n.newestLog())
	n.wantRefusalsUpTo(tip)
	n.announce(tip)
	n.wantMode(stages.Live)
}

func TestAPowerCutInTheStartThatFindsALossKeepsTheFormerHead(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.cutPowerAndLose(n.newestLog())
	disk := n.fs.(*vfs.MemFS)
	var cuts []*vfs.MemFS
	n.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	n.mustBoot()
	for _, n.fs = range cuts {
		n.wantRefusalsUpTo(tip)
		n.announce(tip)
		n.wantMode(stages.Live)
	}
}

func TestALostLogBringsBackNoBranchThatFinalityHadRuledOut(t *testing.T) {
	n, heavy, _ := stopped(t, 10, 10)
	n.stop()
	n.mustBoot()
	light := n.world.grow(heavy.at(4), 2, signedAt(-time.Second))
	n.certify(light)
	n.wantHead(light)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(n.newestLog())
	n.mustBoot()
	n.announce(heavy)
	n.wantHead(light)
	n.wantMode(stages.Live)
}

func TestALostLogTakesBackNeitherFinalityNorAHalt(t *testing.T) {
	n, tip, _ := stopped(t, 10, 10)
	n.stop()
	n.mustBoot()
	n.certify(tip.at(8))
	n.cutPowerAndLose(n.newestLog())
	n.mustBoot()
	n.pass(time.Second)
	if final := n.Status().Finalized; final.Height != 8 {
		t.Errorf("block %s is final", final.Ref())
	}
	n.certify(tip.at(8))
	n.certify(n.world.grow(tip.at(7), 1))
	n.wantMode(stages.Halted)
	n.cutPowerAndLose(n.newestLog())
	n.mustBoot()
	n.wantMode(stages.Halted)
}

// The state on disk is on a long branch that has lost to a short one, and finality has deleted its blocks.
func TestAStateOnADiscardedBranchIsNotTakenForALoss(t *testing.T) {
	n, long, _ := stopped(t, 30, 30)
	before := n.snapshotOfDisk()
	short := n.world.grow(long.at(4), 2, signedAt(-time.Second), heavier(1000))
	n.announce(short)
	n.certify(short)
	n.push(n.world.grow(short, 1, signedAt(-time.Second)))
	n.cutPowerAndLose("state")
	n.putBack(before, "state") // as if it had not reached the disk since
	n.mustBoot()
	n.wantMode(stages.Live)
}

// syncDirectories has a later power cut keep what has been lost or put back.
func (n *node) syncDirectories() {
	for _, dir := range []string{"", "blocks", "state"} {
		if d, err := n.fs.OpenDir(dir); err == nil {
			_, _ = d.Sync(), d.Close() // a disk in memory does not fail
		}
	}
}

func (n *node) filesEndingIn(dir, suffix string) (paths []string) {
	names, _ := n.fs.List(dir)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, dir+"/"+name)
		}
	}
	return paths
}

// filesIn has the contents of every file below a path.
func filesIn(t *testing.T, fs vfs.FS, path string) map[string]string {
	files := map[string]string{}
	if names, err := fs.List(path); err == nil {
		for _, name := range names {
			maps.Copy(files, filesIn(t, fs, fs.PathJoin(path, name)))
		}
		return files
	}
	f, err := fs.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		t.Fatal(err)
	}
	files[path] = string(data)
	return files
}

// mustNotAnswerBelow fails as soon as the node, as it now runs, is live at a worse block.
func (n *node) mustNotAnswerBelow(former *block) {
	check := func() {
		if status := n.Status(); status.Mode == stages.Live && former.Header.Beats(status.Head) {
			n.t.Fatalf("it is live at %s, and had answered at %s", status.Head.Ref(), former.ref())
		}
	}
	check()
	n.Listen(stages.Listener{Changed: check})
}

// cutsAtEverySync has the node's next start gather what a power cut would leave at each fsync.
func (n *node) cutsAtEverySync() *[]*vfs.MemFS {
	disk, cuts := n.fs.(*vfs.MemFS), new([]*vfs.MemFS)
	n.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			*cuts = append(*cuts, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	return cuts
}

func TestAfterAnyOneLossAStaleStartAnswersOnceItHasRegainedItsHead(t *testing.T) {
	for name, lose := range map[string]func(n *node, tip *block, older vfs.FS){
		"one copy of the record": func(n *node, _ *block, _ vfs.FS) { n.cutPowerAndLose(expand(headRecord)[0]) },
		"one copy of the record since an older copy": func(n *node, _ *block, older vfs.FS) {
			n.cutPowerAndLose(expand(headRecord)[0])
			n.putBack(older, expand(headRecord)[0])
		},
		"a file of the store":         func(n *node, _ *block, _ vfs.FS) { n.cutPowerAndLose("blocks/FORMAT") },
		"a file of the state":         func(n *node, _ *block, _ vfs.FS) { n.cutPowerAndLose("state/manifest") },
		"both manifests of the state": func(n *node, _ *block, _ vfs.FS) { n.cutPowerAndLose("state/manifest", "state/manifest.spare") },
		"every copy of its manifest": func(n *node, _ *block, _ vfs.FS) {
			n.cutPowerAndLose("state/manifest", "state/manifest.spare")
			n.removeAll(".pages", ".mirror")
		},
		"what only a replay reads of the state": func(n *node, tip *block, _ vfs.FS) {
			n.cutPowerAndLose()
			for _, value := range tip.at(3).state {
				n.spoil("state", value)
			}
		},
		"a header": func(n *node, tip *block, _ vfs.FS) {
			n.stop()
			n.spoil("blocks", tip.at(6).Header.Encode())
		},
		"a block to replay": func(n *node, tip *block, _ vfs.FS) {
			n.stop()
			n.lose("state")
			n.spoil("blocks", tip.at(6).Diff.Bytes())
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, copied := range []bool{false, true} {
				n, tip, older := stopped(t, 3, 8)
				lose(n, tip, older)
				if copied {
					original := n.fs
					n.fs = vfs.NewCrashableMem()
					n.putBack(original, "")
				}
				n.mustBoot()
				n.mustNotAnswerBelow(tip)
				n.announce(tip)
				n.wantStale(true)
			}
		})
	}
}

func TestNoPowerCutHasASoundDiskTakenForADamagedOne(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip, _ := stopped(t, 3, 4)
	n.fs = n.snapshotOfDisk()
	cuts := n.cutsAtEverySync()
	n.mustBoot()
	tip = n.world.grow(tip, 8, signedAt(-time.Second))
	n.push(tip.after(4)...)
	flush(n)
	n.certify(n.world.grow(tip.at(6), 2, signedAt(-2*time.Second)))
	n.stop()
	for _, disk := range *cuts {
		first := newNode(t, n.world, disk, n.config)
		again := first.cutsAtEverySync()
		first.mustBoot()
		for _, disk := range *again {
			second := newNode(t, n.world, disk, n.config)
			second.mustBoot()
			if second.Status().HeldByLoss || second.Status().Counters.Damaged > 0 {
				t.Fatalf("a sound disk is taken for a damaged one: %s", second.Status().Reason)
			}
		}
	}
}

// No block comes after the state has been fetched, so none carries the record of the head.
func TestANodeThatHasFetchedItsStateRecordsItsHeadBeforeItAnswers(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30, signedAt(-time.Second))
	n := start(t, w, stages.Config{Checkpoint: tip.at(20).ref(), AllowStaleStart: true})
	n.certify(tip.at(22))
	n.announce(tip)
	n.sync(source(t, w, tip), tip, 20*time.Second)
	n.wantHead(tip)
	n.wantMode(stages.Live)
	n.cutPowerAndLose()
	n.spoil("blocks", tip.Header.Encode())
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.pass(time.Minute)
	n.announce(tip)
	n.wantMode(stages.Live)
}

func TestAnOlderRecordFromAFormerStoreDoesNotLowerTheManifestsTip(t *testing.T) {
	n, tip, older := stopped(t, 3, 8)
	n.cutPowerAndLose("blocks")
	n.mustBoot()
	n.announce(tip)
	n.stop()
	n.cutPowerAndLose(headRecord, "state", n.newestLog())
	n.putBack(older, headRecord)
	n.wantRefusalsUpTo(tip)
	n.announceNewBlock(tip)
	n.wantMode(stages.Live)
}

func TestAnOlderRecordFromAFormerStoreDoesNotEndAWaitForANewBlock(t *testing.T) {
	n, tip, older := stopped(t, 20, 24)
	n.cutPowerAndLose(headRecord, "blocks")
	n.mustBoot()
	n.pass(time.Second)
	n.cutPowerAndLose(headRecord, "state")
	n.putBack(older, headRecord)
	n.wantRefusalsUpTo(tip)
	n.announceNewBlock(tip)
	n.wantMode(stages.Live)
}

// The checkpoint takes the head back to block 19, while the state on disk stays at 60.
func TestASoundCopyOfANodeThatHaltedOnAMistypedCheckpointHasLostNothing(t *testing.T) {
	n, tip, _ := stopped(t, 60, 60)
	n.damaged = true // the checkpoint may take the head back
	n.config.Checkpoint = chain.Ref{Height: 20, Hash: chain.Hash{1}}
	n.cutPower()
	n.OfferCertificate(tip.at(30).certificate())
	for n.Status().Mode != stages.Halted && n.step() {
	}
	n.wantMode(stages.Halted)
	n.config.Checkpoint = chain.Ref{}
	n.moveToACopy()
	n.mustBoot()
	n.announce(tip)
	n.pass(time.Minute)
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

// A start that finds a loss also removes what showed it. These tests cut such starts short, and repeat them.

// startsCutShort starts the node, and returns what a power cut or a kill would have left at each fsync.
func (n *node) startsCutShort() (cuts []*vfs.MemFS) {
	n.syncDirectories()
	disk := n.fs.(*vfs.MemFS)
	n.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			killed := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(killed))
		}
		return nil
	}))
	n.mustBoot()
	n.pass(time.Second)
	return cuts
}

func TestAStartThatIsCutShortDoesNotLoseTheRecordOfTheFormerHead(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"blocks/FORMAT", "state/manifest", "state/manifest.spare"} {
		n, tip, _ := stopped(t, 3, 8)
		n.cutPowerAndLose(lost)
		for i, disk := range n.startsCutShort() {
			n.fs = disk
			n.mustBoot()
			n.wantHead(tip)
			if n.store.Progress().HighWater.Unknown {
				t.Errorf("without %s, and after cut %d, it says: %s", lost, i, n.Status().Reason)
			}
		}
	}
}

func TestARestartDoesNotForgetThatARetiredKeyTookTheTip(t *testing.T) {
	n, head, _ := stopped(t, 3, 3)
	n.stop()
	n.mustBoot() // which begins a new log
	head = n.world.grow(head, 5, signedAt(-time.Second))
	n.push(head.after(3)...)
	n.wantHead(head)
	n.cutPowerAndLose(n.newestLog())
	n.rotateAt(8)
	for range 3 {
		n.mustBoot()
		n.mustNotAnswerBelow(head.parent)
		n.pass(time.Minute)
		n.fs = n.snapshotOfDisk()
	}
}

func TestATipThatANewRuleRefusesLeavesItsAncestorsAsAFloor(t *testing.T) {
	for name, lose := range map[string]func(n *node, head *block){
		"a payload":      func(n *node, head *block) { n.spoil("blocks", head.at(6).Diff.Bytes()) },
		"a header":       func(n *node, head *block) { n.spoil("blocks", head.at(6).Header.Encode()) },
		"its parent":     func(n *node, head *block) { n.spoil("blocks", head.at(7).Header.Encode()) },
		"the newest log": func(n *node, _ *block) { n.lose(n.newestLog()) },
	} {
		t.Run(name, func(t *testing.T) {
			n, head, _ := stopped(t, 3, 8)
			n.cutPowerAndLose()
			lose(n, head)
			n.config.Rule, n.config.RuleName = notAtHeight(8), "new"
			n.withheld[head.at(6).ref()], n.withheld[head.at(7).ref()] = true, true
			for range 3 {
				n.mustBoot()
				n.mustNotAnswerBelow(head.parent)
				n.announce(head.at(5))
				_, _ = n.OfferBlock(head.Block) // the rule may refuse it at once
				n.pass(time.Minute)
				n.fs = n.snapshotOfDisk()
			}
			clear(n.withheld)
			n.announce(head.parent)
			n.config.Rule, n.config.RuleName = anyBlock{}, "mended"
			n.mustBoot()
			n.pass(time.Second)
			n.makeFinal(n.announceNewBlock(head))
			n.wantMode(stages.Live)
		})
	}
}

func TestAStateOnALongerBranchThatHasLostDoesNotLoseAProvenTip(t *testing.T) {
	n, old, _ := stopped(t, 18, 18)
	first := n.newestLog()
	n.stop()
	n.mustBoot()
	final := n.world.grow(old.at(12), 3, signedAt(-2*time.Second), heavier(100))
	n.announce(final)
	n.pass(time.Second)
	n.wantHead(final)
	n.cutPowerAndLose(first)
	n.mustBoot()
	n.mustNotAnswerBelow(final)
	n.announce(final)
	n.pass(time.Minute)
	n.wantMode(stages.Live)
}

func TestANodeThatHasLostAllButOneCopyOfItsRecordRegainsItsHead(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.cutPowerAndLose("blocks", expand(headRecord)[1], "state")
	n.wantRefusalsUpTo(tip)
	n.announce(tip)
	n.wantMode(stages.Live)
}

// The state stays on the first branch throughout, and a restart comes between the reorgs and the loss.
func TestAStateOnABranchThatWasLeftTwoReorgsAgoDoesNotLoseAProvenTip(t *testing.T) {
	n, old, _ := stopped(t, 18, 18)
	first := n.newestLog()
	n.stop()
	state := n.snapshotOfDisk()
	n.mustBoot()
	n.announce(n.world.grow(old.at(16), 2, signedAt(-2*time.Second), heavier(10)))
	final := n.world.grow(old.at(12), 3, signedAt(-3*time.Second), heavier(100))
	n.announce(final)
	n.pass(time.Second)
	n.cutPower()
	final = n.world.grow(final, 1, signedAt(-time.Second))
	n.announce(final)
	n.wantHead(final)
	n.cutPowerAndLose(first, "state")
	n.putBack(state, "state")
	n.mustBoot()
	n.mustNotAnswerBelow(final)
	n.announce(final)
	n.pass(time.Minute)
	n.wantMode(stages.Live)
}

// These tests are about copies of a directory, and about a high-water mark whose block is ruled out.

func TestACopyInWhichNothingIsLostIsAnOldDiskAndBecomesTheNodesOwn(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.moveToACopy()
	n.mustBoot()
	n.pass(0)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(n.newestLog(), "state")
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.announce(tip)
	n.wantMode(stages.Live)
}

func TestLosingOneCopyOfTheRecordHoldsNoStartBack(t *testing.T) {
	for _, path := range expand(headRecord) {
		n, _, _ := stopped(t, 3, 8)
		n.cutPowerAndLose(path)
		n.mustBoot()
		n.pass(0)
		n.wantMode(stages.Live)
	}
}

// A pending block is recorded before its root is checked, so it can be a block that never was the head.
func TestATipOnAnotherBranchThatIsRuledOutDoesNotTakeTheFloorWithIt(t *testing.T) {
	for name, ruleOut := range map[string]func(n *node, head, rival *block){
		"it is invalid":        func(n *node, _, rival *block) { n.announce(rival) },
		"finality excludes it": func(n *node, head, _ *block) { n.certify(head.at(6)) },
	} {
		t.Run(name, func(t *testing.T) {
			n, head, _ := stopped(t, 3, 8)
			rival := n.world.grow(head.at(4), 1, signedAt(-time.Second), heavier(100), wrongRoot)
			if _, err := n.OfferBlock(rival.Block); err != nil {
				t.Fatal(err)
			}
			for n.store.Progress().HighWater.Best().Ref() != rival.ref() {
				if !n.step() {
					t.Fatal("the rival was never the Tip")
				}
			}
			n.wantHead(head)
			n.cutPowerAndLose(n.newestLog())
			n.withheld[head.ref()] = true
			for range 2 {
				n.mustBoot()
				n.mustNotAnswerBelow(head)
				ruleOut(n, head, rival)
				n.announce(head.parent)
				n.pass(time.Minute)
				n.wantHead(head.parent)
				n.fs = n.snapshotOfDisk()
			}
			clear(n.withheld)
			n.makeFinal(n.announceNewBlock(head))
			n.wantMode(stages.Live)
		})
	}
}

func TestACopyIsTheNodesOwnFromItsFirstAnswer(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.moveToACopy()
	n.mustBoot()
	for n.Status().Mode != stages.Live {
		if !n.step() {
			t.Fatal(n.Status().Reason)
		}
	}
	n.cutPowerAndLose("state/manifest")
	n.mustBoot()
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

func TestATipThatFinalityRulesOutLeavesItsFinalAncestorsAsAFloor(t *testing.T) {
	n, head, _ := stopped(t, 3, 8)
	final := n.world.grow(head.parent, 2, signedAt(-2*time.Second))
	n.cutPowerAndLose()
	n.spoil("blocks", head.at(6).Diff.Bytes())
	n.withheld[head.at(6).ref()] = true
	for range 2 {
		n.mustBoot()
		n.mustNotAnswerBelow(head.parent)
		n.certify(final)
		n.announce(final)
		n.pass(time.Minute)
		n.fs = n.snapshotOfDisk()
	}
	clear(n.withheld)
	n.announce(final)
	n.wantMode(stages.Live)
}

// rotateAt has the next start take another key for some heights, and the first again from a later one, if any.
func (n *node) rotateAt(heights ...uint64) {
	n.config.Genesis = refchain.NewNetwork(1).Genesis
	for i, height := range heights {
		key := refchain.NewNetwork(uint64(2 - i%2)).Genesis.Sequencers[0].PublicKey
		n.config.Genesis.Sequencers = append(n.config.Genesis.Sequencers, chain.Sequencer{FromHeight: height, PublicKey: key})
	}
	n.damaged = true // a rotation may lower the head
}

func TestATipWhoseKeyIsRetiredLeavesADamagedNodeWaiting(t *testing.T) {
	n, head, _ := stopped(t, 3, 8)
	n.cutPowerAndLose(n.newestLog(), "state")
	n.rotateAt(8)
	for range 2 {
		n.mustBoot()
		n.mustNotAnswerBelow(head.parent)
		n.announce(head.at(6))
		n.pass(time.Minute)
		n.fs = n.snapshotOfDisk()
	}
}

func TestATipAboveARetiredBlockHoldsNoSoundNodeBack(t *testing.T) {
	n, head, _ := stopped(t, 3, 8)
	n.stop()
	n.rotateAt(5, 7)
	n.mustBoot()
	n.pass(time.Second)
	n.wantHead(head.at(4))
	n.wantMode(stages.Live)
}

func TestAStateAboveARetiredBlockIsNoLossInACopy(t *testing.T) {
	n, head, _ := stopped(t, 3, 30)
	flush(n)
	n.stop()
	n.moveToACopy()
	n.rotateAt(5, 7)
	n.mustBoot()
	n.pass(time.Second)
	n.wantHead(head.at(4))
	n.wantMode(stages.Live)
}

func TestAKillWhileAReorgIsLinkedIsNotTakenForALoss(t *testing.T) {
	n, old, _ := stopped(t, 50, 50)
	n.certify(old.at(10))
	flush(n)
	final := n.world.grow(old.at(10), 50, signedAt(-2*time.Second))
	n.firstHeader, n.firstBlock = 29, 100
	n.certify(final)
	n.pass(time.Second)
	n.cutPower()
	n.firstHeader, n.firstBlock = 0, 0
	n.announce(final)
	n.pass(time.Minute)
	n.wantHead(final)
	n.wantMode(stages.Live)
}

func TestAPowerCutWhileARetiredKeyDropsALongBranchIsNotTakenForALoss(t *testing.T) {
	n, _, _ := stopped(t, 30, 30)
	n.stop()
	rotated := refchain.NewNetwork(1).Genesis
	next := chain.Sequencer{FromHeight: 5, PublicKey: refchain.NewNetwork(2).Genesis.Sequencers[0].PublicKey}
	rotated.Sequencers = append(rotated.Sequencers, next)
	n.config.Genesis = rotated
	n.damaged = true // a rotation may lower the head
	cuts := n.cutsAtEverySync()
	n.mustBoot()
	n.pass(time.Minute)
	n.wantMode(stages.Live)
	for _, n.fs = range *cuts {
		n.mustBoot()
		n.pass(time.Minute)
		n.wantMode(stages.Live)
	}
}

// No peer has the branch that lost, so the node cannot see that the certificate excludes it.
func TestAProofOverridesARecordedHeadThatFinalityMayHaveRuledOut(t *testing.T) {
	n, former, _ := stopped(t, 3, 20)
	n.cutPowerAndLose("blocks")
	n.mustBoot()
	light := n.world.grow(former.at(4), 2, signedAt(-time.Second))
	n.certify(light)
	n.wantWaiting("regaining block 20")
	n.announceNewBlock(light)
	n.wantStale(false)
	n.cutPower()
	n.wantStale(true)
}

func TestAfterALossANodeAnswersOnlyOnceItsFinalizedBlockIsBack(t *testing.T) {
	n, former, _ := stopped(t, 3, 8)
	older := n.snapshotOfDisk()
	n.certify(former.at(6))
	n.cutPowerAndLose("blocks")
	n.putBack(older, "blocks")
	n.mustBoot()
	check := func() {
		if s := n.Status(); s.Mode == stages.Live && s.Finalized.Height < 6 {
			t.Fatalf("it is live with block %d finalized", s.Finalized.Height)
		}
	}
	check()
	n.Listen(stages.Listener{Changed: check})
	n.pass(time.Second)
	n.wantMode(stages.Live)
}

// A certificate rules out a long branch, and the power fails before the state has left it on disk.
func TestAStateOnABranchThatACertificateRuledOutIsNotTakenForALoss(t *testing.T) {
	n, long, _ := stopped(t, 30, 30)
	short := n.world.grow(long.at(4), 2, signedAt(-time.Second), heavier(1000))
	n.OfferCertificate(short.certificate())
	for n.store.Progress().Certificate == nil && n.step() {
	}
	n.cutPower()
	n.announce(short)
	n.pass(time.Minute)
	n.wantHead(short)
	n.wantMode(stages.Live)
}

func TestAPowerCutWhileANewRuleDropsALongBranchIsNotTakenForALoss(t *testing.T) {
	n, _, _ := stopped(t, 30, 30)
	n.stop()
	n.config.Rule, n.config.RuleName = notAtHeight(5), "new"
	n.damaged = true // a new rule may lower the head
	disk := n.fs.(*vfs.MemFS)
	var cuts []*vfs.MemFS
	n.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	n.mustBoot()
	n.pass(time.Minute)
	n.wantMode(stages.Live)
	for _, n.fs = range cuts {
		n.mustBoot()
		n.pass(time.Minute)
		n.wantMode(stages.Live)
	}
}
