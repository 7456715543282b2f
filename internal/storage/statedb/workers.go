package statedb

import "sync"

// workers lends out the scratch memory of tasks, and so bounds how many run at once.
// Only the holder of the store's lock on changes uses it.
type workers struct {
	idle    chan *worker
	count   int
	running sync.WaitGroup
}

// maxWorkers bounds the scratch memory, which is a megabyte or two for each.
const maxWorkers = 64

func newWorkers() *workers { return &workers{idle: make(chan *worker, maxWorkers)} }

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

// start waits for a worker. With only one, or if alone is set, it also runs the job itself.
func (ws *workers) start(alone bool, job func(*worker)) {
	w := <-ws.idle
	run := func() {
		job(w)
		ws.idle <- w
	}
	if alone || ws.count == 1 {
		run()
	} else {
		ws.running.Go(run)
	}
}

func (ws *workers) wait() { ws.running.Wait() }

func (ws *workers) each(n int, job func(w *worker, i int)) {
	for i := range n {
		ws.start(i == n-1, func(w *worker) { job(w, i) })
	}
	ws.wait()
}
