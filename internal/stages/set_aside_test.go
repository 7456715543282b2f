package stages_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

func TestAStateThatHasLostItsUndoIsFetchedIfFinalityDoesNotCome(t *testing.T) {
	t.Parallel()
	n, from, tip := pruned(t, 10)
	n.stop()
	for _, path := range repairBugFiles(n, "state", ".history") {
		if err := n.fs.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	n.damaged = true
	n.mustBoot()
	if reason := n.Status().Reason; !strings.Contains(reason, "certificate at height 40") {
		t.Errorf("it says %q", reason)
	}
	n.supply(from, tip, 40*time.Second)
	n.wantState(tip)
}

// replayingBesideItsSalvage is a pruned node without a checkpoint, whose damaged state
// finality has passed. Its peer has the blocks from a height on.
func replayingBesideItsSalvage(t *testing.T, firstBlock uint64) (n, from *node, tip *block) {
	n, from, tip = prunedFromGenesis(t, goesOn)
	keys := n.spoilValues(tip, 1)
	n.damaged, n.firstBlock = true, firstBlock
	n.withheld[tip.at(20).ref()], n.withheld[tip.at(40).ref()] = true, true
	n.mustBoot()
	n.certify(tip.at(90))
	_, _ = n.View().State(stages.Selector{}, keys, false) // which may find the damage
	n.supply(from, tip, time.Minute)
	n.wantMode(stages.Syncing)
	return n, from, tip
}

func TestACheckpointFinishesARepairFromWhatAReplayHasKept(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, firstBlock := range []uint64{0, 60} { // so that replay gets some way, or nowhere
		n, from, tip := replayingBesideItsSalvage(t, firstBlock)
		n.stop()
		n.mustBoot()
		n.supply(from, tip, time.Minute)
		reason := n.Status().Reason
		_, advice, _ := strings.Cut(reason, "--checkpoint ")
		var height uint64
		if _, err := fmt.Sscanf(advice, "%d:", &height); err != nil || !strings.Contains(advice, tip.at(height).ref().Hash.String()) {
			t.Fatalf("it says %q", reason)
		}
		n.stop()
		n.config.Checkpoint = tip.at(height).ref()
		n.mustBoot()
		if fetched := n.supply(from, tip, 10*time.Second); fetched > stateBytes(tip)/8 {
			t.Errorf("it fetched %d bytes of %d", fetched, stateBytes(tip))
		}
		n.wantState(tip)
	}
}

func TestADamagedStateIsDeletedOnceReplayHasPassedIt(t *testing.T) {
	t.Parallel()
	n, from, tip := replayingBesideItsSalvage(t, 0)
	if _, err := n.fs.Stat("state/incoming"); err != nil {
		t.Fatal(err)
	}
	clear(n.withheld)
	n.supply(from, tip, time.Minute)
	n.wantState(tip)
	n.wantBaseZero()
	if _, err := n.fs.Stat("state/incoming"); err == nil {
		t.Error("it still takes up the disk")
	}
}

func TestAReplayTakesTheRoomOfASnapshotThatWasSetAside(t *testing.T) {
	t.Parallel()
	n, from, tip := replayingBesideItsSalvage(t, 0)
	n.free = func() int64 { return 1 << 10 }
	delete(n.withheld, tip.at(20).ref())
	n.supply(from, tip, 20*time.Second)
	n.wantHead(tip.at(39))
	if _, err := n.fs.Stat("state/incoming"); err == nil || strings.Contains(n.Status().Reason, "from the damaged state") {
		t.Errorf("blocks were applied while the snapshot had the last of the room: %s", n.Status().Reason)
	}
}

func TestAPowerCutAnywhereWhileASalvageIsSetAsideLeavesItForACheckpoint(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, from, tip := prunedFromGenesis(t, goesOn)
	keys := first.spoilValues(tip, 1)
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	finish := func(n *node) (fetched int) {
		n.damaged, n.firstBlock = true, 60
		n.mustBoot()
		n.certify(tip.at(90))
		_, _ = n.View().State(stages.Selector{}, keys, false) // which may find the damage
		return n.supply(from, tip, 20*time.Second)
	}
	finish(first)
	if _, kept := first.state.Aside(); !kept {
		t.Fatal("nothing was set aside")
	}
	for i, c := range cuts {
		n := newNode(t, first.world, c.fs, first.config)
		n.config.Checkpoint = tip.at(80).ref()
		if fetched := finish(n); fetched > stateBytes(tip)/8 {
			t.Fatalf("after cut %d it fetched %d bytes of %d", i, fetched, stateBytes(tip))
		}
		n.wantState(tip)
	}
}

func TestAPowerCutAnywhereInTheRepairOfAnUnfinishedSnapshotEndsInTheRightState(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	w := newWorld()
	w.ballast = 15
	tip := w.grow(w.genesis, 30, everyTwoSeconds)
	from := source(t, w, tip)
	first := start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), AllowStaleStart: true})
	for _, height := range []uint64{15, 18, 20} {
		first.certify(tip.at(height))
		first.serveChunk(from)
	}
	first.stop()
	for _, key := range slices.Sorted(maps.Keys(tip.at(15).state)) {
		value, path := tip.at(15).state[key], proof.PathOf([]byte(key))
		if path[0] < 0x40 && len(value) > 100 && !bytes.Equal(value, tip.at(25).state[key]) {
			first.spoil("state", value)
		}
	}
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	finish := func(n *node) {
		n.damaged, n.sound = true, func(*block) bool { return true }
		n.mustBoot()
		n.certify(tip.at(25))
		n.supply(from, tip, 20*time.Second)
		n.wantState(tip)
	}
	finish(first)
	if first.Status().Counters.StatesSalvaged == 0 {
		t.Error("nothing was salvaged")
	}
	for _, c := range cuts {
		finish(newNode(t, w, c.fs, first.config))
	}
}

