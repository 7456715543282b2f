package engineapi

import (
	"context"
	"sync"
)

// A batch is within what geth takes in one request.
const maxBatchCount, maxBatchBytes = 256, 1 << 20

// batcher passes transactions on in their order, one call at a time. Those that arrive during a call share the next,
// so a busy signer does less work for each, and an idle one adds no delay.
type batcher struct {
	// send gives an error for each, or one for all.
	send func([]poolCall) ([]error, error)

	mu      sync.Mutex
	waiting []batched
	sending bool
}

type batched struct {
	poolCall
	gone <-chan struct{}
	done chan error
}

func (b *batcher) pass(ctx context.Context, call poolCall) error { return b.add(ctx, call)() }

// add returns a function that waits for the outcome.
func (b *batcher) add(ctx context.Context, call poolCall) func() error {
	done := make(chan error, 1)
	b.mu.Lock()
	if b.waiting = append(b.waiting, batched{call, ctx.Done(), done}); !b.sending {
		b.sending = true
		go b.drain()
	}
	b.mu.Unlock()
	return func() error {
		select {
		case err := <-done:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (b *batcher) drain() {
	for calls, done := b.next(); len(calls) > 0; calls, done = b.next() {
		each, err := b.send(calls)
		for i := range done {
			if err == nil {
				done[i] <- each[i]
			} else {
				done[i] <- err
			}
		}
	}
}

// next leaves out those that nobody waits for. With none left, the sending has ended.
func (b *batcher) next() (calls []poolCall, done []chan error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for bytes := 0; len(b.waiting) > 0 && len(calls) < maxBatchCount && bytes < maxBatchBytes; b.waiting = b.waiting[1:] {
		select {
		case <-b.waiting[0].gone:
		default:
			calls, done, bytes = append(calls, b.waiting[0].poolCall), append(done, b.waiting[0].done), bytes+len(b.waiting[0].Transaction)
		}
	}
	b.sending = len(calls) > 0
	return calls, done
}
