package stages_test

// These tests are about a node that has no current copy of its head record.

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// unwindOffline is `tessel db unwind`, for a node that is down.
func (n *node) unwindOffline(height uint64) {
	n.t.Helper()
	data, err := offline.Open(offline.Options{FS: n.fs, BlocksDir: "blocks", StateDir: "state", Genesis: network.Genesis})
	if err == nil {
		_, err = data.Unwind(n.t.Context(), height)
		err = errors.Join(err, data.Close())
	}
	if err != nil {
		n.t.Fatal(err)
	}
}

func TestANodeWithNoRecordWaitsForItsOperatorWhileTheChainIsStopped(t *testing.T) {
	for _, lost := range [][]string{{headRecord}, {headRecord, "blocks"}, {headRecord, "state"}} {
		n, tip, _ := stopped(t, 3, 8)
		n.cutPowerAndLose(lost...)
		for range 2 {
			n.mustBoot()
			n.mustNotAnswerBelow(n.world.grow(tip, 1))
			n.announceFinal(tip)
			n.pass(24 * time.Hour)
			n.wantHead(tip)
			n.wantWaiting("tessel db unwind")
			n.fs = n.snapshotOfDisk()
		}
		n.unwindOffline(tip.Header.Height)
		n.mustBoot()
		n.pass(0)
		n.wantHead(tip)
		n.wantStale(true)
	}
}

func TestANodeWithNoRecordNeedsOnlyAProofEvenIfItsBlockComesLate(t *testing.T) {
	for _, staleStart := range []bool{false, true} {
		for delay, stale := range map[time.Duration]bool{0: false, 4 * time.Second: true} {
			n, tip, _ := stopped(t, 3, 8)
			n.config.AllowStaleStart, n.config.MaxHeadAge = staleStart, 3*time.Second
			n.cutPowerAndLose(headRecord, "state/manifest")
			n.mustBoot()
			n.signer.dropsNonces = true
			next := n.world.grow(tip, 1)
			n.pass(delay)
			n.push(next)
			if s := n.Status(); s.Mode != stages.Syncing || !s.HeldByLoss || strings.Contains(s.Reason, "--allow-stale-start") {
				t.Fatalf("it is %s: %s", s.Mode, s.Reason)
			}
			n.prove(next, nil, delay)
			n.wantStale(stale)
			n.pass(5 * time.Second)
			n.push(n.world.grow(next, 1))
			n.wantStale(true)
		}
	}
}

func TestANodeThatHasComeBackWithoutItsRecordSavesThatAtOnce(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.cutPowerAndLose(headRecord)
	n.mustBoot()
	n.pushNew(tip)
	n.wantMode(stages.Live)
	n.cutPower()
	n.wantMode(stages.Live)
}

// olderRecords put back the record of block 2 on the disk of a node that was at block 12, with its state at 8.
var olderRecords = map[string]func(n *node, older *vfs.MemFS){
	"the whole directory":            func(n *node, older *vfs.MemFS) { n.fs = older },
	"the whole directory, damaged":   func(n *node, older *vfs.MemFS) { n.fs = older; n.lose("blocks/FORMAT") },
	"the log is lost":                func(n *node, _ *vfs.MemFS) { n.lose(n.newestLog()) },
	"the log and the state are lost": func(n *node, _ *vfs.MemFS) { n.lose(n.newestLog(), "state") },
	"the blocks are lost":            func(n *node, _ *vfs.MemFS) { n.lose("blocks") },
	"the blocks are as old":          olderBlocksAnd(func(*node, vfs.FS) {}),
	"and have lost their manifest":   olderBlocksAnd(func(n *node, _ vfs.FS) { n.lose("blocks/MANIFEST", "blocks/FORMAT") }),
	"and a log has lost its name":    olderBlocksAnd(func(n *node, _ vfs.FS) { _ = n.fs.Rename(n.newestLog(), "blocks/#12") }),
	"and the state must be emptied":  olderBlocksAnd(func(n *node, _ vfs.FS) { n.lose(n.logsOfState()...) }),
	"and the state can be repaired":  olderBlocksAnd(func(n *node, _ vfs.FS) { n.lose("state/manifest") }),
	"and so is one manifest":         olderBlocksAnd(func(n *node, older vfs.FS) { n.putBack(older, "state/manifest") }),
}

