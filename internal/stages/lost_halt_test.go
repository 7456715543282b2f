package stages_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

// restartWithoutBlocks stops the node, deletes its blocks, and starts it with a checkpoint.
func (n *node) restartWithoutBlocks(checkpoint chain.Ref) {
	n.t.Helper()
	n.stop()
	if err := n.fs.RemoveAll("blocks"); err != nil {
		n.t.Fatal(err)
	}
	n.config.Checkpoint, n.damaged = checkpoint, true
	n.mustBoot()
	n.pass(time.Second)
}

func TestAHaltOutlastsTheLossOfTheBlocks(t *testing.T) {
	for _, checkpoint := range []uint64{0, 3} {
		t.Run(fmt.Sprint("checkpoint ", checkpoint), func(t *testing.T) {
			w, n, head := following(t, 20)
			n.certify(head.at(10))
			rival := w.grow(head.at(5), 25, heavier(1))
			n.certify(rival.at(25))
			n.wantMode(stages.Halted)
			n.restartWithoutBlocks(chain.Ref{})
			n.wantMode(stages.Halted)
			if checkpoint > 0 {
				n.config.Checkpoint = head.at(checkpoint).ref()
			}
			n.cutPower()
			n.wantMode(stages.Halted)
			n.restartWithoutBlocks(n.config.Checkpoint)
			n.wantMode(stages.Halted)
		})
	}
}

func TestAHaltWhoseEvidenceIsLostEndsWithTheCheckpointThatItWasUnder(t *testing.T) {
	w, n, head := following(t, 20)
	n.certify(head.at(10))
	wrong := w.grow(head.at(4), 1, heavier(1)).ref()
	n.restartWith(wrong)
	n.pass(time.Second)
	n.wantMode(stages.Halted)
	n.restartWithoutBlocks(wrong)
	n.wantMode(stages.Halted)
	for _, checkpoint := range []chain.Ref{{}, head.at(5).ref()} {
		n.restartWith(checkpoint)
		n.announce(head)
		n.wantHead(head)
		if status := n.Status(); status.Mode == stages.Halted {
			t.Fatal(status.Reason)
		}
	}
}

func TestTwoCertificatesForOneHeightBelowTheStartHalt(t *testing.T) {
	for name, given := range map[string]bool{"checkpoint from the start": true, "checkpoint later": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 80)
			n := start(t, w, stages.Config{})
			if given {
				n.restartWith(tip.at(70).ref())
			}
			n.OfferCertificate(tip.at(12).certificate())
			n.OfferCertificate(w.grow(tip.at(11), 1, heavier(1)).certificate())
			n.pass(time.Second)
			n.wantMode(stages.Halted)
			n.restartWith(tip.at(75).ref())
			n.pass(time.Second)
			n.wantMode(stages.Halted)
		})
	}
}

// skipped is a node that has left block 20 for the state at block 80, and has none of the blocks between.
func skipped(t *testing.T, w *world, tip *block, config stages.Config) *node {
	n := start(t, w, config)
	n.announce(tip.at(20))
	n.certify(tip.at(15))
	n.firstBlock, n.firstHeader = 81, 70
	n.restartWith(tip.at(70).ref())
	n.certify(tip.at(80))
	for range 30 {
		n.announce(tip)
		n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	}
	n.wantHead(tip)
	n.wantMode(stages.Live)
	return n
}

// fillGap gives the node a peer that has every block, for two minutes.
func (n *node) fillGap(tip *block) {
	n.firstBlock, n.firstHeader, n.damaged = 0, 0, true
	for range 40 {
		n.announce(tip)
	}
}

func TestAnInvalidBlockThatFillsAGapAboveTheCheckpointHalts(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(75)})
	n.fillGap(tip)
	n.wantMode(stages.Halted)
	n.cutPower()
	n.wantMode(stages.Halted)
	n.restartWith(tip.at(71).ref())
	n.fillGap(tip)
	n.wantMode(stages.Halted)
	n.restartWith(tip.at(75).ref())
	n.fillGap(tip)
	n.wantBlocks(tip, 1, 74)
}

func TestABlockThatFillsAGapIsNotServedIfItAddsNoWeight(t *testing.T) {
	w := newWorld()
	invalid := w.grow(w.grow(w.genesis, 39, everyTwoSeconds), 1, everyTwoSeconds, weightless)
	tip := w.grow(invalid, 50, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{})
	n.fillGap(tip)
	n.wantBlocks(tip, 1, 39)
	n.wantBlocks(tip, 41, 90)
	at := stages.Selector{Height: &invalid.Header.Height}
	if _, err := n.View().Block(at); !errors.Is(err, stages.ErrPruned) {
		t.Error("its block:", err)
	}
	if _, err := n.View().Header(at); !errors.Is(err, stages.ErrPruned) {
		t.Error("its header:", err)
	}
}
