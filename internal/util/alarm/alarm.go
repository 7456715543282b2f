// Package alarm wakes one goroutine at a time or for a packet, for the price of one thread's wake-up.
//
// A timer of Go's wakes a thread when it is set, and two or three when it fires. That is several times
// what a node then has to do, and it happens a thousand times a block. See journal/cheaper-packets.md.
package alarm

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// Tick is the step in which a process does what can wait, so that it is done in one wake-up.
	// Go's own timers are up to as late.
	Tick = time.Millisecond
	// Never is the time of an alarm that is not set.
	Never = time.Duration(math.MaxInt64)
)

var zero = time.Now()

// Now is the clock that alarms are set by. It is monotonic.
func Now() time.Duration { return time.Since(zero) }

// OnTick rounds a time up to a tick.
func OnTick(at time.Duration) time.Duration {
	if at > Never-Tick {
		return Never
	}
	return (at + Tick - 1).Truncate(Tick)
}

// Alarm has one goroutine that waits for it. Any may set it, one at a time, or close it.
type Alarm struct {
	at atomic.Int64
	waker
}

// New makes an alarm that is not set.
func New() (*Alarm, error) {
	a := new(Alarm)
	a.at.Store(int64(Never))
	if err := a.open(); err != nil {
		return nil, err
	}
	return a, nil
}

// At is the time that was last set.
func (a *Alarm) At() time.Duration { return time.Duration(a.at.Load()) }

// Set replaces that time. If it has passed, the alarm rings at once.
func (a *Alarm) Set(at time.Duration) {
	before := time.Duration(a.at.Swap(int64(at)))
	if now := Now(); at != before || at <= now {
		a.ringIn(max(at, now+1) - now)
	}
}

// Wait returns true once the time that is set has come, and false if the alarm is closed.
func (a *Alarm) Wait() bool {
	return a.Await(func() bool { return Now() >= a.At() }) == nil
}
