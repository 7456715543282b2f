package core_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// findsTheUpdatedNode starts a signer's node without pins among sixteen that have missed the rotation
// at the next block, and then one that has not. It reports whether a roll call is answered in two minutes.
func findsTheUpdatedNode(t *testing.T, seed uint64, maxPeers int, pinned bool) bool {
	a := newArena(t, seed, 100, `
nodes:
  - {name: own, role: sequencer, subnets: own}
  - {name: updated, subnets: own}
  - {name: crowd, count: 16, subnets: own}
`)
	own, updated, crowd := a.one("own"), a.one("updated"), a.group("crowd")
	join := func(cfg *core.Config) { cfg.Peers.Bootstraps = []wire.Address{crowd[0].host.Address()} }
	rotated := func(other *player) func(*core.Config) {
		return func(cfg *core.Config) {
			join(cfg)
			g := refchain.NewNetwork(1).Genesis
			g.Sequencers = append(g.Sequencers, chain.Sequencer{FromHeight: 4, PublicKey: refchain.NewNetwork(2).Genesis.Sequencers[0].PublicKey})
			cfg.Stages.Genesis, cfg.Peers.MaxPeers = g, maxPeers
			if pinned {
				pinning(other)(cfg)
			}
		}
	}
	a.history(3)
	for _, n := range crowd {
		n.start(3, join)
	}
	a.run(10 * time.Second)
	own.start(3, rotated(updated))
	a.run(30 * time.Second)
	updated.start(3, rotated(own))
	answered := false
	for began := a.now(); !answered && a.now().Sub(began) < 2*time.Minute; {
		var number uint64
		own.host.Call(func() {
			number = own.core.Peers.BeginRollCall()
			own.core.Peers.CallRoll(number, 0)
		})
		a.run(2 * time.Second)
		own.host.Call(func() { answered = own.core.Peers.CallRoll(number, 0) })
		a.run(200 * time.Millisecond)
	}
	return answered
}

func TestBugASignerWithFullSlotsNeverLooksForAnUpdatedPeer(t *testing.T) {
	testmark.KnownBug(t, "B902")
	for seed := uint64(1); seed <= 4; seed++ {
		if !findsTheUpdatedNode(t, seed, 0, false) || !findsTheUpdatedNode(t, seed, peerset.MinMaxPeers, true) {
			t.Fatalf("seed %d: it fails even with free slots, or with the two pinning each other", seed)
		}
		if !findsTheUpdatedNode(t, seed, peerset.MinMaxPeers, false) {
			t.Errorf("seed %d: no roll call was answered in the two minutes after an updated node had joined", seed)
		}
	}
}
