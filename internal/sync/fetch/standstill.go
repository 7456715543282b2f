package fetch

import (
	"slices"
	"time"
)

const (
	// A node that has left the relay gets gainTime to fetch ampleCopies times the chain's rate.
	gainTime = 8 * time.Second
	// The stream is lean if it takes at most leanCopies times what fetching does.
	leanCopies = 1.5
)

// standstill notices that fetching does not bring a node closer to the tip.
//
// A block is fetched whole, and passed on only then. Over narrow paths, or across a thin
// network that is behind as a whole, that takes many seconds, so a node keeps the chain's
// pace and its backlog never ends. Only the relay is quicker. Such a node subscribes again
// with its backlog, and for relapseTime it does not leave for lateness alone.
//
// Answers then get only what the stream leaves. So the stream must be lean and fit even in its peaks, and
// the node gives up for as long if its backlog doubles or no block comes.
// Slow peers can only make it follow the tip.
type standstill struct {
	since    time.Time // the node has been away and behind
	kept     uint64    // the bytes that it had fetched by then
	until    time.Time // it stays in the relay
	lacking  int       // blocks, when it returned
	failedAt time.Time // when its backlog last doubled or stood still in the relay
}

// reviewStandstill reports that the node should follow the tip in spite of its backlog.
// Long says that it is catching up on history.
func (r *round) reviewStandstill(behind, long bool, p projection) bool {
	t, s := &r.standstill, &r.scheduler
	pushed, chainRate := s.forecast.rates()
	// A node that is away tries to follow now and then, and leaves at once.
	away := !s.following || r.now.Sub(s.changedAt) < shortBacklogTime
	light := p.fits && p.smooth && pushed <= leanCopies*chainRate
	took := r.now.Sub(t.since)
	gaining := float64(r.counters.BytesKept-t.kept) > ampleCopies*chainRate*took.Seconds()
	switch {
	case !behind, !away, long, r.site.jammed, r.chain.Busy(), t.since.IsZero(), took > gainTime && gaining:
		t.since, t.kept = r.now, r.counters.BytesKept
	case r.now.Sub(t.failedAt) < relapseTime:
	case took > gainTime && r.inflow.rate(r.now) < ampleCopies*chainRate && light && r.lean.supply < s.downlink/2 && r.hasSeveralSuppliers() && !r.atBottleneck() && !r.findMates():
		*t = standstill{since: r.now, kept: r.counters.BytesKept, until: r.now.Add(relapseTime), lacking: r.countMissing()}
	}
	if !r.now.Before(t.until) {
		return false
	}
	stuck := r.now.Sub(later(later(r.search.progressAt, r.search.savedAt), t.until.Add(-relapseTime))) > 2*stuckAfter
	if behind && (stuck || r.countMissing() > 2*t.lacking+followingSlack) {
		t.until, t.failedAt = time.Time{}, r.now
	}
	// The estimate of the downlink dips in each burst, so only a stream that exceeds it ends the stay.
	if behind && (long || p.share > 1 || r.atBottleneck()) {
		t.until = time.Time{}
	}
	return !t.until.IsZero()
}

// hasSeveralSuppliers reports that the relay has paths to add up. On a sole one its chunks would only starve the answers.
func (r *round) hasSeveralSuppliers() bool {
	first := slices.IndexFunc(r.suppliers, (*supplier).proven)
	return first >= 0 && slices.ContainsFunc(r.suppliers[first+1:], (*supplier).proven)
}

// atBottleneck reports that the node's site may have no room for another subscriber.
// A node without UDP sees no losses, so it cannot rule that out.
func (r *round) atBottleneck() bool {
	t := &r.site
	return r.hasOnlyTCP() || t.jammed || (t.confirmed && r.now.Sub(t.jammedAt) < relapseTime) || r.farPathsLose()
}
