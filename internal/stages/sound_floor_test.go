package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// A certificate rules out a long branch, and the power fails before the state has left it on disk.
func TestAStateOnABranchThatACertificateRuledOutIsNotTakenForALoss(t *testing.T) {
	n, long, _ := stopped(t, 30, 30)
	short := n.world.grow(long.at(4), 2, signedAt(-time.Second), heavier(1000))
	n.OfferCertificate(short.certificate())
	for n.store.Progress().Certificate == nil && n.step() {
	}
	n.cutPower()
	n.announce(short)
	n.pass(time.Minute)
	n.wantHead(short)
	n.wantMode(stages.Live)
}
