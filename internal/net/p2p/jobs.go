package p2p

import (
	"runtime"
	"sync"

	"github.com/tessel-network/tessel/internal/machine"
)

// readWorkers keeps a disk busy without letting the serving of history take
// every core.
const readWorkers = 4

// jobQueue is unbounded, because Do cannot block. Each policy bounds the jobs that
// it has outstanding.
type jobQueue struct {
	mu      sync.Mutex
	ready   sync.Cond
	waiting []job
	closed  bool
	drains  bool // whether what waits at close is still run
}

type job struct{ run, done func() }

func (n *Network) startWorkers() {
	for queue := range machine.Queues {
		q := &n.workers[queue]
		q.ready.L = &q.mu
		q.drains = queue == machine.Save || queue == machine.Chore
		workers := 1
		switch queue {
		case machine.Compute:
			workers = runtime.GOMAXPROCS(0)
		case machine.Read:
			workers = readWorkers
		}
		for range workers {
			n.routines.Go(func() { n.work(q) })
		}
	}
}

// Do implements machine.Env.
func (n *Network) Do(j machine.Job, done func()) {
	q := &n.workers[j.Queue]
	q.mu.Lock()
	q.waiting = append(q.waiting, job{j.Run, done})
	q.mu.Unlock()
	q.ready.Signal()
}

func (n *Network) work(q *jobQueue) {
	for j, ok := q.next(); ok; j, ok = q.next() {
		if j.run != nil {
			j.run()
		}
		if j.done != nil {
			n.Call(j.done)
		}
	}
}

func (q *jobQueue) next() (job, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting) == 0 && !q.closed {
		q.ready.Wait()
	}
	if len(q.waiting) == 0 || (q.closed && !q.drains) {
		return job{}, false
	}
	j := q.waiting[0]
	q.waiting[0], q.waiting = job{}, q.waiting[1:]
	return j, true
}

func (q *jobQueue) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	q.ready.Broadcast()
}
