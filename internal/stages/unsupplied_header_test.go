package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// The node has all its blocks, and was answering beside this header before it stopped.
func TestAHeaderThatNobodySuppliesKeepsNoDamagedNodeRefusingOnAStoppedChain(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	invalid := n.world.grow(tip, 1, wrongRoot, signedAt(-time.Second))
	n.withheld[invalid.ref()] = true
	n.announce(invalid)
	n.wantMode(stages.Live)
	n.cutPowerAndLose("state/manifest")
	n.mustBoot()
	n.announce(tip)
	n.pass(time.Hour)
	n.wantMode(stages.Live)
}

// The node needs no stale start for that, and follows every new block meanwhile.
func TestAHeaderThatNobodySuppliesKeepsNoDamagedNodeRefusingOnARunningChain(t *testing.T) {
	runningBesideAHeavyHeader(t, "state/manifest").wantMode(stages.Live)
}

// Finality is stalled here.
func TestAHeaderThatNobodySuppliesKeepsNoNodeRefusingThatHasLostItsRecord(t *testing.T) {
	runningBesideAHeavyHeader(t, "state/manifest", headRecord).wantMode(stages.Live)
}

func TestAHeaderThatNobodySuppliesHoldsNoSoundNodeBackOnARunningChain(t *testing.T) {
	runningBesideAHeavyHeader(t).wantMode(stages.Live)
}

// runningBesideAHeavyHeader is a node that has restarted without some files, and then had a new block every 2 s for two minutes.
func runningBesideAHeavyHeader(t *testing.T, lost ...string) *node {
	n, tip, _ := stopped(t, 3, 8)
	heavy := n.world.grow(tip.parent, 1, heavier(1000), signedAt(-time.Second), wrongRoot) // or the signer would build on it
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

// Nobody supplies its ancestors, so the node cannot see that finality has ruled it out.
func TestALoneOldHeaderHoldsNoNodeBackThatHasLostItsRecord(t *testing.T) {
	n, tip, _ := stopped(t, 2, 8)
	n.cutPowerAndLose(headRecord, n.newestLog())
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
