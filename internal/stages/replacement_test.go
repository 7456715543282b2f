package stages_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// These tests hold that no state is deleted before its replacement's root is checked.

func (n *node) wantKept(b *block) {
	n.t.Helper()
	_, onDisk, _ := statedb.HeightOf(n.fs, "state")
	if old, _ := n.state.Kept(); old != b.ref() || onDisk != old.Height || n.fatal != nil {
		n.t.Fatalf("it keeps the state at %s, has %d on disk, and has stopped with %v", old, onDisk, n.fatal)
	}
}

func (n *node) wantOneState() {
	n.t.Helper()
	names, err := n.fs.List("state")
	if _, kept := n.state.Kept(); kept || err != nil || slices.ContainsFunc(names, func(name string) bool { return !statedb.IsOwnFile(name) && name != "window.spill" }) {
		n.t.Fatalf("it has more than one state: %v, %v\n%s", names, err, &n.log)
	}
}

func (n *node) wantWaitForRoom() {
	n.t.Helper()
	if s := n.Status(); s.LacksRoomBytes == 0 || n.fatal != nil || !strings.Contains(n.log.String(), "tessel db reset") {
		n.t.Fatalf("it is %s (%s), and has stopped with %v", s.Mode, s.Reason, n.fatal)
	}
}

// takeCheckpointAdvice starts the node again with the checkpoint that its status names.
func (n *node) takeCheckpointAdvice(from *node, tip *block) (fetchedBytes int) {
	n.t.Helper()
	_, advice, _ := strings.Cut(n.Status().Reason, "--checkpoint ")
	var height uint64
	if _, err := fmt.Sscanf(advice, "%d:", &height); err != nil || !strings.Contains(advice, tip.at(height).ref().Hash.String()) {
		n.t.Fatalf("it says %q", n.Status().Reason)
	}
	n.stop()
	n.config.Checkpoint = tip.at(height).ref()
	n.mustBoot()
	fetchedBytes = n.supply(from, tip, 2*time.Minute)
	n.wantState(tip)
	return fetchedBytes
}

// mishap is one cell of a matrix of what can be wrong with a stopped node.
type mishap struct{ kind, damage, branch, age string }

func mishaps() (all []mishap) {
	for _, kind := range []string{"archive", "checkpoint", "pruned"} {
		for _, damage := range []string{"none", "history", "history and head block", "buckets", "manifests and pages", "history and blocks"} {
			for _, branch := range []string{"wins", "loses"} {
				for _, age := range []string{"finality stalls", "finality has passed"} {
					all = append(all, mishap{kind, damage, branch, age})
				}
			}
		}
	}
	return all
}

func (m mishap) String() string {
	return strings.Join([]string{m.kind, m.damage, m.branch, m.age}, ",")
}

// happen returns the stopped node, the chain's tip, and its final block.
func (m mishap) happen(t *testing.T) (n *node, tip, final *block) {
	var head *block
	switch m.kind {
	case "archive":
		n, head = archive(t, 30)
	case "checkpoint":
		n, _, head = pruned(t, 30)
		n.stop()
	default:
		n, _, head = prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
	}
	if strings.HasPrefix(m.damage, "history") {
		n.removeAll(".history")
	}
	switch m.damage {
	case "history and head block":
		n.spoilBlock(head)
	case "history and blocks":
		n.lose("blocks")
	case "buckets":
		n.cutShort(slices.Max(repairBugFiles(n, "state", ".extents")))
	case "manifests and pages":
		for _, suffix := range []string{"manifest", ".spare", ".pages", ".mirror"} {
			n.removeAll(suffix)
		}
	}
	n.syncDirectories()
	if tip = n.world.grow(head, 6, muchLater); m.branch == "loses" {
		tip = n.world.grow(head.parent.parent, 8, muchLater)
		n.withheld[head.ref()] = true
	}
	if final = head.at(head.Header.Height - 5); m.age == "finality has passed" {
		final = tip.parent
	}
	n.damaged = true
	return n, tip, final
}

// recoverFrom has an honest peer with every block, and the state at a final one, serve the node until it is at the tip.
func (n *node) recoverFrom(from *node, tip, final *block) {
	n.t.Helper()
	n.mustBoot()
	n.certify(final)
	for end := n.env.Now().Add(15 * time.Minute); n.env.Now().Before(end) && (n.Status().Head.Ref() != tip.ref() || n.Status().Mode != stages.Live); {
		n.supply(from, tip, time.Second)
		_, _ = n.View().State(stages.Selector{}, allKeys, false)
	}
	n.wantState(tip)
}

