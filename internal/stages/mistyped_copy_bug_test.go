package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

// The checkpoint takes the head back to block 19, while the state on disk stays at 60.
func TestBugASoundCopyOfANodeThatHaltedOnAMistypedCheckpointHasLostData(t *testing.T) {
	n, tip, _ := stopped(t, 60, 60)
	n.damaged = true // the checkpoint may take the head back
	n.config.Checkpoint = chain.Ref{Height: 20, Hash: chain.Hash{1}}
	n.cutPower()
	n.OfferCertificate(tip.at(30).certificate())
	for n.Status().Mode != stages.Halted && n.step() {
	}
	n.wantMode(stages.Halted)
	n.config.Checkpoint = chain.Ref{}
	n.moveToACopy()
	n.mustBoot()
	n.announce(tip)
	n.pass(time.Minute)
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

// The disk is as in the test above, but the node has been further. To trust the copy's HighestTip would miss that.
func TestBlocksFromTheTimeOfAHaltOnAMistypedCheckpointShowALossWhenPutBack(t *testing.T) {
	n, tip, _ := stopped(t, 60, 60)
	n.damaged = true
	n.config.Checkpoint = chain.Ref{Height: 20, Hash: chain.Hash{1}}
	n.cutPower()
	n.OfferCertificate(tip.at(30).certificate())
	for n.Status().Mode != stages.Halted && n.step() {
	}
	older := n.snapshotOfDisk()
	n.config.Checkpoint = chain.Ref{}
	n.cutPower()
	n.announce(tip)
	n.pass(time.Minute)
	later := n.world.grow(tip, 5, signedAt(-time.Second))
	n.push(later.after(60)...)
	n.wantHead(later)
	n.wantMode(stages.Live)

	n.cutPowerAndLose("blocks")
	n.putBack(older, "blocks")
	n.putBackRecord(older)
	n.mustBoot()
	n.announce(tip)
	n.pass(time.Minute)
	n.wantHead(tip)
	n.wantMode(stages.Syncing)
}
