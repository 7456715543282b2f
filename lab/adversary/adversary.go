// Package adversary makes hostile nodes, for the simulator and for real
// processes alike.
//
// An adversary wraps an honest core, which keeps it at the tip and gives it
// true things to say. It replaces the core's peer set with one that admits
// everybody and dials whom it likes, and it rewrites what passes between the
// core and its victims. Adversaries know the protocol and the whole network,
// and treat each other, and anyone who is not a victim, honestly.
package adversary

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// Config places an adversary in its network.
type Config struct {
	Roster *Roster
	Index  int            // in the plan
	At     netip.AddrPort // its present address, which differs from the roster's once it has moved
	// Rotate, if not nil, starts the node again under a new identity.
	Rotate func()
}

// Adversary is a machine.Machine.
type Adversary struct {
	env     machine.Env
	cfg     Config
	node    *scenario.Node
	core    *core.Core
	network chain.Hash

	attack  scenario.Attack
	victims *victims

	byID     map[wire.PeerID]*contact
	joined   []*contact
	dialler  dialler
	memory   memory
	rotateAt time.Time
}

// contact is one connection.
type contact struct {
	*machine.Peer
	victim  bool
	joined  bool
	visit   bool // it was dialled only to be told of this node
	greeted time.Time
	early   []wire.Message
	freeAt  time.Time // when the next drip may leave
	// listens says that it has asked to be dialled through its NAT.
	listens bool
	askAt   time.Time                 // for introductions
	buried  map[chain.Hash]chain.Hash // its digests, by what the core was told in their place
	dealings
}

// contactOf is nil unless p is connected. The adversary takes the peer set's place.
func contactOf(p *machine.Peer) *contact { return machine.Note[contact](p, machine.PeerSet) }

const (
	tickEvery   = 500 * time.Millisecond
	rotateEvery = 20 * time.Second
)

// New starts an adversary with the attack of its group. Honest must make a
// *core.Core on the Env that it is given.
func New(env machine.Env, cfg Config, honest func(machine.Env) machine.Machine) (*Adversary, error) {
	a := &Adversary{
		env: env, cfg: cfg, node: &cfg.Roster.plan.Nodes[cfg.Index],
		byID: make(map[wire.PeerID]*contact), memory: memory{stripes: make(map[segment.ID]segment.Set)},
	}
	inner := honest(filter{env, a})
	var ok bool
	a.core, ok = inner.(*core.Core)
	if !ok {
		return nil, fmt.Errorf("an adversary cannot wrap a %T", inner)
	}
	a.network = a.core.Genesis.Block().Header.Hash()
	a.Set(a.node.Group.Attack)
	env.After(0, a.visitBootstraps)
	env.After(time.Duration(env.Rand().Int64N(int64(tickEvery))), a.tick)
	return a, nil
}

// Set switches the attack, at once. It must be called on the Env's goroutine.
func (a *Adversary) Set(attack scenario.Attack) {
	a.attack, a.victims = attack, a.cfg.Roster.choose(attack.Victims)
	a.rotateAt = a.env.Now().Add(rotateEvery/2 + time.Duration(a.env.Rand().Int64N(int64(rotateEvery))))
	for _, c := range a.byID {
		c.victim = a.victims.ids[c.ID]
	}
	a.aim()
}

func (a *Adversary) does(b scenario.Behaviour) bool { return slices.Contains(a.attack.Behaviours, b) }

func (a *Adversary) tick() {
	a.env.After(tickEvery, a.tick)
	a.dial()
	if a.does(scenario.FillSlots) {
		a.askForIntroductions()
	}
	if a.does(scenario.Flood) {
		a.flood()
	}
	if a.does(scenario.ChurnNonces) {
		a.churnNonces()
	}
	a.feignQueue()
	if a.does(scenario.RotateIdentity) && a.cfg.Rotate != nil && a.env.Now().After(a.rotateAt) {
		a.rotateAt = a.rotateAt.Add(rotateEvery)
		a.cfg.Rotate()
	}
}

// Connected implements machine.Machine.
func (a *Adversary) Connected(p *machine.Peer) {
	c := &contact{Peer: p, victim: a.victims.ids[p.ID]}
	p.Notes[machine.PeerSet], a.byID[p.ID] = c, c
}

// Received implements machine.Machine.
func (a *Adversary) Received(p *machine.Peer, m wire.Message) {
	switch c := contactOf(p); {
	case c == nil:
	case m.Kind() < wire.KindAnnounce:
		a.converse(c, m)
	case !c.joined:
		c.early = append(c.early, m)
	default:
		heard := a.bury(c, c.restore(m))
		a.overhear(c, m)
		a.core.Parts.Received(p, heard)
		if m.Kind() == wire.KindSubscribe {
			a.regrant(c)
		}
	}
}

// Garbled implements machine.Machine.
func (a *Adversary) Garbled(*machine.Peer, error) {}

// Disconnected implements machine.Machine.
func (a *Adversary) Disconnected(p *machine.Peer) {
	c := contactOf(p)
	if c == nil {
		return
	}
	p.Notes[machine.PeerSet] = nil
	if a.byID[p.ID] == c {
		delete(a.byID, p.ID)
	}
	if c.joined {
		a.joined = slices.DeleteFunc(a.joined, func(other *contact) bool { return other == c })
		a.core.Parts.Left(p)
	}
}

func (a *Adversary) join(c *contact) {
	c.joined = true
	c.RTT = a.env.Now().Sub(c.greeted)
	c.Random = c.Outbound
	a.joined = append(a.joined, c)
	a.core.Parts.Joined(c.Peer)
	if c.victim && a.does(scenario.HoldBack) {
		a.holdBack(c)
	}
	for _, m := range c.early {
		a.Received(c.Peer, m)
	}
	c.early = nil
}

// filter is the Env of the honest core.
type filter struct {
	machine.Env
	a *Adversary
}

func (f filter) Dial(_ wire.Address, done func(*machine.Peer, error)) {
	f.After(time.Minute, func() { done(nil, errors.New("the adversary chooses the peers")) })
}

func (f filter) Send(p *machine.Peer, m wire.Message) {
	c := contactOf(p)
	if c != nil {
		m = c.renumber(m)
	}
	if c != nil && c.victim {
		f.a.betray(c, m, func(m wire.Message) { f.Env.Send(p, m) })
	} else {
		f.Env.Send(p, m)
	}
}

func (f filter) Push(p *machine.Peer, m wire.Message, priority uint64) {
	if c := contactOf(p); c != nil && c.victim {
		f.a.betray(c, m, func(m wire.Message) { f.Env.Push(p, m, priority) })
	} else {
		f.Env.Push(p, m, priority)
	}
}
