package peerset

import (
	"time"

	"github.com/tessel-network/tessel/chain"
)

const (
	// A tip is stale once minStaleAfter and two and a half block intervals have both passed.
	minStaleAfter = 4 * time.Second
	maxInterval   = 30 * time.Second
	// A pause in the chain is remembered for pauseMemory blocks.
	pauseMemory = 32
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
	pauses         [2]pause      // the last two intervals that were longer than minStaleAfter
	usualAge       time.Duration // the least recent age of a head on arrival
	changedAt      time.Time
	freshAt        time.Time
	everFresh      bool // it has had a head that was signed since the start
}

// pause is a long interval, and the height of the block that ended it.
type pause struct {
	length time.Duration
	height uint64
}

// staleAfter allows for a chain that comes in clumps. One pause is an outage, but two
// close together are its habit.
func (t *tipWatch) staleAfter() time.Duration {
	after := max(minStaleAfter, t.interval*5/2)
	if t.height-t.pauses[0].height < pauseMemory {
		after = max(after, min(t.pauses[0].length, t.pauses[1].length, maxInterval)*5/4)
	}
	return after
}

func (t *tipWatch) staleFor(now time.Time) time.Duration {
	return now.Sub(t.freshAt) - t.staleAfter()
}

func (t *tipWatch) stale(now time.Time) bool { return t.staleFor(now) > 0 }

// advancing reports that the chain has not halted.
func (t *tipWatch) advancing(now time.Time) bool { return t.everFresh && !t.stale(now) }

// old can hold of a head that is never stale, if its lag has grown gently. It trusts the node's clock.
func (t *tipWatch) old(now time.Time) bool { return now.Sub(t.signed) > oldHead }

// excuse counts the head as fresh, because its peers are not what holds it back.
func (t *tipWatch) excuse(now time.Time) { t.freshAt = now }

func (t *tipWatch) advance(now time.Time, h *chain.Header, signedSinceStart bool) {
	signed := time.UnixMilli(int64(h.TimeMs))
	age := min(max(now.Sub(signed), -maxAge), maxAge)
	if !t.changedAt.IsZero() {
		// A step of the node's own clock changes every age by as much. The monotonic clock leaves it out.
		t.usualAge += now.Round(0).Sub(t.changedAt.Round(0)) - now.Sub(t.changedAt)
	}
	// If the signer's clock has gone back, the ages before say nothing of those to come.
	// Defence: an absurd signed time does not leave a node searching.
	if t.changedAt.IsZero() || signed.Add(t.staleAfter()).Before(t.signed) {
		t.usualAge = age
	} else if h.Height == t.height+1 && t.height > 0 {
		gap := min(max(signed.Sub(t.signed), 0), maxInterval, 2*t.staleAfter())
		t.interval += (gap - t.interval) / 8
		if length := signed.Sub(t.signed); length > minStaleAfter {
			t.pauses = [2]pause{t.pauses[1], {length, h.Height}}
		}
	}
	// The usual age creeps up, so that a signer's clock that runs slow is forgiven.
	t.usualAge = min(age, t.usualAge+min(now.Sub(t.changedAt), time.Minute)/16)
	// Defence: heads that come ever later are stale.
	if age < t.usualAge+t.staleAfter() && h.Weight != t.weight {
		t.freshAt = now
		t.everFresh = t.everFresh || signedSinceStart
	}
	t.weight, t.height, t.signed, t.changedAt = h.Weight, h.Height, signed, now
}
