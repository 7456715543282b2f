//go:build !linux

package alarm

import (
	"context"
	"os"
	"syscall"
	"time"
)

// waker is a timer of Go's.
type waker struct {
	timer    *time.Timer
	closed   context.Context
	close    func()
	watching bool
}

func (w *waker) open() error {
	w.timer = time.NewTimer(Never)
	w.closed, w.close = context.WithCancel(context.Background())
	return nil
}

// Close ends any wait.
func (w *waker) Close() error {
	w.close()
	return nil
}

func (w *waker) ringIn(wait time.Duration) { w.timer.Reset(wait) }

// Await calls done, at once and at each wake-up, until that returns true. It fails if the alarm is closed.
func (w *waker) Await(done func() bool) error {
	for w.closed.Err() == nil {
		if done() {
			return nil
		}
		var look <-chan time.Time
		if w.watching {
			look = time.After(Tick)
		}
		select {
		case <-w.timer.C:
		case <-look:
		case <-w.closed.Done():
		}
	}
	return os.ErrClosed
}

// Watch says whether every tick is a wake-up too, in which to look at a socket. Only the lab needs that here.
func (w *waker) Watch(wanted bool, sockets ...syscall.RawConn) error {
	w.watching = wanted && len(sockets) > 0
	return nil
}
