package jsonrpc

import (
	"cmp"
	"context"
	"time"
)

// Reserve is for a Method or a Source to call before it makes a result of over FreeBytes, unless that is
// InPieces and holds nothing. It gives back what was reserved before, and waits its turn for so many
// bytes. They are the caller's until the result has been sent. Given a context that is not a
// server's, it reserves nothing.
func Reserve(ctx context.Context, bytes int) error {
	t := taskOf(ctx)
	if t == nil {
		return nil
	}
	if sock := socketToClaim(ctx, bytes); sock != nil {
		if err := sock.claim(ctx, t); err != nil {
			return err
		}
	}
	return t.reserve(ctx, &t.reply, bytes)
}

// Resize corrects what has been reserved, once the size is known. It never waits. If it fails, which
// only growth can, the result must be dropped, and made again after Reserve.
func Resize(ctx context.Context, bytes int) bool {
	t := taskOf(ctx)
	if t == nil {
		return true
	}
	sock := socketToClaim(ctx, bytes)
	return (sock == nil || sock.tryClaim(t)) && t.reply.resize(beyondFree(bytes))
}

// socketToClaim is the WebSocket that a call must have for itself before it takes some memory, or nil. Otherwise
// its reply would hold that while it waits for the end of a notification, which may need the same memory.
func socketToClaim(ctx context.Context, bytes int) *socket {
	if bytes <= FreeBytes {
		return nil
	}
	sock, _ := ctx.Value(socketKey{}).(*socket)
	return sock
}

func beyondFree(bytes int) int {
	if bytes <= FreeBytes {
		return 0
	}
	return bytes
}

// reserve waits without a worker, and with nothing of the same pool. It counts time in
// steps, so that a pause of the process is one step, and only while its turn comes no nearer.
func (t *task) reserve(ctx context.Context, r *reservation, bytes int) error {
	if r.resize(beyondFree(bytes)) {
		return nil
	}
	r.resize(0)
	granted := r.ask(bytes)
	t.leave()
	defer t.enter()
	steps := time.NewTicker(longestSilence)
	defer steps.Stop()
	for ctx.Err() == nil && (t.patient || t.queued < max(memoryTimeout, t.conn.server.timeout)) {
		began := time.Now()
		select {
		case <-granted:
			t.queued += min(time.Since(began), longestSilence)
			return nil
		case <-ctx.Done():
		case <-steps.C:
			if r.advances() {
				t.queued = 0
			}
			t.queued += longestSilence
			if t.conn.hungUp() {
				t.conn.abort()
			}
		}
	}
	return cmp.Or(ctx.Err(), r.giveUp())
}

// release gives back a reservation whose purpose has been served.
func (t *task) release(r *reservation) {
	if r.bytes > 0 && t.conn.ctx.Err() == nil {
		r.note(prompt)
	}
	r.resize(0)
}

// stall is the deadline for progress of a task that holds reserved memory while it waits for its
// caller, or for news. In each stalledAfter of such waiting, one in progressShare of that memory must
// cross the connection. Once it has missed that, it gives up as soon as it is in somebody's way.
type stall struct {
	waited time.Duration // since the last progress
	moved  int           // bytes, since then
}

// idle begins such a wait, and resume ends it.
func (t *task) idle() (resume func()) {
	reserved := t.request.bytes + t.reply.bytes
	if t.stall.moved >= reserved/progressShare {
		t.stall = stall{}
	}
	if reserved == 0 {
		return func() {}
	}
	began := time.Now()
	stop := repeatEvery(max(stalledAfter-t.stall.waited, stallCheckAfter), stallCheckEvery, func() bool {
		return t.conn.mayKeep(&t.request) && t.conn.mayKeep(&t.reply)
	})
	return func() {
		stop()
		t.stall.waited += time.Since(began)
	}
}

// mayKeep is asked about a reservation that makes no progress. If it is in somebody's way, the connection ends.
func (c *conn) mayKeep(r *reservation) bool {
	if !r.inTheWay() {
		return true
	}
	r.note(staller)
	c.server.stalls.Add(1)
	c.dismiss(errStalled)
	return false
}
