package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

const (
	// PunchedSlots are the connections that a node behind NAT opens to others like it.
	// It gets about as many from them.
	PunchedSlots = 8
	// perIntroducer bounds the peers, in each direction, that one introducer chooses.
	perIntroducer = 4
	// punchAfter leaves time for a dial back to show that the node needs no punching.
	punchAfter = 5 * time.Second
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
	*base
	table  *table
	judge  *judge
	dialer *dialer
	reach  *reachability

	expected []expectation
	failures []wire.Address // oldest first
	misses   int            // requests to dial since one last led to a peer
	askAt    time.Time
	swaps    tokenbucket.Bucket
}

// expectation is a hole that this node has opened.
type expectation struct {
	id         wire.PeerID
	introducer *machine.Peer
	until      time.Time
}

// punchState is what the puncher knows of one peer.
type punchState struct {
	introducedBy *machine.Peer // if the peer is punched

	// What this node has asked of the peer as an introducer.
	askedToDial, askedToListen time.Time
	mayDial, mayListen         bool // the request is unused
}

func (p *puncher) tick(now time.Time) {
	p.expected = slices.DeleteFunc(p.expected, func(e expectation) bool { return now.After(e.until) })
	p.review(now)
	if p.reach.provedOutside(now) || now.Sub(p.started) < punchAfter {
		return
	}
	introducers := p.introducers()
	if p.cfg.ListenPort != 0 {
		p.askToListen(now, introducers)
	}
	p.askToDial(now, introducers)
}

// introducers lists the peers that may be asked, nearest first. Until any has supplied
// the node, all that it has chosen are alike.
func (p *puncher) introducers() []*conn {
	list := p.table.that(func(c *conn) bool {
		chosen := c.holds(wire.ForRandom) || c.holds(wire.ForNear) || c.holds(wire.ForPin)
		return chosen && !c.TCP && c.record.Streak() == 0 && p.judge.score(c) >= 0
	})
	// Defence: only peers that have supplied a node introduce it.
	if slices.ContainsFunc(p.table.peers, (*conn).hasServed) {
		list = slices.DeleteFunc(list, func(c *conn) bool { return !c.hasServed() })
	}
	slices.SortStableFunc(list, byRTT)
	return list
}

func (p *puncher) askToListen(now time.Time, introducers []*conn) {
	for _, c := range introducers {
		asked := &c.punch
		if !asked.mayListen && now.Sub(asked.askedToListen) >= introductionGap && p.hasRoom(now, c.Peer, false) {
			asked.mayListen, asked.askedToListen = true, now
			p.env.Send(c.Peer, &wire.GetIntroduction{Listen: true})
		}
	}
}

func (p *puncher) askToDial(now time.Time, introducers []*conn) {
	wanted := p.slots.punched - p.dialer.taken(now, wire.ForPunch)
	if wanted <= 0 || now.Before(p.askAt) {
		return
	}
	// Those that have waited longest go first, and the nearest among those never asked.
	slices.SortStableFunc(introducers, func(a, b *conn) int {
		return a.punch.askedToDial.Compare(b.punch.askedToDial)
	})
	wanted = min(wanted, requestsPerTick)
	for _, c := range introducers {
		asked := &c.punch
		if wanted > 0 && now.Sub(asked.askedToDial) >= introductionGap && p.hasRoom(now, c.Peer, true) {
			asked.mayDial, asked.askedToDial = true, now
			p.env.Send(c.Peer, &wire.GetIntroduction{})
			p.misses++
			wanted--
		}
	}
	// Where few are behind NAT, or this node's NAT cannot be punched, the search slows.
	p.askAt = now.Add(min(time.Duration(p.misses-giveUpAfter)*tickEvery, searchEvery))
}

// introducedBy lists the peers that an introducer has brought, in one direction.
func (p *puncher) introducedBy(introducer *machine.Peer, outbound bool) []*conn {
	return p.table.that(func(c *conn) bool {
		return c.Punched && c.punch.introducedBy == introducer && c.Outbound == outbound
	})
}

