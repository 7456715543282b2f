package stages_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/wire"
)

func TestNoQueryIsAnsweredAtABaseUntilItsPayloadHasPassed(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, base, stages.Config{})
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
		n := atUnreadBase(t, w, base, stages.Config{Rule: notAtHeight(75)})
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
		n := atUnreadBase(t, w, base, stages.Config{History: history, MemoryBytes: 64 << 10})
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
