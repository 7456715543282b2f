package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The chain has to be followed down beside the dead branch, and the tree has no room for both. The
// branches are this long because headers within 4,096 of finality are kept in any crowd.
func TestADeadBranchThatFillsTheTreeDoesNotKeepTheLivingOneOut(t *testing.T) {
	testmark.Long(t)
	const length, window = 4400, 1125
	w := newWorld()
	w.transactionBytes = 32
	lost, live := w.grow(w.genesis, length), w.grow(w.genesis, length+50, heavier(1))
	n := start(t, w, stages.Config{WindowHeaders: window, UnfinalHeaders: window, AllowStaleStart: true})
	for blocks := lost.after(0); len(blocks) > 0; blocks = blocks[2:] {
		n.OfferHeaders(blocks[0].Header, blocks[1].Header)
	}
	n.push(live.at(1))
	n.certify(live.at(1))
	n.cutPower()
	for range 8 {
		n.OfferHeaders(live.Header)
		for i := 0; i < 5000 && n.serveSome(); i++ {
			n.pass(0)
		}
		n.pass(time.Second)
	}
	n.wantHead(live)
	n.wantMode(stages.Live)
}
