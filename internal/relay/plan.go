package relay

import (
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/wire"
)

// cost is when a stripe would come if it were the n-th from a neighbour, plus
// tolls for the delay that it would cause to others and for the risk.
func (l *link) cost(stripe, n int) millis { return l.ready(stripe) + l.toll(n) }

func (l *link) toll(n int) millis {
	p := &l.parent
	return l.penalty() + p.queueing(coding.MaxChunkBytes)*queueToll +
		l.perChunk(coding.MaxChunkBytes)*(firstChunkShare+millis(n-1)*crowdingToll)
}

func (l *link) offering() bool {
	return l.parent.offer != nil && len(l.parent.offer.Ready) > 0 && l.parent.spare > 0
}

// planner holds one round of changes to the subscriptions.
type planner struct {
	*Relay
	chosen  [coding.Total]*link // the parents as they will be if all is granted
	count   []int               // of those, by slot
	total   int
	readers [coding.Total]int // subscribers of each stripe
	moved   coding.Set
	best    [coding.Total]option
}

type option struct {
	from *link
	cost millis
}

// plan subscribes up to the wanted number of stripes, and then makes the few
// moves that gain the most. Moving many at once would bet the next block on
// claims, and neighbours who all saw the same offer would swamp its maker.
func (r *Relay) plan() {
	if r.source.active || r.timing.unneeded >= unneededToLeave {
		r.unsubscribeAll()
		return
	}
	r.endTrials()
	p := &planner{Relay: r, chosen: r.parents, count: make([]int, len(r.links)), readers: r.countReaders()}
	for l := range r.neighbours {
		l.parent.congested = r.timing.downlink.median() < publishRate
		if !l.parent.asked.Empty() && r.env.Now().Sub(l.parent.askedAt) > grantTimeout {
			l.parent.asked, l.parent.spare = coding.Set{}, 0
			l.parent.strikes++
			r.sendSubscribe(l)
		}
		for stripe := range l.parent.asked.All() {
			p.chosen[stripe] = l
			p.moved.Add(stripe)
		}
	}
	for _, l := range p.chosen {
		if l != nil {
			p.count[l.slot]++
			p.total += min(1, l.parent.proven)
		}
	}
	p.survey(nil)
	for p.total < wantedStripes && p.add() {
	}
	// With no new times, moves would chase the guesses that earlier moves left.
	for moves := 0; r.timing.fresh && moves < movesPerRound && p.improve(minGain, false); moves++ {
	}
	r.timing.fresh = false
	for p.improve(urgentGain, true) {
	}
	p.try()
	p.subscribe()
}

// survey finds the best new parent for each stripe whose best was changed.
func (p *planner) survey(changed *link) {
	var stale coding.Set
	for stripe := range p.best {
		if p.best[stripe].from == changed {
			p.best[stripe] = option{cost: never}
			stale.Add(stripe)
		}
	}
	for l := range p.neighbours {
		if !l.offering() || p.count[l.slot] >= l.earned() {
			continue
		}
		toll := l.toll(p.count[l.slot]+1) + millis(p.env.Rand().Float32())
		// A stripe that the neighbour takes from this node would go round in a loop.
		for stripe := range stale.Without(l.child.stripes).Without(l.parent.stripes).Without(p.moved).All() {
			if cost := l.ready(stripe) + toll; cost < p.best[stripe].cost {
				p.best[stripe] = option{l, cost}
			}
		}
	}
}

// cheapestNew is the best of the stripes that are not subscribed, or -1. The
// search starts at random, so that nodes with equal offers choose differently.
func (p *planner) cheapestNew() int {
	cheapest, start := -1, p.env.Rand().IntN(coding.Total)
	for n := range coding.Total {
		stripe := (start + n) % coding.Total
		if p.chosen[stripe] == nil && !p.moved.Has(stripe) && p.best[stripe].from != nil &&
			(cheapest < 0 || p.best[stripe].cost < p.best[cheapest].cost) {
			cheapest = stripe
		}
	}
	return cheapest
}

func (p *planner) add() bool {
	stripe := p.cheapestNew()
	if stripe >= 0 {
		p.choose(stripe)
	}
	return stripe >= 0
}

// improve makes the move that gains the most, if that is enough: a stripe goes
// to a better parent, or gives way to a better stripe. Others depend on a
// stripe that has readers, so it is quicker to move and slower to give way.
func (p *planner) improve(enough millis, urgent bool) bool {
	fresh, old, replacement := p.cheapestNew(), -1, -1
	for stripe, l := range p.chosen {
		if l == nil || p.moved.Has(stripe) || l.parent.proven == 0 || urgent && l.penalty() < failingPenalty && l.ready(stripe) < p.timing.latest() {
			continue
		}
		cost := l.cost(stripe, p.count[l.slot])
		if gain := cost - p.best[stripe].cost; p.best[stripe].from != nil && gain > minGain {
			if gain += millis(min(p.readers[stripe], maxReaders)) * readerBonus; gain > enough {
				enough, old, replacement = gain, stripe, stripe
			}
		}
		if fresh >= 0 {
			if gain := cost - p.best[fresh].cost - loyalty(p.readers[stripe]); gain > enough {
				enough, old, replacement = gain, stripe, fresh
			}
		}
	}
	if old < 0 {
		return false
	}
	p.count[p.chosen[old].slot]--
	p.total--
	p.chosen[old] = nil
	p.moved.Add(old)
	p.choose(replacement)
	return true
}

