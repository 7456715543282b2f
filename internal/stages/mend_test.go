package stages_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func (n *node) flip(path string, at func(size int) int) {
	data, err := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
	if err != nil {
		n.t.Fatal(err)
	}
	data[at(len(data))] ^= 1
	n.damaged = true
}

func (n *node) remove(path string) {
	if err := n.fs.Remove(path); err != nil {
		n.t.Fatal(err)
	}
	n.damaged = true
}

// removeAll deletes the state's files of some kinds.
func (n *node) removeAll(suffixes ...string) {
	for _, suffix := range suffixes {
		for _, path := range repairBugFiles(n, "state", suffix) {
			n.remove(path)
		}
	}
}

func TestALostOrDamagedManifestIsReportedAndCostsNothing(t *testing.T) {
	t.Parallel()
	n, _, tip := pruned(t, 30)
	for name, harm := range map[string]func(path string){
		"lost":     n.remove,
		"header":   func(path string) { n.flip(path, func(int) int { return 30 }) },
		"checksum": func(path string) { n.flip(path, func(size int) int { return size - 1 }) },
	} {
		for _, path := range []string{"state/manifest", "state/manifest.spare"} {
			n.stop()
			harm(path)
			var log bytes.Buffer
			d, err := storage.OpenState(statedb.Options{FS: n.fs, Dir: "state", Genesis: n.world.genesis.ref(), Log: slog.New(slog.NewTextHandler(&log, nil))})
			if err = errors.Join(err, d.Close()); err != nil {
				t.Fatal(err)
			}
			if d.Head() != tip.ref() || !strings.Contains(log.String(), "level=ERROR") || !strings.Contains(log.String(), path+" ") && !strings.Contains(log.String(), path+":") {
				t.Fatalf("%s, %s: the state is at %s, and the log says %q", path, name, d.Head(), log.String())
			}
			n.mustBoot()
			n.wantState(tip)
		}
	}
}

func TestAManifestThatIsLostInUseDoesNotPreventASalvage(t *testing.T) {
	t.Parallel()
	n, from, tip := pruned(t, 30)
	keys := n.spoilValues(tip, 1)
	n.remove("state/manifest")
	n.wantRefused(keys)
	n.certify(tip.at(35))
	if fetched := n.supply(from, tip, 20*time.Second); fetched > stateBytes(tip)/8 {
		t.Errorf("it fetched %d bytes of %d", fetched, stateBytes(tip))
	}
	n.wantState(tip)
}

func TestASnapshotThatIsFoundDamagedAtAStartKeepsItsSoundParts(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	w := newWorld()
	w.ballast = 20
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	from := source(t, w, tip)
	first := start(t, w, stages.Config{})
	first.announce(tip.at(20))
	first.certify(tip.at(15))
	first.stop()
	first.config.Checkpoint, first.firstBlock = tip.at(70).ref(), 70
	first.mustBoot()
	first.certify(tip.at(80))
	first.pass(31 * time.Second)
	for range 3 {
		first.serveChunk(from)
	}
	first.stop()
	first.cutShort(slices.Max(repairBugFiles(first, "state/incoming", ".extents")))

	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	finish := func(n *node) {
		n.damaged, n.firstBlock = true, 70
		n.mustBoot()
		n.certify(tip.at(85))
		if fetched := n.supply(from, tip, 50*time.Second); fetched > stateBytes(tip)/2 {
			t.Fatalf("it lacked a quarter, and fetched %d bytes of %d", fetched, stateBytes(tip))
		}
		repairCuts := len(cuts)
		next := n.pushNew(tip)
		n.wantState(next)
		w.forget(next)
		cuts = cuts[:repairCuts] // the later ones have the new block
	}
	finish(first)
	if _, err := first.fs.Stat("state/incoming"); err == nil {
		t.Error("the damaged snapshot still takes up the disk")
	}
	for i := 0; i < len(cuts); i += 2 {
		finish(newNode(t, w, cuts[i].fs, first.config))
	}
}

// cutShort takes a file's last byte.
func (n *node) cutShort(path string) {
	data, _ := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
	data = slices.Clone(data)
	file, err := n.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		n.t.Fatal(err)
	}
	_, err = file.Write(data[:len(data)-1])
	dir, _ := n.fs.OpenDir(n.fs.PathDir(path))
	if err := errors.Join(err, file.Sync(), file.Close(), dir.Sync(), dir.Close()); err != nil {
		n.t.Fatal(err)
	}
	n.damaged = true
}

