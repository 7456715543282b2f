package relay

import (
	"time"

	"github.com/tessel-network/tessel/wire"
)

// This file has the last hop pay for the queue that it causes. Each copy of a stripe that crosses a
// shared link delays all the others, so no node is quicker for taking a neighbour's copy, and all are
// if all do. A toll makes them, with no leader. It is never passed on in offers.
//
// Behind a full link all stripes are about equally late, so times cannot tell one that a neighbour imports from
// one that nobody does. The nodes there state depths instead, and each prefers a neighbour's import to
// its own, and its own to a stripe that is only rebuilt. So about one copy crosses.

// pathToll is for the congestion on the way from one peer. A peer that feigns it is only used less.
func (m *mesh) pathToll(p *peer) time.Duration {
	return max(congestion(p)-m.site.common-leastMargin, 0)
}

// importToll is on a stripe from far away. Until a shared link has shown, the queue for the
// node's own downlink stands in for it.
func (m *mesh) importToll() time.Duration {
	toll := max(sitePenalty*m.site.delay, scale(m.traffic.queueTime(m.env.Link().Down), downlinkPenalty))
	if !m.site.full() {
		return toll
	}
	// A new import would be as late as the others, however early it is offered.
	late := max(m.siteLag(), 0)
	if pt := m.repair.oldestLate(); pt != nil {
		late = max(late, m.env.Now().Sub(pt.noticedAt))
	}
	return toll + late
}

// waitFor is the mean wait before a request that meets some delay at the shared link. All of the
// site lacks the same data, and by waiting at random its nodes leave the asking to one.
func (s *site) waitFor(delay time.Duration) time.Duration {
	return min(sitePenalty*max(delay-crowdedDelay, 0), time.Duration(s.mates)*tickEvery)
}

// blockToll is the mean wait before a few KB of a block are fetched from a peer.
//
// Blocks spread within a site sooner than they cross a link that overflows, so with equal waits all would keep
// fetching the same one. There the widest uplink waits least, since it also passes the block on soonest.
func (m *mesh) blockToll(p *peer, behind bool) time.Duration {
	s := &m.site
	switch overflows := m.site.overflows(behind || m.isLate()); {
	case s.blind && s.neighbours < leastNear:
		// Its streams' stalls pass for a queue, and two such nodes bear each other out. So few could save few copies.
	case overflows && (s.isFar(p) || m.lostHeavily(p)):
		return scale(s.waitFor(s.delay), min(max(float64(s.wider), firstRank), lastRank))
	case s.isFar(p):
		return s.waitFor(s.queue)
	}
	return 0
}

// pullToll is the mean wait before a pull from a peer.
//
// A site whose link overflows mostly lacks only a few chunks of a segment. If all its nodes waited, some would fetch the
// whole block in the end, and those copies keep the link overflowing. So the widest uplink pulls at once, and feeds the rest.
func (m *mesh) pullToll(p *peer) time.Duration {
	if s := &m.site; s.wider == 0 && !s.blind && s.overflows(m.isLate()) {
		return 0
	}
	return 2*m.pathToll(p) + scale(m.site.waitFor(m.site.delay), m.site.farness(p))
}

// fetchToll is how much longer the relay keeps a late block, since a fetched copy would join the same queues.
func (m *mesh) fetchToll() time.Duration {
	return fetchPenalty*max(m.site.queue-crowdedDelay, 0) + m.grace() - judgeAfter
}

// beyondFullLink reports that what a peer sends takes room that the site needs.
func (m *mesh) beyondFullLink(p *peer) bool { return m.site.full() && m.site.isFar(p) }

// graftChance is the share of plans that may take one more stripe from a peer. It is 1 if any number may be taken.
func (m *mesh) graftChance(p *peer) float64 {
	const often = 0.9
	if m.beyondFullLink(p) {
		return min(importsPerPlan/float64(max(m.site.mates, 1)), often)
	}
	if excess := m.pathToll(p) - m.site.common; excess > fullDelay && excess > fullDelay+m.queue(p, 0) {
		return min(float64(tickEvery)/float64(sitePenalty*excess), often)
	}
	return 1
}

// depths is for this node's offers.
func (m *mesh) depths() *wire.Depths {
	if !m.site.full() {
		return nil
	}
	depths := new(wire.Depths)
	for stripe, p := range m.parents {
		if !m.dealt.stripes.Has(stripe) {
			depths[stripe] = m.depth(route{p, stripe})
		}
	}
	return depths
}

// depth is what a stripe's is here, if it comes by a route.
func (m *mesh) depth(r route) uint8 {
	if r.parent == nil {
		return wire.Unrouted
	}
	switch p := &r.parent.parent; {
	case p.shares():
		return min(p.offer.Depths[r.stripe]+1, wire.Unrouted)
	case !m.site.isFar(r.parent) && p.offer.Following && p.rebuilds(r.stripe):
		return wire.Unrouted
	}
	return 0
}

// mayLoop reports that a neighbour's copy of a stripe may come from this node, or that both may move to each
// other's at once. Luck is from 0 to 1. A loop that forms all the same counts up to wire.Unrouted.
func (m *mesh) mayLoop(r route, luck float64) bool {
	switch depth, own := m.depth(r), m.depth(route{m.parents[r.stripe], r.stripe}); {
	case depth == wire.Unrouted:
		return true
	case depth == own+1: // they are equals, and the one that dialled gives way
		return !r.parent.Outbound
	case depth == own+2: // it is the child of an equal
		return luck < 1-mergeChance
	default:
		return depth > own
	}
}
