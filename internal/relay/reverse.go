package relay

import (
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// This file lets a stripe enter its tree anywhere, so that a new publisher or root needs no new trees.
// A chunk that comes from below goes on up to the parent, and so down every other branch. Only the edges on
// that one path carry it the wrong way, and only until the planners have found better ones. See journal/new-publisher.md.

// reversal is a parent, or a former one, that is pushed a stripe for a while.
type reversal struct {
	to    *peer
	until time.Time
}

// fromBelow reports that a chunk which is new here has come unasked from a child, or from a publisher that had not dealt it.
func (m *mesh) fromBelow(p *peer, pt *part, stripe int) bool {
	if m.parents[stripe] == p {
		return false
	}
	if p.parent.deals(stripe) {
		return !m.dealt.stripes.Has(stripe)
	}
	q := pt.repair.requestOf(p)
	return p.child.stripes.Has(stripe) && (q == nil || !q.stripes.Has(stripe))
}

// reverse has a stripe pushed to its parent.
func (m *mesh) reverse(stripe int) {
	if r, now := &m.reversals[stripe], m.env.Now(); now.After(r.until) {
		*r = reversal{to: m.parents[stripe], until: now.Add(leastReversal + scale(reversalSpread, m.env.Rand().Float64()))}
	}
}

// pushUp sends a chunk that is new here over a reversed edge. From is nil if it did not come from a peer.
func (m *mesh) pushUp(pt *part, c *wire.Chunk, from *peer) {
	stripe := c.Chunk.Stripe()
	r := &m.reversals[stripe]
	p := r.to
	if p == nil || p == from {
		return
	}
	if m.env.Now().After(r.until) {
		r.to = nil
		return
	}
	link := m.env.Link()
	needless := p.Stalled || !p.parent.offer.Following || (p.child.stripes | p.child.dealt | pt.served[p] | pt.done[p]).Has(stripe)
	// Defence: chunks from below are passed up only by an uplink that has room.
	if needless || link.UpBacklog > tickEvery || link.CrossesFullLink(p.Peer) {
		return
	}
	pt.served.add(p, segment.Only(stripe))
	if p == m.parents[stripe] {
		pt.arrivals.cancelled |= segment.Only(stripe) // it will not send that back
	}
	m.push(p, c, priority(1, pt, 0))
}
