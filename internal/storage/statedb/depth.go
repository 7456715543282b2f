package statedb

import (
	"sync/atomic"
	"time"
)

const (
	// Fewer workers than minReaders leave even a slow disk idle while they wake.
	minReaders = 3
	// A save or a query waits in the disk's queue as long as a batch of reads does. That is kept between these.
	shortWait, longWait = 1500 * time.Microsecond, 3 * time.Millisecond
)

// taskTimes are the sums over those tasks of a pass that read past the page cache.
type taskTimes struct{ tasks, reading, all atomic.Int64 }

func (t *taskTimes) add(reading, all time.Duration) {
	t.tasks.Add(1)
	t.reading.Add(int64(reading))
	t.all.Add(int64(all))
}

// readers is how many workers the next pass should have, after one that had so many. Each has one batch of reads
// at a time, so this is the depth of the disk's queue: enough to keep it busy, and no more.
func (t *taskTimes) readers(had, most int) int {
	tasks, reading := t.tasks.Load(), t.reading.Load()
	computing := t.all.Load() - reading
	switch {
	case tasks < int64(2*had): // too few to fill the queue
	case reading < tasks*int64(shortWait) || reading < computing:
		had++
	case reading > tasks*int64(longWait) && reading > 2*computing:
		had--
	}
	return min(max(had, minReaders), most)
}
