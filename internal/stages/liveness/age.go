package liveness

import (
	"time"

	"github.com/tessel-network/tessel/chain"
)

// Age is how old a block is. Its date alone would not do: one that is dated
// ahead of this machine's clock would stay new for as long, even if no other followed.
func (Config) Age(h *chain.Header, firstSeen, now time.Time) time.Duration {
	signed := time.UnixMilli(int64(min(h.TimeMs, 1<<53)))
	return max(now.Sub(signed), now.Sub(firstSeen), 0)
}

// Stale reports whether answers are stale. They are until a proof has come promptly, and while the head is old.
func (c Config) Stale(unproved bool, headAge time.Duration) bool {
	return unproved || headAge > c.MaxHeadAge
}

// WatchAge wakes the loop when the head grows stale, and at least once in MaxHeadAge.
// So listeners hear of that, and damage that readers have found is taken up, while
// nothing else is happening.
func (m *Monitor) WatchAge() {
	wait, head := m.config.MaxHeadAge, m.head.Node()
	if left := wait - m.config.Age(head.Header, m.loop.Start.Add(head.Notes.Seen()), m.loop.Now()); left >= 0 {
		wait = min(wait, left+time.Millisecond)
	}
	m.loop.After(wait, m.WatchAge)
}
