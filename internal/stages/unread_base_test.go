package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

func TestAnUnreadBaseIsTheHeadAgainIfItsSuccessorsAreRuledOut(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	tip, rival := w.grow(base, 5), w.grow(base, 1, heavier(1))
	n := atUnreadBase(t, w, base, stages.Config{})
	n.announce(tip)
	n.wantHead(tip)
	n.withheld[rival.ref()] = true
	n.certify(rival)
	n.wantHead(base)
	n.wantMode(stages.Syncing)
	n.cutPower()
	n.wantHead(base)
	n.wantMode(stages.Syncing)
}

func TestNoChangeOfCheckpointTakesBackAnUnreadBase(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, base, stages.Config{})
	for _, checkpoint := range []chain.Ref{base.ref(), {}, base.ref(), base.at(10).ref()} {
		n.restartWith(checkpoint)
		n.serve()
		n.wantHead(base)
	}
	n.wantMode(stages.Syncing)
}

func TestASkipToAnUnreadBaseIsNotTakenBack(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	base := tip.at(80)
	n := start(t, w, stages.Config{})
	n.announce(tip.at(20))
	n.firstBlock, n.firstHeader = 82, 70
	n.restartWith(tip.at(70).ref())
	n.certify(base)
	for range 30 {
		n.announce(tip)
		n.OfferChunk(base.ref(), wholeChunk(base), func(error) {})
		n.pass(time.Second)
	}
	n.cutPower()
	n.wantHead(base)
	n.wantMode(stages.Syncing)
}

func TestTheBaseIsOfferedWhileItIsTheHeadAndOnDisk(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, base, stages.Config{})
	wantOffered := func() {
		t.Helper()
		n.serve()
		if _, blocks := n.Held(); len(blocks) != 1 || !blocks[0].Has(75) {
			t.Fatal("it offers", blocks)
		}
	}
	clear(n.withheld)
	wantOffered()
	n.restartWith(base.ref())
	wantOffered()
}
