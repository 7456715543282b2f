package statefile

import (
	"context"
	"iter"
)

// job is work that takes some memory until its result has been used.
type job[R any] struct {
	bytes int64
	run   func() (R, error)
}

// inOrder runs jobs side by side, so many at a time and within so much memory, and uses their results in
// order. It returns the first error in that order, once no job runs.
func inOrder[R any](ctx context.Context, workers int, memoryBytes int64, jobs iter.Seq2[job[R], error], use func(R) error) (err error) {
	type running struct {
		bytes  int64
		done   chan struct{}
		result R
		err    error
	}
	var queue []*running
	settleFirst := func() {
		first := queue[0]
		<-first.done
		queue[0], queue, memoryBytes = nil, queue[1:], memoryBytes+first.bytes
		if err == nil {
			err = first.err
		}
		if err == nil {
			err = use(first.result)
		}
	}
	var stopped error
	for j, failed := range jobs {
		for len(queue) > workers || (len(queue) > 0 && j.bytes > memoryBytes) {
			settleFirst()
		}
		if stopped = failed; stopped == nil {
			stopped = context.Cause(ctx)
		}
		if stopped != nil || err != nil {
			break
		}
		r := &running{bytes: j.bytes, done: make(chan struct{})}
		queue, memoryBytes = append(queue, r), memoryBytes-j.bytes
		go func() {
			defer close(r.done)
			r.result, r.err = j.run()
		}()
	}
	for len(queue) > 0 {
		settleFirst()
	}
	if err != nil {
		return err
	}
	return stopped
}
