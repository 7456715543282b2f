package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// B870: the higher certificate replaces the lower in the progress before the lower is in its file.
func TestNoPowerCutLosesACertificateThatHasJustBeenOvertaken(t *testing.T) {
	testmark.KnownBug(t, "B870")
	w := newWorld()
	tip := w.grow(w.genesis, 80)
	rival := w.grow(tip.at(11), 1, heavier(1))
	n := start(t, w, stages.Config{})
	n.OfferCertificate(tip.at(12).certificate())
	n.stop()
	cuts := n.cutsWhile(func() {
		n.stuck[machine.Chore] = true // another chore, or only a slower fsync
		n.OfferCertificate(tip.at(20).certificate())
		n.pass(time.Second)
		n.stuck[machine.Chore] = false
		n.pass(time.Second)
	})
	for i, cut := range cuts {
		n := newNode(t, w, cut.fs, stages.Config{Checkpoint: tip.at(70).ref()})
		n.mustBoot()
		n.certify(rival)
		if mode := n.Status().Mode; mode != stages.Halted {
			t.Errorf("after cut %d of %d the node is %s", i+1, len(cuts), mode)
		}
	}
}

// B870: a certificate whose block was applied is held only as a header, which a pruning node gives up when it skips.
func TestACertificateForARivalOfAnAppliedBlockHaltsAfterASkip(t *testing.T) {
	testmark.KnownBug(t, "B870")
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{History: 5}) // it had the certificate for 15
	n.OfferCertificate(w.grow(tip.at(14), 1, heavier(1)).certificate())
	n.pass(time.Second)
	n.wantMode(stages.Halted)
}
