package relay

import (
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// mesh holds this node's subscriptions, and judges the parents that serve them.
//
// No two slots have the same stripe. A slot keeps its route until the next one has
// been granted. Earlier routes are in lower slots, roughly, and a small segment
// comes only by those.
type mesh struct {
	*host
	following bool
	slots     [slotCount]slot
	parents   [segment.Chunks]*peer // of the slots' routes, by stripe

	plannedAt time.Time
	fadedAt   time.Time
	urgent    bool // a route has been lost, or has failed
}

// route is a stripe from a parent. The zero route is none.
type route struct {
	parent *peer
	stripe int
}

type slot struct {
	route
	since time.Time

	next        route // grafted, and not granted yet
	askedAt     time.Time
	askedSerial uint32
}

// arrivals is when the chunks of a segment came from the parents of their stripes.
type arrivals struct {
	came      segment.Set
	after     [segment.Chunks]time.Duration // since the segment was noticed
	cancelled bool                          // the parents have been told to send no more
}

func (m *mesh) subscribed() (count int) {
	for _, s := range m.slots {
		if s.parent != nil {
			count++
		}
	}
	return count
}

func (m *mesh) takeOffer(p *peer, offer *wire.Offer) { p.parent.takeOffer(offer) }

func (m *mesh) follow(on bool) {
	m.following, m.urgent = on, true
	m.tick(false)
}

func (m *mesh) tick(publishing bool) {
	now := m.env.Now()
	if since := now.Sub(m.fadedAt); since >= ratePeriod {
		m.fadedAt = now
		for _, p := range m.peers {
			p.parent.fade(math.Exp2(-since.Seconds() / latenessHalfLife.Seconds()))
		}
	}
	for i := range m.slots {
		s := &m.slots[i]
		unwanted := publishing || !m.following
		if p := s.next.parent; p != nil && (unwanted || now.Sub(s.askedAt) > grantTimeout+4*p.RTT) {
			m.refused(s)
		}
		if s.parent != nil && unwanted {
			m.prune(s)
		}
	}
	due := m.urgent || m.subscribed() < slotCount || now.Sub(m.plannedAt) >= planEvery
	if due && m.following && !publishing {
		m.plannedAt, m.urgent = now, false
		m.plan()
	}
	m.flush()
}

func (m *mesh) graft(s *slot, r route) {
	m.counters.Grafts++
	s.next, s.askedAt, s.askedSerial = r, m.env.Now(), r.parent.parent.serial+1
	r.parent.parent.stale = true
	r.parent.parent.load++
	r.parent.parent.spare--
}

// prune empties a slot. Its parent hears of that at the next flush, so for a moment
// an old route overlaps the new, and no segment falls between them.
func (m *mesh) prune(s *slot) {
	s.parent.parent.stale = true
	s.parent.parent.load = max(s.parent.parent.load-1, 0)
	m.parents[s.stripe] = nil
	s.route = route{}
}

func (m *mesh) refused(s *slot) {
	s.next.parent.parent.stale = true
	s.next.parent.parent.spare = 0
	s.next = route{}
}

func (m *mesh) takeGrant(p *peer, grant *wire.Grant) {
	if grant.Serial <= p.parent.grantSerial {
		return
	}
	p.parent.grantSerial = grant.Serial
	for i := range m.slots {
		s := &m.slots[i]
		if s.parent == p && !grant.Stripes.Has(s.stripe) {
			m.prune(s)
			p.parent.spare = 0
		}
		switch {
		case s.next.parent != p || grant.Subscribe < s.askedSerial:
		case grant.Stripes.Has(s.next.stripe):
			if s.parent != nil {
				m.prune(s)
			}
			s.route, s.next, s.since = s.next, route{}, m.env.Now()
			m.parents[s.stripe] = p
		default:
			m.refused(s)
		}
	}
}

func (m *mesh) left(p *peer) {
	for i := range m.slots {
		s := &m.slots[i]
		if s.parent == p {
			m.prune(s)
		}
		if s.next.parent == p {
			m.refused(s)
		}
	}
}

// flush tells the peers whose subscriptions have changed.
func (m *mesh) flush() {
	eager := m.headerSuppliers()
	for _, p := range m.peers {
		noHeaders := !slices.Contains(eager, p)
		if p.parent.stale || noHeaders != p.parent.noHeaders {
			m.subscribe(p, noHeaders)
		}
	}
}

// headerSuppliers lists the peers that are to announce every header: the earliest
// parents for speed, and a few that no attacker can arrange to be.
func (m *mesh) headerSuppliers() []*peer {
	var list []*peer
	add := func(p *peer, limit int) {
		if p != nil && !p.Stalled && len(list) < limit && !slices.Contains(list, p) {
			list = append(list, p)
		}
	}
	for _, p := range m.peers {
		if p.Random && m.judge.Score(p.Peer) >= 0 {
			add(p, randomHeaderSuppliers)
		}
	}
	for _, s := range m.slots {
		add(s.parent, headerSuppliers)
	}
	for _, p := range m.peers {
		add(p, headerSuppliers)
	}
	return list
}

func (m *mesh) subscribe(p *peer, noHeaders bool) {
	p.parent.serial++
	p.parent.stale, p.parent.noHeaders = false, noHeaders
	msg := &wire.Subscribe{Serial: p.parent.serial, NoHeaders: noHeaders}
	var ranks [segment.Chunks]int
	for rank, s := range m.slots {
		for _, r := range [...]route{s.route, s.next} {
			if r.parent == p {
				msg.Stripes |= segment.Only(r.stripe)
				ranks[r.stripe] = rank
			}
		}
	}
	for stripe := range msg.Stripes.Stripes() {
		msg.LeastNeeded = append(msg.LeastNeeded, byte(leastNeeded(ranks[stripe])))
	}
	m.allot(p)
	m.env.Send(p.Peer, msg)
}

// allot gives a peer the share of the downlink that its stripes and pulls need.
func (m *mesh) allot(p *peer) {
	active := m.slots[:wanted(m.traffic.usualNeeded())]
	chunks := p.parent.pulled
	for _, s := range active {
		if s.parent == p || s.next.parent == p {
			chunks++
		}
	}
	share := min(float64(chunks)/float64(len(active)), 1)
	if share != p.parent.share && !p.gone {
		p.parent.share = share
		m.env.Allot(p.Peer, share)
	}
}

func (m *mesh) arrived(p *peer, pt *part, stripe int) {
	if m.parents[stripe] == p && !pt.arrivals.came.Has(stripe) {
		pt.arrivals.came |= segment.Only(stripe)
		pt.arrivals.after[stripe] = m.env.Now().Sub(pt.noticedAt)
	}
}

// owing yields the routes by which a segment should come: those that are wanted for
// its size, and were granted before it passed their parents.
func (m *mesh) owing(pt *part, yield func(route)) {
	for _, s := range m.slots[:wanted(pt.needed())] {
		if s.parent != nil && (s.since.Before(pt.noticedAt) || pt.arrivals.came.Has(s.stripe)) {
			yield(s.route)
		}
	}
}

// due is when a segment should have come by its subscriptions, counted from when it
// was noticed, or zero if there are too few of those. The chunks that have come show
// when it was published, so no clock is shared, and a delay that most of them met is
// nobody's fault.
func (m *mesh) due(pt *part) time.Duration {
	var times, origins []time.Duration
	m.owing(pt, func(r route) {
		expected := m.expected(r)
		if expected >= never {
			return
		}
		times = append(times, expected)
		if pt.arrivals.came.Has(r.stripe) {
			origins = append(origins, pt.arrivals.after[r.stripe]-expected)
		}
	})
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	origin := -times[0]
	if len(origins) > 0 {
		slices.Sort(origins)
		origin = origins[len(origins)/2]
	}
	return origin + times[min(len(times), pt.needed())-1]
}

// completed judges a segment's parents once its stragglers have had time to come,
// and then calls judged.
func (m *mesh) completed(pt *part, judged func(*part)) {
	if m.env.Link().DownBusy {
		m.cancel(pt)
	}
	m.env.After(judgeAfter, func() {
		judged(pt)
		m.judgeParents(pt)
		m.cancel(pt)
	})
}

// cancel tells the parents that still owe chunks of a segment not to send them.
func (m *mesh) cancel(pt *part) {
	if pt.arrivals.cancelled {
		return
	}
	pt.arrivals.cancelled = true
	var told []*peer
	m.owing(pt, func(r route) {
		if !pt.arrivals.came.Has(r.stripe) && !slices.Contains(told, r.parent) {
			told = append(told, r.parent)
			m.env.Send(r.parent.Peer, &wire.Done{Segment: pt.id})
		}
	})
}

// judgeParents compares the parents with each other on one segment. That holds in a
// backlog too, since a full downlink delays them all alike.
func (m *mesh) judgeParents(pt *part) {
	type tally struct {
		parent     *peer
		owed, came int
	}
	var tallies []tally
	var residuals []time.Duration
	tallyOf := func(p *peer) *tally {
		i := slices.IndexFunc(tallies, func(t tally) bool { return t.parent == p })
		if i < 0 {
			i, tallies = len(tallies), append(tallies, tally{parent: p})
		}
		return &tallies[i]
	}
	m.owing(pt, func(r route) {
		t := tallyOf(r.parent)
		t.owed++
		if pt.arrivals.came.Has(r.stripe) {
			t.came++
			r.parent.parent.grow()
			residuals = append(residuals, pt.arrivals.after[r.stripe]-m.claimed(r.parent, r.stripe))
		}
	})
	slices.Sort(residuals)
	completeAfter := pt.completeAt.Sub(pt.noticedAt)
	origin := -never // with nothing to compare with, every parent is as late as can be
	if len(residuals) > 0 {
		origin = residuals[int(float64(len(residuals))*baselineQuantile)]
	}
	// A small segment meets no queues, so it says little about how a large one will fare.
	gain := latenessGain * min(wireBytes(pt.manifest)/m.traffic.burstBytes, 1)
	m.owing(pt, func(r route) {
		after, weight := pt.arrivals.after[r.stripe], gain
		switch {
		case pt.arrivals.came.Has(r.stripe):
		case pt.arrivals.cancelled:
			after = max(completeAfter+r.parent.RTT, origin+m.expected(r))
		default:
			after, weight = completeAfter+judgeAfter, max(gain, leastMissGain)
		}
		r.parent.parent.delivered(r.stripe, after-origin-m.claimed(r.parent, r.stripe), weight, tallyOf(r.parent).owed)
	})
	for _, t := range tallies {
		if t.came > 0 || pt.arrivals.cancelled {
			continue
		}
		m.urgent = true
		t.parent.parent.shrink()
		if !t.parent.parent.proven() {
			m.judge.Failed(t.parent.Peer, "did not push the chunks that it had granted")
		}
	}
}

// wholeTime is about when the subscriptions have brought a whole segment.
func (m *mesh) wholeTime() (latest time.Duration) {
	for _, s := range m.slots {
		if s.parent != nil && m.expected(s.route) < never {
			latest = max(latest, m.expected(s.route))
		}
	}
	return latest
}
