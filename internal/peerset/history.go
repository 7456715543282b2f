package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// Seek connects to a holder of saved data, which arrives through Part.Joined.
// If the history slots are full, it replaces the one that has been idle longest.
func (s *Set) Seek(a wire.Address) {
	now := s.env.Now()
	if s.pending(now, wire.ForHistory) < s.slots.history && plausible(a, s.reach.self) {
		s.start(now, &dial{to: a, purpose: wire.ForHistory})
	}
}

func (s *Set) claimHistorySlot() bool {
	if holders := s.holders(wire.ForHistory); len(holders) >= s.slots.history {
		s.drop(slices.MinFunc(holders, func(a, b *conn) int { return a.lastUse().Compare(b.lastUse()) }), wire.ByeReplaced)
	}
	return true
}

func (s *Set) reviewHistory(now time.Time) {
	for _, c := range s.holders(wire.ForHistory) {
		if now.Sub(c.lastUse()) > historyIdle {
			s.drop(c, wire.ByeDone)
		}
	}
}

func (c *conn) lastUse() time.Time {
	if c.record.Total() > 0 {
		return c.record.LastServed()
	}
	return c.since
}
