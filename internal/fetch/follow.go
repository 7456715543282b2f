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
// data that the node needs: while the node is seconds behind and its link is full, new
// blocks would only be in the way.
//
// A backlog that is slow because of the peers never keeps the node from following.
// Fetching is slower than the relay, so if many nodes left for that, they would keep
// each other behind for good.
type scheduler struct {
	following bool
	changedAt time.Time
	// downlink is in bytes a second. Once the relay's stream has measured it, it does
	// not fall while the node only fetches, since slow peers would pass for a thin link.
	downlink float64
	// relapsed says that the node had to leave again, so the stream's peaks do not fit.
	relapsed bool
	// stalled says that following let nothing through, so that the estimate was wrong,
	// or the paths to all parents are thin.
	stalled  bool
	neededAt time.Time // when the backlog last had a use for the room that following takes
}

// decide reports whether following has changed. Fits says that the downlink can carry
// the relay's stream, which for tiny blocks is many times the chain's own rate.
func (s *scheduler) decide(now time.Time, behind, fits bool) bool {
	following := !behind || now.Sub(s.neededAt) > backlogTime
	if !s.following && (!fits || s.relapsed && !behind) && now.Sub(s.changedAt) < retryAfter {
		following = false
	}
	if following == s.following {
		return false
	}
	s.relapsed = !following && now.Sub(s.changedAt) < relapseTime
	s.following, s.changedAt = following, now
	return true
}

func (r *round) schedule() {
	s, link, stream := &r.scheduler, r.inflow.link, r.config.Relay.Rate()
	if s.following {
		movedAt := later(later(r.search.progressAt, r.search.savedAt), s.changedAt)
		s.stalled = link.DownBusy && r.now.Sub(movedAt) > backlogTime
	}
	if s.following || s.stalled || stream == 0 || s.downlink < link.Down {
		s.downlink = link.Down
	}
	_, state := r.ledger.MissingState()
	long := len(state) > 0 || r.status.Target.Height > r.status.Head.Height+longDownload
	fits := stream < s.downlink
	old, large := r.backlog(fits)
	intake := r.inflow.rate(r.now)
	switch {
	case r.ledger.Busy(),
		intake > fullShare*s.downlink,
		long && intake > s.downlink/idleShare,
		s.following && stream > fullShare*s.downlink,
		s.following && (s.stalled || large && link.DownBusy):
		s.neededAt = r.now
	}
	if s.decide(r.now, long || old || large, fits) {
		r.config.Relay.Follow(s.following)
	}
}

// backlog reports whether the blocks that the node lacks are seconds old, and whether
// they would take its downlink seconds. Gaps in old history do not count.
func (r *round) backlog(fits bool) (old, large bool) {
	maxAge, maxBytes := backlogTime, max(r.scheduler.downlink*backlogTime.Seconds(), leastBacklogBytes)
	if !r.scheduler.following || !fits {
		maxAge, maxBytes = maxAge/2, maxBytes/2
	}
	bytes, count, newestMs := 0, 0, r.ledger.Best().TimeMs
	for need := range r.ledger.MissingPayloads() {
		if need.Header.Height <= min(r.status.Head.Height, r.status.Finalized.Height) || count > longDownload {
			break
		}
		age := time.Duration(newestMs-min(need.Header.TimeMs, newestMs)) * time.Millisecond
		if count == 0 && age < relayedBacklogTime && r.relayedWell(need.Header) {
			return false, false
		}
		count++
		bytes += needBytes(need)
		old = old || age > maxAge
		if float64(bytes) > maxBytes {
			return old, true
		}
	}
	return old, false
}

// relayedWell reports that a block is coming through the relay, in segments so large
// that fetching it would save few bytes.
func (r *round) relayedWell(h *chain.Header) bool {
	return r.scheduler.following && int(h.BodyLen+h.DiffLen) >= int(h.Segments)*leanSegmentBytes && r.config.Relay.Deliver(h)
}

// fills reports that answers take a share of a downlink that was measured by the relay's stream,
// and so cannot be slow peers passing for one.
func (r *round) fills(share float64) bool {
	return r.config.Relay.Rate() > 0 && r.inflow.rate(r.now) > share*r.scheduler.downlink
}

// Subscribing or fetching.
const (
	// A node stops following the tip when it is backlogTime behind, and follows again at half of that.
	backlogTime = 5 * time.Second
	// While the relay is delivering its oldest block, it waits for relayedBacklogTime. New
	// trees over thin links are that deep, and they only improve if the nodes stay in them.
	relayedBacklogTime = 15 * time.Second
	// The chunks of a segment of leanSegmentBytes take about 1.5 times its size.
	leanSegmentBytes = 32 << 10
	// leastBacklogBytes lets the thinnest link have a clump of full blocks on its way.
	leastBacklogBytes = 5 * chain.MaxPayloadBytes
	// A link is full if the download or the stream takes fullShare of it.
	fullShare = 0.7
	// A download that fills less than one part in idleShare of the link leaves room for the tip.
	idleShare = 8
	// A stream that did not fit the downlink is tried again after retryAfter.
	// So is one that had to be left again within relapseTime.
	retryAfter  = time.Minute
	relapseTime = time.Minute
)