func olderBlocksAnd(harm func(n *node, older vfs.FS)) func(*node, *vfs.MemFS) {
	return func(n *node, older *vfs.MemFS) {
		n.lose("blocks")
		n.putBack(older, "blocks")
		harm(n, older)
	}
}

// withOlderRecord is a node that is down. Every block is dated after its next start.
func withOlderRecord(t *testing.T, harm func(*node, *vfs.MemFS)) (n *node, former *block) {
	w := newWorld()
	n, former = start(t, w, stages.Config{}), w.grow(w.genesis, 12, everyTwoSeconds)
	n.announce(former.at(2))
	older := n.snapshotOfDisk()
	n.announce(former.at(8))
	flush(n)
	n.push(former.after(8)...)
	n.wantHead(former)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(headRecord)
	n.putBack(older, headRecord)
	harm(n, older)
	n.syncDirectories()
	return n, former
}

// misleadUpTo is a liar who shows some old blocks, each at its date and with its certificate,
// then a lighter branch that is new, and then the headers of all the rest.
func (n *node) misleadUpTo(former *block) {
	for _, b := range former.at(5).after(0) {
		n.pass(max(b.sinceEpoch()-n.now.Sub(epoch), 0))
		n.announceFinal(b)
	}
	n.announceNewBlock(former.at(5))
	n.pass(time.Minute)
	n.withheld[former.ref()] = true
	n.announce(former)
	n.pass(time.Hour)
	clear(n.withheld)
}

func TestAnOlderRecordTakesNoAnswerBackEvenIfTheStartIsCutShort(t *testing.T) {
	testmark.Slow(t)
	for name, harm := range olderRecords {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, former := withOlderRecord(t, harm)
			for _, disk := range append([]*vfs.MemFS{first.snapshotOfDisk()}, first.startsCutShort()...) {
				n := newNode(t, first.world, disk, first.config)
				n.damaged = true
				n.mustBoot()
				n.release(former, false)
				n.mustNotAnswerBelow(former)
				n.misleadUpTo(former)
				n.wantHead(n.announceNewBlock(former))
				n.wantStale(false)
			}
		})
	}
}

func TestAnOlderDirectoryThatIsPutBackAndStartedStaleAnswersOnlyAsStale(t *testing.T) {
	for name, harm := range olderRecords {
		t.Run(name, func(t *testing.T) {
			n, former := withOlderRecord(t, harm)
			n.config.AllowStaleStart = true
			n.mustBoot()
			n.mustNotAnswerBelow(former.at(2))
			n.Listen(stages.Listener{Changed: func() {
				if s := n.Status(); s.Mode == stages.Live && !s.Head.Beats(former.Header) {
					n.wantStale(true)
				}
			}})
			if strings.HasPrefix(name, "the whole directory") { // the others may notice, and refuse
				n.wantHead(former.at(2))
				n.wantStale(true)
			}
			n.misleadUpTo(former)
			n.announceNewBlock(former)
			n.wantStale(false)
		})
	}
}

func TestARecordThatTheBlocksShowToBeOlderCountsAsLost(t *testing.T) {
	for name, harm := range map[string]func(n *node, older vfs.FS){
		"the log": func(*node, vfs.FS) {},
		"the index alone": func(n *node, older vfs.FS) {
			newer, pages := n.snapshotOfDisk(), n.filesEndingIn("blocks", ".page")
			n.lose("blocks", "state")
			n.putBack(older, "blocks")
			for _, page := range pages {
				n.putBack(newer, page)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, tip, older := stopped(t, 2, 5)
			n.stop()
			n.cutPowerAndLose(headRecord)
			harm(n, older)
			n.putBackRecord(older)
			const page = "blocks/00000000.page"
			first := n.snapshotOfDisk()
			for _, disk := range append([]*vfs.MemFS{n.snapshotOfDisk()}, n.startsCutShort()...) {
				changed := func(path string) bool { return !maps.Equal(filesIn(t, first, path), filesIn(t, disk, path)) }
				n := newNode(t, n.world, disk, n.config)
				n.damaged = true
				if name == "the index alone" && changed(page) && !slices.ContainsFunc(expand(headRecord), changed) {
					n.mustBoot() // the replay has written the index again, which leaves just an old disk
					n.wantHead(tip.at(2))
					n.wantStale(true)
					continue
				}
				n.wantRefusalsUpTo(tip)
				n.announceFinal(tip)
				n.wantWaiting("lost the record")
				n.pushNew(tip)
				n.wantMode(stages.Live)
			}
		})
	}
}

