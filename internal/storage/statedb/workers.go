package statedb

import (
	"iter"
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
	paired  bool // see drain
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
	count := min(ws.count, mostReaders, int(bytes/(2*readSpaceBytes)))
	if ws.huge || count < fewestReaders {
		return
	}
	ws.huge = true
	space := hugepages.Make(count * 2 * readSpaceBytes)
	give := func(w *worker) {
		if len(space) > 0 {
			w.space, w.partnered().space = arena{best: space[:readSpaceBytes]}, arena{best: space[readSpaceBytes:][:readSpaceBytes]}
			space = space[2*readSpaceBytes:]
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
			ws.drain(w)
			ws.idle <- w
		})
	default:
	}
}

// drain runs jobs until none is left. If workers are paired, a partner runs others on the same thread while the first waits
// for the disk, and the other way round. Half as many threads then keep the disk as busy, and they sleep far less.
func (ws *workers) drain(w *worker) {
	runAll := func(w *worker, meanwhile func()) {
		for w.space.meanwhile = meanwhile; ws.runNext(w); {
		}
		w.space.meanwhile = nil
	}
	if !ws.paired || len(ws.jobs) < 2 {
		runAll(w, nil)
		return
	}
	resume, _ := iter.Pull(func(yield func(struct{}) bool) { runAll(w.partnered(), func() { yield(struct{}{}) }) })
	runAll(w, func() { resume() })
	for more := true; more; {
		_, more = resume()
	}
}

func (w *worker) partnered() *worker {
	if w.partner == nil {
		w.partner = new(worker)
	}
	return w.partner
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
	ws.drain(ws.own)
	ws.running.Wait()
}

func (ws *workers) each(n int, job func(w *worker, i int)) {
	for i := range n {
		ws.start(i == n-1 && !ws.paired, func(w *worker) { job(w, i) })
	}
	ws.wait()
}
