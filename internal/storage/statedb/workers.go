package statedb

import (
	"sync"

	"github.com/tessel-network/tessel/internal/util/hugepages"
)

// workers run jobs in about the order in which they were given. Each has the scratch memory of a task. One is the
// caller itself, and the others are goroutines that last as long as there are jobs, since waking a thread takes as
// long as a few writes. One goroutine at a time uses it.
type workers struct {
	own     *worker
	idle    chan *worker
	count   int
	most    int  // of those are used; zero means all
	huge    bool // see useHugePages
	jobs    chan func(*worker)
	running sync.WaitGroup

	unsorted, inOrder []edit // room for those of a pass
}

// maxWorkers bounds the scratch memory, which is a megabyte or two for each.
const maxWorkers = 64

func newWorkers() *workers {
	return &workers{own: new(worker), count: 1, idle: make(chan *worker, maxWorkers), jobs: make(chan func(*worker), 2*maxWorkers)}
}

// alone is for a job that has jobs of its own.
func (w *worker) alone() *workers { return &workers{own: w, count: 1} }

// resize is called while all are idle.
func (ws *workers) resize(count int) {
	count = min(count, maxWorkers)
	for ; ws.count < count; ws.count++ {
		ws.idle <- new(worker)
	}
	for ; ws.count > count; ws.count-- {
		<-ws.idle
	}
}

// readSpaceBytes hold the buckets of a usual task.
const readSpaceBytes = 1 << 20

// useHugePages gives as many workers as fit some memory huge pages to read into, once. The system pins
// a read's memory, and hands it to the disk, a page at a time. It is called while all are idle.
func (ws *workers) useHugePages(bytes int64) {
	count := min(ws.count, queueCount, int(bytes/readSpaceBytes))
	if ws.huge || count < minReaders {
		return
	}
	ws.huge = true
	space := hugepages.Make(count * readSpaceBytes)
	give := func(w *worker) {
		if len(space) > 0 {
			w.space, space = arena{best: space[:readSpaceBytes]}, space[readSpaceBytes:]
		}
	}
	give(ws.own)
	for range ws.count - 1 {
		w := <-ws.idle
		give(w)
		ws.idle <- w
	}
}

// start queues a job. With only one worker, or if alone is set, it runs the job at once.
func (ws *workers) start(alone bool, job func(*worker)) {
	if alone || ws.count == 1 || ws.most == 1 {
		job(ws.own)
		return
	}
	if len(ws.jobs) == cap(ws.jobs) {
		ws.runNext(ws.own)
	}
	if ws.jobs <- job; ws.most > 0 && ws.count-len(ws.idle) >= ws.most {
		return
	}
	select {
	case w := <-ws.idle:
		ws.running.Go(func() {
			for ws.runNext(w) {
			}
			ws.idle <- w
		})
	default:
	}
}

func (ws *workers) runNext(w *worker) bool {
	select {
	case job := <-ws.jobs:
		job(w)
		return true
	default:
		return false
	}
}

// wait returns once every job has ended, and runs some itself.
func (ws *workers) wait() {
	for ws.runNext(ws.own) {
	}
	ws.running.Wait()
}

func (ws *workers) each(n int, job func(w *worker, i int)) {
	for i := range n {
		ws.start(i == n-1, func(w *worker) { job(w, i) })
	}
	ws.wait()
}
