package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// damagedWithAShortHeadAge has found a loss in a copy, and its heads grow stale before it has heard its peers out.
func damagedWithAShortHeadAge(t *testing.T) (*node, *block) {
	n, tip, _ := stopped(t, 3, 8)
	n.config.AllowStaleStart, n.config.MaxHeadAge = false, 3*time.Second
	n.moveToACopy()
	n.cutPowerAndLose("state/checkpoint")
	n.mustBoot()
	return n, tip
}

func TestAHeadThatAgesWhileADamagedNodeHearsItsPeersStillEndsTheStart(t *testing.T) {
	n, tip := damagedWithAShortHeadAge(t)
	n.pass(time.Second)
	n.announceFinal(n.world.grow(tip, 1, signedAt(n.now.Sub(epoch))))
	n.wantMode(stages.Syncing)
	n.pass(hearingTime)
	n.wantMode(stages.Live)
}

func TestAHeadThatWasAlreadyOldWhenADamagedNodeAdoptedItDoesNotEndTheStart(t *testing.T) {
	n, tip := damagedWithAShortHeadAge(t)
	n.pass(time.Second)
	next := n.world.grow(tip, 1, signedAt(n.now.Sub(epoch)))
	n.pass(4 * time.Second)
	n.announceFinal(next)
	n.pass(2 * hearingTime)
	n.wantMode(stages.Syncing)
}
