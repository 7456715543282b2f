package core_test

import (
	"fmt"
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
func (n *player) rollIsAnswered() bool { return n.rollIsAnsweredFor(0) }

func (n *player) rollIsAnsweredFor(height uint64) (answered bool) {
	var number uint64
	n.host.Call(func() {
		number = n.core.Peers.BeginRollCall()
		n.core.Peers.CallRoll(number, height)
	})
	n.arena.run(2 * time.Second)
	n.host.Call(func() { answered = n.core.Peers.CallRoll(number, height) })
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

// The node is at block 3. Each list is of the rotations after the founding key, which is key 1.
func TestAPinCountsOnlyIfItHasTheKeysOfAllThatIsToBeSigned(t *testing.T) {
	type rotations = [][2]uint64 // the height and the key
	var many rotations
	for height := uint64(10); height < 20; height++ {
		many = append(many, [2]uint64{height, 1 + height%2})
	}
	for _, c := range []struct {
		name     string
		own, pin rotations
		height   uint64
		// Whether it counts, and whether it does if it is of a version that tells no keys.
		counts, earlierCounts bool
	}{
		{"only it has a rotation at the next block", nil, rotations{{4, 2}}, 0, false, true},
		{"it was not told that the rotation is put off", rotations{{9, 2}}, rotations{{4, 2}}, 4, false, true},
		{"it was updated first", nil, rotations{{5, 2}}, 4, true, true},
		{"a batch runs into its rotation", nil, rotations{{5, 2}}, 5, false, true},
		{"a batch runs over a key that only it has", nil, rotations{{5, 2}, {6, 1}}, 7, false, true},
		{"a batch runs into a rotation that it lacks", rotations{{5, 2}}, nil, 5, false, false},
		{"it has the new key from a later block", rotations{{4, 2}}, rotations{{6, 2}}, 6, false, false},
		{"the old key replaces its last block", rotations{{4, 2}}, nil, 3, true, true},
		{"it already has a second rotation", rotations{{4, 2}}, rotations{{4, 2}, {9, 3}}, 4, true, false},
		{"only it had a rotation, which is taken back", nil, rotations{{4, 1}}, 4, true, true},
		{"it has more rotations than it can tell", many[:9], many, 16, true, false},
		{"it has not told the one that differs", many[:7], many, 17, false, false},
	} {
		for earlier, want := range map[bool]bool{false: c.counts, true: c.earlierCounts} {
			t.Run(fmt.Sprint(c.name, "/earlier=", earlier), func(t *testing.T) {
				a, own, pin := rollCallPair(t)
				with := func(more rotations) *chain.Genesis {
					g := refchain.NewNetwork(1).Genesis
					for _, r := range more {
						g.Sequencers = append(g.Sequencers, chain.Sequencer{FromHeight: r[0], PublicKey: refchain.NewNetwork(r[1]).Genesis.Sequencers[0].PublicKey})
					}
					return g
				}
				pin.start(3, func(cfg *core.Config) { cfg.Stages.Genesis = with(c.pin) })
				own.start(3, func(cfg *core.Config) {
					cfg.Stages.Genesis = with(c.own)
					onlyWith(pin)(cfg)
				})
				pin.lie = func(_ *machine.Peer, m wire.Message, send func(wire.Message)) {
					if tip, ok := m.(*wire.Tip); ok && earlier {
						tip.Keys = nil
					}
					send(m)
				}
				a.run(5 * time.Second)
				if counts := own.rollIsAnsweredFor(c.height); counts != want || !own.isPeerOf(pin) {
					t.Errorf("the pin counts: %v, and is connected: %v", counts, own.isPeerOf(pin))
				}
			})
		}
	}
}

func TestOnePinThatLiesAboutItsKeysStopsNoRollCall(t *testing.T) {
	for name, keys := range map[string][]wire.SequencerKey{
		"another key":  {{FromHeight: 1, Key: [32]byte{1}}},
		"out of order": {{FromHeight: 3}, {FromHeight: 1<<64 - 1}, {}},
		"a full list":  make([]wire.SequencerKey, wire.MaxTipKeys),
	} {
		t.Run(name, func(t *testing.T) {
			a := newArena(t, 1, 100, `
nodes:
  - {name: own, role: sequencer, subnets: own}
  - {name: pins, count: 3, subnets: own}
`)
			a.history(3)
			own, pins := a.one("own"), a.group("pins")
			for _, pin := range pins {
				pin.start(3, nil)
			}
			pins[0].lie = func(_ *machine.Peer, m wire.Message, send func(wire.Message)) {
				switch m := m.(type) {
				case *wire.Hello:
					m.Keys = chain.Hash{1}
				case *wire.Tip:
					m.Keys = keys
				}
				send(m)
			}
			own.start(3, onlyWith(pins...))
			a.run(5 * time.Second)
			answered, leftOut := own.rollIsAnswered(), 0
			own.host.Call(func() { leftOut = own.core.Peers.Unrotated(0) })
			a.run(time.Millisecond)
			if !answered || leftOut != 1 {
				t.Errorf("the roll call is answered: %v, and %d pins are left out", answered, leftOut)
			}
		})
	}
}
