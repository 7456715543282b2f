package statedb

import (
	"sync/atomic"
	"time"
)

// A task computes for under a millisecond, and a thread wakes sooner. One that took stallTime had lost its core.
const stallTime = 4 * time.Millisecond

// stalls are fading sums of the time that workers took to wake and to compute. They show cores that a hypervisor
// or another program takes away.
type stalls struct{ all, stalled atomic.Int64 }

func (s *stalls) add(since time.Time) {
	took := time.Since(since)
	if s.all.Add(int64(took)); took > stallTime {
		s.stalled.Add(int64(took))
	}
}

// fade is called once for each pass of a block, so the last few dozen count.
func (s *stalls) fade() {
	s.stalled.Add(-s.stalled.Load() / 16)
	s.all.Add(-s.all.Load() / 16)
}

func (s *stalls) share() float64 { return min(float64(s.stalled.Load())/float64(s.all.Load()+1), 1) }
