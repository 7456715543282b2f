package stages_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// givenALateBlock is a damaged copy that has been sent a new final block, a second after that became too old.
func givenALateBlock(t *testing.T, allowStaleStart bool) *node {
	n, tip := damagedWithAShortHeadAge(t)
	n.config.AllowStaleStart = allowStaleStart
	n.cutPower()
	n.pass(time.Second)
	late := n.world.grow(tip, 1, signedAt(n.now.Sub(epoch)))
	n.pass(n.config.MaxHeadAge + time.Second)
	n.announceFinal(late)
	n.pass(4 * hearingTime)
	n.wantHead(late)
	return n
}

func TestBugANewFinalBlockThatComesLateDoesNotEndTheWaitAfterALoss(t *testing.T) {
	givenALateBlock(t, true).wantMode(stages.Live)
}

func TestANodeThatRefusesForTheAgeOfItsHeadSaysSo(t *testing.T) {
	for _, allowStaleStart := range []bool{false, true} {
		n := givenALateBlock(t, allowStaleStart)
		if reason := n.Status().Reason; !strings.Contains(reason, "--max-head-age") || !strings.Contains(reason, "db unwind") {
			t.Errorf("its reason is %q", reason)
		}
		n.announceFinal(n.world.grow(n.world.blocks[n.Head().Ref()], 1, signedAt(n.now.Sub(epoch))))
		n.pass(4 * hearingTime)
		n.wantMode(stages.Live)
	}
}

func TestASoundNodeThatRefusesForTheAgeOfItsHeadSaysSo(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{MaxHeadAge: 3 * time.Second})
	late := w.grow(w.genesis, 1, signedAt(n.now.Sub(epoch)+time.Second))
	n.pass(5 * time.Second)
	n.announce(late)
	if reason := n.Status().Reason; !strings.Contains(reason, "--max-head-age") {
		t.Errorf("its reason is %q", reason)
	}
}
