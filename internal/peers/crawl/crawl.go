// Package crawl counts the nodes of a network that can be dialled, and notes what each says of itself.
//
// It visits a node as a newcomer visits its bootstrap: it says hello, asks for addresses and leaves. It never
// joins, so it takes no slot, and it names no port, so nobody remembers it. A hidden node answers no hello.
// See journal/crawling.md.
package crawl

import (
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/wire"
)

const (
	// Dials begin at 50 a second, which is about 4 Mbit/s, and visits 4,000 nodes in 80 s.
	dialGap   = 20 * time.Millisecond
	maxVisits = 256
	visitTime = 10 * time.Second
	// maxAsks is as many requests for addresses as a node answers in a row. A node is asked again only while its answers are full and bring news.
	maxAsks = 4
)

// Config says what to crawl.
type Config struct {
	Genesis    *chain.Header // the first block's
	Bootstraps []wire.Address
	AllowNets  []netip.Prefix // if any, nothing outside them is dialled
	Timeout    time.Duration
	// AskVersion, if not nil, is used for a node whose hello names no version. It calls done once, in a later turn.
	AskVersion func(p *machine.Peer, done func(version string))
}

// Crawler is a machine.Machine that makes one crawl.
type Crawler struct {
	env  machine.Env
	cfg  Config
	done func(*Census) // nil once it has been called

	began    time.Time
	frontier frontier
	visits   map[wire.PeerID]*visit
	nodes    []Node // in the order of their hellos
}

// visit lasts from a dial to the end of its connection.
type visit struct {
	lead
	peer     *machine.Peer
	nonce    uint64
	node     int // its index, once it has answered
	answered bool
	asks     int
	asking   bool // for addresses
	naming   bool // AskVersion is under way
}

// Start begins a crawl, and calls done when it has ended.
func Start(env machine.Env, cfg Config, done func(*Census)) *Crawler {
	c := &Crawler{env: env, cfg: cfg, done: done, began: env.Now(), frontier: newFrontier(), visits: map[wire.PeerID]*visit{}}
	for _, a := range cfg.Bootstraps {
		if addrbook.MayDial(a, cfg.AllowNets) {
			c.frontier.seed(a)
		}
	}
	env.After(0, c.tick)
	return c
}

func (c *Crawler) tick() {
	// Defence: a crawl ends at its timeout.
	late := c.env.Now().Sub(c.began) >= c.cfg.Timeout
	if late || (len(c.visits) == 0 && c.frontier.empty()) {
		census := newCensus(c.nodes, c.cfg.Genesis)
		census.Unanswered, census.Complete = c.frontier.unanswered(), !late && !c.frontier.curbed
		census.TimeMs, census.DurationMs = c.began.UnixMilli(), c.env.Now().Sub(c.began).Milliseconds()
		done := c.done
		c.done = nil
		done(census)
		return
	}
	c.env.After(dialGap, c.tick)
	if len(c.visits) < maxVisits {
		// The Env makes one dial to an id at a time.
		if next, ok := c.frontier.next(func(id wire.PeerID) bool { return c.visits[id] != nil }); ok {
			c.dial(next)
		}
	}
}

func (c *Crawler) dial(to lead) {
	v := &visit{lead: to, nonce: c.env.Rand().Uint64() | 1}
	c.visits[to.ID] = v
	c.env.Dial(to.Address, func(p *machine.Peer, err error) {
		if err != nil {
			c.end(v)
			return
		}
		v.peer = p
		c.env.Send(p, &wire.Hello{Network: c.cfg.Genesis.Hash(), Nonce: v.nonce, Purpose: wire.ForVisit, Observed: p.Remote})
		c.ask(v)
		c.env.After(visitTime, func() { c.leave(v) })
	})
}

func (c *Crawler) ask(v *visit) {
	v.asks, v.asking = v.asks+1, true
	c.env.Send(v.peer, &wire.GetAddresses{})
}

func (c *Crawler) leave(v *visit) {
	if c.visits[v.ID] == v {
		c.env.Send(v.peer, &wire.Goodbye{Reason: wire.ByeDone})
		c.env.Close(v.peer)
	}
}

func (c *Crawler) end(v *visit) {
	delete(c.visits, v.ID)
	if !v.answered {
		c.frontier.failed(v.lead)
	}
}

// visitOf is nil if p is not a connection that a visit has made.
func (c *Crawler) visitOf(p *machine.Peer) *visit {
	if v := c.visits[p.ID]; v != nil && v.peer == p {
		return v
	}
	return nil
}

// Connected implements machine.Machine.
func (c *Crawler) Connected(p *machine.Peer) {
	if p.Stranger = true; !p.Outbound {
		c.env.Close(p)
	}
}

// Received implements machine.Machine.
func (c *Crawler) Received(p *machine.Peer, m wire.Message) {
	v := c.visitOf(p)
	if v == nil || c.done == nil {
		return
	}
	switch m := m.(type) {
	case *wire.Hello:
		if !v.answered && m.Echo == v.nonce && m.Network == c.cfg.Genesis.Hash() {
			c.greeted(v, m)
		}
	case *wire.Addresses:
		if v.answered && v.asking {
			c.learn(v, m.List)
		}
	case *wire.Goodbye:
		c.env.Close(p)
	}
}

func (c *Crawler) greeted(v *visit, m *wire.Hello) {
	v.answered, v.node = true, len(c.nodes)
	c.frontier.answered(v.lead)
	c.nodes = append(c.nodes, nodeOf(v.Address, m, c.env.Now()))
	if len(m.Version) == 0 && c.cfg.AskVersion != nil {
		v.naming = true
		c.cfg.AskVersion(v.peer, func(version string) {
			if v.naming = false; c.done != nil {
				c.nodes[v.node].Version = wire.Printable([]byte(version))
			}
			if !v.asking {
				c.leave(v)
			}
		})
	}
}

func (c *Crawler) learn(v *visit, list []wire.Address) {
	from, news := v.peer.Remote.Addr(), false
	for _, a := range list {
		// Defence: a crawler dials no private or forbidden address on a stranger's word.
		if addrbook.MayDial(a, c.cfg.AllowNets) && addrbook.Plausible(a, from) && c.frontier.add(from, a) {
			news = true
		}
	}
	if v.asking = false; len(list) == wire.MaxAddresses && news && v.asks < maxAsks {
		c.ask(v)
	} else if !v.naming {
		c.leave(v)
	}
}

// Garbled implements machine.Machine.
func (*Crawler) Garbled(*machine.Peer, error) {}

// Disconnected implements machine.Machine.
func (c *Crawler) Disconnected(p *machine.Peer) {
	if v := c.visitOf(p); v != nil {
		c.end(v)
	}
}
