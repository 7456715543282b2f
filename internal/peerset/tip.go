package peerset

import (
	"time"

	"github.com/tessel-network/tessel/chain"
)

const (
	// A tip is stale once minStaleAfter and two and a half block intervals have both passed.
	minStaleAfter = 4 * time.Second
	maxInterval   = 30 * time.Second
	// oldHead is an age that no ordinary delay or clock error explains.
	oldHead = 15 * time.Second
	// maxAge keeps sums of ages from overflowing, whatever time is signed.
	maxAge = 100 * 365 * 24 * time.Hour
)

// tipWatch decides whether the head is keeping up. It compares the age of each
// head with that of earlier ones, so a wrong local clock does not matter, and
// an attacker cannot keep a node quiet by releasing blocks ever later.
type tipWatch struct {
	weight, height uint64
	signed         time.Time     // the head
	interval       time.Duration // between blocks, as signed
	usualAge       time.Duration // the least recent age of a head on arrival
	changedAt      time.Time
	freshAt        time.Time
	everFresh      bool // it has had a head that was signed since the start
}

func (t *tipWatch) staleAfter() time.Duration { return max(minStaleAfter, t.interval*5/2) }

func (t *tipWatch) staleFor(now time.Time) time.Duration {
	return now.Sub(t.freshAt) - t.staleAfter()
}

func (t *tipWatch) stale(now time.Time) bool { return t.staleFor(now) > 0 }

// excuse counts the head as fresh, because its peers are not what holds it back.
func (t *tipWatch) excuse(now time.Time) { t.freshAt = now }

func (t *tipWatch) advance(now time.Time, h *chain.Header, signedSinceStart bool) {
	signed := time.UnixMilli(int64(h.TimeMs))
	age := min(max(now.Sub(signed), -maxAge), maxAge)
	// If the signer's clock has gone back, the ages before say nothing of those to come.
	if t.changedAt.IsZero() || signed.Add(t.staleAfter()).Before(t.signed) {
		t.usualAge = age
	} else if h.Height == t.height+1 && t.height > 0 {
		gap := min(max(signed.Sub(t.signed), 0), maxInterval, 2*t.staleAfter())
		t.interval += (gap - t.interval) / 8
	}
	// The usual age creeps up, so that a clock that was stepped is forgiven.
	t.usualAge = min(age, t.usualAge+min(now.Sub(t.changedAt), time.Minute)/16)
	if age < t.usualAge+t.staleAfter() && h.Weight != t.weight {
		t.freshAt = now
		t.everFresh = t.everFresh || signedSinceStart
	}
	t.weight, t.height, t.signed, t.changedAt = h.Weight, h.Height, signed, now
}
