package core_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// The sequencer's key was rotated at block 20, and block 90 is final. Three liars hold the old key, and
// announce rivals of block 5 with ever greater weights, each to one node. Every honest node passes them on.
func TestARetiredKeyCannotFloodTheWholeNetwork(t *testing.T) {
	testmark.Slow(t)
	a := newArena(t, 1, 20<<10, `
nodes:
  - {name: source, role: sequencer, subnets: own}
  - {name: honest, count: 15, subnets: own}
  - {name: liars, count: 3, subnets: own}
`)
	a.finalityLag = 10
	oldKey, newKey := a.keys.SequencerKey, refchain.NewNetwork(2).SequencerKey
	a.keys.Genesis.Sequencers = append(a.keys.Genesis.Sequencers, chain.Sequencer{FromHeight: 20, PublicKey: chain.Bytes(newKey.Public().(ed25519.PublicKey))})
	a.history(19)
	a.keys.SequencerKey = newKey
	a.history(81)
	source, honest := a.one("source"), a.group("honest")
	for _, n := range append(honest, source) {
		n.start(100, func(cfg *core.Config) { cfg.Peers.Bootstraps = []wire.Address{honest[0].host.Address()} })
	}
	a.produce(10*time.Second, source)
	rival := a.blocks[5].Header.Fields
	rival.Weight = 1 << 40
	for i, liar := range a.group("liars") {
		var to *machine.Peer
		liar.hear = func(from *machine.Peer, m wire.Message) bool {
			to = from
			return m.Kind() < wire.KindAnnounce
		}
		liar.start(100, onlyWith(honest[i]))
		var announce func()
		announce = func() {
			liar.After(5*time.Millisecond, announce)
			if to != nil {
				rival.Weight++
				liar.Env.Send(to, &wire.Announce{Header: rival.Sign(oldKey)})
			}
		}
		liar.host.Call(announce)
	}
	a.produce(20*time.Second, source)
	if got := honest[7].host.Traffic.ReceivedByKind[wire.KindAnnounce]; got > 1<<20 {
		t.Errorf("in 20 s a node with no hostile peer was sent %d MB of headers that finality rules out", got/1e6)
	}
}
