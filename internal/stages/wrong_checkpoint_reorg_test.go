package stages_test

import (
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

// The node's head, block 20 of a branch that loses, is its checkpoint. It then skips to a right one.
func TestASkipFromAWrongCheckpointTellsOfTheBlocksThatHaveGone(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	rival := w.grow(tip.at(5), 15, heavier(1))
	n := start(t, w, stages.Config{})
	n.certify(tip.at(5))
	n.restartWith(rival.ref())
	n.announce(rival)
	n.firstBlock, n.firstHeader = 80, 70
	n.restartWith(tip.at(70).ref())
	n.wantHead(rival)
	n.changes, n.announced = nil, rival.Header
	n.certify(tip.at(80))
	for range 30 {
		n.announce(tip)
		n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	}
	n.wantHead(tip)
	isRival := func(h *chain.Header) bool { return h.Ref() == rival.ref() }
	if !slices.ContainsFunc(n.changes, func(c stages.HeadChange) bool { return c.Unlisted || slices.ContainsFunc(c.Removed, isRival) }) {
		t.Errorf("no listener has heard that block %s has gone", rival.ref())
	}
}
