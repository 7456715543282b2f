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
	// Any budget allows minTasks, so that one can read while another computes.
	minTasks = 2
	// One task may run for each budgetBytesPerTask of the memory budget. With very large values
	// a task holds up to four times its limit: writes, records read and two kinds of new
	// records. So the tasks together stay within half of the budget.
	budgetBytesPerTask = budgetPerTaskByte * 2 * maxTaskBytes
	budgetPerTaskByte  = 8
	// A task whose buffers have grown past maxIdleTaskBytes is not kept for reuse.
	maxIdleTaskBytes = 4 << 20
)

// pool bounds the tasks under way and keeps their buffers. It hands out the one
// that came back last, which is the likeliest to be in a cache.
type pool struct {
	turns chan struct{}
	mu    sync.Mutex
	idle  []*task
}

func newPool(workers, memoryBytes int) *pool {
	size := min(workers*tasksPerWorker, maxTasks, max(memoryBytes/budgetBytesPerTask, minTasks))
	return &pool{turns: make(chan struct{}, size)}
}

func (p *pool) size() int { return cap(p.turns) }

// taskBytes lowers the tasks' limit on a budget that is too small for minTasks of them,
// but not below what a task is planned for.
func (p *pool) taskBytes(limitBytes, memoryBytes int) int {
	return min(limitBytes, max(memoryBytes/p.size()/budgetPerTaskByte, maxTaskBytes))
}

// wait blocks until another task may start. No task waits for another, so it cannot deadlock.
func (p *pool) wait() { p.turns <- struct{}{} }

// take returns a task, after wait. The later it is called, the likelier its buffers are in a cache.
func (p *pool) take(u *update) (t *task) {
	p.mu.Lock()
	if n := len(p.idle); n > 0 {
		t, p.idle = p.idle[n-1], p.idle[:n-1]
	}
	p.mu.Unlock()
	if t == nil {
		t = new(task)
		t.reset()
	}
	t.update, t.waited = u, false
	t.ahead.scan, t.ahead.cold = u.scan, u.cold && u.keepUndo
	return t
}

// reset forgets the task's last piece of work, finished or not.
func (t *task) reset() {
	// Whatever points into an old tree or window would keep it alive.
	clear(t.writes)
	clear(t.level)
	clear(t.placed)
	clear(t.owed)
	clear(t.pages)
	clear(t.values)
	t.writes = t.writes[:0]
	t.level = t.level[:0]
	t.placed = t.placed[:0]
	t.owed = t.owed[:0]
	t.pages = t.pages[:0]
	t.drafts = wiped(t.drafts)
	t.items = wiped(t.items)
	t.entries = wiped(t.entries)
	t.overwritten = wiped(t.overwritten)
	t.reverse, t.changes = nil, t.changes[:0]
	t.timelines.reset()
	t.space.reset()
	t.ahead.reset()
	t.out.reset()
	t.undone.reset()
	t.pagesSeen, t.bucketsSeen = 0, 0
	t.grown, t.movedBytes = growth{}, 0
}

func (p *pool) put(t *task) {
	t.reset()
	t.update, t.ahead.scan = nil, nil
	if cap(t.out.b)+cap(t.undone.b)+cap(t.space.b)+cap(t.hashes)*len(chain.Hash{}) <= maxIdleTaskBytes {
		p.mu.Lock()
		p.idle = append(p.idle, t)
		p.mu.Unlock()
	}
	<-p.turns
}

// wiped clears a buffer's whole capacity, or drops one that a rare large bucket
// has made too long to wipe after every task.
func wiped[T any](s []T) []T {
	if cap(s) > 128 {
		return nil
	}
	clear(s[:cap(s)])
	return s[:0]
}
