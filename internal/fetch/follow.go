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
// data that the node needs: while the node is seconds behind and the link is in use,
// new blocks would only be in the way. A backlog that nobody supplies leaves the link
// idle, and so never keeps the node from following the tip.
type scheduler struct {
	following bool
	changedAt time.Time
	usedAt    time.Time // when the downlink was last in use for a backlog
}

// decide reports whether following has changed. Fits says that the downlink can carry
// the relay's stream, which for tiny blocks is many times the chain's own rate.
func (s *scheduler) decide(now time.Time, behind, linkInUse, fits bool) bool {
	if linkInUse {
		s.usedAt = now
	}
	following := !behind || now.Sub(s.usedAt) > backlogTime
	if !s.following && !fits && now.Sub(s.changedAt) < retryAfter {
		following = false
	}
	if following == s.following {
		return false
	}
	s.following, s.changedAt = following, now
	return true
}

func (r *round) schedule() {
	inUse := r.inflow.inUse() || r.ledger.Busy()
	fits := r.config.Relay.Rate() < r.inflow.link.Down
	if r.scheduler.decide(r.now, r.behind(r.inflow.link.Down, fits), inUse, fits) {
		r.config.Relay.Follow(r.scheduler.following)
	}
}

// behind reports whether the blocks that the node lacks are seconds old, or would take
// its downlink seconds. Gaps in old history do not count.
func (r *round) behind(downlink float64, fits bool) bool {
	_, state := r.ledger.MissingState()
	if len(state) > 0 || r.status.Target.Height > r.status.Head.Height+longDownload {
		return true
	}
	maxAge, maxBytes := backlogTime, max(downlink*backlogTime.Seconds(), leastBacklogBytes)
	if !r.scheduler.following || !fits {
		maxAge, maxBytes = maxAge/2, maxBytes/2
	}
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
	// A node stops following the tip when it is backlogTime behind, and follows again at half of that.
	backlogTime = 5 * time.Second
	// leastBacklogBytes lets the thinnest link have a clump of full blocks on its way.
	leastBacklogBytes = 5 * chain.MaxPayloadBytes
	// A download that fills less than one part in idleShare of the link leaves room for the tip.
	idleShare = 8
	// A stream that did not fit the downlink is tried again after retryAfter.
	retryAfter = 2 * time.Minute
)
