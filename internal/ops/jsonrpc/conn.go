package jsonrpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// socketConn is a TCP or Unix connection.
type socketConn interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// conn is a caller's connection, made so that whatever library uses it is metered
// and cannot keep a worker waiting. Read gives up the worker while it waits and
// returns with one, unless it fails. Write never waits: what the kernel will not take is queued,
// and charged to the caller.
//
// One goroutine reads. Any may write.
type conn struct {
	socketConn
	raw    syscall.RawConn
	server *Server
	caller *caller
	entry  entry
	task   task // of the goroutine that reads

	// These belong to that goroutine too.
	heads    knownHeads
	admitted bool // it has a place of its own in the table
	proxied  bool // its last request came through a balancer

	forwarded bool // the request that is being served has api.ForwardedHeader

	ctx    context.Context // ends when the connection is aborted
	cancel context.CancelFunc

	bytes       atomic.Int64 // held by its tasks and its queue
	parked      atomic.Int64 // of those, by subscriptions and by tasks that wait
	taken       atomic.Int64 // bytes that the kernel has taken, in all
	activeAt    atomic.Int64 // Unix nanoseconds of the last read or write
	queuedAt    atomic.Int64 // Unix nanoseconds since which the queue has not been empty, or zero
	progressAt  atomic.Int64 // Unix nanoseconds at which the caller last took progressBytes from the queue
	uploadDueAt atomic.Int64 // Unix nanoseconds from which a message that has begun counts as stalled, or zero
	asked       atomic.Bool  // some of the next request has been read
	interrupted atomic.Bool  // no more is read

	// farewellMu is held while the connection is dismissed.
	farewellMu sync.Mutex
	farewell   func(*conn, error) // tells the caller why; nil if it expects no message
	acting     bool               // since farewell was set, an unrepeatable method has begun

	mu    sync.Mutex
	queue net.Buffers
	sent  chan struct{} // closed once the queue is empty; nil while it is
}

func (s *Server) newConn(socket socketConn) (*conn, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	// A Unix socket has no such option, and a small buffer anyway.
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
	c := &conn{socketConn: socket, raw: raw, server: s, farewell: refuseRequest}
	c.ctx, c.cancel = context.WithCancel(context.WithValue(context.Background(), taskKey{}, &c.task))
	c.activeAt.Store(time.Now().UnixNano())
	s.callers.add(c)
	c.task.conn = c
	c.task.openAccounts()
	return c, nil
}

func (c *conn) Read(b []byte) (int, error) {
	c.task.leave()
	err := c.awaitSent(c.ctx)
	if err != nil {
		return 0, err
	}
	if c.task.readBytes > freeBytes { // such as WebSocket pings without end
		c.task.account = c.task.heavy
	}
	if c.task.account == c.task.light {
		b = b[:min(len(b), lightReadBytes)]
	}
	n, err := c.socketConn.Read(b)
	if err != nil {
		return n, err // all that follows is to let go of the connection's memory
	}
	c.asked.Store(true)
	c.task.readBytes += n
	// An evicted connection's memory has been given to others, so it must not be kept until a worker is free.
	waited, entered := c.task.enterUnless(c.ctx.Done())
	if !entered {
		return 0, net.ErrClosed
	}
	c.activeAt.Store(c.task.since.UnixNano())
	if waited >= hangUpCheckAfter && c.hungUp() {
		return 0, errHungUp
	}
	return n, nil
}

// expectWithin sets the time for the reads that follow. Zero is no limit.
func (c *conn) expectWithin(timeout time.Duration) {
	var deadline time.Time
	if timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	_ = c.SetReadDeadline(deadline) // the read will fail too
	if c.interrupted.Load() {
		_ = c.Close()
	}
}

// Close only stops the reading. The reader then calls finish, which sends what is queued.
func (c *conn) Close() error {
	c.interrupted.Store(true)
	return c.SetReadDeadline(time.Now())
}

// abort ends the connection at once, and all work for it.
func (c *conn) abort() {
	c.cancel()
	_ = c.socketConn.Close()
}

// onDismissal sets how the caller is told if it is evicted. That is done by another
// connection's goroutine, so it must not wait, nor write in the middle of a message.
func (c *conn) onDismissal(farewell func(*conn, error)) {
	c.farewellMu.Lock()
	defer c.farewellMu.Unlock()
	c.farewell, c.acting = farewell, false
}

// dismiss is abort after a last message, which reaches a caller that has read all the others.
func (c *conn) dismiss(why error) {
	c.farewellMu.Lock()
	defer c.farewellMu.Unlock()
	if c.farewell != nil {
		c.farewell(c, why)
	}
	c.abort()
}

// finish ends the connection in good order.
func (c *conn) finish() {
	c.task.end()
	if c.awaitSent(c.ctx) == nil && c.server.accepting.Err() == nil && c.CloseWrite() == nil {
		_ = c.SetReadDeadline(time.Now().Add(lingerTimeout)) // the read will fail too
		_, _ = io.CopyN(io.Discard, c.socketConn, lingerBytes)
	}
	c.abort()
	c.server.callers.remove(c)
}

// hungUp looks, without reading or waiting, whether the caller has gone.
func (c *conn) hungUp() (gone bool) {
	err := c.raw.Control(func(fd uintptr) { gone = hasEnded(int(fd)) })
	return gone || err != nil
}

// hasInput reports whether a request has begun to come.
func (c *conn) hasInput() bool {
	return c.receiveNow(make([]byte, 1), unix.MSG_PEEK) > 0 || c.asked.Load()
}

