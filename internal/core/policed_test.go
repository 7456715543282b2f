package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/simnet"
)

const twoNodes = `
network:
  regions: [{name: here, share: 1, rtt_ms: [30]}]
  links: [{down: 100Mbit}]
nodes:
  - {name: publisher, role: sequencer, subnets: own}
`

func (n *player) isOnTCP() bool {
	return slices.ContainsFunc(n.core.Peers.Status().Peers, func(p peerset.PeerStatus) bool { return p.TCP })
}

// The chain needs 2 Mbit/s.
func TestANodeWhoseUDPDeliversBadlyKeepsUpOverTCPAndThenGoesBack(t *testing.T) {
	testmark.Slow(t)
	for name, c := range map[string]struct {
		simnet.Rule
		listens bool
	}{
		"a dialler that is limited":   {Rule: simnet.Rule{Rate: 1e6}},
		"a listener that is limited":  {Rule: simnet.Rule{Rate: 1e6}, listens: true},
		"a dialler that loses a half": {Rule: simnet.Rule{Loss: 0.5}},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArena(t, 1, 500<<10, twoNodes+"  - {name: victim, subnets: own}\n")
			publisher, victim := a.one("publisher"), a.one("victim")
			dialler, listener := victim, publisher
			if c.listens {
				dialler, listener = publisher, victim
			}
			listener.start(0, nil)
			dialler.start(0, onlyWith(listener))
			a.produce(10*time.Second, publisher)
			c.From, c.To, c.OnlyUDP = []bool{true, false}, []bool{false, true}, true
			lift := a.net.AddRule(c.Rule)
			a.produce(time.Minute, publisher)
			for range 200 {
				if a.produce(2*time.Second, publisher); victim.behind() > 2 {
					t.Fatalf("%d blocks behind at %v, on TCP: %v", victim.behind(), a.net.Now(), victim.isOnTCP())
				}
			}
			lift()
			a.produce(10*time.Minute, publisher)
			if moves := dialler.core.Peers.Counters().Moves; victim.isOnTCP() || victim.behind() > 0 || moves == 0 || moves > 12 {
				t.Errorf("%d moves, %d blocks behind, on TCP: %v", moves, victim.behind(), victim.isOnTCP())
			}
		})
	}
}

func TestAThinLinkOrASilentSequencerMovesNoConnection(t *testing.T) {
	testmark.Slow(t)
	a := newArena(t, 1, 500<<10, twoNodes+"  - {name: thin, subnets: own, links: [{down: 1Mbit}]}\n  - {name: wide, subnets: own}\n")
	publisher, thin, wide := a.one("publisher"), a.one("thin"), a.one("wide")
	publisher.start(0, nil)
	thin.start(0, onlyWith(publisher))
	wide.start(0, onlyWith(publisher))
	a.produce(5*time.Minute, publisher)
	if thin.behind() < 10 {
		t.Fatal("the thin link is wide enough")
	}
	a.run(10 * time.Minute)
	a.produce(10*time.Second, publisher)
	if moves := thin.core.Peers.Counters().Moves + wide.core.Peers.Counters().Moves; moves > 0 {
		t.Errorf("%d moves", moves)
	}
}

// The fetcher prefers the peers that it knows, and would hardly ask three new ones among so many.
func TestATrialOfTCPIsWonAmongManyPeers(t *testing.T) {
	testmark.Slow(t)
	a := newArena(t, 1, 500<<10, twoNodes+"  - {name: victim, subnets: own}\n  - {name: others, count: 24, subnets: own}\n")
	publisher, victim, others := a.one("publisher"), a.one("victim"), a.group("others")
	publisher.start(0, nil)
	for _, n := range others {
		n.start(0, pinning(publisher))
	}
	victim.start(0, onlyWith(others...))
	a.produce(10*time.Second, publisher)
	rule := simnet.Rule{From: slices.Repeat([]bool{true}, len(a.nodes)), To: make([]bool, len(a.nodes)), Loss: 0.7, OnlyUDP: true}
	rule.To[victim.host.Node.Index] = true
	a.net.AddRule(rule)
	if a.produce(40*time.Second, publisher); victim.behind() > 1 {
		t.Errorf("%d blocks behind after %d moves", victim.behind(), victim.core.Peers.Counters().Moves)
	}
}
