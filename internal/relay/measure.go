package relay

import (
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// This file is what the mesh learns from each segment: when its routes deliver, and
// which parents withhold.

const withheld = "did not push the chunks that it had granted"

// arrivals is when the chunks of a segment came from the parents of their stripes.
type arrivals struct {
	came      segment.Set
	age       [segment.Chunks]time.Duration
	cancelled segment.Set // its parent has been told not to send it
	dealt     stripeAges  // came first from a publisher, unasked
}

// stripeAges has an age for each of some stripes.
type stripeAges struct {
	stripes segment.Set
	age     [segment.Chunks]time.Duration
}

// follow moves each mean towards its sample, and forgets the stripes that have none.
func (a *stripeAges) follow(samples *stripeAges, weight float64) {
	for stripe := range samples.stripes.Stripes() {
		if !a.stripes.Has(stripe) {
			a.age[stripe] = samples.age[stripe]
		}
		a.age[stripe] = follow(a.age[stripe], samples.age[stripe], weight)
	}
	a.stripes = samples.stripes
}

// weights gives each segment its part in a mean over the last few seconds' bytes.
// Every node sees the same segments, so their means can be compared, whatever the
// sizes and the pace of the blocks.
type weights struct {
	bytes float64
	at    time.Time
}

// add returns a segment's weight. At most limit bytes are remembered, so that the long
// waits of a backlog are forgotten as quickly as any others.
func (w *weights) add(bytes, limit float64, now time.Time) float64 {
	w.bytes = min(w.bytes*math.Exp(-now.Sub(w.at).Seconds()/meanOver.Seconds()), limit) + bytes
	w.at = now
	return bytes / w.bytes
}

// arrived reports whether the chunk was owed by a subscription.
func (m *mesh) arrived(p *peer, pt *part, stripe int) (owed bool) {
	if p.parent.deals(stripe) && !pt.held.Has(stripe) {
		m.setDealer(p)
		pt.arrivals.dealt.stripes |= segment.Only(stripe)
		pt.arrivals.dealt.age[stripe] = age(pt.manifest, m.env.Now())
		if !m.dealt.stripes.Has(stripe) { // its tree cannot wait for a segment to be complete
			m.dealt.stripes |= segment.Only(stripe)
			m.dealt.age[stripe] = pt.arrivals.dealt.age[stripe]
		}
	}
	if owed = m.parents[stripe] == p && !pt.arrivals.came.Has(stripe); owed {
		p.parent.heardAt, m.cameAt[stripe] = m.env.Now(), m.env.Now()
		pt.arrivals.came |= segment.Only(stripe)
		pt.arrivals.age[stripe] = age(pt.manifest, m.env.Now())
	}
	return owed
}

// forecast is the age at which a stripe would come by a new route. Until that is
// measured, it is believed to be no earlier than the node's other routes.
func (m *mesh) forecast(r route) time.Duration {
	// Defence: a wild offer is not passed on before it has been measured.
	return min(max(m.claimed(r)+m.correction(r.parent), m.firstArrival()), m.whole+longestWait)
}

// firstArrival is that of the earliest route that has been measured, or very low if no segment has.
func (m *mesh) firstArrival() time.Duration {
	if m.whole == never {
		return -never
	}
	first := m.whole
	for _, s := range m.slots {
		if s.parent != nil && s.measured > 0 {
			first = min(first, s.arrival)
		}
	}
	return first
}

// correction is what experience adds to a parent's offers. It may cancel the guess at
// its queue, but no more: a chunk cannot come before its parent has it.
func (m *mesh) correction(p *peer) time.Duration {
	return max(m.shared+p.parent.lateness, -scale(m.queue(p, 0), queueWait))
}

// expected is the age at which a slot's next chunk will come. A parent's bad news is
// believed before it has been measured.
func (m *mesh) expected(s *slot) time.Duration {
	return max(s.arrival+s.overdue, m.claimed(s.route)-scale(m.queue(s.parent, 0), queueWait))
}

// watchBacklog notes how far the segments that are still wanted have overrun the means, which only complete ones move.
// Otherwise the nodes that are furthest behind would make the best offers, and a loop would look like a route.
func (m *mesh) watchBacklog() {
	m.overdue = 0
	for i := range m.slots {
		m.slots[i].overdue = 0
	}
	now, unseen := m.env.Now(), segment.All
	for _, pt := range m.repair.watched {
		if pt.manifest == nil {
			continue
		}
		waited := age(pt.manifest, now)
		overdue := now.Sub(pt.noticedAt)
		if m.whole != never {
			overdue = min(overdue, waited-m.whole)
		}
		overdue -= m.repair.margin.value() + m.traffic.queueTime(m.env.Link().Down)
		if overdue <= 0 {
			continue
		}
		m.overdue = max(m.overdue, overdue)
		for i := range m.slots {
			if s := &m.slots[i]; m.owes(s, pt) && (unseen &^ pt.held).Has(s.stripe) {
				unseen &^= segment.Only(s.stripe)
				s.overdue = max(min(min(m.whole+overdue, waited)-s.arrival, now.Sub(s.since)-s.parent.RTT-m.jitter), 0)
			}
		}
	}
}

// noise is the least difference between two times that means anything.
func (m *mesh) noise() time.Duration { return m.jitter + scale(m.overdue, overdueNoise) }

// owing yields the slots by which a segment should come: those that were granted, or
// given its turn, before it passed their parents.
func (m *mesh) owing(pt *part) func(func(*slot) bool) {
	return func(yield func(*slot) bool) {
		if m.comesWhole(pt) && m.turnedAt[pt.id.Turn()].After(pt.noticedAt) {
			return
		}
		for i := range m.slots {
			s := &m.slots[i]
			if m.owes(s, pt) && s.since.Before(pt.noticedAt) && !s.replayed(pt) && !yield(s) {
				return
			}
		}
	}
}

// owes reports whether a slot's parent is to send any of a segment.
func (m *mesh) owes(s *slot, pt *part) bool {
	return s.parent != nil && (!m.comesWhole(pt) || s.parent.parent.turns.Has(pt.id.Turn()))
}

// replayed reports that a segment had passed before the slot was granted, though this
// node heard of it only afterwards. Anyone can send a new node the last few blocks.
func (s *slot) replayed(pt *part) bool {
	a := pt.attempt
	passed := a.parent.Height < s.tip.Height && (a.timeMs < s.tip.TimeMs || a.id == segment.RunOf(s.tip).Attempt)
	// Defence: parents are not blamed for segments from before their time.
	return passed && s.since.Before(pt.noticedAt)
}

// due is how long after it was noticed a segment should have come by its subscriptions.
// A delay that most of its chunks have met is nobody's fault, and is added.
func (m *mesh) due(pt *part) time.Duration {
	var ages, delays []time.Duration
	for s := range m.owing(pt) {
		ages = append(ages, s.arrival)
		if pt.arrivals.came.Has(s.stripe) {
			delays = append(delays, pt.arrivals.age[s.stripe]-s.arrival)
		}
	}
	if len(ages) == 0 {
		return 0
	}
	slices.Sort(ages)
	if m.comesWhole(pt) && m.whole != never {
		return max(m.whole-pt.noticedAge(), 0) * 3 / 2
	}
	last := min(ages[min(len(ages), segment.Needed)-1], m.whole)
	if len(delays) == 0 {
		return max(last-ages[0], 0)
	}
	return last + median(delays) - age(pt.manifest, pt.noticedAt)
}

// overdueBy is how long ago the segments of a time should have come. Until one has
// been measured, only the local clock can say.
func (m *mesh) overdueBy(timeMs uint64) time.Duration {
	late := milliseconds(m.env.Now().UnixMilli() - int64(timeMs))
	if m.whole != never {
		late -= m.whole
	}
	return late
}

// median sorts its argument.
func median(list []time.Duration) time.Duration {
	slices.Sort(list)
	return list[len(list)/2]
}

// completed learns from a segment once its stragglers have had time to come.
func (m *mesh) completed(pt *part) {
	// A parent that is still sending is working through a queue, of which this segment is
	// now a waste. A silent one is left to show whether it withholds, unless the downlink is
	// needed for other segments. It is then judged on the last of those.
	now, link := m.env.Now(), m.env.Link()
	if late := !pt.repair.startedAt.IsZero() || m.repair.hasBacklog(); late && m.repair.wanting() {
		m.cancel(pt, everyPeer)
	} else if late || link.DownBusy {
		quiet := 2*leastMargin + seconds(slotCount*wireBytes(pt.manifest)/link.Down)
		m.cancel(pt, func(p *peer) bool { return now.Sub(p.parent.heardAt) < quiet })
	}
	// Defence: a quicker stranger gets no parent blamed.
	m.env.After(m.grace()+m.headStart(pt), func() {
		m.repair.learn(pt)
		m.countStragglers(pt)
		m.measure(pt)
		m.judgeParents(pt)
		m.cancel(pt, everyPeer)
	})
}

// grace is how long after the others a chunk may come and not count as withheld.
func (m *mesh) grace() time.Duration { return max(judgeAfter, 4*m.jitter) }

// headStart is how long before the parents' usual time a segment has been completed by
// others. Anyone can send it unasked, and that makes no parent late.
func (m *mesh) headStart(pt *part) time.Duration {
	var ages []time.Duration
	for s := range m.owing(pt) {
		ages = append(ages, s.arrival)
	}
	if len(ages) == 0 || 2*pt.arrivals.came.Len() > segment.Needed {
		return 0
	}
	return min(max(median(ages)-age(pt.manifest, pt.completeAt), 0), longestWait)
}

func everyPeer(*peer) bool { return true }

// cancel tells some of the parents that have yet to send chunks of a segment not to send them.
func (m *mesh) cancel(pt *part, which func(*peer) bool) {
	a := &pt.arrivals
	for _, s := range m.slots {
		if m.owes(&s, pt) && !(a.came | a.cancelled).Has(s.stripe) && which(s.parent) {
			a.cancelled |= s.parent.parent.stripes &^ a.came
			m.env.Send(s.parent.Peer, &wire.Done{Segment: pt.id})
		}
	}
}

func (m *mesh) measure(pt *part) {
	// Routes are chosen for the largest segments, of which one that came whole says little.
	if m.comesWhole(pt) && m.traffic.burstBytes > 2*wireBytes(pt.manifest) && m.whole != never {
		return
	}
	weight := m.weights.add(wireBytes(pt.manifest), m.traffic.burstBytes+m.traffic.rate()*meanOver.Seconds(), m.env.Now())
	complete := age(pt.manifest, pt.completeAt)
	// When every time has changed, as with a new publisher, the nodes with the stalest means would make the best offers.
	strayed := (complete-m.whole).Abs() >= leastShift && m.goingQueue() <= longQueue && len(m.repair.watched) <= longBacklog
	if strayed && m.strayed {
		weight = max(weight, shiftWeight)
	}
	m.strayed = strayed
	if m.comesWhole(pt) && complete < m.whole && m.whole != never {
		m.whole = follow(m.whole, complete, weight/16) // chunks would have been whole only with the last of their routes
	} else {
		m.whole = follow(m.whole, complete, weight)
	}
	for _, p := range m.peers {
		// Defence: turmoil does not keep honest parents out of use.
		p.parent.forgive(m.whole)
	}
	m.dealt.follow(&pt.arrivals.dealt, weight)
	for s := range m.owing(pt) {
		s.measured += weight * (1 - s.measured)
		sample := pt.arrivals.age[s.stripe]
		gain := weight / (s.measured + forecastWeight*(1-s.measured))
		if m.comesWhole(pt) {
			gain = min(4*gain, 0.5) // each route is sampled seldom
		}
		switch {
		case pt.arrivals.came.Has(s.stripe):
		case pt.arrivals.cancelled.Has(s.stripe):
			sample = complete + s.parent.RTT + leastGain
		default:
			sample, gain = complete+m.grace(), max(gain, leastMissGain)
		}
		s.arrival = follow(s.arrival, sample, gain)
	}
}

// follow moves a mean towards a sample. An early sample shows what a route can do, and
// a late one may be a lost packet, so early ones count for more.
func follow(mean, sample time.Duration, weight float64) time.Duration {
	if (sample - mean).Abs() > clockStep {
		return sample // it is the first, or one of the two clocks has been set
	}
	if sample < mean {
		weight = min(weight*earlyWeight, 1)
	}
	return sample + scale(mean-sample, 1-weight)
}

// judgeParents widens the window of each parent that has pushed all its chunks of a
// segment, and narrows that of each that has pushed no more than half.
func (m *mesh) judgeParents(pt *part) {
	var owed segment.Set
	for s := range m.owing(pt) {
		owed |= segment.Only(s.stripe)
	}
	for stripe := range owed.Stripes() {
		p := m.parents[stripe]
		own := owed & p.parent.stripes
		if own&(segment.Only(stripe)-1) != 0 {
			continue // it has been judged at its first stripe
		}
		came := (own & pt.arrivals.came).Len()
		switch {
		case came == own.Len():
			p.parent.grow(came, m.env.Now())
		case 2*came > own.Len():
			p.parent.window = max(p.parent.window, 1)
		case own&pt.arrivals.cancelled == 0:
			m.urgent = true
			// Defence: withholding costs stripes.
			p.parent.shrink(came, own.Len(), m.env.Now())
			// A segment of which nothing has come from anyone may never have been published.
			if pt.manifest != nil {
				// Defence: withholding chunks lowers the one score that a peer has.
				m.judge.Failed(p.Peer, withheld)
			}
		}
	}
}

// judgeSilence takes the trust from each parent that owes some of the lacking stripes and
// has sent nothing useful. In a backlog no segment is complete for seconds, and routes
// are grafted after their segments were noticed, so judgeParents would blame nobody.
func (m *mesh) judgeSilence(pt *part, lacking segment.Set) {
	now := m.env.Now()
	for _, s := range m.slots {
		if !m.owes(&s, pt) || !lacking.Has(s.stripe) || s.replayed(pt) {
			continue
		}
		// A parent that owns up to being late is not withholding, and its offer will cost it the stripe.
		if pt.manifest != nil && age(pt.manifest, now) < m.claimed(s.route)+m.grace()+m.overdue/3 && s.parent.parent.proven() {
			continue
		}
		p := &s.parent.parent
		limit := m.grace() + s.parent.RTT
		if p.usefulAt.After(pt.repair.startedAt.Add(-m.grace())) {
			limit = stallTimeout // it is probably working through a queue
		}
		if now.Sub(later(later(s.since, p.usefulAt), pt.noticedAt)) > limit {
			p.window, m.urgent = 0, true
			m.judge.Failed(s.parent.Peer, withheld)
		}
	}
}

// compareParents works out how late each parent is against its offers. That is judged
// against the other parents on the same segments, so it holds in a backlog too. But
// only so much is excused, or parents that were all late together would look punctual.
func (m *mesh) compareParents() {
	var misses []time.Duration
	byParent := make(map[*peer][]time.Duration)
	for i := range m.slots {
		s := &m.slots[i]
		if s.parent == nil || m.expected(s) >= never/2 || !s.since.Before(m.weights.at) {
			continue
		}
		miss := max(s.arrival-m.claimed(s.route), -scale(m.queue(s.parent, 0), queueWait))
		misses = append(misses, miss)
		byParent[s.parent] = append(byParent[s.parent], miss)
	}
	if len(misses) == 0 {
		return
	}
	m.shared = min(median(misses), m.traffic.queueTime(m.env.Link().Down)+maxExcuse)
	for p, own := range byParent {
		var lateness time.Duration
		for _, miss := range own {
			lateness += (miss - m.shared) / time.Duration(len(own))
		}
		// A parent is forgiven slowly, or it would be given its late stripes back as soon
		// as they had been taken away.
		p.parent.lateness = max(lateness, lateness+scale(min(p.parent.lateness-lateness, clockStep), latenessKept))
	}
}
