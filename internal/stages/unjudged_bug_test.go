package stages_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestABaseThatBreaksARuleDoesNotBecomeTheHead(t *testing.T) {
	testmark.KnownBug(t, "B503")
	w := newWorld()
	tip := w.grow(w.genesis, 75)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), Rule: notAtHeight(75)})
	n.certify(tip)
	n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
	n.serve()
	n.wantMode(stages.Halted)
}

func TestACertificateForARivalOfABlockInAGapHaltsOnceTheGapIsFilled(t *testing.T) {
	testmark.KnownBug(t, "B505")
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{})
	n.OfferCertificate(w.grow(tip.at(49), 1, heavier(1)).certificate())
	n.fillGap(tip)
	n.wantMode(stages.Halted)
}
