package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// watchMemoryOf counts at only one event in 32, which can miss this.
func TestBugThreeBranchesOfAFoldedChainFitTheirBoundAtEveryEvent(t *testing.T) {
	testmark.KnownBug(t, "B3085")
	n, tip := onTrunk(t)
	n.announce(n.world.grow(n.world.grow(tip.at(99), 1, wrongRoot), 310))
	n.pass(11 * time.Second)
	n.Listen(stages.Listener{Changed: func() { n.wantInMemory(trunkMemory, isFoldable) }})
	lighter := n.world.grow(tip.at(300), 102)
	for end := n.now.Add(10 * time.Minute); n.Head().Ref() != lighter.ref() && n.now.Before(end); {
		n.announce(lighter)
	}
}
