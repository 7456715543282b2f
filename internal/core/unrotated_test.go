package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// withRotationAt4 gives a node the genesis in which the second network's key signs from block 4.
func withRotationAt4(cfg *core.Config) {
	g := refchain.NewNetwork(1).Genesis
	g.Sequencers = append(slices.Clone(g.Sequencers), chain.Sequencer{FromHeight: 4, PublicKey: refchain.NewNetwork(2).Genesis.Sequencers[0].PublicKey})
	cfg.Stages.Genesis = g
}

// A muted peer cannot end its subscriptions, since it is not heard.
func TestNoBlockIsRelayedToAMutedPeer(t *testing.T) {
	a := newArena(t, 1, 100_000, `
nodes:
  - {name: own, role: sequencer, subnets: own}
  - {name: late, subnets: own}
`)
	own, late := a.one("own"), a.one("late")
	a.finalityLag = 5
	own.start(0, withRotationAt4)
	late.start(0, pinning(own))
	a.run(5 * time.Second)
	a.produce(3*arenaInterval, own)
	a.keys.SequencerKey = refchain.NewNetwork(2).SequencerKey
	a.produce(2*arenaInterval, own)
	chunks := late.asks(own, wire.KindChunk)
	a.produce(time.Minute, own)
	if late.height() != 3 || !late.isPeerOf(own) || late.core.Stages.Status().Certified.Height <= 3 {
		t.Fatalf("the late node has lost its peer, or hears no certificate: %+v", late.core.Stages.Status())
	}
	if *chunks > 0 {
		t.Errorf("it was sent %d chunks that it could only drop", *chunks)
	}
}

// The signer's node has no pins, and its few slots are full of nodes that have missed the rotation at the next block.
func TestTheBlocksOfANewKeyReachTheOneUpdatedNodeThoughSlotsAreFull(t *testing.T) {
	for seed := range testmark.Seeds(4) {
		a := newArena(t, 1+seed, 100, `
nodes:
  - {name: own, role: sequencer, subnets: own}
  - {name: updated, subnets: own}
  - {name: crowd, count: 16, subnets: own}
`)
		own, updated, crowd, next := a.one("own"), a.one("updated"), a.group("crowd"), refchain.NewNetwork(2)
		join := func(cfg *core.Config) { cfg.Peers.Bootstraps = []wire.Address{crowd[0].host.Address()} }
		rotated := func(cfg *core.Config) {
			join(cfg)
			withRotationAt4(cfg)
			cfg.Peers.MaxPeers = peerset.MinMaxPeers
		}
		a.history(3)
		for _, n := range crowd {
			n.start(3, join)
		}
		a.run(10 * time.Second)
		own.start(3, rotated)
		a.run(30 * time.Second)
		updated.start(3, rotated)
		a.keys.SequencerKey = next.SequencerKey
		a.produce(2*time.Minute, own)
		if own.behind() > 1 || crowd[0].height() != 3 {
			t.Fatalf("seed %d: the signer's node is %d behind, and the crowd is at block %d", 1+seed, own.behind(), crowd[0].height())
		}
		if updated.behind() > 1 {
			t.Errorf("seed %d: two minutes after it joined, the updated node is %d blocks behind", 1+seed, updated.behind())
		}
	}
}
