package jsonrpc

import (
	"sync/atomic"
	"time"
)

// slowRead is several reads of an idle disk, and ten times what handOverPolling costs.
const slowRead = 300 * time.Microsecond

// handOverPolling is for a task that may keep its thread for long. The thread that finds a request in Go's poller runs
// it, and no other takes its place there for up to 10 ms, however many cores are idle. Meanwhile the process hears
// neither callers nor peers. A new goroutine wakes a thread, which then does. See journal/one-reader.md.
func handOverPolling() { go func() {}() }

// diskWaits spares quick reads that wake-up. Slow ones come together, behind those of a block.
type diskWaits struct{ slow atomic.Bool }

// await comes before a read, and returns what is to be called after it.
func (d *diskWaits) await() (done func()) {
	if d.slow.Load() {
		handOverPolling()
	}
	began := time.Now()
	return func() { d.slow.Store(time.Since(began) > slowRead) }
}
