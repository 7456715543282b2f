package stages_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/wire"
)

// wantSliceAfterSkip has a node whose slice is blocks 8 to 11 skip from block 20 to 80, and reach 90.
func wantSliceAfterSkip(t *testing.T, history uint64) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{History: history, Slice: blockstore.Slice{Blocks: 4, Every: 25, Index: 2}})
	height := uint64(9)
	if _, err := n.View().Block(stages.Selector{Height: &height}); err != nil {
		t.Errorf("block %d of the slice: %v", height, err)
	}
}

func TestASkipKeepsTheSliceWhileHistoryReachesBelowTheCheckpoint(t *testing.T) {
	wantSliceAfterSkip(t, 30)
}

func TestASkipKeepsTheSliceOnceHistoryHasPassedTheCheckpoint(t *testing.T) {
	wantSliceAfterSkip(t, 5)
}

func (n *node) wantOffered(want ...wire.Span) {
	n.t.Helper()
	if _, blocks := n.Held(); !slices.Equal(blocks, want) {
		n.t.Fatalf("the node offers the blocks %v, not %v", blocks, want)
	}
}

// B941: the slice is blocks 8 to 11, and 48 to 51, which the node skips.
func TestAPrunedNodeOffersItsSliceAfterASkipAndCompletesItWhenItCan(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{History: 5, Slice: blockstore.Slice{Blocks: 4, Every: 10, Index: 2}})
	n.cutPower()
	n.wantBlocks(tip, 8, 11)
	n.wantOffered(wire.Span{First: 8, Last: 11}, wire.Span{First: 80, Last: 90})
	n.fillGap(tip)
	n.wantBlocks(tip, 48, 51)
	n.wantOffered(wire.Span{First: 8, Last: 11}, wire.Span{First: 48, Last: 51}, wire.Span{First: 80, Last: 90})
	if p := n.store.Progress(); len(p.Gaps)+len(p.Earlier) > 0 {
		t.Fatalf("the node has the gaps %v, and the earlier runs %v", p.Gaps, p.Earlier)
	}
}

// skippedFromCheckpoints is a node whose slice is blocks 4 to 7. It has a certificate for block 5, has applied blocks
// under one checkpoint after another, and has then skipped to block 80 of a chain.
func skippedFromCheckpoints(t *testing.T, w *world, tip *block, history uint64, checkpoints ...*block) *node {
	n := start(t, w, stages.Config{History: history, Slice: blockstore.Slice{Blocks: 4, Every: 25, Index: 1}})
	n.certify(tip.at(5))
	for _, b := range checkpoints {
		n.restartWith(b.ref())
		n.announce(b)
		if final := n.Status().Finalized.Height; final < b.Header.Height {
			t.Fatalf("under the checkpoint %s the finalized block is %d", b.ref(), final)
		}
	}
	n.firstBlock, n.firstHeader = 80, 70
	n.restartWith(tip.at(70).ref())
	n.certify(tip.at(80))
	for range 30 {
		n.announce(tip)
		n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	}
	n.wantHead(tip)
	return n
}

// B960.
func TestNoBlockOfAWrongCheckpointIsServedAfterASkip(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	rival := w.grow(tip.at(5), 15, heavier(1))
	for _, history := range []uint64{0, 5} {
		for _, checkpoints := range [][]*block{{rival}, {rival.at(12), rival}, {rival, rival.at(12)}} {
			n := skippedFromCheckpoints(t, w, tip, history, checkpoints...)
			n.cutPower()
			n.wantBlocks(tip, 4, 5)
			for _, b := range rival.after(5) {
				if h, err := n.View().Header(stages.Selector{Height: &b.Header.Height}); !errors.Is(err, stages.ErrPruned) {
					t.Fatalf("with a history of %d, the header at %d is %v: %v", history, b.Header.Height, h, err)
				}
				n.wantNotServed(b.Header.Height)
			}
			if _, blocks := n.Held(); blocks[0].Last != 5 || blocks[1].First != 80 {
				t.Fatal("the node offers the blocks", blocks)
			}
		}
	}
}

func TestTheBlocksOfAFormerCheckpointAreServedOnceTheyAreLinked(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skippedFromCheckpoints(t, w, tip, 5, tip.at(20))
	n.wantNotServed(7)
	n.fillGap(tip)
	n.wantBlocks(tip, 4, 7)
}

func TestTheBlocksOfAFormerCheckpointAreServedAfterASkipIfACertificateFollowedThem(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := start(t, w, stages.Config{})
	n.certify(tip.at(5))
	for _, height := range []uint64{12, 10} {
		n.restartWith(tip.at(height).ref())
		n.announce(tip.at(20))
	}
	n.certify(tip.at(15))
	n.firstBlock, n.firstHeader = 80, 70
	n.restartWith(tip.at(70).ref())
	n.certify(tip.at(80))
	for range 30 {
		n.announce(tip)
		n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	}
	n.wantHead(tip)
	n.wantBlocks(tip, 1, 15)
}
