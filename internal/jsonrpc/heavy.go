package jsonrpc

import "context"

// ticket is one message's claim on a slot for heavy work.
type ticket struct {
	slots chan struct{}
	held  bool
}

type ticketKey struct{}

// Heavy is for a Method to call before it builds a large result. It waits for
// one of a few slots, which the message keeps until its reply is encoded. So
// callers cannot multiply that memory, and light calls never queue behind them.
func Heavy(ctx context.Context) error {
	t, ok := ctx.Value(ticketKey{}).(*ticket)
	if !ok || t.held {
		return nil
	}
	if len(t.slots) == cap(t.slots) {
		var stop func()
		ctx, stop = untilHangUp(ctx)
		defer stop()
	}
	select {
	case t.slots <- struct{}{}:
		t.held = true
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t *ticket) release() {
	if t.held {
		t.held = false
		<-t.slots
	}
}
