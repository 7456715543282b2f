package core_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// A node is 60 blocks behind, and has one honest peer on 20 Mbit/s. Six others keep that peer's uplink
// full with old headers, which leaves the node a share of seven times the chain's rate. A seventh names
// the node's next blocks in requests for no parts. Those cost nothing, but each counts as a block that
// has just been sent, so the node is told "busy" for 30 s, block after block.
func TestEmptyRequestsDoNotKeepRecentBlocksFromAnotherPeer(t *testing.T) {
	testmark.Slow(t)
	for seed := uint64(1); seed <= 3; seed++ {
		calm, attacked := rationed(t, seed, nil), rationed(t, seed, &wire.Want{})
		t.Logf("seed %d: %v without the empty requests, and %v with them", seed, calm, attacked)
		if attacked > calm+time.Minute {
			t.Errorf("seed %d: the node took %v to reach the tip, against %v", seed, attacked, calm)
		}
	}
}

// The same with requests for the diff alone, which is a few bytes.
func TestRequestsForOnePartKeepNoBlocksFromAnotherPeer(t *testing.T) {
	testmark.Slow(t)
	if calm, attacked := rationed(t, 1, nil), rationed(t, 1, &wire.Want{Diff: true}); attacked > calm+time.Minute {
		t.Errorf("the node took %v to reach the tip, against %v", attacked, calm)
	}
}

// rationed takes the parts that the attacker asks for, or nil for no attack.
func rationed(t *testing.T, seed uint64, attack *wire.Want) time.Duration {
	a := newArena(t, seed, 100<<10, `
network:
  regions: [{name: here, share: 1, rtt_ms: [30]}]
  links: [{down: 1Gbit}]
nodes:
  - {name: honest, role: sequencer, subnets: own, links: [{down: 20Mbit}]}
  - {name: victim, subnets: own}
  - {name: leeches, count: 6, subnets: own}
  - {name: claimer, subnets: own}
`)
	a.blockBytes = 10
	a.history(2040)
	a.blockBytes = 100 << 10
	a.history(60)
	honest, victim, claimer := a.one("honest"), a.one("victim"), a.one("claimer")
	honest.start(2100, nil)
	id := uint64(1 << 40)
	for _, leech := range a.group("leeches") {
		ask := func(p *machine.Peer) {
			id++
			leech.Env.Send(p, &wire.GetHeaders{ID: id, First: 1, Count: wire.MaxHeaders})
		}
		var begun *machine.Peer
		leech.hear = func(p *machine.Peer, m wire.Message) bool {
			switch m.Kind() {
			case wire.KindStatus:
				for i := 0; i < 6 && begun != p; i++ {
					ask(p)
				}
				begun = p
			case wire.KindHeaders:
				ask(p)
			case wire.KindRefusal:
				leech.After(200*time.Millisecond, func() { ask(p) })
			}
			return m.Kind() < wire.KindAnnounce
		}
		leech.start(2100, onlyWith(honest))
	}
	var server *machine.Peer
	claimer.hear = func(p *machine.Peer, m wire.Message) bool {
		server = p
		return m.Kind() < wire.KindAnnounce
	}
	claimer.start(2100, onlyWith(honest))
	a.produce(10*time.Second, honest)
	begun := a.net.Now()
	var claim func()
	claim = func() {
		claimer.After(100*time.Millisecond, claim)
		// It needs to know nothing but where the node began.
		front := 2045 + int((claimer.host.Now()-begun)/(6*time.Second))
		for height := max(2041, front-5); height <= min(front, 2100); height++ {
			id++
			claimer.Env.Send(server, &wire.GetPayloads{ID: id, Wants: []wire.Want{{Block: a.blocks[height].Header.Ref(), Diff: attack.Diff}}})
		}
	}
	if attack != nil {
		claimer.host.Call(claim)
	}
	a.produce(2*time.Second, honest)
	victim.start(2040, onlyWith(honest))
	for victim.behind() > 3 && a.net.Now()-begun < 10*time.Minute {
		a.produce(2*time.Second, honest)
	}
	return a.net.Now() - begun
}
