package stages_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestACertificateDeepInAFoldedChainCostsNoRefusal(t *testing.T) {
	testmark.KnownBug(t, "B1233")
	n, tip := onTrunk(t)
	n.wantMode(stages.Live)
	n.Listen(stages.Listener{Changed: func() { n.wantMode(stages.Live) }})
	n.certify(tip.at(100))
	n.wantChain(tip, 100)
}
