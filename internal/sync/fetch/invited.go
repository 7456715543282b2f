package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/wire"
)

const (
	// Only blocks within leanWindow heights of the oldest that is missing are asked for. A window
	// that slid with each answer would let rare new blocks starve the oldest.
	leanWindow = 64
	// An invitation is taken up within invitationTime, or not at all.
	invitationTime = 200 * time.Millisecond
	// A block that has been missing for stragglerAge goes before rarer ones, if most feeders hold it. It does
	// not go before one with up to scarceHolders, or the publisher would spend its uplink on old blocks,
	// unless a request for it has failed.
	stragglerAge  = 2500 * time.Millisecond
	scarceHolders = 2
	// An answer with a straggler that holds up the head is overdue after stragglerFactor times its expected time.
	stragglerFactor = 1.5
	// After a failure, a block is left to the feeders that have been supplying for suppliersTime.
	suppliersTime = 500 * time.Millisecond
	// Blocks are asked for singly, so that each soon has many holders, unless they
	// come to no more than tinyBytes or over manyBlocks are missing.
	tinyBytes  = 16 << 10
	manyBlocks = 24
	// A feeder has up to feederRequests open, or one until it has supplied a block.
	// All together have a second of the downlink, or leastOpen requests.
	feederRequests = 3
	leastOpen      = 2
	// A feeder is in use for inUseTime after it has supplied a block.
	inUseTime = 15 * time.Second
	// An answer is slow after twice its expected time, and overdue leanGrace after that.
	// One that is nearly done has finishingFactor times as long.
	leanGrace       = 500 * time.Millisecond
	finishingFactor = 3
	// Less than trickleCopies of the chain's rate is put down to the feeders, and not to the node's link.
	trickleCopies = 0.6
	// promisedCopies of the chain's rate is the least downlink that is promised to keep up.
	promisedCopies = 1.5
)

// leanRequest is what a request of a lean node has besides.
type leanRequest struct {
	expected time.Duration
	failedAt time.Time // zero unless it has been refused, or is overdue
	alone    bool      // its feeder owed no other answer
	judged   bool      // its feeder's wait has been adjusted for it
}

// wanted is a missing block that has not been asked for.
type wanted struct {
	stages.Need
	age  time.Duration // since the node knew that it is missing
	cost float64
}

// planLean takes up the feeders' invitations. Where those do not come, the rota still asks every peer in turn.
func (r *round) planLean() {
	r.reviewSharing()
	r.chooseFeeders()
	open := r.takeInvitations(r.listWanted())
	r.noteWanted(open)
	r.tellWanted()
}

// takeInvitations returns the blocks that it has not asked for.
func (r *round) takeInvitations(open []wanted) []wanted {
	if len(open) == 0 || r.catchesUpWithSite() {
		return nil
	}
	// Waits count from that of the best feeder in use, so a node whose own link is slow does not wait.
	least := maxWait
	for _, s := range r.feeders.list {
		if r.now.Sub(s.suppliedAt) < inUseTime {
			least = min(least, s.feeder.wait)
		}
	}
	order := slices.DeleteFunc(slices.Clone(r.feeders.list), func(s *supplier) bool {
		untried := s.suppliedAt.IsZero() && len(s.requests) > 0
		return untried || len(s.requests) >= feederRequests || s.silent(r.now) || r.now.Before(s.restUntil) || r.shuns(s)
	})
	slices.SortStableFunc(order, func(a, b *supplier) int {
		return cmp.Compare(a.feeder.wait+a.peer.RTT, b.feeder.wait+b.peer.RTT)
	})
	for _, s := range order {
		if r.leanLinkFull() {
			break
		}
		f := &s.feeder
		held := slices.DeleteFunc(slices.Clone(open), func(w wanted) bool {
			return !s.claims(w.Header.Height) || w.age < f.wait-least || s.asked(w.Need) || r.leftToOthers(s, w, order) || r.leftToQuicker(s, w)
		})
		switch {
		case len(held) == 0:
		case !f.invited:
		case r.now.Sub(f.invitedAt) <= invitationTime:
			f.invited = false
			q := r.askFeeder(s, r.rarestFirst(held))
			open = slices.DeleteFunc(open, func(w wanted) bool { return slices.Contains(q.needs, w.Need) })
		default:
			f.invited = false
			r.watch(s) // its invitation has lapsed unused
		}
	}
	return open
}

