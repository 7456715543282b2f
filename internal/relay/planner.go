package relay

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// planner makes one round of changes to the subscriptions. It weighs a route by its
// cost: when the stripe would come, plus penalties for the delay that it causes to the
// parent's other children, and for the risk.
type planner struct {
	*mesh
	held     map[*peer]int // stripes, as they will be if every graft is granted
	taken    segment.Set   // stripes that have a slot, or have just lost one
	children segment.Set   // stripes that this node pushes on

	// trials is how many more slots may go to parents that have yet to deliver.
	trials int
	// No new route is believed to cost less than leastCost, or from such a parent less than
	// trialCost. So a wild claim wins no more than any good one.
	leastCost, trialCost time.Duration
	best                 [segment.Chunks]candidate

	fullImport time.Duration                 // the penalty on a stripe from far away
	arrival    [segment.Chunks]time.Duration // expected, of each stripe that has a slot

	luck     float64 // from 0 to 1; see mesh.graftChance
	rationed bool    // it has had its one stripe over a congested path
}

type candidate struct {
	parent *peer
	cost   time.Duration
}

func (m *mesh) plan() {
	m.compareParents()
	// Defence: parents that have yet to deliver get only the spare stripes.
	p := &planner{mesh: m, held: make(map[*peer]int), trials: maxTrials, trialCost: -never}
	p.fullImport, p.luck = m.importToll(), m.env.Rand().Float64()
	for _, s := range m.slots {
		if s.parent != nil {
			p.arrival[s.stripe] = m.expected(&s)
			p.taken |= segment.Only(s.stripe)
		}
		if s.next.parent != nil {
			p.count(s.next, 1)
		} else {
			p.count(s.route, 1)
		}
	}
	p.leastCost = m.firstArrival() - 2*p.threshold()
	var costs []time.Duration
	for i := range m.slots {
		if s := &m.slots[i]; s.parent != nil && s.parent.parent.proven() {
			costs = append(costs, p.cost(s))
		}
	}
	if len(costs) > 0 {
		p.trialCost = median(costs) - 2*p.threshold() - leastGain
	}
	for _, peer := range m.peers {
		p.children |= peer.child.stripes
	}
	// Defence: lost stripes go to proven parents first.
	p.survey(segment.All)
	p.replaceFailed()
	// Each further move must gain twice as much. Many small moves at once would swamp
	// whoever made the best offer, but a broken route cannot wait.
	least := max(p.threshold(), p.jitter)
	for moves := 0; moves < movesPerPlan && p.mayMove() && p.improve(least<<min(moves, 4)+p.noise()-p.jitter); moves++ {
	}
	// Only the spare slots are risked on trials, unless there is no better use for the others.
	if lacking := segment.Needed - p.proven(); lacking > 0 {
		p.trials += lacking
		if len(costs) > 0 {
			p.trialCost = slices.Max(costs) // any parent will do, so the boldest claim must not win
		}
		p.survey(segment.All)
		p.replaceFailed()
	}
}

// mayMove holds the moves that are only improvements to their budget, unless they are needed to relieve a shared link.
func (p *planner) mayMove() bool {
	return p.affords(&p.moves, savedMessages) || p.site.queue > fullDelay
}

// proven counts the stripes that will come from parents that have delivered.
func (p *planner) proven() (count int) {
	for peer, held := range p.held {
		if peer.parent.proven() {
			count += held
		}
	}
	return count
}

// threshold is the least gain that is worth a move.
func (p *planner) threshold() time.Duration {
	return leastGain + scale(p.traffic.burstTime(slotCount, p.env.Link().Down), leastGainShare)
}

func (p *planner) count(r route, by int) {
	if r.parent == nil {
		return
	}
	p.held[r.parent] += by
	p.taken |= segment.Only(r.stripe)
	if !r.parent.parent.proven() {
		p.trials -= by
	}
}

// limit is how many stripes a parent may have. With no record it is an equal share.
func (p *planner) limit(peer *peer) int {
	return max(min(peer.parent.window, p.pathStripes(peer)), (slotCount+len(p.peers)-1)/len(p.peers))
}

// penalty is for the n-th stripe from a parent, which would then have some more.
func (p *planner) penalty(peer *peer, n, more int) time.Duration {
	crowding := p.crowding(peer, n)
	// In a backlog a parent must send every wanted segment of each stripe. Those that are
	// furthest behind have yet to measure that, so their offers are the best of all.
	if wanted := len(p.repair.watched); wanted > longBacklog {
		crowding += time.Duration(n*wanted) * crowdingPenalty
	}
	queue := p.queue(peer, more)
	return scale(queue, queuePenalty) + scale(max(min(queue, hopelessQueue)-longQueue, 0), overloadPenalty) + crowding + p.pathToll(peer)
}

func (p *planner) cost(s *slot) time.Duration {
	return p.expected(s) + p.penalty(s.parent, p.held[s.parent], 0) + p.distrust(s.parent) + p.imported(s.route)
}