// archive is a stopped node that has replayed all its blocks, in two files of the state and over
// a reorg. Its head is block 60, and block 50 is final.
func archive(t *testing.T, ballast int) (n *node, tip *block) {
	w := newWorld()
	w.ballast = ballast
	tip = w.grow(w.genesis, 40, everyTwoSeconds)
	n = start(t, w, stages.Config{AllowStaleStart: true})
	n.push(tip.after(0)...)
	n.push(w.grow(tip, 2, everyTwoSeconds).after(40)...)
	n.certify(tip.at(30))
	n.stop()
	n.mustBoot()
	w.ballast = 5
	tip = w.grow(tip, 20, everyTwoSeconds)
	n.push(tip.after(40)...)
	n.certify(tip.at(50))
	n.wantHead(tip)
	n.stop()
	return n, tip
}

// mendAlone starts a damaged node, and has it read every key. No peer has a chunk for it.
func (n *node) mendAlone(tip *block, final uint64) {
	n.t.Helper()
	n.damaged = true
	former := n.world.blocks[n.head.Ref()]
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	for key := range tip.state {
		keys := [][]byte{[]byte(key)}
		if _, err := n.View().State(stages.Selector{}, keys, true); err != nil { // which may find the damage
			_, _, _ = n.state.Read(n.state.Head(), keys, true) // unless it is refused unread
		}
	}
	n.certify(tip.at(final))
	n.announce(tip)
	n.wantState(tip)
	n.wantBaseZero()
}

func TestANodeWithAllItsBlocksMendsItsStateWithoutReplayingThem(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, harm := range map[string]func(n *node, tip *block){
		"a value":                  func(n *node, tip *block) { n.spoilValues(tip, 1) },
		"the older extents":        func(n *node, _ *block) { n.remove(repairBugFiles(n, "state", ".extents")[0]) },
		"the newer extents":        func(n *node, _ *block) { n.remove(slices.Max(repairBugFiles(n, "state", ".extents"))) },
		"the older values":         func(n *node, _ *block) { n.remove(repairBugFiles(n, "state", ".values")[0]) },
		"the newer values":         func(n *node, _ *block) { n.remove(slices.Max(repairBugFiles(n, "state", ".values"))) },
		"both copies of the pages": func(n *node, _ *block) { n.removeAll(".pages", ".mirror") },
		"the undo":                 func(n *node, _ *block) { n.remove(slices.Max(repairBugFiles(n, "state", ".history"))) },
	} {
		for _, checkpoint := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", checkpoint), func(t *testing.T) {
				t.Parallel()
				n, tip := archive(t, 150)
				harm(n, tip)
				if checkpoint {
					n.config.Checkpoint = tip.at(10).ref()
				}
				tip = n.world.grow(tip, 20, everyTwoSeconds) // finality passes its former head
				n.mendAlone(tip, 75)
				if applied := n.Status().Counters.BlocksApplied; applied > 30 {
					t.Errorf("it applied %d blocks", applied)
				}
			})
		}
	}
}

func TestAPowerCutAnywhereInTheMendingOfAnArchiveCausesNoReplay(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, tip := archive(t, 10)
	first.config.Checkpoint = tip.at(10).ref()
	first.spoilValues(tip, 1)
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	first.mendAlone(tip, 55)
	for i, c := range cuts {
		n := newNode(t, first.world, c.fs, first.config)
		n.promises = c.promises
		n.mendAlone(tip, 56)
		if applied := n.Status().Counters.BlocksApplied; applied > 20 {
			t.Fatalf("after cut %d it applied %d blocks", i, applied)
		}
	}
}

func TestAnArchiveKeepsWhatIsSoundThoughADiffThatItNeedsIsDamagedToo(t *testing.T) {
	t.Parallel()
	n, tip := archive(t, 10)
	n.config.Checkpoint = tip.at(10).ref()
	n.spoil("blocks", tip.state[string(n.spoilValues(tip, 1)[0])])
	n.mendAlone(tip, 55)
	if c := n.Status().Counters; c.BlocksApplied > 10 || c.BlocksInvalid > 0 {
		t.Errorf("%+v", c)
	}
}

// Nobody has checked the roots below the base of that state, and a salvage would not either.
func TestAnArchiveIsNotMendedFromAStateThatWasFetched(t *testing.T) {
	t.Parallel()
	n, tip := archive(t, 10)
	other := start(t, n.world, stages.Config{Checkpoint: tip.at(10).ref(), AllowStaleStart: true})
	other.certify(tip.at(55))
	other.supply(source(t, n.world, tip), tip, 20*time.Second)
	other.stop()
	n.loseState()
	if _, err := vfs.Clone(other.fs, n.fs, "state", "state"); err != nil {
		t.Fatal(err)
	}
	n.spoilValues(tip, 1)
	n.mendAlone(tip, 55)
	if applied := n.Status().Counters.BlocksApplied; applied < 60 {
		t.Errorf("it applied only %d blocks", applied)
	}
}

