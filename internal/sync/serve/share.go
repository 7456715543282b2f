package serve

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// An archive remembers what it has sent for between one and two shareTimes:
	// longer than the slowest member of a herd trails the fastest.
	shareTime = 10 * time.Minute
	// claimTime is long enough for a peer to receive a block and say that it has it.
	claimTime = 5 * time.Second
	// maxSentSpans bounds that memory. What does not fit is simply sent again.
	maxSentSpans = 1024
)

// refer refuses a request for final blocks that this archive has just sent to
// another peer, and reports whether it did. Blocks of the tip are always sent, final or not.
func (s *Server) refer(c *client, m *wire.GetPayloads) bool {
	if !s.config.Archive || len(m.Wants) == 0 {
		return false
	}
	first, last := m.Wants[0].Block.Height, m.Wants[len(m.Wants)-1].Block.Height
	if first > last || last > s.chain.Finalized().Height || first+liveBlocks > s.chain.Best().Height {
		return false
	}
	s.sent.age(s.env.Now(), shareTime)
	s.unclaimed.age(s.env.Now(), claimTime)
	if fresh := s.sent.fresh(first); fresh > first && !m.Insist && s.sharedWithOthers(c, first) {
		s.counters.Shared++
		s.env.Send(c.peer, &wire.Refusal{ID: m.ID, Why: wire.Shared, Fresh: fresh})
		return true
	}
	c.sharedAt = s.env.Now()
	for _, want := range m.Wants {
		if h := want.Block.Height; first <= h && h <= last {
			s.sent.current.add(h)
			s.unclaimed.current.add(h)
		}
	}
	return false
}

// sharedWithOthers reports that there is somebody to refer a peer to. There is not
// if the earlier asker has left or pruned the block, or is this one come back after a crash.
func (s *Server) sharedWithOthers(c *client, height uint64) bool {
	now := s.env.Now()
	onItsWay := s.unclaimed.fresh(height) > height &&
		slices.ContainsFunc(s.clients, func(other *client) bool { return other != c && now.Sub(other.sharedAt) < claimTime })
	return onItsWay || slices.ContainsFunc(s.directory.Holders(height, c.peer), func(h wire.Holder) bool { return !h.Archive })
}

// recent is the heights that were sent in this period and the one before.
type recent struct {
	current, previous spans
	since             time.Time
}

func (r *recent) age(now time.Time, period time.Duration) {
	switch age := now.Sub(r.since); {
	case age >= 2*period:
		*r = recent{since: now}
	case age >= period:
		*r = recent{previous: r.current, since: now}
	}
}

// fresh is the first height, from the given one up, that has not been sent.
func (r *recent) fresh(height uint64) uint64 {
	for {
		next := r.previous.after(r.current.after(height))
		if next == height {
			return height
		}
		height = next
	}
}

// spans is a set of heights, as rising spans that do not touch.
type spans []wire.Span

// find returns the first span that ends at or above a height.
func (s spans) find(height uint64) int {
	i, _ := slices.BinarySearchFunc(s, height, func(span wire.Span, height uint64) int {
		if span.Last < height {
			return -1
		}
		return 1
	})
	return i
}

// after is the first height, from the given one up, that is not in the set.
func (s spans) after(height uint64) uint64 {
	if i := s.find(height); i < len(s) && s[i].Has(height) {
		return s[i].Last + 1
	}
	return height
}

func (set *spans) add(height uint64) {
	s := *set
	i := s.find(height)
	joinsLower, joinsUpper := i > 0 && s[i-1].Last+1 == height, i < len(s) && s[i].First == height+1
	switch {
	case height == 0 || (i < len(s) && s[i].Has(height)):
	case joinsLower && joinsUpper:
		s[i-1].Last = s[i].Last
		*set = slices.Delete(s, i, i+1)
	case joinsLower:
		s[i-1].Last = height
	case joinsUpper:
		s[i].First = height
	case len(s) < maxSentSpans:
		*set = slices.Insert(s, i, wire.Span{First: height, Last: height})
	}
}
