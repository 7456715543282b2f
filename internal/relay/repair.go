package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// repair pulls the chunks that subscriptions have failed to bring.
//
// It works on the oldest few segments only, and only while the downlink has room, so
// it can never feed on the load that it adds.
type repair struct {
	*host
	mesh   *mesh
	giveUp func(*attempt)

	watched    []*part // incomplete and wanted, oldest first
	margin     margin
	progressAt time.Time // when a useful chunk last came

	timer   machine.Timer
	timerAt time.Time
}

// repairState is the repair of one segment.
type repairState struct {
	watched   bool
	startedAt time.Time // zero until it is overdue
	rounds    int       // times that pulls have gone unanswered
	requests  []*request
}

// request is all that one peer has been asked for of one segment.
type request struct {
	peer     *peer
	stripes  segment.Set
	open     int // chunks that have not come
	answered int
	dueAt    time.Time
	overdue  bool // or declined
}

// margin is how long past its time a segment may be. Like TCP's retransmission
// timeout, it follows the mean and the deviation of what has been seen.
type margin struct{ mean, deviation time.Duration }

func newMargin() margin { return margin{deviation: leastMargin} }

func (m *margin) add(late time.Duration) {
	miss := late - m.mean
	m.mean += miss / 8
	m.deviation += (miss.Abs() - m.deviation) / 8
}

func (m *margin) value() time.Duration {
	return min(max(m.mean+scale(m.deviation, marginDeviations), 0)+leastMargin, maxMargin)
}

// learn notes when a segment's subscriptions alone completed it, if they did.
func (r *repair) learn(pt *part) {
	var times []time.Duration
	for stripe := range pt.arrivals.came.Stripes() {
		times = append(times, pt.arrivals.age[stripe]-age(pt.manifest, pt.noticedAt))
	}
	if len(times) >= segment.Needed {
		slices.Sort(times)
		r.margin.add(times[segment.Needed-1] - r.mesh.due(pt) - r.transfer(pt))
	}
}

// transfer is the time that a segment takes on the downlink.
func (r *repair) transfer(pt *part) time.Duration {
	bytes := r.traffic.chunkBytes()
	if pt.manifest != nil {
		bytes = wireBytes(pt.manifest)
	}
	return seconds(segment.Needed * bytes / r.env.Link().Down)
}

func (r *repair) watch(pt *part) {
	if pt.complete() || pt.repair.watched {
		return
	}
	pt.repair = repairState{watched: true}
	pt.attempt.usefulAt = r.env.Now()
	i, _ := slices.BinarySearchFunc(r.watched, pt, func(a, b *part) int { return cmp.Compare(a.order(), b.order()) })
	r.watched = slices.Insert(r.watched, i, pt)
	r.reviewBy(r.env.Now().Add(r.margin.value()))
}

// stop ends a segment's repair, and withdraws its pulls. Those of a block that is still
// wanted are left to lapse, since withdrawing them would stop the parents' pushes too.
func (r *repair) stop(pt *part) {
	if !pt.repair.watched {
		return
	}
	pt.repair.watched = false
	for _, q := range pt.repair.requests {
		if q.open > 0 && !pt.attempt.abandoned {
			r.env.Send(q.peer.Peer, &wire.Done{Segment: pt.id})
		}
		if q.open > 0 {
			r.settle(q, q.open)
		}
	}
	i := slices.Index(r.watched, pt)
	r.watched = slices.Delete(r.watched, i, i+1)
	if pt.complete() {
		for _, next := range r.watched[i:] { // they may have been queued behind it; see giveUpStalled
			next.attempt.usefulAt = later(next.attempt.usefulAt, pt.completeAt)
		}
	}
	if len(r.watched) >= repairWindow {
		r.reviewBy(r.env.Now())
	}
}

func (r *repair) suspend(a *attempt) {
	for _, pt := range a.parts {
		r.stop(pt)
	}
}

func (r *repair) wanting() bool { return len(r.watched) > 0 }

// hasBacklog reports that more than two full blocks are wanted at once.
func (r *repair) hasBacklog() bool { return len(r.watched) > 2*repairWindow }

// tick has the parents judged while the oldest segment is overdue. That is fair only if
// the downlink has room, and other chunks are coming.
func (r *repair) tick() {
	if len(r.watched) == 0 || r.watched[0].repair.startedAt.IsZero() {
		return
	}
	if r.env.Link().DownBusy || r.env.Now().Sub(r.progressAt) > judgeAfter {
		return
	}
	// A stripe is judged on the oldest overdue segment that lacks it.
	unjudged := segment.All
	for _, pt := range r.watched {
		if !pt.repair.startedAt.IsZero() {
			// Defence: a parent is not blamed for an older segment than it owes.
			r.mesh.judgeSilence(pt, unjudged&^pt.held)
			unjudged &= pt.held
		}
	}
}

// firstLacking is the oldest wanted segment that lacks a chunk on some stripes, or zero.
func (r *repair) firstLacking(stripes segment.Set) segment.ID {
	for _, pt := range r.watched {
		if stripes&^pt.held != 0 {
			return pt.id
		}
	}
	return segment.ID{}
}

func (r *repair) settle(q *request, chunks int) {
	q.open -= chunks
	q.peer.parent.pulled -= chunks
	r.mesh.allot(q.peer)
}

func (s *repairState) requestOf(p *peer) *request {
	for _, q := range s.requests {
		if q.peer == p {
			return q
		}
	}
	return nil
}

func (r *repair) arrived(p *peer, pt *part, useful bool) {
	now := r.env.Now()
	if useful {
		r.progressAt, pt.attempt.usefulAt = now, now
	}
	q := pt.repair.requestOf(p)
	if q == nil || q.open == 0 {
		return
	}
	if useful {
		q.answered++
	}
	r.settle(q, 1)
	if q.open == 0 {
		q.overdue = false
		r.reviewBy(now)
	}
}

