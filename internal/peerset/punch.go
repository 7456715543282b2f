package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

const (
	// PunchedSlots are the connections that a node behind NAT opens to others like it.
	// It gets about as many from them.
	PunchedSlots = 8
	// perIntroducer bounds the peers, in each direction, that one introducer chooses.
	perIntroducer = 4
	// punchAfter leaves time for a dial back to show that the node needs no punching.
	punchAfter = dialBackDelay + 2*time.Second
	// introductionGap is the least time between two requests of one kind to an introducer.
	introductionGap = 2 * time.Second
	// requestsPerTick spreads the handshakes out.
	requestsPerTick = 2
	// rememberedFailures is how many nodes are not tried again. A pair of NATs that
	// cannot be punched stays so.
	rememberedFailures = 256
)

// puncher connects a node that nobody dials to others like it, which brings their
// uplinks into the network.
//
// Whoever introduces two nodes chooses them, so a hostile introducer must gain little:
//
//   - An introduction counts only as the answer to a request, one for one, and only for
//     an address that may be dialled. So it draws at most one handshake to a third party,
//     as a hint for a near slot does.
//   - Introducers are peers that this node drew or measured, and that have supplied it.
//     A punched peer is never one, so allies cannot bring in further allies.
//   - Each has at most perIntroducer peers here in each direction, and only one of
//     those on probation.
//   - Punched peers have slots of their own, and their addresses never enter the book.
type puncher struct {
	set      *Set
	expected []expectation
	failures []wire.Address // oldest first
	misses   int            // requests to dial since one last led to a peer
	askAt    time.Time
	swaps    tokenbucket.Bucket
}

// expectation is a hole that this node has opened.
type expectation struct {
	id         wire.PeerID
	introducer *conn
	until      time.Time
}

// introducerState is what this node has asked of a peer as an introducer.
type introducerState struct {
	askedToDial, askedToListen time.Time
	mayDial, mayListen         bool // the request is unused
}

func (p *puncher) tick(now time.Time) {
	s := p.set
	p.expected = slices.DeleteFunc(p.expected, func(e expectation) bool { return now.After(e.until) })
	p.review(now)
	if s.reach.called || now.Sub(s.started) < punchAfter {
		return
	}
	introducers := p.introducers()
	if s.cfg.ListenPort != 0 {
		p.askToListen(now, introducers)
	}
	p.askToDial(now, introducers)
}

// introducers lists the peers that may be asked, nearest first. Until any has supplied
// the node, all that it has chosen are alike.
func (p *puncher) introducers() []*conn {
	s := p.set
	list := s.peersThat(func(c *conn) bool {
		chosen := c.holds(wire.ForRandom) || c.holds(wire.ForNear) || c.holds(wire.ForPin)
		return chosen && !c.TCP && c.record.Streak() == 0 && s.score(c) >= 0
	})
	if slices.ContainsFunc(s.peers, (*conn).hasServed) {
		list = slices.DeleteFunc(list, func(c *conn) bool { return !c.hasServed() })
	}
	slices.SortStableFunc(list, byRTT)
	return list
}

func (c *conn) hasServed() bool { return c.record.Total() > 0 }

func (p *puncher) askToListen(now time.Time, introducers []*conn) {
	for _, c := range introducers {
		asked := &c.asIntroducer
		if !asked.mayListen && now.Sub(asked.askedToListen) >= introductionGap && p.hasRoom(now, c, false) {
			asked.mayListen, asked.askedToListen = true, now
			p.set.env.Send(c.Peer, &wire.GetIntroduction{Listen: true})
		}
	}
}

func (p *puncher) askToDial(now time.Time, introducers []*conn) {
	s := p.set
	wanted := s.slots.punched - s.held(wire.ForPunch) - s.pending(now, wire.ForPunch)
	if wanted <= 0 || now.Before(p.askAt) {
		return
	}
	// Those that have waited longest go first, and the nearest among those never asked.
	slices.SortStableFunc(introducers, func(a, b *conn) int {
		return a.asIntroducer.askedToDial.Compare(b.asIntroducer.askedToDial)
	})
	wanted = min(wanted, requestsPerTick)
	for _, c := range introducers {
		asked := &c.asIntroducer
		if wanted > 0 && now.Sub(asked.askedToDial) >= introductionGap && p.hasRoom(now, c, true) {
			asked.mayDial, asked.askedToDial = true, now
			s.env.Send(c.Peer, &wire.GetIntroduction{})
			p.misses++
			wanted--
		}
	}
	// Where few are behind NAT, or this node's NAT cannot be punched, the search slows.
	p.askAt = now.Add(min(time.Duration(p.misses-giveUpAfter)*tickEvery, searchEvery))
}

