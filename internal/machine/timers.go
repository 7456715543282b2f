package machine

import (
	"slices"
	"sort"
	"time"
)

// Timers are those of an Env whose clock moves only when told, as in a tool or a test. The zero value has none.
type Timers struct{ queue []*queuedTimer } // by time, and then in the order of Set

type queuedTimer struct {
	at time.Time
	f  func()
}

func (t *queuedTimer) Stop() { t.f = func() {} }

// Set adds a timer.
func (q *Timers) Set(at time.Time, f func()) Timer {
	t := &queuedTimer{at, f}
	q.queue = slices.Insert(q.queue, sort.Search(len(q.queue), func(i int) bool { return q.queue[i].at.After(at) }), t)
	return t
}

// Len counts those that have been stopped too, until their time comes.
func (q *Timers) Len() int { return len(q.queue) }

// Due returns the time of the first, if that is no later than end.
func (q *Timers) Due(end time.Time) (at time.Time, due bool) {
	if len(q.queue) == 0 || q.queue[0].at.After(end) {
		return end, false
	}
	return q.queue[0].at, true
}

// RunNext moves a clock on to the first and calls it, unless it is later than end.
func (q *Timers) RunNext(clock *time.Time, end time.Time) bool {
	at, due := q.Due(end)
	if !due {
		return false
	}
	if at.After(*clock) {
		*clock = at
	}
	t := q.queue[0]
	q.queue = q.queue[1:]
	t.f()
	return true
}

// Pass moves a clock on by d, and calls each timer at its time.
func (q *Timers) Pass(clock *time.Time, d time.Duration) {
	end := clock.Add(d)
	for q.RunNext(clock, end) {
	}
	*clock = end
}

// Shift moves them all, as when a wall clock is set and a monotonic one is not.
func (q *Timers) Shift(d time.Duration) {
	for _, t := range q.queue {
		t.at = t.at.Add(d)
	}
}
