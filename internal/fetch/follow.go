package fetch

import (
	"time"

	"github.com/tessel-network/tessel/chain"
)

// Relay is the other way in which blocks come: pushed, as they are published.
type Relay interface {
	// Follow subscribes to new blocks, or stops that.
	Follow(on bool)
	// Deliver reports whether the relay will deliver a block. If not, it is fetched.
	Deliver(h *chain.Header) bool
}

// schedule decides between subscribing and fetching. The downlink goes to the oldest
// data that the node needs: while the backlog would take it seconds and it is in
// use, new blocks would only be in the way. A backlog that nobody supplies leaves the
// link idle, and so never keeps the node from following the tip.
func (r *round) schedule() {
	link := r.env.Link()
	limit := max(link.Down*backlogTime.Seconds(), leastBacklogBytes)
	if !r.following {
		limit /= 2
	}
	backlog := 0
	for need := range r.ledger.MissingPayloads() {
		backlog += needBytes(need)
		if float64(backlog) > limit {
			break
		}
	}
	_, state := r.ledger.MissingState()
	behind := float64(backlog) > limit || len(state) > 0 || r.status.Target.Height > r.status.Head.Height+longDownload
	if link.DownBusy || r.ledger.Busy() || r.inflow.rate(r.now) > link.Down/idleShare {
		r.usedAt = r.now
	}
	following := !behind || r.now.Sub(r.usedAt) > backlogTime
	if following != r.following {
		r.following = following
		r.config.Relay.Follow(following)
	}
}

// crowded is the rate of the downlink if that is full, and otherwise zero. Answers
// then hardly move, and their peers look as if they were withholding. Asking others
// would only add to the load, since an answer that has begun cannot be recalled.
func (f *Fetcher) crowded() float64 {
	link := f.env.Link()
	if !link.DownBusy {
		return 0
	}
	return link.Down
}

// trickling reports that an overdue answer is still taking its share of a link
// that is in use, and so must still count against the budget.
func (r *round) trickling(q *request) bool {
	s := q.source
	inUse := r.inflow.rate(r.now) > starvingRate || r.crowded() > 0
	return inUse && s.heardAt.After(q.sentAt) && r.now.Sub(s.heardAt) < crowdedQuiet
}

// Subscribing or fetching.
const (
	// A node stops following the tip when its downlink needs backlogTime for what it
	// lacks, and follows again at half of that.
	backlogTime = 5 * time.Second
	// leastBacklogBytes lets the thinnest link have a clump of full blocks on its way.
	leastBacklogBytes = 5 * chain.MaxPayloadBytes
	// A download that fills less than one part in idleShare of the link leaves room for the tip.
	idleShare = 8
)