// imported is the penalty that makes the nodes of one site share what they take from outside
// it. None of them would be quicker for moving alone. A stripe that its parent only
// rebuilds pays in full, or every node would leave the importing to the others.
func (p *planner) imported(r route) time.Duration {
	if p.site.full() && p.depth(r) == wire.Unrouted {
		return unroutedPenalty * p.fullImport
	}
	if r.parent.parent.rebuilds(r.stripe) {
		return p.fullImport
	}
	return scale(p.fullImport, p.site.farness(r.parent))
}

// survey finds the best new parent for some stripes.
func (p *planner) survey(stripes segment.Set) {
	for stripe := range stripes.Stripes() {
		p.best[stripe] = candidate{cost: never}
	}
	for _, peer := range p.peers {
		parent, held := &peer.parent, p.held[peer]
		if parent.offer == nil || parent.spare <= 0 || held >= p.limit(peer) || (!parent.proven() && p.trials <= 0) {
			continue
		}
		if chance := p.graftChance(peer); chance < 1 && (p.rationed || p.luck > chance) {
			continue
		}
		earliest := p.earliest(peer)
		base := earliest + p.correction(peer) + p.penalty(peer, held+1, 1)
		least, spread := p.leastCost, hopTime
		if !parent.proven() {
			least, spread = p.trialCost, leastGain
		}
		// Chance keeps neighbours who see the same offers from all making the same move.
		extra := p.distrust(peer) + time.Duration(p.env.Rand().Int64N(int64(spread)))
		// A stripe that the peer takes from this node would go round in a loop.
		for stripe := range (stripes &^ peer.child.stripes).Stripes() {
			ready := parent.offer.Ready[stripe]
			if ready == wire.Never || p.parents[stripe] == peer {
				continue
			}
			claim, penalty := earliest+ready.Duration(), p.imported(route{peer, stripe})
			if p.site.full() && parent.shares() {
				if p.mayLoop(route{peer, stripe}, p.luck) {
					continue
				}
			} else if p.parents[stripe] != nil && claim > p.arrival[stripe] {
				penalty = p.fullImport // its copy is later than this node's, and may come from here
			}
			cost := max(base+ready.Duration()+penalty, least) + extra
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

// bestFor is the stripe that a slot should have in place of its route, and the cost
// of that: its own from another parent, or one that has no slot. It is -1 if there is none.
func (p *planner) bestFor(s *slot, free int) (stripe int, cost time.Duration) {
	stripe, cost = -1, never
	if s.parent != nil && p.best[s.stripe].parent != nil {
		stripe, cost = s.stripe, p.best[s.stripe].cost
	}
	if free < 0 {
		return stripe, cost
	}
	swap := p.best[free].cost
	if s.parent != nil && p.children.Has(s.stripe) {
		swap += max(childLoyalty, rebuiltNoises*p.noise()) + p.imported(s.route) // they would have to wait for the segment to be rebuilt
	}
	if swap < cost {
		return free, swap
	}
	return stripe, cost
}

func (p *planner) move(s *slot, stripe int) {
	r := route{p.best[stripe].parent, stripe}
	p.count(s.route, -1)
	p.count(r, 1)
	p.graft(s, r)
	var stale segment.Set
	if p.graftChance(r.parent) < 1 {
		p.rationed, stale = true, segment.All
	}
	for stripe, c := range p.best {
		if c.parent == r.parent || (c.parent != nil && !c.parent.parent.proven() && p.trials <= 0) {
			stale |= segment.Only(stripe)
		}
	}
	p.survey(stale)
}

// replaceFailed fills the empty slots, and those of parents that have lost their trust.
func (p *planner) replaceFailed() {
	for i := range p.slots {
		s := &p.slots[i]
		if s.next.parent != nil || (s.parent != nil && !p.failed(s)) {
			continue
		}
		if stripe, _ := p.bestFor(s, p.bestFree()); stripe >= 0 {
			p.move(s, stripe)
		}
	}
}

func (p *planner) failed(s *slot) bool {
	distrusted := !s.parent.parent.proven() && p.distrust(s.parent) > 0
	return distrusted || p.held[s.parent] > p.limit(s.parent) || p.claimed(s.route) == never
}

// improve makes the move that gains the most, if that is more than a threshold.
func (p *planner) improve(threshold time.Duration) bool {
	var from *slot
	var to int
	free := p.bestFree()
	onlySilent := p.repair.saturated() && p.site.queue <= fullDelay
	for i := range p.slots {
		s := &p.slots[i]
		if s.parent == nil || s.next.parent != nil || (onlySilent && !p.isSilent(s)) {
			continue
		}
		stripe, cost := p.bestFor(s, free)
		if gain := p.cost(s) - cost; stripe >= 0 && gain > threshold {
			from, to, threshold = s, stripe, gain
		}
	}
	if from != nil {
		p.move(from, to)
	}
	return from != nil
}
