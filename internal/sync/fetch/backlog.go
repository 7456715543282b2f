package fetch

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

const (
	// outrunCopies of the chain's rate is more than a node behind a jam gets, or one that wastes its link on copies of new blocks.
	outrunCopies = 3
	// outrunMemory bridges the gaps between answers, and the dips after a loss.
	outrunMemory = 4 * time.Second
	// The transport's estimate of a full link often doubles for a moment, so it is full within overstatement of that.
	overstatement = 3
	// maxUnproved is as long as an answer may take meanwhile, so a true backlog has yielded blocks by then.
	maxUnproved = 2 * maxExcuse
	// Answers must be open for budgetAge of that rate.
	budgetAge = 3 * time.Second
	// Of the time in which it is not believed, one part in forgivenPart is taken off again.
	forgivenPart = 10
	// provingCopies of the chain's rate, in bytes that are kept, show that the node gains.
	provingCopies = 1.5
)

// outrun is the node's belief that it gains on the chain. Until an answer is whole, junk looks the same.
//
// Invariant: without blocks that bear it out, the belief lasts for maxUnproved, and then
// for one part in forgivenPart+1 of the time.
type outrun struct {
	at       time.Time     // when the intake last looked so
	unproved time.Duration // for how long it has been believed, less what the bytes that were kept account for
	notedAt  time.Time
	kept     uint64 // Counters.BytesKept at that time
}

func (o *outrun) believed(now time.Time) bool { return now.Sub(o.at) < outrunMemory }

// note takes the bytes that have been kept in all.
func (o *outrun) note(now time.Time, kept uint64, chainRate float64) {
	believed := min(max(o.at.Add(outrunMemory).Sub(o.notedAt), 0), now.Sub(o.notedAt))
	o.unproved += believed - (now.Sub(o.notedAt)-believed)/forgivenPart
	if believed > 0 && chainRate > 0 {
		proved := float64(kept-o.kept) / (provingCopies * chainRate)
		o.unproved -= time.Duration(min(proved, maxUnproved.Seconds()) * float64(time.Second))
	}
	o.unproved, o.notedAt, o.kept = max(o.unproved, 0), now, kept
}

// worksOffBacklog reports that the node is late only because its backlog has blocks that take its link long.
// No block may then be whole for half a minute, though the node gains on the chain with every byte.
// Looking for another cause would throw those bytes away.
func (r *round) worksOffBacklog() bool {
	chainRate := r.follow.ChainRate()
	rate := r.inflow.rate(r.now)
	r.outrun.note(r.now, r.counters.BytesKept, chainRate)
	seemsSo := chainRate > 0 && rate > outrunCopies*chainRate && float64(r.flowing(r.now)) > rate*budgetAge.Seconds()
	// Defence: junk does not pass for a backlog for long.
	if seemsSo && r.outrun.unproved < maxUnproved {
		r.outrun.at = r.now
	}
	return r.outrun.believed(r.now)
}

// worthACopy leaves out the blocks that are on their way over a full link which has other work waiting.
// A second copy could only take the place of that. Once all is asked for, they are judged like any other.
func (r *round) worthACopy(waiting []stages.Need) []stages.Need {
	if !r.worksOffBacklog() || r.inflow.rate(r.now) < r.inflow.room()/overstatement {
		return waiting
	}
	return slices.DeleteFunc(waiting, func(need stages.Need) bool { return r.asked[need.Header.Hash()].latest.flows(r.now) })
}

// dropCopies withdraws the copies of a block that are least far along, if several flow over a tight link. They were
// asked for while the first seemed to be withheld, and would now share the link so evenly that none ended.
func (f *Fetcher) dropCopies(now time.Time) {
	if !f.tight {
		return
	}
	for _, q := range f.requests {
		// Junk looks like progress too, so the peer whose turn it is keeps its request.
		if !q.isArriving(now) || q.supplier == f.rotas[blockWork].holder {
			continue
		}
		ahead := 0
		for _, other := range f.requests {
			if other != q && other.isArriving(now) && other.supplier.progress() > q.supplier.progress() && other.wants(q.needs[0]) {
				ahead++
			}
		}
		if ahead >= maxCopies {
			f.cancel(q)
		}
	}
}

// isArriving reports that q is for one block, and that its peer is sending it.
func (q *request) isArriving(now time.Time) bool {
	return len(q.needs) == 1 && !q.cancelled && q == q.supplier.requests[0] && q.flows(now)
}

// progress is the bytes that have come of the answer that is arriving.
func (s *supplier) progress() int64 { return s.arrived - s.whole }
