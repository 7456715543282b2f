package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The node has all its blocks, and was answering beside this header before it stopped.
func TestBugAHeaderThatNobodySuppliesKeepsADamagedNodeRefusingOnAStoppedChain(t *testing.T) {
	testmark.KnownBug(t, "B246")
	n, tip, _ := stopped(t, 3, 8)
	invalid := n.world.grow(tip, 1, wrongRoot, signedAt(-time.Second))
	n.withheld[invalid.ref()] = true
	n.announce(invalid)
	n.wantMode(stages.Live)
	n.config.KnowsPeers = hasBootstraps
	n.cutPowerAndLose("state/checkpoint")
	n.mustBoot()
	n.announce(tip)
	n.pass(time.Hour)
	n.wantMode(stages.Live)
}
