package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// amongRefusers brings a node back a minute behind, among ten liars that are 4 ms away and dial
// it. Its honest peers are at the tip, on idle links of 100 Mbit/s. It has ten minutes to catch up.
func amongRefusers(t *testing.T, kind wire.Kind, corrupt func(liar *player)) {
	for _, c := range []struct{ honest, rttMs int }{{1, 150}, {20, 40}} {
		for seed := uint64(1); seed <= 3; seed++ {
			a := newArena(t, seed, 20<<10, fmt.Sprintf(`
network:
  regions: [{name: here, share: 0.5, rtt_ms: [4, %d]}, {name: there, share: 0.5, rtt_ms: [10]}]
  links: [{down: 100Mbit}]
nodes:
  - {name: source, role: sequencer, region: there, subnets: own}
  - {name: honest, count: %d, region: there, subnets: own}
  - {name: victim, region: here, subnets: own}
  - {name: liars, count: 10, region: here, subnets: own}
`, c.rttMs, c.honest))
			a.history(200)
			source, honest, victim, liars := a.one("source"), a.group("honest"), a.one("victim"), a.group("liars")
			source.start(200, onlyWith(honest[0]))
			bootstrap := func(cfg *core.Config) { cfg.Peers.Bootstraps = []wire.Address{honest[0].host.Address()} }
			var asked []*int
			for _, n := range honest {
				n.start(200, bootstrap)
				asked = append(asked, n.asks(victim, kind))
			}
			a.produce(10*time.Second, source)
			for _, liar := range liars {
				corrupt(liar)
				liar.start(a.tip().Height, onlyWith(victim))
			}
			victim.start(170, bootstrap)
			for i := 0; i < 60 && victim.behind() > 3; i++ {
				a.produce(10*time.Second, source, liars...)
			}
			if victim.behind() > 3 {
				connected, requests := 0, 0
				for i, n := range honest {
					requests += *asked[i]
					if victim.isPeerOf(n) {
						connected++
					}
				}
				counters := victim.core.Fetcher.Status().Counters
				t.Errorf("seed %d: the head is %d of %d after ten minutes; %d honest peers at %d ms are connected, and got %d such requests; %d refusals, %d timeouts",
					seed, victim.height(), a.tip().Height, connected, c.rttMs, requests, counters.Refusals, counters.Timeouts)
			}
		}
	}
}

// Each liar answers a request for headers with "not held", after a second. A refusal is no timeout,
// so the node never asks a second peer, and a liar always looks cheaper than an honest peer.
func TestPeersThatRefuseHeadersSlowlyDoNotHideTheHonestOnes(t *testing.T) {
	testmark.Slow(t)
	amongRefusers(t, wire.KindGetHeaders, func(liar *player) {
		liar.lie = func(_ *machine.Peer, m wire.Message, send func(wire.Message)) {
			if answer, ok := m.(*wire.Headers); ok {
				liar.After(time.Second, func() { send(&wire.Refusal{ID: answer.ID}) })
			} else {
				send(m)
			}
		}
	})
}

// The same with blocks. Each liar says "busy" of the node's next block after 0.9 s, and then dials
// again, which clears its strikes. It serves every other request.
func TestPeersThatRefuseABlockSlowlyAndDialAgainDoNotHideTheHonestOnes(t *testing.T) {
	testmark.Slow(t)
	amongRefusers(t, wire.KindGetPayloads, func(liar *player) {
		liar.hear = func(p *machine.Peer, m wire.Message) bool {
			request, ok := m.(*wire.GetPayloads)
			if !ok || request.Wants[0].Block.Height != 171 {
				return true
			}
			liar.After(900*time.Millisecond, func() { liar.Env.Send(p, &wire.Refusal{ID: request.ID, Why: wire.Busy}) })
			liar.After(950*time.Millisecond, func() { liar.Close(p) })
			return false
		}
	})
}
