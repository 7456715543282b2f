package main

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// logPatience is how long a line of the log may hold up the node, once for each stall of its reader.
	logPatience = 100 * time.Millisecond
	// logBacklogBytes are kept for a reader that has stalled. That is some thousands of lines.
	logBacklogBytes = 1 << 20
	// logFarewell is how long a process that is ending waits for that reader.
	logFarewell = 2 * time.Second
)

// logWriter keeps the reader of a log from holding up its writers, as a pager or a
// paused terminal would. While the reader keeps up, a line has been written when Write
// returns, so a crash loses none. Otherwise lines wait, and beyond a backlog are dropped.
type logWriter struct {
	out io.Writer
	// dropped is told of lines that were dropped, once there is room for more.
	dropped func(lines int)

	mu      sync.Mutex
	backlog [][]byte
	bytes   int           // of backlog
	lost    int           // lines, since dropped was last told
	drained chan struct{} // closed once all has been written; nil while it has
	stalled bool          // a writer has given up on drained
}

func (w *logWriter) Write(line []byte) (int, error) {
	if drained := w.add(line); drained != nil && !closesWithin(drained, logPatience) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.stalled = w.drained != nil
	}
	return len(line), nil
}

// add returns what to wait for, if anything.
func (w *logWriter) add(line []byte) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	// Once begun, a gap lasts until the backlog is written, so that its notice has room and is in its place.
	if w.bytes >= logBacklogBytes || w.lost > 0 {
		w.lost++
		return nil
	}
	w.backlog = append(w.backlog, bytes.Clone(line))
	w.bytes += len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	if w.stalled {
		return nil
	}
	return w.drained
}

func (w *logWriter) drain() {
	for {
		switch line, lost, more := w.take(); {
		case !more:
			return
		case lost > 0:
			w.dropped(lost)
		default:
			_, _ = w.out.Write(line) // there is nobody else to tell
		}
	}
}

// take returns the oldest line, or else the count of those lost after the last, or else marks all as written.
func (w *logWriter) take() (line []byte, lost int, more bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case len(w.backlog) > 0:
		line, w.backlog[0] = w.backlog[0], nil
		w.backlog, w.bytes = w.backlog[1:], w.bytes-len(line)
		return line, 0, true
	case w.lost > 0:
		lost, w.lost = w.lost, 0
		return nil, lost, true
	}
	close(w.drained)
	w.drained, w.stalled = nil, false
	return nil, 0, false
}

// makeWay drops the lines that the reader does not take soon, so that it gets the next
// one, which says why the process ends, however far behind it was.
func (w *logWriter) makeWay() {
	w.flush()
	w.mu.Lock()
	lost := w.lost + len(w.backlog)
	w.backlog, w.bytes, w.lost = nil, 0, 0
	w.mu.Unlock()
	if lost > 0 {
		w.dropped(lost)
	}
}

// flush gives the reader a chance to catch up.
func (w *logWriter) flush() {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		closesWithin(drained, logFarewell)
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
