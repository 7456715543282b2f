package adversary

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

const (
	// siegeFactor is how many attackers lay siege to each inbound slot.
	siegeFactor = 1.25
	// dialsPerTick bounds the load that one attacker can make.
	dialsPerTick = 8
	redialAfter  = 4 * time.Second
	// churnKept is how many of its passing connections an attacker holds on to.
	churnKept = 8
)

// dialler is whom an adversary wants to be connected to.
type dialler struct {
	wanted  []want
	next    int
	passing []wire.PeerID // dialled only to displace someone, oldest first
}

type want struct {
	node    int
	purpose wire.Purpose
	dialAt  time.Time
}

// aim chooses as many peers as an honest node has, and the victims to besiege.
func (a *Adversary) aim() {
	r, d := a.cfg.Roster, &a.dialler
	const ordinary = peerset.RandomSlots + peerset.NearSlots
	if d.wanted == nil {
		for i := range ordinary {
			pool, purpose := r.everyone, wire.ForRandom
			if i%2 == 1 && i < 2*peerset.NearSlots && len(r.regions[a.node.Region]) > 0 {
				pool, purpose = r.regions[a.node.Region], wire.ForNear
			}
			d.wanted = append(d.wanted, want{node: a.pick(pool), purpose: purpose})
		}
	}
	d.wanted = d.wanted[:ordinary]
	if !a.does(scenario.FillSlots) {
		return
	}
	// Each attacker takes the victims at which its lottery number is best.
	self := a.cfg.At.Addr()
	targets := slices.Clone(a.victims.reachable)
	slices.SortStableFunc(targets, func(x, y int) int {
		return cmp.Compare(addrbook.Affinity(self, r.addresses[y].At.Addr()), addrbook.Affinity(self, r.addresses[x].At.Addr()))
	})
	share := siegeFactor * peerset.InboundSlots / float64(r.hostileCount())
	count := max(int(math.Ceil(share*float64(len(targets)))), 8)
	for i, node := range targets {
		// A wide uplink may open more slots, and so gets more attackers.
		if i*peerset.InboundSlots >= count*peerset.InboundSlotsFor(int(r.plan.Nodes[node].Link.Up/8)) {
			continue
		}
		// Claiming to come for nearness uses up the room that victims keep for that.
		d.wanted = append(d.wanted, want{node: node, purpose: []wire.Purpose{wire.ForRandom, wire.ForNear}[i%2]})
	}
	if sequencer := r.plan.Sequencer; slices.Contains(targets, sequencer) {
		d.wanted = append(d.wanted, want{node: sequencer, purpose: wire.ForRandom})
	}
}

func (a *Adversary) pick(pool []int) int { return pool[a.env.Rand().IntN(len(pool))] }

func (a *Adversary) visitBootstraps() {
	for _, node := range a.node.Bootstraps {
		a.call(node, wire.ForVisit)
	}
}

func (a *Adversary) dial() {
	d, now := &a.dialler, a.env.Now()
	for tried, dialled := 0, 0; tried < len(d.wanted) && dialled < dialsPerTick; tried++ {
		d.next = (d.next + 1) % len(d.wanted)
		if w := &d.wanted[d.next]; now.After(w.dialAt) && a.call(w.node, w.purpose) {
			w.dialAt, w.purpose = now.Add(redialAfter), wire.ForRandom
			dialled++
		}
	}
	if !a.does(scenario.ChurnSlots) || len(a.victims.reachable) == 0 {
		return
	}
	// Attackers that are too few to displace anyone can still come and go.
	few := a.cfg.Roster.hostileCount() < peerset.InboundSlots && a.env.Rand().IntN(4) == 0
	if node := a.pick(a.victims.reachable); a.call(node, wire.ForRandom) || few {
		d.passing = append(d.passing, a.cfg.Roster.addresses[node].ID)
	}
	if len(d.passing) > min(churnKept, len(a.victims.reachable)-1) || few {
		if c := a.byID[d.passing[0]]; c != nil {
			a.env.Close(c.Peer)
		}
		d.passing = d.passing[1:]
	}
}