func (r *repair) declined(p *peer, pt *part) {
	q := pt.repair.requestOf(p)
	if q != nil && q.open > 0 {
		q.overdue = true
		r.settle(q, q.open)
		r.reviewBy(r.env.Now())
	}
}

func (r *repair) reviewBy(at time.Time) {
	if r.timer != nil {
		if !at.Before(r.timerAt) {
			return
		}
		r.timer.Stop()
	}
	r.timerAt = at
	r.timer = r.env.After(at.Sub(r.env.Now()), r.review)
}

func (r *repair) review() {
	r.timer = nil
	now := r.env.Now()
	// Defence: repair does not add to a full downlink.
	busy := r.env.Link().DownBusy && now.Sub(r.progressAt) < stallTimeout
	// Defence: announcing missed blocks does not keep them from being fetched.
	r.giveUpStalled(now)
	for _, pt := range r.oldest() {
		if !pt.repair.watched {
			continue
		}
		next := now.Add(leastMargin)
		dueAt := pt.noticedAt.Add(r.mesh.due(pt) + r.transfer(pt) + r.margin.value())
		if pt.repair.startedAt.IsZero() {
			dueAt = earlier(dueAt, pt.noticedAt.Add(longestWait))
		}
		switch {
		case pt.repair.startedAt.IsZero() && dueAt.After(now):
			next = dueAt
		case busy && now.Sub(pt.noticedAt) < keepFor:
		// Defence: a late chunk of a saved block causes no pulls.
		case pt.attempt.header == nil && r.mayHaveChildOf(pt.attempt.parent):
			// Without its header there is no telling whether the chain has this block already.
			r.giveUp(pt.attempt)
		// Defence: dripping chunks keeps a block from being fetched for seconds at most.
		case !pt.repair.startedAt.IsZero() && now.Sub(pt.repair.startedAt) > keepFor: // it is being dripped along
			r.giveUp(pt.attempt)
		default:
			next = r.pull(pt, now)
		}
		r.reviewBy(later(next, now.Add(time.Millisecond)))
	}
}

// mayHaveChildOf reports whether a block is below the best header, or on a branch that has
// lost to it. A shorter branch can be heavier, so the heights alone do not tell.
func (r *repair) mayHaveChildOf(parent chain.Ref) bool {
	best := r.chain.Best()
	return parent.Height < best.Height || (parent != best.Ref() && r.chain.Holds(parent))
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// oldest lists the segments to work on. Those of which nothing has come may not exist,
// so they have places of their own, and cannot keep the others waiting.
func (r *repair) oldest() (list []*part) {
	var begun, unseen int
	for _, pt := range r.watched {
		count := &begun
		if pt.manifest == nil {
			count = &unseen
		}
		if *count < repairWindow {
			*count++
			list = append(list, pt)
		}
	}
	return list
}

// giveUpStalled gives up each attempt that has made no progress for a while, unless an
// older one has, behind which it may be queued.
func (r *repair) giveUpStalled(now time.Time) {
	var progressAt time.Time
	for _, pt := range slices.Clone(r.watched) {
		if pt.attempt.contentBytes > 0 {
			progressAt = later(progressAt, pt.attempt.usefulAt)
		}
		if pt.repair.watched && now.Sub(later(progressAt, pt.attempt.usefulAt)) > stallTimeout {
			r.giveUp(pt.attempt)
		}
	}
}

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
	free := segment.All &^ pt.held
	expired := false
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
	switch {
	case len(r.watched) > longBacklog && pt != r.watched[0]:
		lacking = 0 // new parents fill the gaps, and pulls would mostly come on top of that
	case len(s.requests) == 0:
		lacking = min(lacking, maxFirstPulled-1)
	}
	if lacking > 0 {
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

type supplier struct {
	peer  *peer
	cost  time.Duration
	limit int
	count int
}

// suppliers lists the peers that may be asked, the likeliest first.
func (r *repair) suppliers(pt *part) (list []supplier, probing int) {
	var silent []*peer
	for s := range r.mesh.owing(pt) {
		if !pt.arrivals.came.Has(s.stripe) {
			silent = append(silent, s.parent)
		}
	}
	for _, p := range r.peers {
		if !r.mesh.maySupply(p) {
			continue
		}
		q := pt.repair.requestOf(p)
		if q != nil && q.open > 0 && !q.overdue && q.answered == 0 {
			probing++
		}
		if p.parent.offer == nil || (q != nil && (q.overdue || q.open > 0)) {
			continue
		}
		s := supplier{peer: p, limit: 1, cost: p.RTT + r.distrust(p)}
		switch {
		case q != nil && q.answered > 0:
			s.limit, s.cost = pullGrowth*q.answered, p.RTT/2
		case pt.repair.rounds == 0:
			s.limit = firstPull
		}
		if slices.Contains(silent, p) && (q == nil || q.answered == 0) {
			s.cost += silencePenalty
		}
		list = append(list, s)
	}
	slices.SortStableFunc(list, func(a, b supplier) int { return cmp.Compare(a.cost, b.cost) })
	return list, probing
}

func (r *repair) ask(pt *part, lacking int, free segment.Set, now time.Time) {
	s := &pt.repair
	list, probing := r.suppliers(pt)
	probes := firstProbes<<min(max(s.rounds-1, 0), 4) - probing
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
	q.stripes = stripes
	q.dueAt = now.Add(p.RTT + r.transfer(pt) + r.margin.value())
	r.counters.Pulled += uint64(count)
	r.settle(q, -count)
	r.env.Send(p.Peer, &wire.Pull{Segment: pt.id, Stripes: stripes, Count: uint8(count)})
}