// holdsAState reports that a disk has the old state's files, or its sound parts or a checked state at a height or above.
func holdsAState(t *testing.T, w *world, disk *vfs.MemFS, oldFiles map[string]int64, height uint64) bool {
	intact := len(oldFiles) > 0
	for name, size := range oldFiles {
		info, err := disk.Stat(name)
		intact = intact && err == nil && info.Size() == size
	}
	if intact {
		return true
	}
	d, err := storage.OpenState(statedb.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{}), Dir: "state", Genesis: w.genesis.ref(), Inline: true})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	_, passedOver := d.Kept()
	imported, _ := d.Importing()
	return !passedOver && (d.Head().Height >= height || ((imported.Salvaged || imported.Refilling) && imported.Highest >= height))
}

func TestNoMishapCostsAStateBeforeAnotherIsCheckedAtAnyPowerCut(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	for i, m := range mishaps() {
		t.Run(m.String(), func(t *testing.T) {
			t.Parallel()
			first, tip, final := m.happen(t)
			from := sourceAt(t, first.world, tip, final)
			_, oldHeight, _ := statedb.HeightOf(first.fs, "state")
			if oldHeight == 0 {
				oldHeight = tip.Header.Height - 6
			}
			oldFiles := map[string]int64{}
			for _, name := range append(repairBugFiles(first, "state", ".extents"), repairBugFiles(first, "state", ".values")...) {
				info, _ := first.fs.Stat(name)
				oldFiles[name] = info.Size()
			}
			var cuts []cut
			cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
			first.recoverFrom(from, tip, final)
			recovered := len(cuts)
			first.certify(tip)
			first.pass(time.Minute)
			first.wantOneState()
			for j, c := range cuts {
				// A salvage or an unwinding may take the state back as far as its finalized block.
				if !holdsAState(t, first.world, c.fs, oldFiles, oldHeight-10) {
					t.Fatalf("cut %d of %d leaves no state:\n%s", j, len(cuts), c.fs)
				}
				if every := len(cuts)/6 + 1; j%every == i%every {
					n := newNode(t, first.world, c.fs, first.config)
					n.damaged, n.withheld = true, first.withheld
					if j < recovered {
						n.recoverFrom(from, tip, final)
					} else {
						n.recoverFrom(sourceAt(t, first.world, tip, tip), tip, tip)
					}
				}
			}
		})
	}
}

func sourceAt(t *testing.T, w *world, tip, final *block) *node {
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.push(tip.after(0)...)
	n.certify(final)
	return n
}

func TestAPowerCutAnywhereInTheSwapLeavesOneWholeState(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, tip := archive(t, 10)
	first.removeAll(".history")
	first.syncDirectories()
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	first.damaged = true
	first.mustBoot()
	first.pass(time.Minute)
	first.wantOneState()
	for i, c := range cuts {
		d, err := storage.OpenState(statedb.Options{FS: c.fs, Dir: "state", Genesis: first.world.genesis.ref(), Inline: true})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := d.Export(tip.ref(), proof.Prefix{}, proof.MaxChunkBytes); err != nil {
			t.Fatalf("after cut %d the state is at %s: %v", i, d.Head(), err)
		}
	}
}

func TestAReplayGoesOnAfterARestartAndGivesWayIfTheOldHeadBecomesFinal(t *testing.T) {
	t.Parallel()
	n, from, tip := withoutHistoryOrBlocks(t)
	n.firstBlock, n.withheld[tip.at(40).ref()] = 0, true
	n.supply(from, tip.at(78), 3*time.Minute)
	n.wantHead(tip.at(39))
	n.wantKept(tip.at(80))
	n.stop()
	n.mustBoot()
	n.pass(5 * time.Second)
	if n.wantHead(tip.at(39)); n.Status().Counters.BlocksApplied > 0 {
		t.Error("it has begun again")
	}
	n.certify(tip.at(90))
	n.hear(tip, time.Minute)
	n.wantState(tip)
	n.wantOneState()
}

func TestAReplayOfAShorterBranchThatHasWonAnswersBelowTheKeptStatesHeight(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, damage := range []string{"history", "history and blocks"} {
		for _, byFinality := range []bool{false, true} {
			n, _, final := mishap{"pruned", damage, "wins", "finality stalls"}.happen(t)
			tip := n.world.grow(final, 2, muchLater, heavier(100))
			if byFinality {
				tip = n.world.grow(final, 2, muchLater)
				final = tip.parent
			}
			n.recoverFrom(sourceAt(t, n.world, tip, final), tip, final)
			n.wantMode(stages.Live)
		}
	}
}

func TestAScanNeitherPutsOffTheSwapNorEndsAtIt(t *testing.T) {
	t.Parallel()
	n, _, rival := withAReplacedHead(t, 0)
	held, before, err := n.View().Held(stages.Selector{Finalized: true}, proof.Prefix{}, proof.MaxChunkBytes)
	if err != nil {
		t.Fatal(err)
	}
	n.certify(rival.at(90))
	n.wantOneState()
	n.certify(n.announceNewBlock(rival))
	flush(n)
	_, after, err := n.View().Held(stages.Selector{Hash: new(held.Hash())}, proof.Prefix{}, proof.MaxChunkBytes)
	if err != nil || !slices.Equal(before.Entries, after.Entries) {
		t.Fatal("the scan does not go on as it began:", err)
	}
	n.hear(rival, 5*time.Minute)
	n.certify(n.announceNewBlock(n.world.blocks[n.Head().Ref()]))
	if flush(n); n.state.Oldest() <= held.Height {
		t.Error("the hold has outlasted the scan")
	}
}

