package machine

import (
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	// A peer waits for a shared link for sparedBurst, and for sparedShare of the time after that.
	sparedBurst = time.Minute
	sparedShare = 0.1
	// Up to sparedGap between its requests counts too.
	sparedGap = 5 * time.Second
)

// Sparing is for how long a peer has waited for a shared link; see Link.QueuesAtFullLink.
// A bad path looks the same as such a link, so the wait has a bound.
type Sparing struct {
	seconds tokenbucket.Bucket
	at      time.Time
}

// Bears charges the time since it was last asked, and reports whether any is left.
func (s *Sparing) Bears(now time.Time) bool {
	passed := min(now.Sub(s.at), sparedGap)
	s.at = now
	// Defence: a peer on a bad path waits for a shared link for a bounded share of the time.
	if s.seconds.Available(tokenbucket.At(now), tokenbucket.Limit{Rate: sparedShare, Burst: sparedBurst.Seconds()}) <= 0 {
		return false
	}
	s.seconds.Spend(passed.Seconds())
	return true
}