// receiveNow reads what has come, without waiting and without regard to the goroutine that reads.
func (c *conn) receiveNow(b []byte, flags int) (n int) {
	_ = c.raw.Control(func(fd uintptr) { n, _, _ = unix.Recvfrom(int(fd), b, flags) }) // a failure is no input
	return n
}

// watchForHangUp aborts the connection if its caller goes before stop is called.
func (c *conn) watchForHangUp() (stop func()) {
	return repeatEvery(hangUpCheckEvery, func() bool {
		gone := c.hungUp()
		if gone {
			c.abort()
		}
		return !gone
	})
}

// repeatEvery calls f until it returns false, or stop is called. It keeps no goroutine meanwhile.
func repeatEvery(interval time.Duration, f func() bool) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	stopped := false
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(interval, func() {
		mu.Lock()
		defer mu.Unlock()
		if !stopped && f() {
			timer.Reset(interval)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		stopped = true
		timer.Stop()
	}
}

func wouldBlock(err error) bool { return err == unix.EAGAIN || err == unix.EINTR }

func (c *conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now().UnixNano()
	rest := b
	if c.sent == nil {
		n, err := c.writeNow(b)
		if err != nil {
			return 0, err
		}
		c.activeAt.Store(now)
		c.noteTaken(n)
		rest = b[n:]
	}
	if len(rest) == 0 {
		return len(b), nil
	}
	// The writer has paid for these bytes, so they are only counted, and never refused.
	c.bytes.Add(int64(len(rest)))
	_ = c.server.callers.recount(need{conn: c}, false)
	c.queue = append(c.queue, bytes.Clone(rest))
	if c.sent == nil {
		c.sent = make(chan struct{})
		c.queuedAt.Store(now)
		c.server.routines.Go(c.flush)
	}
	return len(b), nil
}

// writeNow writes what the kernel takes without waiting.
func (c *conn) writeNow(b []byte) (n int, err error) {
	closed := c.raw.Write(func(fd uintptr) bool {
		n, err = unix.Write(int(fd), b)
		return true
	})
	if closed != nil {
		return 0, closed
	}
	if wouldBlock(err) {
		return 0, nil
	}
	return n, err
}

func (c *conn) flush() {
	for batch := c.takeQueue(); batch != nil; batch = c.takeQueue() {
		n, err := c.send(batch)
		if err != nil {
			c.abort()
			return
		}
		_ = c.charge(-n) // shrinking never fails
		c.noteTaken(n)
	}
}

// send gives the caller idleTimeout for each progressBytes, so that a large message can cross a slow link.
func (c *conn) send(batch net.Buffers) (sent int, _ error) {
	for _, b := range batch {
		for len(b) > 0 {
			if sent%progressBytes == 0 {
				_ = c.SetWriteDeadline(time.Now().Add(idleTimeout)) // the write will fail too
			}
			n, err := c.socketConn.Write(b[:min(len(b), progressBytes-sent%progressBytes)])
			if err != nil {
				return sent, err
			}
			b, sent = b[n:], sent+n
			if sent%progressBytes == 0 {
				c.progressAt.Store(time.Now().UnixNano())
			}
		}
	}
	return sent, nil
}

func (c *conn) noteTaken(bytes int) {
	after := c.taken.Add(int64(bytes))
	if after/readerBytes > (after-int64(bytes))/readerBytes {
		c.server.callers.noteReader(c)
	}
}

// takeQueue returns what is left to send, or else marks the queue as empty.
func (c *conn) takeQueue() net.Buffers {
	c.mu.Lock()
	defer c.mu.Unlock()
	batch := c.queue
	c.queue = nil
	if batch == nil {
		_ = c.SetWriteDeadline(time.Time{}) // the next write will fail too
		c.queuedAt.Store(0)
		close(c.sent)
		c.sent = nil
	}
	return batch
}

// awaitSent waits until the kernel has taken all that was written.
func (c *conn) awaitSent(ctx context.Context) error {
	c.mu.Lock()
	sent := c.sent
	c.mu.Unlock()
	if sent == nil {
		return ctx.Err()
	}
	select {
	case <-sent:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// charge changes the memory that the connection holds, unless there is no room for that now.
func (c *conn) charge(bytes int) error { return c.chargeFor(bytes, false) }

// chargeFor is charge. An ordinary call would have been free but for the connection's subscriptions.
// It may go beyond the address's share, as a WebSocket cannot go on once a message has been refused.
func (c *conn) chargeFor(bytes int, ordinaryCall bool) error {
	after := int(c.bytes.Add(int64(bytes)))
	if bytes == 0 || max(after, after-bytes) <= freeBytes {
		return nil
	}
	err := c.server.callers.recount(need{conn: c, finishing: ordinaryCall}, bytes > 0)
	if err != nil {
		_ = c.charge(-bytes) // shrinking never fails
	}
	return err
}

// chargeFreely is charge for growth that stays within freeBytes, and reports whether it did.
func (c *conn) chargeFreely(bytes int) bool {
	before := c.bytes.Load()
	return before+int64(bytes) <= freeBytes && c.bytes.CompareAndSwap(before, before+int64(bytes))
}

// stalled reports whether the connection's memory is held up by its caller, who has not
// read a reply or finished a request.
func (c *conn) stalled(now time.Time) bool {
	queuedAt := c.queuedAt.Load()
	if queuedAt != 0 && now.Sub(time.Unix(0, queuedAt)) >= stalledAfter {
		return true
	}
	dueAt := c.uploadDueAt.Load()
	return dueAt != 0 && now.UnixNano() >= dueAt
}

func (c *conn) stalledBytes() int {
	if !c.stalled(time.Now()) {
		return 0
	}
	return int(c.bytes.Load())
}

func (c *conn) parkedBytes() int { return int(c.parked.Load()) }