// The signer has not heard of the certificate, and a liar relays the nonce and hides that.
func TestTheRecordedCertificateBindsAgainstAProof(t *testing.T) {
	for _, lost := range expand(headRecord) {
		n, heavy, _ := stopped(t, 3, 10)
		light := n.world.grow(heavy.at(4), 2, signedAt(-time.Second))
		n.certify(light)
		n.wantHead(light)
		n.cutPowerAndLose("blocks", "state", lost)
		n.config.AllowStaleStart = false
		n.mustBoot()
		next := n.world.grow(heavy, 1)
		n.prove(next, nil, 0)
		for _, b := range next.after(0) {
			n.push(b)
			n.pass(time.Minute)
			if s := n.Status(); s.Mode == stages.Live {
				t.Fatalf("it answers at %s", s.Head.Ref())
			}
		}
		n.wantHead(n.announceNewBlock(light))
		n.wantMode(stages.Live)
	}
}

func TestASignerThatCoversANonceOnALighterBranchDoesNotOverrideTheRecord(t *testing.T) {
	n, former, _ := stopped(t, 3, 10)
	n.certify(former.at(2))
	n.cutPowerAndLose("blocks")
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.prove(n.announceNewBlock(former.at(4)), nil, 0)
	n.wantWaiting("regaining block 10")
	n.announce(former)
	n.wantMode(stages.Live)
}

// This is why no start can always tell an older record: see journal/head-record.md.
func TestAnOlderRecordAndALostLogCanLeaveTheVeryBytesOfAnOldDiskThatLostItsLog(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	log, older := n.newestLog(), n.snapshotOfDisk()
	n.push(n.world.grow(tip, 2, signedAt(-time.Second)).after(8)...)
	if head := n.Status().Head; head.Height != 10 {
		t.Fatal(head)
	}
	n.cutPowerAndLose(headRecord, log)
	n.putBackRecord(older)
	if err := older.Remove(log); err != nil {
		t.Fatal(err)
	}
	if got, want := filesIn(t, n.fs, ""), filesIn(t, older, ""); len(got) < 3 || !maps.Equal(got, want) {
		t.Fatalf("the disks differ:\n%s\n%s", n.fs, older)
	}
}

func TestACopyFromBeforeADeepReorgTakesNoAnswerBack(t *testing.T) {
	w := newWorld()
	w.transactionBytes = 32
	long := w.grow(w.genesis, 100, signedAt(-time.Second))
	rival := w.grow(long.at(20), 2, signedAt(-time.Second), heavier(1000))
	n := start(t, w, stages.Config{WindowHeaders: trunkWindow, UnfinalHeaders: trunkUnfinal, AllowStaleStart: true})
	n.pour(long.after(0))
	flush(n)
	n.moveToACopy() // which may be from before a reorg to the rival
	n.cutPowerAndLose("state/manifest")
	n.withheld[rival.ref()] = true
	n.config.AllowStaleStart = false
	n.mustBoot()
	n.mustNotAnswerBelow(rival)
	n.announce(rival)
	n.announceNewBlock(long)
	n.pass(time.Minute)
	clear(n.withheld)
	n.serve()
	n.wantHead(rival)
	n.announceNewBlock(rival)
	n.wantMode(stages.Live)
}

// The clock is behind in both lives, so no file shows that.
func TestAClockThatIsBehindTakesNoAnswerBackIfOnlyALiarIsHeard(t *testing.T) {
	w := newWorld()
	old := w.grow(w.genesis, 2, signedAt(-time.Second))
	former := w.grow(old, 20, everyTwoSeconds) // by the next start's clock, 6 to 44 s after it
	n := start(t, w, stages.Config{})
	n.announce(old)
	n.push(former.after(2)...)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(headRecord, n.newestLog())
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	for _, b := range former.after(2) {
		n.pass(b.sinceEpoch() - n.now.Sub(epoch))
		n.announceFinal(b)
	}
}

// logsOfState lists all of its files but the manifests.
func (n *node) logsOfState() []string {
	logs := slices.DeleteFunc(n.filesEndingIn("state", ""), func(path string) bool { return strings.Contains(path, "manifest") })
	if len(logs) == 0 {
		n.t.Fatal("the state has no logs")
	}
	return logs
}