// introducedBy lists the peers that an introducer has brought, in one direction.
func (p *puncher) introducedBy(introducer *conn, outbound bool) []*conn {
	return p.set.peersThat(func(c *conn) bool {
		return c.Punched && c.introducedBy == introducer && c.Outbound == outbound
	})
}

// hasRoom reports whether an introducer may bring another peer, in one direction.
func (p *puncher) hasRoom(now time.Time, introducer *conn, outbound bool) bool {
	brought := p.introducedBy(introducer, outbound)
	onProbation := func(c *conn) bool { return !c.hasServed() && now.Sub(c.since) < probation }
	if len(brought) >= perIntroducer || slices.ContainsFunc(brought, onProbation) {
		return false
	}
	if outbound {
		return !slices.ContainsFunc(p.set.dials, func(d *dial) bool { return d.introducer == introducer })
	}
	return !slices.ContainsFunc(p.expected, func(e expectation) bool { return e.introducer == introducer })
}

func (p *puncher) onIntroduction(now time.Time, from *conn, m *wire.Introduction) {
	s := p.set
	unused := &from.asIntroducer.mayDial
	if m.Listen {
		unused = &from.asIntroducer.mayListen
	}
	if !*unused {
		return
	}
	*unused = false
	if !s.free(now, m.Peer) || !plausible(m.Peer, from.Remote.Addr()) || s.doubted(now, m.Peer) {
		return
	}
	if m.Listen {
		p.expected = append(p.expected, expectation{m.Peer.ID, from, now.Add(machine.PunchWindow)})
		s.env.ExpectPunch(m.Peer, from.Peer)
	} else if !slices.Contains(p.failures, m.Peer) {
		s.start(now, &dial{to: m.Peer, purpose: wire.ForPunch, introducer: from})
	}
}

// introducerOf finds who brought a connection that has just been punched.
func (p *puncher) introducerOf(peer *machine.Peer) *conn {
	if peer.Outbound {
		for _, d := range p.set.dials {
			if d.to.ID == peer.ID {
				return d.introducer
			}
		}
	}
	for i, e := range p.expected {
		if e.id == peer.ID {
			p.expected = slices.Delete(p.expected, i, i+1)
			return e.introducer
		}
	}
	return nil
}

// failed remembers the endpoint too, or an introducer could rule out an honest node by
// giving a wrong one.
func (p *puncher) failed(a wire.Address) {
	p.failures = append(p.failures[max(len(p.failures)+1-rememberedFailures, 0):], a)
}

func (p *puncher) claimSlot() bool {
	p.misses, p.askAt = 0, time.Time{}
	return p.set.held(wire.ForPunch) < p.set.slots.punched
}

// review drops punched peers that fail, and now and then one that has supplied nothing
// and keeps another out.
func (p *puncher) review(now time.Time) {
	s := p.set
	if s.tip.stale(now) {
		return // any of them may be the last honest peer
	}
	for _, c := range s.peersThat(func(c *conn) bool { return c.Punched && !s.pinned(c.ID) }) {
		switch {
		case s.failing(c):
			s.drop(c, wire.ByeReplaced)
		case p.inTheWay(now, c) && p.swaps.Allow(now, punchedSwapLimit):
			s.drop(c, wire.ByeReplaced)
		}
	}
}

func (p *puncher) inTheWay(now time.Time, c *conn) bool {
	if c.hasServed() || now.Sub(c.since) < probation {
		return false
	}
	if c.Outbound && p.set.held(wire.ForPunch) >= p.set.slots.punched {
		return true
	}
	return len(p.introducedBy(c.introducedBy, c.Outbound)) >= perIntroducer
}
