package relay

import (
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// planner makes one round of changes to the subscriptions. It weighs a route by its
// cost: when the stripe would come, plus tolls for the delay that it causes to the
// parent's other children, and for the risk.
type planner struct {
	*mesh
	held     map[*peer]int // stripes, as they will be if every graft is granted
	taken    segment.Set   // stripes that have a slot, or have just lost one
	children segment.Set   // stripes that this node pushes on
	trials   int           // slots with a parent that has yet to deliver
	best     [segment.Chunks]candidate
}

type candidate struct {
	parent *peer
	cost   time.Duration
}

func (m *mesh) plan() {
	p := &planner{mesh: m, held: make(map[*peer]int)}
	for _, s := range m.slots {
		r := s.route
		if s.next.parent != nil {
			r = s.next
			if s.parent != nil {
				p.taken |= segment.Only(s.stripe)
			}
		}
		p.count(r, 1)
	}
	for _, peer := range m.peers {
		p.children |= peer.child.stripes
	}
	p.survey(segment.All, false)
	p.replaceFailed()
	for moves := 0; moves < movesPerPlan && p.improve(); moves++ {
	}
	p.sort()
}

func (p *planner) count(r route, by int) {
	if r.parent == nil {
		return
	}
	p.held[r.parent] += by
	p.taken |= segment.Only(r.stripe)
	if !r.parent.parent.proven() {
		p.trials += by
	}
}

// toll is for the n-th stripe from a parent.
func (p *planner) toll(peer *peer, n, more int) time.Duration {
	crowding := crowdingToll
	if peer.TCP {
		// A stream must open its congestion window anew for every burst.
		crowding += scale(peer.RTT, p.traffic.burstBytes/streamWindowBytes)
	}
	return scale(p.queue(peer, more), queueToll) + time.Duration(n)*crowding + p.distrust(peer)
}

func (p *planner) cost(r route) time.Duration {
	return p.expected(r) + p.toll(r.parent, p.held[r.parent], 0)
}

// survey finds the best new parent for some stripes. A node that is desperate for
// routes also takes them beyond a parent's window.
func (p *planner) survey(stripes segment.Set, desperate bool) {
	for stripe := range stripes.Stripes() {
		p.best[stripe] = candidate{cost: never}
	}
	for _, peer := range p.peers {
		parent, held := &peer.parent, p.held[peer]
		if parent.offer == nil || parent.spare <= 0 {
			continue
		}
		// Chance keeps neighbours who see the same offers from all making the same move.
		base := p.transit(peer) + p.toll(peer, held+1, 1) + time.Duration(p.env.Rand().Int64N(int64(hopTime)))
		onTrial := !parent.proven() && held == 0 && p.trials < maxTrials
		if held >= parent.window && !onTrial {
			if !desperate {
				continue
			}
			base += time.Duration(held+1-parent.window) * worstScoreToll
		}
		// A stripe that the peer takes from this node would go round in a loop.
		for stripe := range (stripes &^ peer.child.stripes).Stripes() {
			ready := parent.offer.Ready[stripe]
			if ready == wire.Never || p.parents[stripe] == peer {
				continue
			}
			cost := base + ready.Duration() + parent.correction(stripe)
			if cost < p.best[stripe].cost {
				p.best[stripe] = candidate{peer, cost}
			}
		}
	}
}

// bestFree is the cheapest stripe that has no slot, or -1.
func (p *planner) bestFree() int {
	best, cost, start := -1, never, p.env.Rand().IntN(segment.Chunks)
	for i := range segment.Chunks {
		stripe := (start + i) % segment.Chunks
		if !p.taken.Has(stripe) && p.best[stripe].cost < cost {
			best, cost = stripe, p.best[stripe].cost
		}
	}
	return best
}

func (p *planner) move(s *slot, stripe int, desperate bool) {
	r := route{p.best[stripe].parent, stripe}
	p.count(s.route, -1)
	p.count(r, 1)
	p.graft(s, r)
	var stale segment.Set
	for stripe, c := range p.best {
		if c.parent == r.parent || c.parent != nil && !c.parent.parent.proven() && !r.parent.parent.proven() {
			stale |= segment.Only(stripe)
		}
	}
	p.survey(stale, desperate)
}

// replaceFailed fills the empty slots, and those of parents that have lost their trust.
func (p *planner) replaceFailed() {
	for i := range p.slots {
		s := &p.slots[i]
		if s.parent == nil || s.next.parent != nil {
			continue
		}
		failing := !s.parent.parent.proven() && p.distrust(s.parent) > 0
		if failing || p.held[s.parent] > max(s.parent.parent.window, 1) || p.claimed(s.parent, s.stripe) >= never {
			stripe := p.bestFree()
			if stripe < 0 || p.best[s.stripe].cost <= p.best[stripe].cost+p.loyalty(s.stripe) {
				stripe = s.stripe
			}
			if p.best[stripe].parent != nil {
				p.move(s, stripe, false)
			}
		}
	}
	desperate := false
	for i := range p.slots {
		s := &p.slots[i]
		if s.parent != nil || s.next.parent != nil {
			continue
		}
		if p.bestFree() < 0 && !desperate {
			desperate = true
			p.survey(segment.All, true)
		}
		if stripe := p.bestFree(); stripe >= 0 {
			p.move(s, stripe, desperate)
		}
	}
	if desperate {
		p.survey(segment.All, false)
	}
}

// loyalty is the harm to this node's children if it gives up a stripe.
func (p *planner) loyalty(stripe int) time.Duration {
	if p.children.Has(stripe) {
		return childLoyalty
	}
	return 0
}

// improve makes the move that gains the most, if that is enough: a stripe goes to a
// better parent, or gives way to a better stripe.
func (p *planner) improve() bool {
	var from *slot
	var to int
	var most time.Duration
	free := p.bestFree()
	for i := range p.slots {
		s := &p.slots[i]
		if s.parent == nil || s.next.parent != nil {
			continue
		}
		cost := p.cost(s.route)
		cost -= leastGain + scale(min(cost, never/2), leastGainShare)
		if gain := cost - p.best[s.stripe].cost; gain > most {
			from, to, most = s, s.stripe, gain
		}
		if free >= 0 {
			if gain := cost - p.best[free].cost - p.loyalty(s.stripe); gain > most {
				from, to, most = s, free, gain
			}
		}
	}
	if from != nil {
		p.move(from, to, false)
	}
	return from != nil
}

// sort swaps the two slots that are furthest out of order. Every swap costs two
// messages, so small differences are left.
func (p *planner) sort() {
	latest, first, second := -1, -1, -1
	var latestTime time.Duration
	most := 2 * leastGain
	for i, s := range p.slots {
		if s.parent == nil || s.next.parent != nil {
			continue
		}
		t := p.expected(s.route) + p.distrust(s.parent)
		if !s.parent.parent.proven() {
			t += worstScoreToll
		}
		if latest < 0 || t > latestTime {
			latest, latestTime = i, t
		} else if latestTime-t > most {
			first, second, most = latest, i, latestTime-t
		}
	}
	if first >= 0 {
		p.slots[first], p.slots[second] = p.slots[second], p.slots[first]
		p.slots[first].since, p.slots[second].since = p.env.Now().Add(p.slots[first].parent.RTT), p.env.Now()
		p.slots[first].parent.parent.stale = true
		p.slots[second].parent.parent.stale = true
	}
}
