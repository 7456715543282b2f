package engineapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// timedLock is a mutex for which a caller need not wait for ever. The zero value is unlocked.
type timedLock struct {
	made  sync.Once
	held  chan struct{}
	since atomic.Pointer[time.Time] // nil while it is free
}

func (l *timedLock) semaphore() chan struct{} {
	l.made.Do(func() { l.held = make(chan struct{}, 1) })
	return l.held
}

func (l *timedLock) lock() { l.lockBefore(nil) }

// lockUnlessStuck gives up when ctx ends, and at once if the holder has had the lock for longer than some limit.
func (l *timedLock) lockUnlessStuck(ctx context.Context, limit time.Duration) bool {
	since := l.since.Load()
	return (since == nil || time.Since(*since) < limit) && l.lockBefore(ctx.Done())
}

func (l *timedLock) lockBefore(end <-chan struct{}) bool {
	select {
	case l.semaphore() <- struct{}{}:
		l.since.Store(new(time.Now()))
		return true
	case <-end:
		return false
	}
}

func (l *timedLock) unlock() {
	l.since.Store(nil)
	<-l.semaphore()
}
