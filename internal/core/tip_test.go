package core_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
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

func TestAPinThatWouldRefuseTheNextBlockAnswersNoRollCall(t *testing.T) {
	entry := func(seed, from uint64) chain.Sequencer {
		return chain.Sequencer{FromHeight: from, PublicKey: refchain.NewNetwork(seed).Genesis.Sequencers[0].PublicKey}
	}
	type rotations = []chain.Sequencer
	for _, c := range []struct {
		name     string
		own, pin rotations
		counts   bool
	}{
		{"it has the rotation", rotations{entry(2, 4)}, rotations{entry(2, 4)}, true},
		{"it has missed the rotation", rotations{entry(2, 4)}, nil, false},
		{"it has a block's time left", rotations{entry(2, 5)}, nil, true},
		{"it was updated first", nil, rotations{entry(2, 5)}, true},
		{"it lacks only a later rotation", rotations{entry(2, 4), entry(3, 9)}, rotations{entry(2, 4)}, true},
		{"it has another new key", rotations{entry(2, 4)}, rotations{entry(3, 4)}, false},
		{"it has a rotation that was taken back", rotations{entry(1, 4)}, rotations{entry(2, 4)}, false},
		{"it never had the one that was taken back", rotations{entry(1, 4)}, nil, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			a, own, pin := rollCallPair(t)
			with := func(more rotations) *chain.Genesis {
				g := refchain.NewNetwork(1).Genesis
				g.Sequencers = append(g.Sequencers, more...)
				return g
			}
			pin.start(3, func(cfg *core.Config) { cfg.Stages.Genesis = with(c.pin) })
			own.start(3, func(cfg *core.Config) {
				cfg.Stages.Genesis = with(c.own)
				onlyWith(pin)(cfg)
			})
			a.run(5 * time.Second)
			if counts := own.rollIsAnswered(); counts != c.counts || !own.isPeerOf(pin) {
				t.Errorf("before block 4 the pin counts: %v, and is connected: %v", counts, own.isPeerOf(pin))
			}
		})
	}
}
