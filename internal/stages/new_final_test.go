package stages_test

// A node that does not know its former head waits for a new final block. A wrong clock can make an old
// one seem new, so the other waits must hold as well. Here that one is over, and cannot stand in for them.

import (
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestAHeadAboveANewFinalBlockMustStillBeatAnOlderHeaderBelowANewerOne(t *testing.T) {
	n, tip := withOlderTail(t)
	final := n.world.grow(tip, 1, signedAt(time.Second))
	old := n.world.grow(final, 1, signedAt(-time.Second), heavier(100))
	hiding := n.world.grow(old, 1, signedAt(time.Second))
	lighter := n.world.grow(final, 1, signedAt(time.Second))
	n.withheld[old.ref()] = true
	n.mustBoot()
	n.mustNotAnswerBelow(old)
	n.pass(time.Second)
	n.announce(hiding)
	n.announce(lighter)
	n.makeFinal(final)
	n.pass(20 * time.Second)
	n.wantHead(lighter)
	clear(n.withheld)
	n.announce(hiding)
	n.wantMode(stages.Live)
}

func TestAHeadAboveANewFinalBlockMustStillBeatAnOlderRivalOfTheTrunk(t *testing.T) {
	w := newWorld()
	w.transactionBytes = 32
	tip := w.grow(w.genesis, 8, signedAt(-time.Second))
	long := w.grow(tip, 100, signedAt(time.Second))
	rival := w.grow(long.at(20), 2, signedAt(-time.Second), heavier(1000))
	n := start(t, w, stages.Config{WindowHeaders: trunkWindow, UnfinalHeaders: trunkUnfinal, AllowStaleStart: true})
	n.announce(tip)
	flush(n)
	n.moveToACopy()
	n.cutPowerAndLose("state/checkpoint")
	n.withheld[rival.ref()] = true
	n.mustBoot()
	n.mustNotAnswerBelow(rival)
	n.pass(time.Second)
	n.pour(long.after(8))
	n.makeFinal(long.at(9))
	flush(n)
	n.announce(rival)
	n.announceNewBlock(long)
	n.pass(time.Minute)
	clear(n.withheld)
	n.serve()
	n.wantHead(rival)
	n.announceNewBlock(rival)
	n.wantMode(stages.Live)
}

// The clock is 5 s behind. The reason names the first wait that is not over.
func TestABlockThatOnlyTheClockCallsNewDoesNotEndTheWaitForANewHead(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 8, signedAt(5*time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.announce(tip)
	flush(n)
	n.moveToACopy()
	n.cutPowerAndLose("state/checkpoint")
	n.mustBoot()
	n.announceFinal(tip)
	n.wantMode(stages.Syncing)
	if reason := n.Status().Reason; !strings.Contains(reason, "waiting for a block signed since") {
		t.Errorf("the reason is %q", reason)
	}
}

// Finality of a block from before the start rules out no branch that forks above it.
func TestAnOldFinalBlockDoesNotLetALighterBranchAnswer(t *testing.T) {
	n, tip := withOlderTail(t)
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.announceFinal(tip.at(4))
	lighter := n.announceNewBlock(tip.at(4))
	n.pass(time.Minute)
	n.wantHead(lighter)
}
