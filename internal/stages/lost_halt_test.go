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

func TestAHaltWhoseEvidenceIsLostOutlastsAnyCheckpoint(t *testing.T) {
	w, n, head := following(t, 20)
	n.certify(head.at(10))
	under := head.at(3).ref()
	n.restartWith(under)
	n.pass(time.Second)
	rival := w.grow(head.at(7), 25, heavier(1))
	n.certify(rival.at(25))
	n.wantMode(stages.Halted)
	n.restartWithoutBlocks(under)
	n.wantMode(stages.Halted)
	for _, checkpoint := range []chain.Ref{{}, {}, head.at(5).ref(), under} {
		n.restartWith(checkpoint)
		n.announce(rival)
		n.wantMode(stages.Halted)
	}
}

// Another checkpoint would have the block judged again, but its mark is gone, and a snapshot could pass it.
func TestAHaltOnAnInvalidBlockIsPermanentOnceTheBlocksAreLost(t *testing.T) {
	w, n, head := following(t, 20)
	n.certify(w.grow(head, 1, wrongRoot))
	n.wantMode(stages.Halted)
	n.restartWithoutBlocks(head.at(5).ref())
	n.wantMode(stages.Halted)
	n.restartWith(head.at(6).ref())
	n.wantMode(stages.Halted)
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
	return skippedUnder(t, w, tip, 70, config)
}

func skippedUnder(t *testing.T, w *world, tip *block, checkpoint uint64, config stages.Config) *node {
	n := start(t, w, config)
	n.announce(tip.at(20))
	n.certify(tip.at(15))
	n.firstBlock, n.firstHeader = 80, checkpoint
	n.restartWith(tip.at(checkpoint).ref())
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

func TestAHaltOnABlockInAGapOutlastsThePruningOfTheGap(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(75)})
	n.fillGap(tip)
	n.wantMode(stages.Halted)
	n.config.History = 5
	for _, checkpoint := range []uint64{71, 75, 74} {
		n.restartWith(tip.at(checkpoint).ref())
		if halted := n.Status().Mode == stages.Halted; halted && checkpoint == 75 {
			t.Fatal("halted on a block that the checkpoint vouches for")
		}
		n.fillGap(tip)
		if checkpoint < 75 {
			n.wantMode(stages.Halted)
		}
	}
}

func TestAHaltOnABlockInAGapEndsOnlyWithARuleThatItMeets(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(75), RuleName: "first"})
	n.fillGap(tip)
	n.config.RuleName = "second"
	n.cutPower()
	n.wantMode(stages.Halted)
	n.config.Rule, n.config.RuleName = notAtHeight(1000), "third"
	n.cutPower()
	n.fillGap(tip)
	n.wantBlocks(tip, 1, 90)
}

func (n *node) wantNotServed(height uint64) {
	n.t.Helper()
	at := stages.Selector{Height: &height}
	if _, err := n.View().Block(at); !errors.Is(err, stages.ErrPruned) {
		n.t.Error("its block:", err)
	}
	if _, err := n.View().Header(at); !errors.Is(err, stages.ErrPruned) {
		n.t.Error("its header:", err)
	}
}

func TestABlockInAGapIsNotServedBeforeItsParentIsKnown(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{})
	n.firstBlock, n.firstHeader, n.damaged = 40, 40, true
	for range 200 {
		n.announce(tip)
	}
	n.wantBlocks(tip, 41, 90)
	n.wantNotServed(40)
	n.fillGap(tip)
	n.wantBlocks(tip, 1, 90)
}

func TestABaseThatIsTheCheckpointIsNotServedIfItAddsNoWeight(t *testing.T) {
	w := newWorld()
	base := w.grow(w.grow(w.genesis, 79, everyTwoSeconds), 1, everyTwoSeconds, weightless)
	tip := w.grow(base, 10, everyTwoSeconds)
	n := skippedUnder(t, w, tip, 80, stages.Config{})
	n.fillGap(tip)
	n.wantBlocks(tip, 1, 79)
	n.wantNotServed(80)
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
