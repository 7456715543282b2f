package stages_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/stages/view"
)

func weightless(f *chain.Fields) { f.Weight-- }

func TestAHaltOnAContradictionInAGapOutlastsARestart(t *testing.T) {
	for _, checkpoint := range []uint64{70, 0, 75} {
		t.Run(fmt.Sprint("checkpoint ", checkpoint), func(t *testing.T) {
			n, _, tip := returning(t, stages.Config{}, false)
			other := n.world.grow(tip.at(10), 80, everyTwoSeconds)
			n.restartWith(other.at(70).ref())
			from := source(t, n.world, other)
			n.sync(from, other, 90*time.Second)
			n.firstHeader, n.damaged = 0, true
			n.sync(from, other, time.Minute)
			n.wantMode(stages.Halted)
			n.config.Checkpoint = chain.Ref{}
			if checkpoint > 0 {
				n.config.Checkpoint = other.at(checkpoint).ref()
			}
			n.cutPower()
			n.wantMode(stages.Halted)
		})
	}
}

func TestAHaltOnAnInvalidBlockThatIsNotLinkedOutlastsARestart(t *testing.T) {
	for name, order := range map[string][]uint64{"parent first": {19, 20, 0}, "parent last": {0, 20, 19}} {
		for _, checkpoint := range []uint64{0, 5} {
			t.Run(fmt.Sprint(name, ", checkpoint ", checkpoint), func(t *testing.T) {
				w, n, head := following(t, 10)
				tip := w.grow(w.grow(head, 9), 1, weightless)
				for _, height := range order {
					if height == 0 {
						n.OfferCertificate(tip.certificate())
					} else {
						n.OfferHeaders(tip.at(height).Header)
					}
					n.pass(time.Second)
				}
				n.wantMode(stages.Halted)
				if checkpoint > 0 {
					n.config.Checkpoint = tip.at(checkpoint).ref()
				}
				n.cutPower()
				n.wantMode(stages.Halted)
			})
		}
	}
}

// The checkpoint vouches for block 20, so that only the saved halt shows it after the restart.
func TestAHaltOutlastsARestartThatWouldNotFindItAgain(t *testing.T) {
	w, n, head := following(t, 10)
	tip := w.grow(w.grow(head, 9), 1, weightless)
	n.restartWith(tip.ref())
	n.OfferHeaders(tip.parent.Header, tip.Header)
	n.pass(time.Second)
	n.wantMode(stages.Halted)
	reason := n.Status().Reason
	n.cutPower()
	n.wantMode(stages.Halted)
	if n.Status().Reason != reason {
		t.Fatalf("the reason was %q, and is now %q", reason, n.Status().Reason)
	}
	n.restartWith(head.ref())
	n.pass(time.Second)
	if status := n.Status(); status.Mode == stages.Halted {
		t.Fatal("the halt has outlasted the checkpoint that caused it:", status.Reason)
	}
}

func TestASnapshotDoesNotPassAFinalHeaderThatBreaksARule(t *testing.T) {
	for _, window := range []int{0, 12} {
		for _, height := range []int{40, 41, 42, 43, 44, 45} { // some are at the edge of an answer
			t.Run(fmt.Sprint("window ", window, ", block ", height), func(t *testing.T) {
				w := newWorld()
				tip := w.grow(w.grow(w.grow(w.genesis, height-1), 1, weightless), 80-height)
				n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), WindowHeaders: window})
				n.OfferCertificate(tip.certificate())
				for last := uint64(80); last >= 10; last -= 5 {
					n.offerHeaders(tip.at(last).after(last - 5))
					n.pass(time.Second)
				}
				for _, checkpoint := range []uint64{10, 10, 11} {
					n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
					n.serve()
					n.wantMode(stages.Halted)
					n.restartWith(tip.at(checkpoint).ref())
				}
				n.wantMode(stages.Halted)
			})
		}
	}
}

func TestACertificateThatContradictsTheBlocksBelowAGapHalts(t *testing.T) {
	for _, height := range []uint64{12, 15} {
		t.Run(fmt.Sprint(height), func(t *testing.T) {
			n, from, tip := returning(t, stages.Config{}, false)
			n.certify(tip.at(80))
			n.sync(from, tip, 90*time.Second)
			n.certify(tip.at(height))
			n.wantMode(stages.Live)
			n.certify(n.world.grow(tip.at(height-1), 1))
			n.wantMode(stages.Halted)
			n.restartWith(tip.at(75).ref())
			n.wantMode(stages.Halted)
		})
	}
}

// Block 41 has come and left memory before the certificate that leads to block 42.
func TestASnapshotJudgesHeadersThatWereNeverInMemoryTogether(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.grow(w.grow(w.genesis, 41), 1, weightless), 38)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), WindowHeaders: 12})
	n.certify(tip.at(41))
	n.cutPower()
	n.certify(tip)
	n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
	n.serve()
	n.wantMode(stages.Halted)
	if base := n.Status().Base; base.Height > 0 {
		t.Fatal("the base is", base)
	}
}

func TestABlockThatFillsAGapIsNotServedIfItBreaksARule(t *testing.T) {
	n, from, tip := returning(t, stages.Config{Rule: notAtHeight(40)}, true)
	n.certify(tip.at(80))
	n.sync(from, tip, 90*time.Second)
	n.firstBlock = 0
	n.sync(from, tip, 2*time.Minute)
	n.wantBlocks(tip, 1, 39)
	n.wantBlocks(tip, 41, 90)
	invalid := tip.at(40).Header
	if _, err := n.View().Block(stages.Selector{Height: &invalid.Height}); !errors.Is(err, stages.ErrPruned) {
		t.Error("its block:", err)
	}
	if _, err := (view.Applied{View: n.View()}).Diff(invalid); !errors.Is(err, stages.ErrPruned) {
		t.Error("its diff:", err)
	}
}