// hasRoom reports whether an introducer may bring another peer, in one direction.
func (p *puncher) hasRoom(now time.Time, introducer *machine.Peer, outbound bool) bool {
	brought := p.introducedBy(introducer, outbound)
	onProbation := func(c *conn) bool { return !c.hasServed() && now.Sub(c.since) < probation }
	// Defence: one introducer chooses few peers.
	// Defence: one introducer's peers come one at a time unless they deliver.
	if len(brought) >= perIntroducer || slices.ContainsFunc(brought, onProbation) {
		return false
	}
	if outbound {
		return !slices.ContainsFunc(p.dialer.dials, func(d *dial) bool { return d.introducer == introducer })
	}
	return !slices.ContainsFunc(p.expected, func(e expectation) bool { return e.introducer == introducer })
}

func (p *puncher) onIntroduction(now time.Time, from *conn, m *wire.Introduction) {
	unused := &from.punch.mayDial
	if m.Listen {
		unused = &from.punch.mayListen
	}
	// Defence: an introduction counts only as the answer to a request.
	if !*unused {
		return
	}
	*unused = false
	// Defence: no hole is opened outside `--allow-net`.
	// Defence: no hole is opened towards a private network for a stranger.
	if !p.dialer.acceptable(now, m.Peer) || !addrbook.Plausible(m.Peer, from.Origin()) || p.judge.doubted(now, m.Peer) {
		return
	}
	// The book may hold the closed port of the same node, and a dial to that keeps a punch
	// out. Only its failure stops further ones, so an introducer cannot hide an open port.
	if d := p.dialer.dialTo(m.Peer.ID); d != nil && d.introducer == nil && !d.configured {
		// Defence: a failure at one port does not stop dials to another.
		d.unreached = func() { p.dialer.avoid(d.to, 3*reintroduceAfter) }
	}
	if m.Listen {
		p.expected = append(p.expected, expectation{m.Peer.ID, from.Peer, now.Add(machine.PunchWindow)})
		p.env.ExpectPunch(m.Peer, from.Peer)
	} else if !slices.Contains(p.failures, m.Peer) {
		p.dialer.start(now, &dial{to: m.Peer, purpose: wire.ForPunch, introducer: from.Peer, unreached: func() { p.failed(m.Peer) }})
	}
}

// connected notes who brought a connection that has just been punched.
func (p *puncher) connected(c *conn) {
	if d := p.dialer.dialTo(c.ID); d != nil && c.Outbound {
		c.punch.introducedBy = d.introducer
		return
	}
	if i := slices.IndexFunc(p.expected, func(e expectation) bool { return e.id == c.ID }); i >= 0 {
		c.punch.introducedBy = p.expected[i].introducer
		p.expected = slices.Delete(p.expected, i, i+1)
	}
}

// failed remembers the endpoint too, or an introducer could rule out an honest node by
// giving a wrong one.
func (p *puncher) failed(a wire.Address) {
	p.failures = appendRecent(p.failures, a, rememberedFailures)
}

func (p *puncher) claim() bool {
	p.misses, p.askAt = 0, time.Time{}
	return p.table.held(wire.ForPunch) < p.slots.punched
}

// review drops punched peers that fail, and now and then one that has supplied nothing
// and keeps another out.
func (p *puncher) review(now time.Time) {
	if p.tip.stale(now) {
		return // any of them may be the last honest peer
	}
	// A peer that fails may have been cut off from its other peers, and it cannot dial this
	// node again. With so few peers that no place is scarce, dropping it would gain nothing.
	if len(p.table.peers) < PunchedSlots {
		return
	}
	for _, c := range p.table.that(func(c *conn) bool { return c.Punched && !p.pins.has(c.ID) }) {
		switch {
		// Defence: punched peers that fail are replaced.
		case p.judge.failing(c):
			p.table.drop(c, wire.ByeReplaced)
		case p.inTheWay(now, c) && p.swaps.Allow(now, punchedSwapLimit):
			p.table.drop(c, wire.ByeReplaced)
		}
	}
}

func (p *puncher) inTheWay(now time.Time, c *conn) bool {
	if c.hasServed() || now.Sub(c.since) < probation {
		return false
	}
	if c.Outbound && p.table.held(wire.ForPunch) >= p.slots.punched {
		return true
	}
	return len(p.introducedBy(c.punch.introducedBy, c.Outbound)) >= perIntroducer
}
