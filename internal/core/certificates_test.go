package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// A new node has yet to meet an honest peer. Liars replay true certificates in rising order, each with
// the header that it names, for every second block. Each then begins a run of final headers that is
// not empty, so maxRuns does not apply. Every run is saved with every later commit, and walked in every plan.
func TestReplayedCertificatesDoNotMakeRunsWithoutBound(t *testing.T) {
	testmark.Slow(t)
	a := newArena(t, 1, 10, `
network:
  regions: [{name: here, share: 1, rtt_ms: [30]}]
  links: [{down: 100Mbit}]
nodes:
  - {name: victim, role: sequencer, subnets: own}
  - {name: liars, count: 20, subnets: own}
`)
	a.history(8000)
	victim, next := a.one("victim"), 10
	var disk *core.Config
	victim.start(0, func(cfg *core.Config) { disk = cfg })
	for _, liar := range a.group("liars") {
		var to *machine.Peer
		liar.hear = func(from *machine.Peer, m wire.Message) bool {
			to = from
			return m.Kind() < wire.KindAnnounce
		}
		liar.start(0, onlyWith(victim))
		var replay func()
		replay = func() {
			liar.After(110*time.Millisecond, replay)
			if to != nil && next < len(a.blocks) {
				h := a.blocks[next].Header
				next += 2
				liar.Env.Send(to, &wire.Status{Best: h, Certificate: chain.SignCertificate(h.Child().Network, h.Ref(), a.keys.FinalityKey)})
			}
		}
		liar.host.Call(replay)
	}
	a.run(20 * time.Second)
	progress := disk.Store.Progress()
	saved, _ := progress.MarshalJSON()
	if runs := len(progress.Final); runs > 64 {
		t.Errorf("after 20 s the node keeps %d runs, and writes %d KB of progress with a commit", runs, len(saved)/1000)
	}
}

// A peer tells its others of a certificate in a random order, two a second, and begins again with each new one.
// The newcomers' proofs name a certificate that was signed just after they had joined.
func TestANodeBesideACrowdedPeerSoonGetsTheCertificateThatItsProofNames(t *testing.T) {
	testmark.Slow(t)
	for name, ownCrowd := range map[string]int{"alone": 0, "in a crowd of its own": 15} {
		t.Run(name, func(t *testing.T) {
			a := newArena(t, 1, 10, `
network:
  regions: [{name: here, share: 1, rtt_ms: [30]}]
  links: [{down: 100Mbit}]
nodes:
  - {name: sequencer, role: sequencer, subnets: own}
  - {name: friend, subnets: own}
  - {name: newcomers, count: 4, subnets: own}
  - {name: crowd, count: 160, subnets: own}
`)
			a.finalityLag = 10
			a.history(20)
			sequencer, friend, newcomers, crowd := a.one("sequencer"), a.one("friend"), a.group("newcomers"), a.group("crowd")
			surround := func(n *player, size int) []*player {
				members := crowd[:size:size]
				for _, member := range members {
					member.lie = func(_ *machine.Peer, m wire.Message, send func(wire.Message)) {
						if m.Kind() < wire.KindAnnounce {
							send(m) // and nothing about the chain
						}
					}
					member.start(0, onlyWith(n))
				}
				crowd = crowd[size:]
				return members
			}
			sequencer.start(20, onlyWith(friend))
			friend.start(20, pinning(slices.Concat(surround(friend, 100), newcomers, []*player{sequencer})...))
			a.produce(10*time.Second, sequencer)

			for _, n := range newcomers {
				n.start(a.tip().Height, onlyWith(append(surround(n, ownCrowd), friend)...))
			}
			a.run(time.Second)
			a.finalityLag--
			sequencer.host.Call(func() { _ = sequencer.core.SubmitCertificate(a.certificate(a.tip().Height)) })
			a.run(time.Second)
			a.produce(16*time.Second, sequencer)
			if peers := len(friend.core.Peers.Status().Peers); peers < 100 {
				t.Fatalf("the friend has only %d peers", peers)
			}
			for i, n := range newcomers {
				if s := n.core.Stages.Status(); s.Mode != stages.Live {
					t.Errorf("newcomer %d is %d blocks behind, and is %s: %s", i, n.behind(), s.Mode, s.Reason)
				}
			}
		})
	}
}
