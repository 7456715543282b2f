package fetch

import (
	"slices"
	"time"
)

const (
	// A peer holds a block back if it sends nothing of it for holdBackTime. That is remembered for holdBackMemory.
	holdBackTime   = 2 * time.Second
	holdBackMemory = 2 * time.Minute
	// On a tight link such a peer is expected to need holdBackCost longer, which puts it behind those that have not been tried.
	holdBackCost = 20 * time.Second
)

// noteHoldBack looks at the oldest request to a peer.
func (q *request) noteHoldBack(now time.Time) {
	s := q.supplier
	waited := now.Sub(later(q.sentAt, s.repliedAt)) > holdBackTime+2*s.peer.RTT
	if waited && len(q.needs) > 0 && !q.answered && !s.heardAt.After(q.sentAt) {
		s.heldBackAt = now
	}
}

func (s *supplier) heldBack(now time.Time) bool { return now.Sub(s.heldBackAt) < holdBackMemory }

// shuns reports that a peer gets no blocks to send, but in its turn.
//
// While a peer holds a block back, a thin link idles. The block is then asked of another, and one of the two copies
// is waste. The pace of such a peer is that of an honest one which shares the full link, so only its silence tells.
// An honest peer with a busy uplink is silent too, so it is passed over only while a prompt one is supplying.
func (r *round) shuns(s *supplier) bool {
	if r.inTurn || !s.heldBack(r.now) {
		return false
	}
	return r.tight && slices.ContainsFunc(r.suppliers, func(other *supplier) bool {
		return !other.heldBack(r.now) && r.now.Sub(other.suppliedAt) < backlogTime
	})
}
