package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// Nobody supplies its ancestors, so the node cannot see that finality has ruled it out.
func TestALoneOldHeaderHoldsNoDamagedCopyBackOnceANewBlockIsFinal(t *testing.T) {
	n, tip := withOlderTail(t)
	n.config.KnowsPeers = hasBootstraps
	lone := n.world.grow(tip.at(4), 200, signedAt(-time.Second))
	for _, b := range lone.after(4) {
		delete(n.world.blocks, b.ref())
	}
	n.mustBoot()
	n.OfferHeaders(lone.Header)
	n.announceFinal(n.world.grow(tip, 1, signedAt(time.Second)))
	n.pass(time.Minute)
	n.wantMode(stages.Live)
}
