package stages_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func withNeitherRoomNorLinks(n *node) { n.free, n.noLinks = littleRoom, true }

func TestAPowerCutAnywhereInASalvageThatBorrowsFilesLosesNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, from, tip := pruned(t, 30)
	first.stop()
	keys := first.spoilValues(tip, 1)
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	finish := func(n *node) (fetched int) {
		n.damaged = true
		withNeitherRoomNorLinks(n)
		importing := len(statedb.Reached(n.fs, "state")) == 0
		n.mustBoot()
		if err := n.state.DamageAtOpen(); importing && err != nil {
			t.Errorf("a power cut is reported as damage: %v", err)
		}
		_, _ = n.View().State(stages.Selector{}, keys, false) // which may find the damage
		n.certify(tip.at(35))
		fetched = n.supply(from, tip, 40*time.Second)
		n.wantState(tip)
		return fetched
	}
	finish(first)
	for i, c := range cuts {
		n := newNode(t, first.world, c.fs, first.config)
		// A cut that keeps some of what was not synced may keep only one half of a rename.
		if fetched := finish(n); fetched > stateBytes(tip)/4 && i%3 != 1 {
			t.Fatalf("after cut %d it fetched %d bytes of %d", i, fetched, stateBytes(tip))
		}
		n.cutPower()
		n.wantState(tip)
	}
}

// Its remains are kept, and so still lend their files, while it rolls forward.
func TestAStateThatHasBorrowedFilesOwnsThemOnceItIsWhole(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, tip := unmendable(t)
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	withNeitherRoomNorLinks(first)
	first.mendAlone(tip, 55)
	for i, c := range cuts {
		n := newNode(t, first.world, c.fs, first.config)
		n.promises = c.promises
		withNeitherRoomNorLinks(n)
		isOldState := slices.Contains(statedb.Reached(n.fs, "state"), tip.ref())
		n.mendAlone(tip, 56)
		if err := n.state.DamageAtOpen(); err != nil && !isOldState && i%3 != 1 {
			t.Fatalf("cut %d is reported as damage: %v", i, err)
		}
		if applied := n.Status().Counters.BlocksApplied; applied > 20 && i%3 != 1 {
			t.Fatalf("after cut %d it applied %d blocks", i, applied)
		}
	}
}

func TestHarmedStatesBorrowTheirFilesWithoutHardLinks(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	harmStatesOn(t, withNeitherRoomNorLinks, func(r *rand.Rand, final chain.Ref) stages.Config {
		return stages.Config{WindowHeaders: 12 << r.IntN(4), History: r.Uint64N(2) * r.Uint64N(12), Checkpoint: []chain.Ref{{}, final}[r.IntN(2)], LostParts: r.IntN(3)}
	})
}
