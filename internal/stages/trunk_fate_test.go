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

// The commit that is under way moves the head, and so the root, while the rival waits for the next.
func TestABlockThatTheRootPassesIsNotCalledSavedBeforeItIs(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	next := n.world.grow(tip, 1)
	rival := n.world.grow(tip.at(400-trunkUnfinal), 1)
	if n.BelowTree(rival.Header.Height) {
		t.Fatal("the rival is below the tree already")
	}
	for _, b := range []*block{next, rival} {
		if _, err := n.OfferBlock(b.Block); err != nil {
			t.Fatal(err)
		}
	}
	for !n.BelowTree(rival.Header.Height) {
		n.stuck[machine.Save] = n.hasOnDisk(rival) || n.saved[next.ref()]
		if !n.step() {
			t.Fatal("the root has not moved")
		}
	}
	if n.hasOnDisk(rival) {
		t.Fatal("the rival was saved first")
	}
	if fate := n.FateOf(rival.Header, false); fate != stages.Passed {
		t.Fatalf("the fate of a block that is not on disk is %v", fate)
	}
	n.submitBelowTree(rival)
	if fate := n.FateOf(rival.Header, true); fate != stages.Saving {
		t.Fatalf("once it is submitted again, its fate is %v", fate)
	}
	n.stuck[machine.Save] = false
	n.pass(time.Second)
	if fate := n.FateOf(rival.Header, true); fate != stages.Saved || !n.hasOnDisk(rival) {
		t.Fatalf("in the end its fate is %v", fate)
	}
}

func TestABlockThatWasTakenBelowTheTreeIsConfirmedThoughAReorgLowersTheRoot(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	winner := n.world.grow(tip.at(40), 2, heavier(1000))
	top := n.world.grow(winner, 2)
	n.gather(winner)
	n.stuck[machine.Save] = true
	n.submitBelowTree(top)
	n.stuck[machine.Apply] = false
	for stuck := true; ; stuck = false {
		n.stuck[machine.Save] = stuck
		for stepped := true; stepped; stepped = n.step() {
			fate := n.FateOf(top.Header, true)
			if fate != stages.Saving && (fate != stages.Saved || !n.hasOnDisk(top)) {
				t.Fatalf("its fate is %v", fate)
			}
		}
		if !stuck {
			break
		}
	}
	n.pass(time.Second)
	if fate := n.FateOf(top.Header, true); fate != stages.Saved || n.BelowTree(top.Header.Height) {
		t.Fatalf("its fate is %v, or the root has not gone down", fate)
	}
	if _, err := n.OfferBlock(top.at(43).Block); err != nil {
		t.Fatal(err)
	}
	n.pass(time.Second)
	n.wantHead(top)
}
