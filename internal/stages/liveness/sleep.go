package liveness

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// leastSleep is far above the drift between the two clocks, and the time between their readings.
	leastSleep = time.Second
	// maxSleeps bounds those that are told apart. An older one counts as part of the next, which only adds to an age.
	maxSleeps = 16
)

// Sleep finds the times at which the machine was suspended. Go's monotonic clock stands still then, and the wall clock does not.
// A wall clock that is set forward looks the same, and makes answers stale until the next block. It is safe for concurrent use.
type Sleep struct{ known atomic.Pointer[sleeps] }

// sleeps is never changed once it is shared.
type sleeps struct {
	since time.Time // the reading from which the two clocks have kept step
	list  []sleep
}

type sleep struct {
	length  time.Duration
	noticed time.Time
}

// Between is the time from some moment until a fresh reading of the clock, with any sleep that may have come since. Its receiver may be nil.
func (s *Sleep) Between(then, now time.Time) time.Duration {
	passed := now.Sub(then)
	if s == nil {
		return passed
	}
	for _, slept := range s.upTo(now).list {
		if slept.noticed.After(then) {
			passed = max(passed, passed+slept.length) // unless that overflows
		}
	}
	return passed
}

func (s *Sleep) upTo(now time.Time) *sleeps {
	for {
		known, next := s.known.Load(), sleeps{since: now}
		if known != nil {
			gap := now.Round(0).Sub(known.since.Round(0)) - now.Sub(known.since)
			if gap.Abs() < leastSleep || now.Before(known.since) { // or else another reader was quicker
				return known
			}
			if next.list = slices.Clone(known.list); gap > 0 {
				next.list = append(next.list, sleep{gap, now})
			}
			if len(next.list) > maxSleeps {
				next.list[1].length += next.list[0].length
				next.list = next.list[1:]
			}
		}
		s.known.CompareAndSwap(known, &sleeps{next.since, next.list})
	}
}
