package peerset

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

const (
	// enoughAddresses is when the book stops asking every new random peer.
	enoughAddresses = 512
	// askEvery keeps a full book fresh, for about 3 KB each time.
	askEvery = time.Minute
	// launch is how long after its start a node shares addresses in turn.
	launch = time.Minute
	// bootstrapGap separates the first visits, one to each bootstrap.
	bootstrapGap = time.Second
	// bootstrapWhenStale is how long a stale node leaves the bootstraps alone.
	// When the chain halts, every node is stale at once.
	bootstrapWhenStale = 20 * time.Second
	// bootstrapWhenAlone is the longest that a node with no peers waits between
	// visits. 16,000 of them then cost three bootstraps 15 Mbit/s each.
	bootstrapWhenAlone = 30 * time.Second
)

// discovery paces the asking for addresses.
type discovery struct {
	bootstrap  int // the next to visit
	round      int // visits made while starved, which go to all bootstraps together
	visits     int
	visitAt    time.Time
	needySince time.Time
	askAt      time.Time
}

func (s *Set) wantsAddresses() bool {
	untried, tried := s.book.Len()
	return untried+tried < enoughAddresses
}

func (s *Set) discover(now time.Time) {
	s.visitBootstrap(now)
	d := &s.discovery
	if now.Before(d.askAt) {
		return
	}
	// Callers chose us, so they are asked only if the book cannot fill the slots.
	sources, wait := s.holders(wire.ForRandom), askEvery
	if len(sources) < s.slots.random {
		sources = s.peers
		wait = min(max(now.Sub(s.started)/8, time.Second), askEvery)
	}
	if len(sources) > 0 {
		s.askFar(sources[s.env.Rand().IntN(len(sources))])
		d.askAt = now.Add(s.jitter(wait))
	}
}

// visitBootstrap visits each bootstrap once, and again, ever less often, for
// as long as the node is lonely or stale.
func (s *Set) visitBootstrap(now time.Time) {
	d, n := &s.discovery, len(s.bootstraps)
	lonely := s.unpunched() < s.slots.random/2
	// A node that has started into an eclipse is alone in that, and need not wait.
	starved := s.tip.staleFor(now) > bootstrapWhenStale || s.tip.stale(now) && !s.tip.everFresh
	if !lonely && !starved && d.visits >= n {
		d.needySince = time.Time{}
		return
	}
	if d.needySince.IsZero() {
		d.needySince, d.visitAt = now, now
		if d.visits >= n && !lonely && s.tip.everFresh {
			d.visitAt = now.Add(s.jitter(bootstrapWhenStale))
		}
	}
	if n == 0 || now.Before(d.visitAt) {
		return
	}
	purpose := wire.ForVisit
	if starved {
		purpose = wire.ForScout
	}
	s.visit(now, s.bootstraps[d.bootstrap%n], purpose)
	d.bootstrap++
	d.visits++
	if starved {
		d.round++
	}
	wait := bootstrapGap
	switch needy := now.Sub(d.needySince); {
	case d.visits < n:
	case len(s.peers) == 0:
		// Thousands may be knocking, and then the knocking is why nobody answers.
		wait = min(max(wait, needy), bootstrapWhenAlone)
	case starved && d.round%n != 0:
	case lonely:
		wait = min(max(wait, needy/4), patience)
	default:
		wait = min(max(bootstrapWhenStale/2, needy), patience)
	}
	d.visitAt = now.Add(s.jitter(wait))
}

func (s *Set) askFar(c *conn) {
	c.askedFar = true
	s.env.Send(c.Peer, &wire.GetAddresses{})
}

func (s *Set) onGetAddresses(now time.Time, c *conn, m *wire.GetAddresses) {
	if c.phase == awaitHello || !c.answers.Allow(now, answerLimit) {
		return
	}
	answer := &wire.Addresses{Near: m.Near}
	if m.Near {
		answer.List = s.ringmates(c)
	} else {
		answer.List = s.book.Share(wire.MaxAddresses, c.Remote.Addr(), now.Sub(s.started) < launch, func(a wire.Address) bool {
			return a.ID != c.ID && !s.memory.Banned(now, a.ID) && plausible(a, c.Remote.Addr())
		})
	}
	s.env.Send(c.Peer, answer)
}

func (s *Set) onAddresses(now time.Time, c *conn, m *wire.Addresses) {
	switch {
	case c.phase == awaitHello:
		return
	case m.Near && c.askedNear:
		c.askedNear = false
		s.hinted(c, m.List)
	case !m.Near && c.askedFar:
		c.askedFar = false
		s.learn(c, m.List)
		if c.askedLeads {
			c.askedLeads = false
			s.tip.leads = slices.DeleteFunc(slices.Clone(m.List), func(a wire.Address) bool { return !plausible(a, c.Remote.Addr()) })
		}
		if c.phase == visiting {
			s.drop(c, wire.ByeDone)
		}
	default:
		return
	}
	s.fill(now)
}

func (s *Set) learn(c *conn, list []wire.Address) {
	from := c.Remote.Addr()
	lineage := s.book.LineageOf(wire.Address{ID: c.ID, At: netip.AddrPortFrom(from, c.port)}).Onward()
	if c.dial != nil && c.dial.bootstrap {
		lineage = s.book.LineageFrom(c.dial.to)
		if c.dial.name != "" {
			lineage = s.book.LineageFromName(c.dial.name)
		}
		// In a large network a bootstrap must not be drawn more than any other node.
		if len(list) < wire.MaxAddresses {
			s.book.Heard(c.dial.to, from, lineage)
		}
	}
	for _, a := range list {
		if s.allowed(a) && plausible(a, from) {
			s.book.Heard(a, from, lineage)
		}
	}
}

// plausible reports whether an address means the same to a node at other as it
// does here. It stops a stranger from aiming dials at a private network.
func plausible(a wire.Address, other netip.Addr) bool {
	switch ip := a.At.Addr(); {
	case ip.IsLoopback():
		return other.IsLoopback()
	case ip.IsPrivate():
		return other.IsPrivate() || other.IsLoopback()
	}
	return true
}

// Address is where others may dial p, if they may.
func (s *Set) Address(p *machine.Peer) (wire.Address, bool) {
	c := connOf(p)
	if c == nil || c.port == 0 || c.Punched || c.elsewhere {
		return wire.Address{}, false
	}
	a := wire.Address{ID: p.ID, At: netip.AddrPortFrom(p.Remote.Addr(), c.port)}
	if c.dial != nil {
		a = c.dial.to
	}
	return a, s.allowed(a)
}
