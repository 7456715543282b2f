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
	// Rate is the bytes a second that following took when it was last on, or zero if unknown.
	Rate() float64
}

// scheduler decides between subscribing and fetching. The downlink goes to the oldest
// data that the node needs: while the node is seconds behind and the link is full, new
// blocks would only be in the way. A backlog that nobody supplies leaves the link idle,
// and so never keeps the node from following the tip.
type scheduler struct {
	following bool
	changedAt time.Time
	fullAt    time.Time // when the downlink was last full
	usedAt    time.Time // and when it was last in use for a backlog
}

func (s *scheduler) full(now time.Time) bool { return now.Sub(s.fullAt) <= backlogTime }

// tolerance is how far behind the node may be and follow, if there is any such limit.
// Fetching on a link with room is slow because of the peers, and following then keeps
// the backlog from growing. If many nodes left for that, they would keep each other behind.
func (s *scheduler) tolerance(now time.Time, fits bool) (limit time.Duration, limited bool) {
	limit = backlogTime
	if !s.full(now) {
		limit = longBacklogTime
	}
	if !s.following || !fits {
		limit /= 2
	}
	return limit, now.Sub(s.usedAt) <= backlogTime
}

// decide reports whether following has changed.
func (s *scheduler) decide(now time.Time, behind, fits bool) bool {
	following := !behind && (s.following || fits || now.Sub(s.changedAt) >= retryAfter)
	if following == s.following {
		return false
	}
	s.following, s.changedAt = following, now
	return true
}

func (r *round) schedule() {
	s := &r.scheduler
	if r.inflow.full() || r.ledger.Busy() {
		s.fullAt = r.now
	}
	if r.inflow.inUse() || s.fullAt.Equal(r.now) {
		s.usedAt = r.now
	}
	// For tiny blocks the relay's stream is many times the chain's own rate.
	fits := r.config.Relay.Rate() < r.inflow.link.Down
	limit, limited := s.tolerance(r.now, fits)
	if s.decide(r.now, limited && r.behind(limit), fits) {
		r.config.Relay.Follow(s.following)
	}
}

// behind reports whether the blocks that the node lacks are older than maxAge, or would
// take that long to fetch. Gaps in old history do not count.
func (r *round) behind(maxAge time.Duration) bool {
	_, state := r.ledger.MissingState()
	if len(state) > 0 || r.status.Target.Height > r.status.Head.Height+longDownload {
		return true
	}
	rate := r.inflow.link.Down
	if !r.scheduler.full(r.now) {
		rate = r.inflow.rate(r.now)
	}
	maxBytes := max(rate, leastBacklogRate) * maxAge.Seconds()
	bytes, newestMs := 0, r.ledger.Best().TimeMs
	for need := range r.ledger.MissingPayloads() {
		if need.Header.Height <= min(r.status.Head.Height, r.status.Finalized.Height) {
			break
		}
		bytes += needBytes(need)
		if float64(bytes) > maxBytes || need.Header.TimeMs+uint64(maxAge.Milliseconds()) < newestMs {
			return true
		}
	}
	return false
}

// Subscribing or fetching.
const (
	// A node stops following the tip when it is backlogTime behind on a full link, and
	// follows again at half of that.
	backlogTime = 5 * time.Second
	// longBacklogTime takes its place on a link that has room, or is not known to be full.
	// Half of it is above the lag of a network in which every node only fetches.
	longBacklogTime = 20 * time.Second
	// leastBacklogRate, in bytes a second, lets the thinnest link have a clump of full
	// blocks on its way.
	leastBacklogRate = chain.MaxPayloadBytes
	// A download that fills less than one part in idleShare of the link leaves room for the tip.
	idleShare = 8
	// A stream that did not fit the downlink is tried again after retryAfter.
	retryAfter = 2 * time.Minute
)