// leftToOthers reports that one feeder has just failed with a block, and that s has supplied nothing
// since it went missing while another that holds it has. Withholders could otherwise pass it round.
func (r *round) leftToOthers(s *supplier, w wanted, feeders []*supplier) bool {
	supplies := func(s *supplier) bool { return r.now.Sub(s.suppliedAt) < w.age }
	justFailed := func(q *request) bool {
		return q.lean != nil && r.now.Sub(q.lean.failedAt) < suppliersTime && slices.Contains(q.needs, w.Need)
	}
	if supplies(s) || !slices.ContainsFunc(r.requests, justFailed) {
		return false
	}
	return slices.ContainsFunc(feeders, func(other *supplier) bool {
		return supplies(other) && r.now.Sub(other.feeder.invitedAt) < w.age && other.claims(w.Header.Height) && !other.asked(w.Need)
	})
}

// listWanted returns the blocks in the window that are to be asked for, oldest first.
func (r *round) listWanted() (open []wanted) {
	before, oldest := r.missedSince, uint64(0)
	r.missedSince = make(map[chain.Hash]time.Time, len(before))
	for need := range r.chain.MissingPayloads() {
		h := need.Header
		oldest = cmp.Or(oldest, h.Height)
		if !r.isRecent(h) || h.Height >= oldest+leanWindow || len(r.missedSince) == leanWindow {
			break
		}
		r.missing = true
		since := cmp.Or(before[h.Hash()], r.now)
		r.missedSince[h.Hash()] = since
		age := r.now.Sub(since)
		_, asked := r.asked[h.Hash()]
		relayed := r.scheduler.following && age < lateAge && r.config.Relay.Deliver(h)
		if !asked && !relayed {
			open = append(open, wanted{Need: need, age: age})
		}
	}
	return open
}

// rarestFirst orders blocks by how few feeders hold them. Neighbours that all took the oldest
// would have nothing to give each other, and any general preference for age ends the same way.
func (r *round) rarestFirst(blocks []wanted) []wanted {
	// Liars that claim every block would make all seem common.
	witnesses := slices.DeleteFunc(slices.Clone(r.feeders.list), func(s *supplier) bool { return s.suppliedAt.IsZero() })
	if r.takesOldestFirst(witnesses) {
		return blocks
	}
	for i := range blocks {
		w, holders := &blocks[i], 0
		for _, s := range witnesses {
			if s.hasOrAwaits(w.Header.Height) {
				holders++
			}
		}
		w.cost = float64(holders) + r.env.Rand().Float64()
		switch {
		case w.age > stragglerAge && r.wasAsked(w.Need):
			w.cost = float64(i - 3*leanWindow)
		case holders <= scarceHolders:
			w.cost -= 2 * leanWindow
		case 2*holders > len(witnesses) && w.age > stragglerAge:
			w.cost = float64(i - leanWindow)
		}
	}
	slices.SortFunc(blocks, func(a, b wanted) int { return cmp.Compare(a.cost, b.cost) })
	return blocks
}

func (r *round) wasAsked(need stages.Need) bool {
	return slices.ContainsFunc(r.suppliers, func(s *supplier) bool { return s.asked(need) })
}

