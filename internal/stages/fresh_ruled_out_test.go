package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestBugAFreshHeadThatFinalityRulesOutStillEndsTheStartOfADamagedNode(t *testing.T) {
	n, tip := damagedWithAShortHeadAge(t)
	n.pass(time.Second)
	fresh := n.world.grow(tip, 1, signedAt(n.now.Sub(epoch)), heavier(5))
	late := n.world.grow(tip, 1, signedAt(n.now.Sub(epoch)+time.Second))
	n.announce(fresh)
	n.pass(5 * time.Second)
	n.announce(late)
	n.certify(late)
	n.pass(4 * hearingTime)
	n.wantHead(late)
	n.wantMode(stages.Live)
}
