package jsonrpc

import (
	"sync"
	"time"
)

// longestSilence is the longest that a running server goes without a turn beginning or
// ending while a task wants a worker. It is how long heavy work may yield to a block.
const longestSilence = 500 * time.Millisecond

// pauseMeter adds up the time for which the process stood still, as when it is stopped
// by a signal or its virtual machine is moved. That is neither work for a caller nor a
// wait for other callers, so no request is charged or refused for it. Idle time looks
// the same, but no task spans any.
type pauseMeter struct {
	mu    sync.Mutex
	last  time.Time
	total time.Duration
}

// read is called as each turn is asked for, begins and ends. It returns the time, and
// the sum of the pauses until then.
func (m *pauseMeter) read() (time.Time, time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if !m.last.IsZero() {
		m.total += max(0, now.Sub(m.last)-longestSilence)
	}
	m.last = now
	return now, m.total
}
