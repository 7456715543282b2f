package group

import (
	"errors"
	"sync/atomic"
	"time"
)

// stallLimit is how long a leader's write may take before it falls silent, so that the others elect another.
const stallLimit = 3 * time.Second

// writeTimer times one write at a time.
type writeTimer struct{ since atomic.Pointer[time.Time] }

func (w *writeTimer) start() (stop func()) {
	w.since.Store(new(time.Now()))
	return func() { w.since.Store(nil) }
}

func (w *writeTimer) stalled() bool {
	since := w.since.Load()
	return since != nil && time.Since(*since) > stallLimit
}

// checkDisk comes before all that a leader sends. Raft would keep its lead while its main loop hangs.
func (g *Group) checkDisk() error {
	if g.store.timer.stalled() || g.replica.timer.stalled() {
		return errors.New("the leader's disk has stalled")
	}
	return nil
}