// The state had applied that block without the rule, and the store never noted that it had.
func TestAnArchiveIsNotMendedPastABlockThatHasSinceBeenFoundInvalid(t *testing.T) {
	t.Parallel()
	n, tip := archive(t, 10)
	n.mustBoot()
	p := n.store.Progress()
	p.Applied, p.Checked, p.HighWater = 40, chain.Ref{}, blockstore.HighWater{}
	if err := n.store.Commit(&blockstore.Batch{Progress: &p, Puts: []blockstore.Put{{Header: tip.at(45).Header, Parts: blockstore.Invalid}}}); err != nil {
		t.Fatal(err)
	}
	n.fs = n.snapshotOfDisk()
	n.remove(repairBugFiles(n, "state", ".values")[0])
	n.mustBoot()
	n.announce(tip)
	if status := n.Status(); status.Head.Height >= 45 {
		t.Fatalf("it is %s at %s", status.Mode, status.Head.Ref())
	}
}

// Its peers have neither its old blocks, nor a state that it had checked.
func TestAPrunedNodeWithoutACheckpointMendsALostFileFromTheDiffsThatItHas(t *testing.T) {
	t.Parallel()
	n, _, tip := prunedFromGenesis(t, goesOn)
	n.mustBoot() // which begins new files
	n.push(tip.at(88).after(80)...)
	n.certify(tip.at(84))
	n.stop()
	n.remove(slices.Max(repairBugFiles(n, "state", ".values")))
	n.firstBlock = 85
	n.mendAlone(tip, 95)
}

// stateDiskBytes counts each file of the state once, however many names it has.
func stateDiskBytes(fs *vfs.MemFS) (total int64) {
	files := map[*byte]bool{}
	for _, dir := range []string{"state", "state/incoming"} {
		names, _ := fs.List(dir)
		for _, name := range names {
			if data, _ := fs.UnsafeGetFileDataBuffer(dir + "/" + name); len(data) > 0 && !files[&data[0]] {
				files[&data[0]] = true
				total += int64(len(data))
			}
		}
	}
	return total
}

func TestBugAStateIsSalvagedWithNeitherRoomForACopyNorHardLinks(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, from, tip := pruned(t, 1000)
	keys, fs := n.spoilValues(tip, 1), n.fs.(*vfs.MemFS)
	capacity := stateDiskBytes(fs) + n.state.Stats().LiveBytes/4
	n.stop()
	n.noLinks, n.free = true, func() int64 { return capacity - stateDiskBytes(fs) }
	n.mustBoot()
	n.wantRefused(keys)
	n.certify(tip.at(35))
	if fetched := n.supply(from, tip, time.Minute); fetched > 64<<10 || n.free() < 0 {
		t.Errorf("it fetched %d bytes of %d, and has %d free", fetched, stateBytes(tip), n.free())
	}
	n.wantState(tip)
}

func TestBugAStateThatHasLostBothCopiesOfItsCheckpointKeepsItsBuckets(t *testing.T) {
	n, from, tip := pruned(t, 30)
	n.stop()
	n.remove("state/manifest")
	n.remove("state/manifest.spare")
	n.mustBoot()
	if fetched := n.supply(from, tip, time.Minute); fetched > stateBytes(tip)/2 {
		t.Errorf("it fetched %d bytes of %d", fetched, stateBytes(tip))
	}
	n.wantState(tip)
}

// The block was applied without the rule, and cannot be read when the rule comes.
func TestADamagedStateDoesNotVouchForABlockThatANewRuleCouldNotJudge(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := archive(t, 150)
	n.remove(slices.Max(repairBugFiles(n, "state", ".history")))
	n.spoil("blocks", tip.at(53).Diff.Bytes()[100:200])
	n.config.Rule, n.config.RuleName = notAtHeight(53), "new"
	n.mustBoot()
	n.OfferCertificate(tip.certificate())
	n.announce(tip)
	if status := n.Status(); status.Head.Height >= 53 {
		t.Fatalf("it is %s at %s", status.Mode, status.Head.Ref())
	}
}

// A repair spares the replay only of blocks that are whole, or are known to have been applied.
func TestAStopSavesHowFarTheFinalBlocksHaveBeenApplied(t *testing.T) {
	t.Parallel()
	n, tip := archive(t, 10)
	n.mustBoot()
	n.certify(tip.at(58))
	n.Stop()
	if err := n.Close(); err != nil {
		t.Fatal(err)
	}
	n.stop()
	if n.mustBoot(); n.store.Progress().Applied != 58 {
		t.Errorf("block 58 was final and applied at the stop, but the disk says %d", n.store.Progress().Applied)
	}
}