func (a *Adversary) call(node int, purpose wire.Purpose) bool {
	to := a.cfg.Roster.addresses[node]
	if node == a.cfg.Index || a.byID[to.ID] != nil {
		return false
	}
	a.env.Dial(to, func(p *machine.Peer, err error) {
		if c := contactOf(p); err == nil && c != nil {
			a.hello(c, purpose, 0)
		}
	})
	return true
}

func (a *Adversary) port() uint16 { return a.cfg.At.Port() }

func (a *Adversary) hello(c *contact, purpose wire.Purpose, echo uint64) {
	c.greeted, c.visit = a.env.Now(), c.Outbound && purpose == wire.ForVisit
	m := &wire.Hello{
		Network: a.network, Nonce: 1, Echo: echo, Purpose: purpose, ListenPort: a.port(),
		Observed: c.Remote, TimeMs: uint64(c.greeted.UnixMilli()), Weight: a.core.Stages.Head().Weight,
	}
	// Those that want a victim's slots want its guests' seats too.
	m.Starved = c.victim && c.Outbound && (a.does(scenario.FillSlots) || a.does(scenario.ChurnSlots))
	if c.victim && a.does(scenario.FalseTip) {
		m.Weight = math.MaxUint64
	}
	if c.victim && a.does(scenario.PoisonAddresses) {
		// All tell the same lie, to outvote the truth and spoil the victim's lottery.
		m.Observed = a.cfg.Roster.addresses[0].At
	}
	a.env.Send(c.Peer, m)
}

// converse speaks the peer set's part of the protocol, and refuses nobody.
func (a *Adversary) converse(c *contact, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		switch {
		case c.joined:
		case !c.Outbound:
			a.hello(c, 0, m.Nonce)
		case c.visit:
			a.env.Close(c.Peer)
		default:
			a.env.Send(c.Peer, &wire.Pong{Echo: m.Nonce, ListenPort: a.port()})
			a.join(c)
		}
	case *wire.Pong:
		if !c.joined {
			a.join(c)
		}
	case *wire.Ping:
		a.env.Send(c.Peer, &wire.Pong{Echo: m.Nonce, ListenPort: a.port()})
	case *wire.GetAddresses:
		a.env.Send(c.Peer, &wire.Addresses{Near: m.Near, List: a.addressesFor(c, m.Near)})
	case *wire.GetIntroduction:
		a.introduce(c, m)
	case *wire.Introduction:
		a.takeIntroduction(c, m)
	case *wire.Goodbye:
		a.env.Close(c.Peer)
	}
}

// addressesFor answers a request. Poison is mostly allies, which do more harm
// than addresses that lead nowhere; one attacker in four mixes those in.
func (a *Adversary) addressesFor(c *contact, near bool) []wire.Address {
	r := a.cfg.Roster
	poison := c.victim && a.does(scenario.PoisonAddresses) && len(r.allies) > 0
	pool, regions, count := r.everyone, r.regions, wire.MaxAddresses
	if poison {
		pool, regions = r.allies, r.allyRegions
	}
	if asker := r.honest[c.ID]; near && asker != nil && len(regions[asker.Region]) > 0 {
		pool, count = regions[asker.Region], 8
	}
	list := make([]wire.Address, count)
	for i := range list {
		list[i] = r.addresses[a.pick(pool)]
		// Half are those that the victim's draws will favour.
		for tries := 0; poison && i%2 == 1 && tries < 64 && !addrbook.Lucky(c.Remote.Addr(), list[i].At.Addr()); tries++ {
			list[i] = r.addresses[a.pick(pool)]
		}
		if poison && a.cfg.Index%4 == 0 && i%2 == 0 {
			list[i] = a.invent()
		}
	}
	return list
}

// invent makes up a node at a real host, so that it stays inside the test's
// own network, and crowds the real node's group in the victim's book.
func (a *Adversary) invent() wire.Address {
	r := a.cfg.Roster
	at := r.addresses[a.env.Rand().IntN(len(r.addresses))].At
	fake := wire.Address{At: netip.AddrPortFrom(at.Addr(), at.Port()+uint16(a.env.Rand().IntN(4)))}
	for i := range fake.ID {
		fake.ID[i] = byte(a.env.Rand().Uint32())
	}
	return fake
}
