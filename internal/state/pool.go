package state

import (
	"sync"

	"github.com/tessel-network/tessel/chain"
)

const (
	// tasksPerWorker keeps several reads in flight for each core when the
	// state does not fit in memory. maxTasks bounds the memory of them all.
	tasksPerWorker = 4
	maxTasks       = 32
	// maxIdleTaskBytes lets the buffers of an unusually large task go.
	maxIdleTaskBytes = 4 << 20
)

// pool bounds the tasks under way and keeps their buffers. It hands out the one
// that came back last, which is the likeliest to be in a cache.
type pool struct {
	turns chan struct{}
	mu    sync.Mutex
	idle  []*task
}

func newPool(workers int) *pool {
	return &pool{turns: make(chan struct{}, min(workers*tasksPerWorker, maxTasks))}
}

func (p *pool) size() int { return cap(p.turns) }

// wait waits for a turn. A task never waits for another, so one comes.
func (p *pool) wait() { p.turns <- struct{}{} }

// take uses a turn. The later that is, the warmer the buffers.
func (p *pool) take(u *update) (t *task) {
	p.mu.Lock()
	if n := len(p.idle); n > 0 {
		t, p.idle = p.idle[n-1], p.idle[:n-1]
	}
	p.mu.Unlock()
	if t == nil {
		t = new(task)
	}
	t.update = u
	t.timelines.reset()
	t.space.reset()
	t.ahead.reset()
	t.ahead.scan = u.scan
	t.pages, t.pagesSeen, t.bucketsSeen = t.pages[:0], 0, 0
	t.out.reset()
	t.undone.reset()
	t.changes = t.changes[:0]
	t.buckets, t.liveBytes, t.movedBytes = 0, 0, 0
	return t
}

func (p *pool) put(t *task) {
	// Whatever points into an old tree or window would keep it alive.
	clear(t.writes)
	clear(t.level)
	clear(t.placed)
	clear(t.owed)
	t.owed = t.owed[:0]
	clear(t.pages)
	clear(t.values)
	t.drafts, t.items, t.entries, t.overwritten = wiped(t.drafts), wiped(t.items), wiped(t.entries), wiped(t.overwritten)
	t.update, t.reverse, t.writes, t.placed = nil, nil, t.writes[:0], t.placed[:0]
	if cap(t.out.b)+cap(t.undone.b)+cap(t.space.b)+cap(t.hashes)*len(chain.Hash{}) <= maxIdleTaskBytes {
		p.mu.Lock()
		p.idle = append(p.idle, t)
		p.mu.Unlock()
	}
	<-p.turns
}

// wiped empties a buffer of unknown use, or drops one that a rare large bucket
// has made too long to wipe after every task.
func wiped[T any](s []T) []T {
	if cap(s) > 128 {
		return nil
	}
	clear(s[:cap(s)])
	return s[:0]
}
