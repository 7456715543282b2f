package stages_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// unmendable is an archive that has lost a value from both its state and its blocks.
func unmendable(t *testing.T) (*node, *block) {
	n, tip := archive(t, 10)
	n.spoil("blocks", tip.state[string(n.spoilValues(tip, 1)[0])])
	return n, tip
}

func TestAPowerCutAnywhereWhileAnArchiveBuildsLostPartsFromItsBlocksCausesNoReplay(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, checkpoint := range []bool{false, true} {
		t.Run(fmt.Sprint("checkpoint ", checkpoint), func(t *testing.T) {
			t.Parallel()
			first, tip := unmendable(t)
			if checkpoint {
				first.config.Checkpoint = tip.at(10).ref()
			}
			var cuts []cut
			withNeitherRoomNorLinks(first)
			cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
			first.mendAlone(tip, 55)
			for i, c := range cuts {
				n := newNode(t, first.world, c.fs, first.config)
				n.promises = c.promises
				withNeitherRoomNorLinks(n)
				n.mendAlone(tip, 56)
				if c := n.Status().Counters; c.BlocksApplied > 20 || c.BlocksInvalid > 0 {
					t.Fatalf("after cut %d: %+v", i, c)
				}
			}
		})
	}
}

func TestAStateFileSuppliesTheLostPartsOfANodeWithAllTheBlocksSince(t *testing.T) {
	t.Parallel()
	for seed, serves := range map[uint64]bool{20: true, 25: true, 15: false} { // its base is 20
		n, from, tip := pruned(t, 100)
		n.stop()
		n.removeAll(".extents")
		n.config.Seed = seed
		n.mustBoot()
		n.serve()
		missing, err := n.MissingOfSeed(tip.at(seed).Header)
		if (err == nil) != serves || serves && len(missing) == 0 {
			t.Fatalf("of a file of block %d it wants %v: %v", seed, missing, err)
		}
		for ; len(missing) > 0; missing, _ = n.MissingOfSeed(tip.at(seed).Header) {
			at, chunk := from.chunk(seed, missing[0])
			n.OfferChunk(at, chunk, func(error) {})
			n.serve()
		}
		if serves {
			n.wantState(tip)
			if base := n.Status().Base; base != tip.at(20).ref() {
				t.Errorf("the base is %s", base)
			}
		}
	}
}
