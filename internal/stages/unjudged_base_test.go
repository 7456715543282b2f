package stages_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/wire"
)

// atUnjudgedBase is a node whose base was its checkpoint, which has been lowered. Its peer withholds that payload.
func atUnjudgedBase(t *testing.T, w *world, base *block, config stages.Config) *node {
	n := atUnreadBase(t, w, base, config)
	for _, checkpoint := range []*block{base, base.at(10)} {
		n.restartWith(checkpoint.ref())
		n.serve()
		n.wantHead(base)
	}
	return n
}

func TestNoQueryIsAnsweredAtABaseUntilItsPayloadHasPassed(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnjudgedBase(t, w, base, stages.Config{})
	n.announce(w.grow(base, 2))
	want := func(want error) {
		t.Helper()
		n.wantMode(stages.Live)
		for _, at := range []stages.Selector{{Finalized: true}, {Height: &base.Header.Height}, {Hash: new(base.ref().Hash)}} {
			if _, err := n.View().State(at, allKeys, false); !errors.Is(err, want) {
				t.Fatalf("a query at the base gets %v, not %v", err, want)
			}
		}
	}
	want(stages.ErrUnknown)
	n.restartWith(n.config.Checkpoint)
	n.serve()
	want(stages.ErrUnknown)
	clear(n.withheld)
	n.serve()
	want(nil)
	if _, blocks := n.Held(); !slices.ContainsFunc(blocks, func(s wire.Span) bool { return s.Has(75) }) {
		t.Fatal("a peer that takes its state would need the base, but it offers", blocks)
	}
}

func TestABaseIsStillJudgedOnceFinalityHasPassedIt(t *testing.T) {
	for _, restart := range []bool{false, true} {
		w := newWorld()
		base := w.grow(w.genesis, 75)
		tip := w.grow(base, 5)
		n := atUnjudgedBase(t, w, base, stages.Config{Rule: notAtHeight(75)})
		n.announce(tip)
		n.certify(tip)
		if restart {
			n.cutPower()
			n.serve()
		}
		n.wantMode(stages.Live)
		clear(n.withheld)
		n.serve()
		n.wantMode(stages.Halted)
	}
}

func TestABaseIsAskedForOnlyUntilItIsSavedOrWouldBePruned(t *testing.T) {
	for _, history := range []uint64{0, 10} {
		w := newWorld()
		base := w.grow(w.genesis, 75)
		n := atUnjudgedBase(t, w, base, stages.Config{History: history, MemoryBytes: 64 << 10})
		n.withheld[base.ref()] = history > 0
		tip := base
		for range 10 {
			tip = w.grow(tip, 50)
			n.announce(tip)
			n.certify(tip)
		}
		n.cutPower()
		n.pass(0)
		if needs := n.needs(); len(needs) > 0 {
			t.Fatal("with a history of", history, "it asks for", needs)
		}
	}
}

func TestAnUnreadBaseIsTheHeadAgainIfItsSuccessorsAreRuledOut(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	tip, rival := w.grow(base, 5), w.grow(base, 1, heavier(1))
	n := atUnjudgedBase(t, w, base, stages.Config{})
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
	n.restartWith(base.ref())
	n.certify(base)
	for range 30 {
		n.announce(tip)
		n.OfferChunk(base.ref(), wholeChunk(base), func(error) {})
		n.pass(time.Second)
	}
	n.config.Checkpoint = tip.at(70).ref()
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
