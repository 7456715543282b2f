package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// This file chooses whom to ask for an overdue segment, and for how much.

// pull asks for what a segment lacks beyond its open requests, and returns when to
// look again. The first round goes to the likeliest few peers. After that nobody is
// known to have the segment, so ever more peers are asked for one chunk each, and
// those that answer are asked for the rest.
func (r *repair) pull(pt *part, now time.Time) (next time.Time) {
	s := &pt.repair
	if s.startedAt.IsZero() {
		s.startedAt = now
		r.counters.Repaired++
	}
	lacking := segment.Needed - pt.held.Len()
	if r.mesh.comesWhole(pt) {
		lacking = 1
	}
	free := segment.All &^ pt.held
	expired := false
	s.requests = slices.DeleteFunc(s.requests, func(q *request) bool {
		// A peer that answered late, or declined, may have the segment and room for it by now.
		lapsed := now.Sub(q.askedAt) > keepPull || (q.overdue && q.open == 0 && now.Sub(q.dueAt) > askAgainAfter)
		if lapsed {
			r.settle(q, q.open)
		}
		return lapsed
	})
	for _, q := range s.requests {
		if q.open > 0 && !q.overdue && !now.Before(q.dueAt) {
			q.overdue, expired = true, true
		}
		if q.open > 0 && !q.overdue && (s.rounds == 0 || q.answered > 0) {
			lacking -= q.open
			free &^= q.stripes
		}
	}
	if expired {
		s.rounds++
	}
	if len(s.requests) == 0 && !slices.ContainsFunc(r.peers, r.answers) {
		lacking = min(lacking, maxFirstPulled-1)
	}
	if lacking > 0 && r.affords(&r.asks, savedMessages) && r.affords(&r.repairs, savedRepairs) {
		r.ask(pt, lacking+1, free, now)
	}
	next = now.Add(tickEvery)
	for _, q := range s.requests {
		if q.open > 0 && !q.overdue {
			next = earlier(next, q.dueAt)
		}
	}
	return next
}

// answers reports that a peer has just answered a pull in time, and so probably has the next segment too.
func (r *repair) answers(p *peer) bool {
	return r.hasBacklog() && r.env.Now().Sub(p.parent.answeredAt) < judgeAfter
}

type supplier struct {
	peer   *peer
	cost   time.Duration
	limit  int
	tolled bool // its path is congested; only one such is asked at a time
	count  int
}

// suppliers lists the peers that may be asked, the likeliest first.
func (r *repair) suppliers(pt *part) (list []supplier, probing int) {
	waited := max(r.env.Now().Sub(later(later(pt.repair.startedAt, r.tolledAt), later(r.pausedAt(pt), pt.attempt.usefulAt))), 0)
	var silent []*peer
	for s := range r.mesh.owing(pt) {
		if !pt.arrivals.came.Has(s.stripe) {
			silent = append(silent, s.parent)
		}
	}
	for _, p := range r.peers {
		q := pt.repair.requestOf(p)
		if q != nil && q.open > 0 && !q.overdue && q.answered == 0 {
			probing++
		}
		if p.parent.offer == nil || (q != nil && (q.overdue || q.open > 0)) {
			continue
		}
		toll := r.mesh.pullToll(p)
		if toll > leastMargin && waited < scale(toll, r.luck) {
			continue
		}
		s := supplier{peer: p, limit: 1, tolled: toll > p.RTT+leastMargin, cost: p.RTT + r.mesh.distrust(p) + toll + scale(r.queue(p, 0), queueWait)}
		switch {
		case q != nil && q.answered > 0:
			s.limit, s.cost = pullGrowth*q.answered, p.RTT/2
		case pt.repair.rounds == 0 && r.answers(p):
			s.limit, s.cost = 2*firstPull, s.cost/2
		case pt.repair.rounds == 0:
			s.limit = firstPull
		}
		if s.tolled {
			s.limit = min(s.limit, firstPull)
		}
		if slices.Contains(silent, p) && (q == nil || q.answered == 0) {
			s.cost += silencePenalty
		}
		list = append(list, s)
	}
	slices.SortStableFunc(list, func(a, b supplier) int { return cmp.Compare(a.cost, b.cost) })
	tolled := 0
	list = slices.DeleteFunc(list, func(s supplier) bool {
		if s.tolled {
			tolled++
		}
		return s.tolled && tolled > 1
	})
	return list, probing
}

