package labnode

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"reflect"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/adversary"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

func (p *process) hostile() bool { return !p.self.Honest() && !p.Alone }

// key is the plan's, until a hostile node rotates its identity or moves.
func (p *process) key() ed25519.PrivateKey {
	changes := p.Rotations + p.World.Moves[p.Index]
	if changes == 0 || !p.hostile() {
		return p.self.Key
	}
	seed := sha256.Sum256(fmt.Append(p.self.Key.Seed(), changes))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (p *process) newAdversary(env machine.Env, honest func(machine.Env) machine.Machine) machine.Machine {
	roster := adversary.NewRoster(p.plan, func(n *scenario.Node) wire.Address { return wire.Address{ID: n.ID(), At: p.Layout.address(n, 0)} })
	at := p.Layout.address(p.self, p.World.Moves[p.Index])
	a, err := adversary.New(env, adversary.Config{Roster: roster, Index: p.Index, At: at, Rotate: func() { p.note(Note{Rotate: true}) }}, honest)
	if err != nil {
		panic(err) // the lab reports the crash
	}
	if !reflect.DeepEqual(p.Faults.Attack, p.self.Group.Attack) {
		a.Set(p.Faults.Attack)
	}
	p.adversary.Store(a)
	return a
}

// switchAttack is for the goroutine that takes orders.
func (p *process) switchAttack(attack scenario.Attack) {
	if a := p.adversary.Load(); a != nil && !reflect.DeepEqual(attack, p.attack) {
		p.attack = attack
		p.p2p.Call(func() { a.Set(attack) })
	}
}
