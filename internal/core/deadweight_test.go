package core_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// deadWeightRun has a victim with one honest peer, and eight nearer liars that relay every chunk at once but
// pass each header on a little later than the one before. It returns how far behind the victim ends.
func deadWeightRun(t *testing.T, seed uint64, ruledOut bool) uint64 {
	a := newArena(t, seed, 20<<10, `
network:
  regions: [{name: here, share: 1, rtt_ms: [20, 150]}, {name: far, share: 1, rtt_ms: [150, 20]}]
  links: [{down: 100Mbit}]
nodes:
  - {name: source, role: sequencer, subnets: own, region: here}
  - {name: victim, subnets: own, region: here}
  - {name: honest, subnets: own, region: far}
  - {name: liars, count: 8, subnets: own, region: here}
`)
	source, victim, honest, liars := a.one("source"), a.one("victim"), a.one("honest"), a.group("liars")
	a.history(5)
	source.start(5, onlyWith(append(liars, honest)...))
	honest.start(5, onlyWith(source, victim))
	var delay time.Duration
	for _, liar := range liars {
		liar.lie = func(to *machine.Peer, m wire.Message, send func(wire.Message)) {
			if to.ID == victim.id() && delay > 0 {
				switch m := m.(type) {
				case *wire.Announce:
					liar.After(delay, func() { send(m) })
					return
				case *wire.Status:
					status := *m
					status.Best, status.Certificate = nil, nil
					send(&status)
					return
				case *wire.Offer:
					offer := *m
					offer.Weight = 0
					send(&offer)
					return
				}
			}
			send(m)
		}
		liar.start(5, onlyWith(source, victim))
	}
	victim.start(5, onlyWith(append(liars, honest)...))
	a.produce(30*time.Second, source)

	if ruledOut {
		// The sequencer signs a heavy rival of the tip, but the lighter block is the one that becomes final.
		rival, _ := a.child(a.blocks[len(a.blocks)-2].Header, a.now(), false)
		fields := rival.Header.Fields
		fields.Weight += 1000
		rival = &chain.Block{Header: fields.Sign(a.keys.SequencerKey), Body: rival.Body, Diff: rival.Diff}
		a.chain.Add(rival)
		source.host.Call(func() { _, _ = source.core.SubmitBlock(rival) })
		a.run(2 * time.Second)
	}
	final := chain.SignCertificate(a.keys.Genesis.Network(), a.tip().Ref(), a.keys.FinalityKey)
	source.host.Call(func() { _ = source.core.SubmitCertificate(final) })
	a.produce(30*time.Second, source)
	if victim.behind() > 0 {
		t.Fatalf("the victim is %d blocks behind before any lie", victim.behind())
	}

	for range 300 {
		delay += time.Second
		a.produce(2*time.Second, source)
	}
	if !victim.isPeerOf(honest) || honest.behind() > 0 {
		t.Fatal("the honest peer is gone, or behind")
	}
	return victim.behind()
}

// An Offer's weight is what lets one honest peer reveal the tip. The relay compares it with the heaviest
// header that it ever passed on, even one that finality has since ruled out, and so never asks again.
func TestAHeavyBlockThatLostDoesNotHideTheTipThatAnHonestPeerOffers(t *testing.T) {
	testmark.Slow(t)
	if behind := deadWeightRun(t, 1, false); behind > 3 {
		t.Fatalf("without the block that lost, the node is %d blocks behind", behind)
	}
	if behind := deadWeightRun(t, 1, true); behind > 3 {
		t.Errorf("after ten minutes the node is %d blocks behind its honest peer, which is connected and at the tip", behind)
	}
}
