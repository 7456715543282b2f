package core_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// A node comes back ten minutes behind. Its bootstrap is honest, at the tip and has free slots. All
// other nodes lie: they play the true chain to it late, and a twentieth slower than it was signed.
// The node takes that for a fresh tip, so it never dials its bootstrap again.
func TestLiarsThatPlayTheChainLateDoNotKeepANodeFromItsHonestBootstrap(t *testing.T) {
	testmark.Long(t)
	a := newArena(t, 1, 1<<10, `
network:
  regions: [{name: here, share: 1, rtt_ms: [30]}]
  links: [{down: 100Mbit}]
nodes:
  - {name: honest, role: sequencer, subnets: own}
  - {name: victim, subnets: own, nat: 1}
  - {name: liars, count: 70, subnets: own}
`)
	a.history(400)
	honest, victim, liars := a.one("honest"), a.one("victim"), a.group("liars")
	honest.start(400, nil)
	for _, liar := range liars {
		// It calls on the bootstrap, names nobody, and serves only the victim.
		liar.lie = func(to *machine.Peer, m wire.Message, send func(wire.Message)) {
			if m.Kind() != wire.KindGetAddresses && m.Kind() != wire.KindAddresses {
				send(m)
			}
		}
		liar.hear = func(from *machine.Peer, m wire.Message) bool {
			return from.ID == victim.id() || m.Kind() < wire.KindAnnounce
		}
		liar.start(100, func(cfg *core.Config) {
			cfg.Peers.Bootstraps = []wire.Address{honest.host.Address()}
			cfg.Stages.AllowStaleStart = true
		})
	}
	a.produce(10*time.Second, honest)

	hellos := honest.asks(victim, wire.KindHello)
	victim.start(100, func(cfg *core.Config) { cfg.Peers.Bootstraps = []wire.Address{honest.host.Address()} })
	late, begun := 100, a.net.Now()
	for a.net.Now()-begun < 30*time.Minute {
		if a.net.Now()-begun >= time.Duration(late-100)*arenaInterval*21/20 {
			late++
			b := a.blocks[late]
			for _, liar := range liars {
				liar.host.Call(func() { _, _ = liar.core.SubmitBlock(b) })
			}
		}
		a.produce(arenaInterval, honest)
		if (a.net.Now()-begun)%(5*time.Minute) == 0 {
			t.Logf("%v: %d blocks behind, %d peers, searching: %v, hellos at the bootstrap: %d", a.net.Now()-begun,
				victim.behind(), len(victim.core.Peers.Status().Peers), victim.core.Peers.Status().Searching, *hellos)
		}
	}
	if victim.behind() > 3 {
		t.Errorf("after half an hour the node is %d blocks behind, and has dialled its honest bootstrap %d time(s)", victim.behind(), *hellos)
	}
}