// countReaders counts the subscribers of each stripe.
func (r *Relay) countReaders() (readers [coding.Total]int) {
	for l := range r.neighbours {
		for stripe := range l.child.stripes.All() {
			readers[stripe]++
		}
	}
	return readers
}

func loyalty(readers int) millis { return millis(min(readers, maxReaders)) * readerLoyalty }

func (p *planner) choose(stripe int) {
	l := p.best[stripe].from
	p.chosen[stripe] = l
	p.moved.Add(stripe)
	p.count[l.slot]++
	p.total++
	l.parent.spare--
	p.survey(l)
}

// subscribe asks for the new stripes. The old ones are kept until the grant.
func (p *planner) subscribe() {
	added := make([]coding.Set, len(p.links))
	for stripe, l := range p.chosen {
		if l != nil && l != p.parents[stripe] && !l.parent.asked.Has(stripe) {
			added[l.slot].Add(stripe)
			p.counters.Moves++
		}
	}
	for l := range p.neighbours {
		if !added[l.slot].Empty() {
			if l.parent.asked.Empty() {
				l.parent.askedAt = p.env.Now()
			}
			l.parent.asked = l.parent.asked.Or(added[l.slot])
			p.sendSubscribe(l)
			l.parent.awaited, l.parent.askedRound = l.parent.serial, p.timing.round
		}
	}
}

func (r *Relay) sendSubscribe(l *link) {
	p := &l.parent
	p.serial++
	r.env.Send(l.peer, &wire.Subscribe{Serial: p.serial, Stripes: p.stripes.Or(p.asked)})
}

func (r *Relay) onGrant(l *link, m *wire.Grant) {
	p := &l.parent
	var gained coding.Set
	lost := p.stripes.Without(m.Stripes)
	if !lost.Empty() {
		p.revoked, p.revokedAt = p.revoked+lost.Len(), r.env.Now()
	}
	if m.Serial >= p.awaited {
		gained = p.asked.And(m.Stripes)
		lost = lost.Or(p.asked.Without(m.Stripes))
		p.asked = coding.Set{}
	}
	changed := make([]bool, len(r.links))
	for stripe := range gained.All() {
		if old := r.parents[stripe]; old != nil {
			r.drop(stripe, changed)
		}
		r.parents[stripe] = l
		p.stripes.Add(stripe)
		// Neighbours hear of the new time at once, not after two more blocks.
		at := l.cost(stripe, p.stripes.Len()) + r.timing.queued
		r.timing.ready[stripe].add(at, true)
	}
	if !lost.Empty() {
		p.spare = 0
		r.lose(l, lost.And(p.stripes))
	}
	r.trim(changed, gained)
	for other := range r.neighbours {
		if changed[other.slot] {
			r.sendSubscribe(other)
		}
	}
}

// trim drops the worst stripes beyond the wanted number.
func (r *Relay) trim(changed []bool, keep coding.Set) {
	for excess := r.subscribed() - wantedStripes; excess > 0; excess-- {
		readers := r.countReaders()
		worst, worstCost := -1, millis(0)
		for stripe, l := range r.parents {
			if l != nil && l.parent.proven > 0 && !keep.Has(stripe) {
				if cost := l.cost(stripe, l.parent.stripes.Len()) - loyalty(readers[stripe]); worst < 0 || cost > worstCost {
					worst, worstCost = stripe, cost
				}
			}
		}
		if worst < 0 {
			return
		}
		r.drop(worst, changed)
	}
}

// subscribed counts the stripes that are not on trial.
func (r *Relay) subscribed() (n int) {
	for l := range r.neighbours {
		if l.parent.proven > 0 {
			n += l.parent.stripes.Len()
		}
	}
	return n
}

func (r *Relay) drop(stripe int, changed []bool) {
	l := r.parents[stripe]
	r.forget(stripe)
	changed[l.slot] = true
}

func (r *Relay) forget(stripe int) {
	r.parents[stripe].parent.stripes.Remove(stripe)
	r.parents[stripe], r.timing.schedule.wait[stripe] = nil, 0
	r.timing.ready[stripe].add(r.timing.done.median(), true)
}

// lose replaces stripes that a neighbour no longer supplies, or refused.
func (r *Relay) lose(l *link, stripes coding.Set) {
	for stripe := range stripes.All() {
		r.forget(stripe)
	}
	if t := &r.timing; t.planTimer == nil && t.trained && r.subscribed() < wantedStripes {
		t.planTimer = r.env.After(replanAfter, func() {
			t.planTimer = nil
			r.plan()
		})
	}
}

func (r *Relay) unsubscribeAll() {
	for l := range r.neighbours {
		if !l.parent.stripes.Or(l.parent.asked).Empty() {
			l.parent.stripes, l.parent.asked = coding.Set{}, coding.Set{}
			r.sendSubscribe(l)
		}
	}
	clear(r.parents[:])
}
