package core_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// rollCallPair is a hidden node and its only pin, both at block 3.
func rollCallPair(t *testing.T) (a *arena, own, pin *player) {
	a = newArena(t, 1, 100, `
nodes:
  - {name: own, role: sequencer, subnets: own}
  - {name: pin, subnets: own}
`)
	a.history(3)
	return a, a.one("own"), a.one("pin")
}

// rollIsAnswered makes a roll call, and gives it two seconds.
func (n *player) rollIsAnswered() (answered bool) {
	var number uint64
	n.host.Call(func() {
		number = n.core.Peers.BeginRollCall()
		n.core.Peers.CallRoll(number)
	})
	n.arena.run(2 * time.Second)
	n.host.Call(func() { answered = n.core.Peers.CallRoll(number) })
	n.arena.run(time.Millisecond)
	return answered
}

func TestAForgeryInATipIsNotBelievedAndBansItsSender(t *testing.T) {
	thief := refchain.NewNetwork(2)
	for name, forge := range map[string]func(*wire.Tip, chain.Fields){
		"header": func(tip *wire.Tip, f chain.Fields) {
			tip.Headers = []*chain.Header{f.Sign(thief.SequencerKey)}
		},
		"certificate": func(tip *wire.Tip, f chain.Fields) {
			tip.Certificate = chain.SignCertificate(f.Network, chain.Ref{Height: f.Height}, thief.FinalityKey)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, own, pin := rollCallPair(t)
			pin.start(3, nil)
			own.start(3, onlyWith(pin))
			a.run(5 * time.Second)
			if !own.rollIsAnswered() {
				t.Fatal("a true tip does not count")
			}
			next, _ := a.child(a.tip(), a.now(), false)
			pin.lie = func(_ *machine.Peer, m wire.Message, send func(wire.Message)) {
				if tip, ok := m.(*wire.Tip); ok {
					forge(tip, next.Header.Fields)
				}
				send(m)
			}
			if own.rollIsAnswered() || len(own.banned) != 1 {
				t.Errorf("the forger counts, or is not banned: %q", own.banned)
			}
			if stages := own.core.Stages; stages.Heaviest().Ref() != a.tip().Ref() || stages.Certificate() != nil {
				t.Error("the node believes the forgery")
			}
		})
	}
}
