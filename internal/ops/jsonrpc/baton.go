package jsonrpc

import "context"

// baton is a subscription's part in the rule that only one of a socket's subscriptions takes over freeBytes at a
// time. The others would hold their memory while they wait for the end of its message, and be closed for that.
// It is given up between messages, when the memory is, or when the subscription waits for news.
//
// The zero baton, which a task for requests has, is never needed.
type baton struct {
	slot    chan struct{} // the socket's; full while one of them has it
	had     bool
	sending bool // a message in pieces
}

func (b *baton) neededFor(bytes int) bool { return b.slot != nil && !b.had && bytes > freeBytes }

// tryTake reports whether a task may hold some bytes now.
func (b *baton) tryTake(bytes int) bool {
	if !b.neededFor(bytes) {
		return true
	}
	select {
	case b.slot <- struct{}{}:
		b.had = true
	default:
	}
	return b.had
}

func (b *baton) pass() {
	if b.had && !b.sending {
		b.had = false
		<-b.slot
	}
}

// awaitBaton gives up the worker until the task may hold some bytes.
func (t *task) awaitBaton(ctx context.Context, bytes int) error {
	if t.baton.tryTake(bytes) {
		return nil
	}
	t.leave()
	defer t.enter()
	defer t.park()()
	select {
	case t.baton.slot <- struct{}{}:
		t.baton.had = true
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