func (r *repair) ask(pt *part, lacking int, free segment.Set, now time.Time) {
	s := &pt.repair
	list, probing := r.suppliers(pt)
	probes := firstProbes<<min(max(s.rounds-1, 0), 4) - probing
	if r.mesh.comesWhole(pt) {
		probes = 1<<min(max(s.rounds-2, 0), 4) - probing
	}
	if slices.Index(r.watched, pt) >= repairWindow {
		probes = 0 // those for the older segments will show who has it
	}
	var sure []supplier
	var probed []*peer
	for _, candidate := range list {
		q := s.requestOf(candidate.peer)
		switch {
		case lacking <= 0:
		case s.rounds == 0 || (q != nil && q.answered > 0):
			candidate.count = min(candidate.limit, lacking)
			if len(list) < firstProbes {
				candidate.count = min(max(candidate.limit, (lacking+len(list)-1)/len(list)), lacking)
			}
			lacking -= candidate.count
			sure = append(sure, candidate)
		case probes > 0:
			probes--
			probed = append(probed, candidate.peer)
		}
	}
	// The stripes are shared out so that no chunk comes twice. Those that parents still
	// owe come last, as they may yet arrive.
	var owed segment.Set
	for s := range r.mesh.owing(pt) {
		owed |= segment.Only(s.stripe)
	}
	r.probe(pt, probed, owed, now)
	total := 0
	for _, candidate := range sure {
		total += candidate.count
	}
	if (free &^ owed).Len() >= total {
		free &^= owed
	}
	if free.Len() < total {
		free = segment.All &^ pt.held
	}
	stripes := slices.Collect(free.Stripes())
	r.env.Rand().Shuffle(len(stripes), func(i, j int) { stripes[i], stripes[j] = stripes[j], stripes[i] })
	for _, candidate := range sure {
		share := len(stripes) * candidate.count / total
		var set segment.Set
		for _, stripe := range stripes[:share] {
			set |= segment.Only(stripe)
		}
		stripes, total = stripes[share:], total-candidate.count
		r.request(pt, candidate.peer, set, candidate.count, now)
	}
}

// probe asks each of some peers for a chunk of its own. One that has the segment has any. If they had
// the choice, then whenever a segment was late for all, each would send the first chunk that went round.
func (r *repair) probe(pt *part, peers []*peer, owed segment.Set, now time.Time) {
	if len(peers) == 0 {
		return
	}
	lacking := segment.All &^ pt.held
	stripes := slices.Collect(cmp.Or(lacking&^owed, lacking).Stripes())
	start := r.env.Rand().IntN(len(stripes))
	for i, p := range peers {
		r.request(pt, p, segment.Only(stripes[(start+i)%len(stripes)]), 1, now)
	}
}

func (r *repair) request(pt *part, p *peer, stripes segment.Set, count int, now time.Time) {
	q := pt.repair.requestOf(p)
	if q == nil {
		q = &request{peer: p}
		pt.repair.requests = append(pt.repair.requests, q)
	}
	if r.mesh.comesWhole(pt) {
		stripes = segment.All
	}
	q.stripes = stripes
	q.dueAt = now.Add(p.RTT + r.transfer(pt) + r.margin.value() + r.mesh.jitter)
	r.counters.Pulled += uint64(count)
	r.asks.Spend(pullBytes)
	r.repairs.Spend(pullBytes)
	q.askedAt, q.asked, q.overdue = now, q.asked+count, false
	if r.mesh.pullToll(p) > p.RTT+leastMargin {
		r.tolledAt, r.luck = now, 2*r.env.Rand().Float64()
	}
	r.settle(q, -count)
	r.env.Send(p.Peer, &wire.Pull{Segment: pt.id, Stripes: stripes, Count: uint8(count), Whole: r.mesh.comesWhole(pt)})
}
