package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

func (n *node) hasOnDisk(b *block) bool {
	n.t.Helper()
	entries, err := n.store.Entries(b.Header.Height, b.Header.Height)
	if err != nil {
		n.t.Fatal(err)
	}
	for _, e := range entries {
		if e.Header.Ref() == b.ref() {
			return e.Parts.Has(blockstore.Whole)
		}
	}
	return false
}

// The commit that is under way moves the head, and so has pages folded, while the rival waits for the next.
func TestABlockAtAnyDepthIsNotCalledSavedBeforeItIs(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	for _, depth := range []uint64{1, trunkUnfinal, trunkUnfinal + trunkWindow, 300} {
		rival := n.world.grow(tip.at(tip.Header.Height-depth-1), 1)
		tip = n.world.grow(tip, 1)
		receipt := n.submitBlocks(tip, rival)
		for stepped := true; stepped; stepped = n.step() {
			n.stuck[machine.Save] = n.saved[tip.ref()]
			if fate, _ := receipt.Fate(); fate != stages.Saving || n.hasOnDisk(rival) {
				t.Fatalf("the fate of a block that is not on disk is %v, or it was saved first", fate)
			}
		}
		n.wantHead(tip)
		n.stuck[machine.Save] = false
		tip = n.world.grow(tip, 2*trunkWindow)
		n.pour(tip.after(n.Head().Height))
		if fate, _ := receipt.Fate(); fate != stages.Saved || !n.hasOnDisk(rival) {
			t.Fatalf("in the end its fate is %v", fate)
		}
	}
}

func TestABlockAtAFoldedHeightIsConfirmedThoughAReorgLowersTheHead(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	winner := n.world.grow(tip.at(40), 2, heavier(1000))
	top := n.world.grow(winner, 2)
	n.gather(winner)
	n.stuck[machine.Save] = true
	receipt := n.submitBlocks(top)
	n.stuck[machine.Apply] = false
	for stuck := true; ; stuck = false {
		n.stuck[machine.Save] = stuck
		for stepped := true; stepped; stepped = n.step() {
			fate, _ := receipt.Fate()
			if fate != stages.Saving && (fate != stages.Saved || !n.hasOnDisk(top)) {
				t.Fatalf("its fate is %v", fate)
			}
		}
		if !stuck {
			break
		}
	}
	n.pass(time.Second)
	if fate, _ := receipt.Fate(); fate != stages.Saved || n.Head().Height >= top.Header.Height {
		t.Fatalf("its fate is %v, or the head has not gone down", fate)
	}
	if _, err := n.OfferBlock(top.at(43).Block); err != nil {
		t.Fatal(err)
	}
	n.pass(time.Second)
	n.wantHead(top)
}
