package stages_test

// Each open case of B08 has a twin: a node with the same files and messages, which has honest peers and a right
// clock, and has made up for its loss. These tests hold the twins to answer, so no fix of B08 can be a refusal.

import (
	"maps"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// twinOf has a node go on to a later block, and returns one that stopped before that. Both have then lost the same files.
func twinOf(t *testing.T, further *node, former *block) *node {
	t.Helper()
	twin := newNode(t, further.world, further.snapshotOfDisk(), further.config)
	further.push(former.after(further.Status().Head.Height)...)
	further.wantHead(former)
	further.wantMode(stages.Live)
	for _, n := range []*node{further, twin} {
		n.cutPowerAndLose(n.newestLog(), headRecord)
	}
	if !maps.Equal(filesIn(t, further.fs, ""), filesIn(t, twin.fs, "")) {
		t.Fatal("the disks differ")
	}
	return twin
}

func TestTheTwinOfANodeWhoseClockIsBehindAnswers(t *testing.T) {
	n, old, _ := stopped(t, 3, 3)
	former := n.world.grow(old, 20, everyTwoSeconds)
	twin := twinOf(t, n, former)
	twin.mustBoot()
	for _, b := range former.parent.after(3) { // for the twin each has just been signed
		twin.pass(b.sinceEpoch() - twin.now.Sub(epoch))
		twin.announceFinal(b)
	}
	twin.wantHead(former.parent)
	twin.wantMode(stages.Live)
}

// Finality tells this twin from the node that was further, or else rules out that one's former head.
func TestTheTwinOfANodeThatIsShownALighterBranchAnswersOnceThatIsFinal(t *testing.T) {
	n, old, _ := stopped(t, 3, 3)
	twin := twinOf(t, n, n.world.grow(old, 5, signedAt(-time.Second)))
	twin.mustBoot()
	best := twin.announceNewBlock(old) // for the twin there is no other branch
	twin.pass(hearingTime)
	twin.wantHead(best)
	twin.wantMode(stages.Syncing)
	twin.makeFinal(best)
	twin.wantMode(stages.Live)
}

// That a node has since run on a copy leaves no trace in the directory, so this one is its own twin.
func TestTheTwinOfADamagedDirectoryThatIsRenamedBackAnswers(t *testing.T) {
	n, tip, older := stopped(t, 2, 8)
	n.fs = older
	n.cutPowerAndLose("blocks/FORMAT")
	n.mustBoot()
	n.announce(tip.at(4)) // for the twin the chain has stopped there
	n.pass(hearingTime)
	n.wantMode(stages.Live)
}
