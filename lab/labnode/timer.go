package labnode

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/lab/record"
)

// readingsKept cover a block that is half a minute late on the fastest chain.
const readingsKept = 300

// timer follows each block's way to the head, and what the process has used meanwhile. It leaves out the blocks of the
// first catch-up. Any other step is timed, however late or out of order it is.
type timer struct {
	zero     time.Time
	interval time.Duration
	wake     chan struct{}

	mu       sync.Mutex
	arrived  bool
	timed    map[record.Passage]bool // by block and step
	ready    []record.Passage
	answered []answered // until the meter has been read
}

type answered struct {
	record.Passage
	signedAt time.Duration
}

func newTimer(zero time.Time, interval time.Duration) *timer {
	return &timer{zero: zero, interval: interval, wake: make(chan struct{}, 1), timed: make(map[record.Passage]bool)}
}

// passed runs on the node's loop, so it leaves the slow reading to meter.
func (t *timer) passed(step core.Step, h *chain.Header) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, signedAt := time.Since(t.zero), time.UnixMilli(int64(h.TimeMs)).Sub(t.zero)
	isNew, p := now-signedAt <= 5*t.interval, record.Passage{Block: record.IDOf(h.Hash()), Step: string(step)}
	t.arrived = t.arrived || isNew && step == core.Answerable
	if t.timed[p] || signedAt < 0 || !isNew && !t.arrived {
		return
	}
	t.timed[p], p.At = true, now
	if step != core.Answerable {
		t.ready = append(t.ready, p)
		return
	}
	t.answered = append(t.answered, answered{p, signedAt})
	select {
	case t.wake <- struct{}{}:
	default:
	}
}

// meter reads the process's usage when a block is due to be signed, and when one has become answerable, until ctx ends.
func (t *timer) meter(ctx context.Context, read func() record.Usage) {
	type reading struct {
		at time.Duration
		record.Usage
	}
	var readings []reading
	for due := time.Since(t.zero).Truncate(t.interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(due - time.Since(t.zero)):
			readings = append(readings[max(len(readings)-readingsKept, 0):], reading{due, read()})
			due += t.interval
		case <-t.wake:
			now := read()
			t.mu.Lock()
			for _, a := range t.answered {
				for _, r := range slices.Backward(readings) {
					if r.at <= a.signedAt {
						a.Used = now.Since(r.Usage)
						break
					}
				}
				t.ready = append(t.ready, a.Passage)
			}
			t.answered = nil
			t.mu.Unlock()
		}
	}
}

// take returns what has been timed since the last call.
func (t *timer) take() (passages []record.Passage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	passages, t.ready = t.ready, nil
	return passages
}

// usage returns what reads the process's usage, for one goroutine. That has no time on a core where there is no /proc.
// Each thread's file stays open, since finding them all anew took a twentieth of a node's CPU at the peak.
func (p *process) usage() func() record.Usage {
	const tasks = "/proc/self/task"
	files := map[string]*os.File{}
	return func() record.Usage {
		u := record.Usage{Syncing: time.Duration(p.disk.Syncing.Load())}
		if p.conn != nil {
			u.In, u.Out = p.conn.Bytes()
		}
		threads, _ := os.ReadDir(tasks)
		for _, thread := range threads {
			if files[thread.Name()] == nil {
				files[thread.Name()], _ = os.Open(filepath.Join(tasks, thread.Name(), "schedstat"))
			}
			var text [64]byte
			var ran, waited time.Duration
			n, _ := files[thread.Name()].ReadAt(text[:], 0) // nothing, if the thread has ended
			_, _ = fmt.Sscan(string(text[:n]), &ran, &waited)
			u.CPU, u.Queued = u.CPU+ran, u.Queued+waited
		}
		return u
	}
}
