package stages_test

import (
	"maps"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// The node has all its blocks, and was answering beside this header before it stopped.
func TestBugAHeaderThatNobodySuppliesKeepsADamagedNodeRefusingOnAStoppedChain(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	invalid := n.world.grow(tip, 1, wrongRoot, signedAt(-time.Second))
	n.withheld[invalid.ref()] = true
	n.announce(invalid)
	n.wantMode(stages.Live)
	n.cutPowerAndLose("state/checkpoint")
	n.mustBoot()
	n.announce(tip)
	n.pass(time.Hour)
	n.wantMode(stages.Live)
}

// The node needs no stale start for that, and follows every new block meanwhile.
func TestBugAHeaderThatNobodySuppliesKeepsADamagedNodeRefusingOnARunningChain(t *testing.T) {
	runningBesideAHeavyHeader(t, "state/checkpoint").wantMode(stages.Live)
}

// Without its stamps the node is as a copy, and cannot show that it never was at that header.
// Finality is stalled here, and that alone now holds such a node back too.
func TestBugAHeaderThatNobodySuppliesKeepsADamagedCopyRefusing(t *testing.T) {
	runningBesideAHeavyHeader(t, "state/checkpoint", "blocks.stamp0", "blocks.stamp1").wantMode(stages.Live)
}

func TestAHeaderThatNobodySuppliesHoldsNoSoundNodeBackOnARunningChain(t *testing.T) {
	runningBesideAHeavyHeader(t).wantMode(stages.Live)
}

// runningBesideAHeavyHeader is a node that has restarted without some files, and then had a new block every 2 s for two minutes.
func runningBesideAHeavyHeader(t *testing.T, lost ...string) *node {
	n, tip, _ := stopped(t, 3, 8)
	heavy := n.world.grow(tip.parent, 1, heavier(1000), signedAt(-time.Second))
	n.withheld[heavy.ref()] = true
	n.announce(heavy)
	n.wantMode(stages.Live)
	n.config.AllowStaleStart = false
	n.cutPowerAndLose(lost...)
	n.mustBoot()
	n.Heard()
	for range 60 {
		n.pass(2 * time.Second)
		tip = n.world.grow(tip, 1, signedAt(n.now.Sub(epoch)))
		n.push(tip)
		n.wantHead(tip)
	}
	return n
}

// One that did get the block, from a peer that is now away, can have the same bytes on disk.
func TestANodeThatNeverGotABlockCanHaveTheDiskOfOneThatAnsweredAtIt(t *testing.T) {
	further, tip, _ := stopped(t, 3, 8)
	next := further.world.grow(tip, 1, signedAt(-time.Second))
	further.withheld[next.ref()] = true
	further.announce(next)
	never := newNode(t, further.world, further.snapshotOfDisk(), further.config)
	further.push(next)
	further.wantHead(next)
	further.cutPowerAndLose(headRecord, "blocks", "state/checkpoint")
	further.putBackRecord(never.fs)
	further.putBack(never.fs, "blocks")
	never.cutPowerAndLose("state/checkpoint")
	if !maps.Equal(filesIn(t, further.fs, ""), filesIn(t, never.fs, "")) {
		t.Fatal("the disks differ")
	}
	further.mustBoot()
	further.mustNotAnswerBelow(next)
	further.announce(tip)
	further.pass(time.Hour)
}
