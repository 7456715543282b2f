package fetch

import (
	"time"

	"github.com/tessel-network/tessel/wire"
)

// crowding watches the chunks that share the node's link with its answers.
//
// A backlog is relayed faster than a thin link can follow. Answers then hardly
// move, and their peers look as if they were withholding. Asking others would be
// fatal, since an answer that has begun cannot be recalled: fifty copies of a few
// blocks once held a 20 Mbit/s link for over a minute.
type crowding struct {
	live       meter
	listenedAt time.Time
	relayingAt time.Time
}

// crowded is the rate of live traffic, if that is more than a node at the tip
// gets, and otherwise zero. Junk counts only while real chunks are coming too,
// and so only at a node that has honest suppliers.
func (f *Fetcher) crowded(now time.Time) float64 {
	c := &f.crowding
	if rate := c.live.rate(now); rate > starvingRate && now.Sub(c.relayingAt) < budgetTime {
		return rate
	}
	return 0
}

func (f *Fetcher) listenToRelay(now time.Time) {
	c := &f.crowding
	since := now.Sub(c.listenedAt)
	if len(f.requests) == 0 || since < planTick/2 {
		return
	}
	c.listenedAt = now
	if f.relayed != nil && f.config.Relaying(f.relayed.Hash()) {
		c.relayingAt = now
	}
	for _, s := range f.sources {
		arrived := f.env.Arrived(s.peer, wire.Live)
		if since < time.Second { // otherwise it is not known when they came
			c.live.add(now, int(arrived-s.arrivedLive))
		}
		s.arrivedLive = arrived
	}
}

// trickling reports that an overdue answer is still taking its share of a link
// that is in use, and so must still count against the budget.
func (r *round) trickling(q *request) bool {
	s := q.source
	return s.heardAt.After(q.sentAt) && r.now.Sub(s.heardAt) < crowdedQuiet && r.inflow.rate(r.now)+r.crowded(r.now) > starvingRate
}