// askFeeder asks for the first of some blocks, and for as many more as may go with it.
func (r *round) askFeeder(s *supplier, blocks []wanted) *request {
	most := min(s.feeder.allowed, int(r.leanDownlink())/4)
	if len(r.missedSince) <= manyBlocks {
		most = min(most, tinyBytes)
	}
	q := &request{supplier: s, lean: &leanRequest{alone: len(s.requests) == 0}}
	m := &wire.GetPayloads{Insist: true, Compress: true}
	for _, w := range blocks {
		bytes := needBytes(w.Need)
		if q.bytes > 0 && q.bytes+bytes > most {
			break
		}
		q.needs, q.bytes = append(q.needs, w.Need), q.bytes+bytes
		m.Wants = append(m.Wants, wire.Want{Block: w.Header.Ref(), Body: w.Body, Diff: w.Diff})
	}
	// What a feeder allows tells its uplink. One that is slower than the chain gets no more time for saying so.
	_, chainRate := r.scheduler.forecast.rates()
	uplink := max(float64(s.feeder.allowed)/answerTime.Seconds(), chainRate, thinnestLink)
	_, openBytes := r.leanLoad()
	transfer := max(float64(s.openBytes+q.bytes)/uplink, float64(openBytes+q.bytes)/r.leanDownlink())
	q.lean.expected = 2*s.peer.RTT + answerTime + seconds(transfer)
	r.Fetcher.open(q)
	m.ID = q.id
	r.env.Send(s.peer, m)
	return q
}

// leanLoad is the requests for new blocks that take up the downlink.
func (r *round) leanLoad() (requests, bytes int) {
	_, chainRate := r.scheduler.forecast.rates()
	// Defence: answers that drip do not keep a lean node from asking others.
	full := r.inflow.rate(r.now) > trickleCopies*chainRate
	for _, q := range r.requests {
		if len(q.needs) == 0 || q.cancelled || !r.isRecent(q.needs[0].Header) {
			continue
		}
		if !q.overdue || (full && q.flows(r.now)) {
			requests, bytes = requests+1, bytes+q.bytes
		}
	}
	return requests, bytes
}

func (r *round) leanLinkFull() bool {
	requests, bytes := r.leanLoad()
	return requests >= leastOpen && float64(bytes) >= r.leanDownlink() && !r.streamsFallShort(bytes)
}

// leanDownlink is in bytes a second. The estimate alone would sink to what arrives.
func (r *round) leanDownlink() float64 {
	_, chainRate := r.scheduler.forecast.rates()
	least := max(promisedCopies*chainRate, thinnestLink)
	if r.hasOnlyTCP() {
		return least // more would fill a thin uplink with acknowledgements, and the node could not tell
	}
	return max(r.scheduler.downlink, least)
}

// reviewLeanRequest opens an overdue request's blocks to other feeders.
func (f *Fetcher) reviewLeanRequest(q *request, now time.Time) {
	took, expected := now.Sub(q.sentAt), q.lean.expected
	f.noteBegun(q, now)
	if took > 2*expected {
		f.judgeFeeder(q, true)
	}
	limit := 2*expected + leanGrace
	if q.flows(now) && q.supplier.remaining(q, now) < max(took/2, expected) {
		limit *= finishingFactor
	}
	if h := q.needs[0].Header; h.Height == f.chain.Status().Head.Height+1 && now.Sub(f.missedSince[h.Hash()]) > stragglerAge {
		limit = seconds(stragglerFactor * expected.Seconds())
	}
	// The last pieces of an answer can take seconds to be repaired.
	stalled := now.Sub(later(q.sentAt, q.supplier.heardAt)) > expected+leanGrace/2
	// Defence: what a feeder withholds is asked of another.
	if q.lean.failedAt.IsZero() && (took > limit || stalled || f.isOutrun(q, now)) {
		f.release(q)
		f.counters.Timeouts++
		f.noteWithheld(q.supplier)
		f.noteFailed(q, now)
	}
}

// judgeFeeder judges each request once.
func (f *Fetcher) judgeFeeder(q *request, slow bool) {
	if !q.lean.judged {
		q.lean.judged = true
		q.supplier.feeder.judge(slow, 1+f.env.Rand().Float64())
	}
}
