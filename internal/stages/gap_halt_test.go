package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestAHaltOnAConflictBelowASkipOutlastsPruningAndTwoCheckpoints(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{})
	n.OfferCertificate(w.grow(tip.at(11), 1, heavier(1)).certificate())
	n.pass(time.Second)
	n.wantMode(stages.Halted)
	n.config.History = 5
	for _, checkpoint := range []uint64{72, 70} {
		t.Log("under the checkpoint at", checkpoint)
		n.restartWith(tip.at(checkpoint).ref())
		n.announce(tip)
		n.wantMode(stages.Halted)
	}
}

func TestABlockThatAddsNoWeightIsNotServedOnceItsParentIsDamaged(t *testing.T) {
	w := newWorld()
	invalid := w.grow(w.grow(w.genesis, 39, everyTwoSeconds), 1, everyTwoSeconds, weightless)
	tip := w.grow(invalid, 50, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{})
	n.fillGap(tip)
	n.wantBlocks(tip, 1, 39)
	n.spoil("blocks", tip.at(39).Header.Encode())
	n.wantNotServed(40)
}

func TestALoweredCheckpointNoLongerVouchesForAnInvalidBlock(t *testing.T) {
	t.Run("a header that has yet to come", func(t *testing.T) {
		w := newWorld()
		invalid := w.grow(w.grow(w.genesis, 39, everyTwoSeconds), 1, everyTwoSeconds, weightless)
		tip := w.grow(invalid, 50, everyTwoSeconds)
		n := skipped(t, w, tip, stages.Config{})
		n.restartWith(tip.at(30).ref())
		n.fillGap(tip)
		n.wantMode(stages.Halted)
	})
	t.Run("a payload that has filled its gap", func(t *testing.T) {
		w := newWorld()
		tip := w.grow(w.genesis, 90, everyTwoSeconds)
		n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(40)})
		n.fillGap(tip)
		n.restartWith(tip.at(30).ref())
		n.fillGap(tip)
		n.wantMode(stages.Halted)
	})
}

func TestAVerdictOnABlockInAGapOutlastsAnOlderCopyOfTheBlocks(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(75)})
	older := n.snapshotOfDisk()
	n.fillGap(tip)
	n.wantMode(stages.Halted)
	n.config.History = 5
	n.restartWith(tip.at(75).ref())
	n.fillGap(tip)
	n.stop()
	n.lose("blocks")
	n.putBack(older, "blocks")
	n.config.Checkpoint = tip.at(70).ref()
	n.mustBoot()
	n.fillGap(tip)
	n.wantMode(stages.Halted)
}