// leaveADamagedSnapshotOf starts a node that has no state, but an unfinished snapshot. Its last file of some kind is cut short.
func (n *node) leaveADamagedSnapshotOf(kind string, chunks ...*proof.Chunk) {
	n.loseState()
	store, err := statedb.Open(statedb.Options{FS: n.fs, Dir: "state", Genesis: n.world.genesis.ref(), Inline: true})
	if err != nil {
		n.t.Fatal(err)
	}
	if err := errors.Join(store.Import(chunks...), store.Close()); err != nil {
		n.t.Fatal(err)
	}
	n.cutShort(slices.Max(repairBugFiles(n, "state", kind)))
	n.damaged, n.firstBlock = true, 60
	n.mustBoot()
}

// Only its last root can show that an unfinished snapshot is wrong.
func TestAnUnfinishedSnapshotThatLeadsToAWrongRootIsSalvagedOnlyOnce(t *testing.T) {
	t.Parallel()
	n, from, tip := prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
	other := newWorld()
	other.rng, other.ballast = seeded(99), 5
	_, wrong := source(t, other, other.grow(other.genesis, 20)).chunk(20, proof.Prefix{Len: 1})
	wrong.Height = 70
	n.leaveADamagedSnapshotOf(".values", wrong)
	n.supply(from, tip, 20*time.Second)
	if c := n.Status().Counters; c.BlocksInvalid > 0 || c.StatesSalvaged != 1 {
		t.Errorf("it salvaged %d times, and blamed %d blocks", c.StatesSalvaged, c.BlocksInvalid)
	}
	n.wantState(tip)
	n.wantBaseZero()
}

// The peer's chunks are older than some that were kept, and have to be rolled forward to those.
func TestASalvagedSnapshotEndsAtItsNewestPartAndStillLacksWhatItLacked(t *testing.T) {
	t.Parallel()
	n, from, tip := prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
	left, right := proof.Prefix{}.Child(0), proof.Prefix{}.Child(1)
	_, older := from.chunk(69, right.Child(0))
	_, newer := from.chunk(70, left)
	n.leaveADamagedSnapshotOf(".extents", older, newer)
	n.announce(tip)
	if _, missing := n.MissingState(); len(missing) != 2 || !slices.Contains(missing, right.Child(1)) {
		t.Fatal("it asks for", missing)
	}
	at, rest := from.chunk(69, right.Child(1))
	n.OfferChunk(at, rest, func(error) {})
	if fetched := n.supply(from, tip, 20*time.Second); fetched > len(rest.Entries)+16<<10 {
		t.Errorf("it fetched %d bytes, and lacked %d", fetched, len(rest.Entries))
	}
	n.wantState(tip)
}
