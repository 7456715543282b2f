// Package logqueue keeps a log whose reader or disk has stalled from holding up the program that writes it.
package logqueue

import (
	"sync"
	"time"
)

const (
	// Patience is how long a line of the log may hold up its writer, once for each stall of its reader.
	Patience = 100 * time.Millisecond
	// BacklogBytes are kept for a reader that has stalled. That is some thousands of lines.
	BacklogBytes = 1 << 20
	// Farewell is how long a process that is ending waits for that reader.
	Farewell = 2 * time.Second
)

// Queue keeps the reader of a log from holding up its writers, as a pager or a
// paused terminal would. While the reader keeps up, a line has been written when Put
// returns, so a crash loses none. Otherwise lines wait, and beyond a backlog are dropped.
type Queue struct {
	// Dropped is told of lines that were dropped, once there is room for more.
	Dropped func(lines int)

	mu      sync.Mutex
	backlog []line
	bytes   int           // of backlog
	lost    int           // lines, since Dropped was last told
	drained chan struct{} // closed once all has been written; nil while it has
	stalled bool          // a writer has given up on drained
}

type line struct {
	bytes int
	write func()
}

// Put has a line of so many bytes written, after all earlier ones.
func (q *Queue) Put(bytes int, write func()) {
	if drained := q.add(line{bytes, write}); drained != nil && !closesWithin(drained, Patience) {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.stalled = q.drained != nil
	}
}

// add returns what to wait for, if anything.
func (q *Queue) add(next line) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	// Once begun, a gap lasts until the backlog is written, so that its notice has room and is in its place.
	if q.bytes >= BacklogBytes || q.lost > 0 {
		q.lost++
		return nil
	}
	q.backlog = append(q.backlog, next)
	q.bytes += next.bytes
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	if q.stalled {
		return nil
	}
	return q.drained
}

func (q *Queue) drain() {
	for {
		switch next, lost, more := q.take(); {
		case !more:
			return
		case lost > 0:
			q.Dropped(lost)
		default:
			next.write()
		}
	}
}

// take returns the oldest line, or else the count of those lost after the last, or else marks all as written.
func (q *Queue) take() (next line, lost int, more bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case len(q.backlog) > 0:
		next, q.backlog[0] = q.backlog[0], line{}
		q.backlog, q.bytes = q.backlog[1:], q.bytes-next.bytes
		return next, 0, true
	case q.lost > 0:
		lost, q.lost = q.lost, 0
		return next, lost, true
	}
	close(q.drained)
	q.drained, q.stalled = nil, false
	return next, 0, false
}

// MakeWay drops the lines that the reader does not take soon, so that it gets the next
// one, which says why the process ends, however far behind it was.
func (q *Queue) MakeWay() {
	q.Flush()
	q.mu.Lock()
	lost := q.lost + len(q.backlog)
	q.backlog, q.bytes, q.lost = nil, 0, 0
	q.mu.Unlock()
	if lost > 0 {
		q.Dropped(lost)
	}
}

// Flush gives the reader a chance to catch up.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		closesWithin(drained, Farewell)
	}
}

func closesWithin(done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}