func TestWithoutRoomForAReplayANodeWaitsUntilItHasRoomOrItsStateIsReset(t *testing.T) {
	t.Parallel()
	for _, reset := range []bool{false, true} {
		n, tip := archive(t, 10)
		n.removeAll(".history")
		n.damaged, n.free = true, func() int64 { return 100 << 10 }
		n.mustBoot()
		n.pass(10 * time.Minute)
		n.wantWaitForRoom()
		if n.wantKept(tip); !strings.Contains(n.Status().Reason, "tessel db reset") {
			t.Errorf("it says %q", n.Status().Reason)
		}
		if reset {
			n.stop()
			if err := storage.ResetState(n.fs, "state"); err != nil {
				t.Fatal(err)
			}
			n.mustBoot()
		} else {
			n.free = nil
		}
		n.pass(time.Minute)
		if n.wantState(tip); n.Status().LacksRoomBytes > 0 {
			t.Error("it still asks for room")
		}
		n.wantOneState()
	}
}

func TestWithoutRoomToSkipANodeKeepsItsStateInUse(t *testing.T) {
	t.Parallel()
	for _, blocksReturn := range []bool{false, true} {
		n, from, tip := away(t, 100)
		head := n.Status().Head
		n.free = func() int64 { return 1000 }
		n.supply(from, tip, 5*time.Minute)
		if n.wantWaitForRoom(); n.state.Head() != head.Ref() {
			t.Fatalf("its state is at %s", n.state.Head())
		}
		if blocksReturn {
			n.firstBlock = 0
		} else {
			n.free = nil
		}
		n.supply(from, tip, time.Minute)
		if n.wantHead(tip); n.Status().LacksRoomBytes > 0 {
			t.Error("it still asks for room")
		}
	}
}

func TestAPowerCutAnywhereInAResetLosesNothingButTheState(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, tip := archive(t, 10)
	first.syncDirectories()
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	if err := storage.ResetState(first.fs, "state"); err != nil {
		t.Fatal(err)
	}
	for _, c := range cuts {
		n := newNode(t, first.world, c.fs, first.config)
		n.promises = first.promises.clone()
		n.mustBoot()
		n.wantState(tip)
		n.certify(n.announceNewBlock(tip))
		n.pass(time.Minute)
		n.wantOneState()
	}
}

// The old state has lost its buckets, so its files say too little of what a new one needs.
func TestANodeWaitsIfAReplacementOutgrowsTheRoomThatItHasFound(t *testing.T) {
	n, _ := archive(t, 10)
	for _, suffix := range []string{"manifest", ".spare", ".pages", ".mirror", ".extents", ".values"} {
		n.removeAll(suffix)
	}
	n.damaged, n.free = true, func() int64 { return 1 << 20 }
	n.fs = errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(op.Path, "state/replay/") && strings.HasSuffix(op.Path, ".extents") {
			return syscall.ENOSPC
		}
		return nil
	}))
	if err := n.boot(); err != nil {
		t.Fatal(err)
	}
	n.pass(time.Minute)
	n.wantWaitForRoom()
}

func TestAReplacementPausesWhileTheDiskStillHasRoomForBlocksAndThenGoesOn(t *testing.T) {
	t.Parallel()
	free := int64(1 << 30)
	t.Run("a download", func(t *testing.T) {
		n, from, tip := away(t, 100)
		n.free = func() int64 { return free }
		n.serveUntilSkip()
		n.serveChunk(from)
		free = 1 << 20
		n.sync(from, tip, time.Minute)
		n.wantWaitForRoom()
		free = 1 << 30
		if n.hear(tip, 15*time.Second); n.Status().SnapshotShare != 0.25 {
			t.Errorf("it goes on from %v of the state", n.Status().SnapshotShare)
		}
		n.sync(from, tip, time.Minute)
		n.wantState(tip)
	})
	t.Run("a replay", func(t *testing.T) {
		n, tip := archive(t, 10)
		n.removeAll(".history")
		n.damaged, n.free = true, func() int64 {
			if _, err := n.fs.Stat("state/replay"); err == nil && n.Stages != nil && n.HasState() {
				free = 1 << 20 // only once the replay has begun
			}
			return free
		}
		n.mustBoot()
		n.pass(10 * time.Minute)
		n.wantWaitForRoom()
		n.wantKept(tip)
		n.free = nil
		n.pass(time.Minute)
		n.wantState(tip)
		n.wantOneState()
	})
}
