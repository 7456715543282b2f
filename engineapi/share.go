package engineapi

import (
	"sync/atomic"
	"time"
)

// leastShare is how many calls a share allows however slow they are, so that each round gets further.
const leastShare = 8

// share limits how long a round works on transactions that no wallet has given to this run. A deep reorg
// can leave tens of thousands of those, and a wallet's lost transaction must not wait for them all.
type share struct {
	ends  time.Time
	calls atomic.Int64
}

func (s *share) begin(length time.Duration) {
	s.ends = time.Now().Add(length)
	s.calls.Store(0)
}

// allows counts a call for a transaction, and is false if that must wait for the next round.
func (s *share) allows(t *transaction) bool {
	return t.callers != "" || s.calls.Add(1) <= leastShare || time.Now().Before(s.ends)
}
