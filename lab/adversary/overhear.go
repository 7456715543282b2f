package adversary

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

const (
	rememberedHeaders  = 256
	rememberedSegments = 128
	// madeUpRequest is an id that the core's requests never reach.
	madeUpRequest = 1 << 60
	// starveAfter gives the victims time to save a block, and so to serve it.
	starveAfter  = 300 * time.Millisecond
	defaultFlood = 20_000_000 // bits a second
)

// memory holds true things that can be said again at the wrong time.
type memory struct {
	headers  []*chain.Header // of the chain as it was announced, oldest first
	orphan   *chain.Header   // the tip that the latest reorg abandoned
	chunk    *wire.Chunk
	segments []segment.ID               // the latest that it has seen
	stripes  map[segment.ID]segment.Set // of those, for pushUnasked
	flooded  uint64                     // messages
}

func (a *Adversary) servesOrphan() bool {
	return a.memory.orphan != nil && a.does(scenario.OrphanedBranch)
}

// overhear sees every message on its way to the core.
func (a *Adversary) overhear(c *contact, m wire.Message) {
	if a.does(scenario.Foretell) && c.ID == a.cfg.Roster.plan.Nodes[a.cfg.Roster.plan.Sequencer].ID() {
		a.foretell(c, m)
	}
	switch m := m.(type) {
	case *wire.Announce:
		if a.memory.note(m.Header) && a.does(scenario.Starve) {
			a.env.After(starveAfter, func() { a.starve(m.Header) })
		}
	case *wire.Chunk:
		a.memory.chunk = m
		a.pushUnasked(c, m)
		if !remember(&a.memory.segments, m.Chunk.ID) {
			return
		}
		a.ambush(m.Chunk)
		if a.does(scenario.Leech) || a.does(scenario.Starve) {
			a.pullFromAll(m.Chunk.ID)
		}
	case *wire.Subscribe:
		if c.victim && a.does(scenario.FalseCapacity) {
			a.grant(c, m.Stripes)
		}
	case *wire.Grant:
		refused := c.taken&^m.Stripes != 0
		c.taken = m.Stripes
		if refused && c.victim && a.subscribesToAll() && a.attack.Stripes > 0 {
			c.spare = 0
			a.env.Send(c.Peer, a.leechFrom(c, c.subscribes.makeUp()))
		}
	case *wire.Offer:
		c.spare = int(m.Spare)
		if c.victim && a.subscribesToAll() && m.Spare > 0 {
			a.env.Send(c.Peer, a.leechFrom(c, c.subscribes.makeUp()))
		}
	}
}

func (a *Adversary) subscribesToAll() bool { return a.does(scenario.Leech) || a.does(scenario.Hoard) }

// remember adds a segment to the latest few, and reports whether it is new to them.
func remember(latest *[]segment.ID, id segment.ID) bool {
	for _, known := range slices.Backward(*latest) {
		if known == id {
			return false
		}
	}
	*latest = append((*latest)[max(len(*latest)-rememberedSegments, 0):], id)
	return true
}

// pullFromAll asks every victim for all of a segment.
func (a *Adversary) pullFromAll(id segment.ID) {
	for _, c := range a.joined {
		if c.victim {
			a.env.Send(c.Peer, &wire.Pull{Segment: id, Stripes: segment.All, Count: uint8(a.appetite())})
		}
	}
}

// foretell asks the sequencer's node what follows each block, and tells the victims.
func (a *Adversary) foretell(source *contact, m wire.Message) {
	var ahead []*chain.Header
	switch m := m.(type) {
	case *wire.Announce:
		a.env.Send(source.Peer, &wire.GetHeaders{ID: madeUpRequest, First: m.Header.Height + 1, Count: 64})
		a.env.Send(source.Peer, &wire.Status{Poll: true})
	case *wire.Status:
		if m.Best != nil {
			ahead = []*chain.Header{m.Best}
		}
	case *wire.Headers:
		if m.ID == madeUpRequest {
			ahead = m.Headers
		}
	}
	for _, h := range slices.Backward(ahead) {
		for _, c := range a.joined {
			if c.victim {
				a.env.Send(c.Peer, &wire.Announce{Header: h})
			}
		}
	}
}

// note reports whether a header is a new tip.
func (m *memory) note(h *chain.Header) bool {
	if n := len(m.headers); n > 0 {
		tip := m.headers[n-1]
		if h.Weight <= tip.Weight {
			return false
		}
		if h.Height <= tip.Height+1 && h.Parent != tip.Hash() {
			m.orphan = tip
		}
	}
	m.headers = append(m.headers[max(len(m.headers)-rememberedHeaders, 0):], h)
	return true
}

// replay repeats some old headers, and the latest chunk.
func (a *Adversary) replay(c *contact) {
	m := &a.memory
	for i := 0; i < 8 && len(m.headers) > 0; i++ {
		old := m.headers[a.env.Rand().IntN(len(m.headers))]
		a.env.Send(c.Peer, &wire.Announce{Header: old})
		a.env.Send(c.Peer, &wire.Status{Best: old, Poll: true})
	}
	if m.chunk != nil {
		a.env.Send(c.Peer, m.chunk)
	}
}

// flood spends the attack's rate on one victim at a time, in whatever is
// costly to receive or to answer and is not a provable lie.
func (a *Adversary) flood() {
	targets := slices.DeleteFunc(slices.Clone(a.joined), func(c *contact) bool { return !c.victim })
	if len(targets) == 0 {
		return
	}
	c, head := targets[a.cfg.Index%len(targets)], a.core.Stages.Head()
	budget := int(float64(cmp.Or(a.attack.Rate, defaultFlood)) / 8 * tickEvery.Seconds())
	for budget > 0 && a.env.Queued(c.Peer, wire.Live)+a.env.Queued(c.Peer, wire.Control) < 512<<10 {
		m := a.junk(head)
		a.env.Send(c.Peer, m)
		budget -= wire.Size(m)
	}
}

func (a *Adversary) junk(head *chain.Header) wire.Message {
	a.memory.flooded++
	id := a.memory.flooded
	// Some attackers leave out the pings, which would get them dropped at once.
	switch kinds := uint64(6 + a.cfg.Index%2*2); id % kinds {
	case 0:
		if m := a.memory.chunk; m != nil {
			return m
		}
	case 1:
		return &wire.GetPayloads{ID: id, Wants: []wire.Want{{Block: head.Ref(), Body: true, Diff: true}}, Insist: true}
	case 2:
		return &wire.GetHeaders{ID: id, Tip: head.Ref(), First: 1, Count: wire.MaxHeaders}
	case 3:
		return &wire.Pull{Segment: segment.ID{Attempt: segment.RunOf(head).Attempt}, Stripes: segment.All, Count: segment.Chunks}
	case 4:
		return &wire.Snapshot{ID: id, Chunk: make([]byte, 128)}
	case 6:
		return &wire.Ping{Nonce: id}
	case 7:
		return &wire.GetAddresses{}
	}
	return &wire.Status{Poll: true}
}
