package jsonrpc

import (
	"bytes"
	"cmp"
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
// returns with one, unless it fails. Write never waits: what the kernel will not take is queued.
// That is about FreeBytes, since each writer waits for the queue to empty before it makes more.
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
	relayed  bool // and named a client

	forwarded bool // the request that is being served has api.ForwardedHeader

	ctx    context.Context // ends when the connection is aborted
	cancel context.CancelFunc
	// calls is what methods get over HTTP. A stop ends it before ctx, so that a reply which has begun can be finished.
	calls     context.Context
	stopCalls context.CancelCauseFunc

	lasting     atomic.Int32 // its subscriptions, and tasks that wait for news
	answered    atomic.Bool  // something has been written
	activeAt    atomic.Int64 // Unix nanoseconds of the last read or write
	queuedAt    atomic.Int64 // Unix nanoseconds since which the queue has not been empty, or zero
	uploadAt    atomic.Int64 // Unix nanoseconds since which a request has been coming, or zero
	asked       atomic.Bool  // some of the next request has been read
	owesVerdict atomic.Bool  // the message that is being answered has begun an unrepeatable method
	interrupted atomic.Bool  // no more is read

	// farewellMu is held while the connection is dismissed.
	farewellMu sync.Mutex
	farewell   func(*conn, error) // tells the caller why; nil if it expects no message
	acting     bool               // since farewell was set, an unrepeatable method has begun
	answering  []byte             // the HTTP request's body, from when it is whole until farewell is next set

	mu    sync.Mutex
	queue []byte
	sent  chan struct{} // closed once the queue is empty; nil while it is
	// While a frame is owed some bytes, the last Write is deferred to its end.
	owed      int
	lastFrame bool // of its message
	deferred  []byte
	// The caller must take dueBytes more by dueAt, unless it is a WebSocket.
	dueBytes  int
	dueAt     time.Time
	unhurried bool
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
	c.calls, c.stopCalls = context.WithCancelCause(c.ctx)
	c.activeAt.Store(time.Now().UnixNano())
	s.callers.add(c)
	c.task.conn = c
	c.task.openAccounts()
	return c, nil
}

func (c *conn) Read(b []byte) (int, error) {
	c.task.leave()
	if c.task.readBytes > heavyRequestBytes { // such as WebSocket pings without end
		c.task.account = c.task.heavy
	}
	if c.task.account == c.task.light {
		b = b[:min(len(b), lightReadBytes)]
	}
	n, err := c.awaitInput(b)
	if err != nil {
		return n, err // all that follows is to let go of the connection's memory
	}
	c.asked.Store(true)
	c.task.readBytes += n
	c.task.stall.moved += n
	// Others may wait for the memory of a connection that has ended, so it must not be kept until a worker is free.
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

// awaitInput reads nothing from a caller that has not taken what it was sent.
func (c *conn) awaitInput(b []byte) (int, error) {
	defer c.task.idle()()
	err := c.awaitSent(c.ctx)
	if err != nil {
		return 0, err
	}
	return c.socketConn.Read(b)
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
	c.farewell, c.acting, c.answering = farewell, false, nil
}

// setAnswering lets the farewell name the calls of a request. Nil takes that back, before its buffer is used again.
func (c *conn) setAnswering(request []byte) {
	c.farewellMu.Lock()
	defer c.farewellMu.Unlock()
	c.answering = request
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

// stop dismisses the connection, unless an HTTP reply has begun. Then it fails the calls that are left, and allows time to send their errors.
func (c *conn) stop() {
	c.farewellMu.Lock()
	defer c.farewellMu.Unlock()
	if c.farewell == nil {
		c.stopCalls(errStopping)
		time.AfterFunc(closeGrace, c.abort)
		return
	}
	c.farewell(c, errStopping)
	c.abort()
}

// finish ends the connection in good order.
func (c *conn) finish() {
	c.task.end()
	ctx, cancel := context.WithTimeout(c.ctx, idleTimeout)
	defer cancel()
	c.padFrame(ctx)
	if c.awaitSent(ctx) == nil && c.server.accepting.Err() == nil && c.CloseWrite() == nil {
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
	return repeatEvery(hangUpCheckEvery, hangUpCheckEvery, func() bool {
		gone := c.hungUp()
		if gone {
			c.abort()
		}
		return !gone
	})
}

// repeatEvery calls f until it returns false, or stop is called. It keeps no goroutine meanwhile.
func repeatEvery(first, interval time.Duration, f func() bool) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	stopped := false
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(first, func() {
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

// Write is for a whole response or control frame.
func (c *conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.owed > 0 {
		c.deferred = bytes.Clone(b) // only the latest ping needs an answer (RFC 6455, section 5.5.3)
		return len(b), nil
	}
	return c.send(b, len(b), len(b), 0)
}

// offer writes what the kernel takes of a part, and queues FreeBytes more. It returns how much of the text that was.
func (c *conn) offer(p part) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sent, err := c.send(p.bytes, p.start, p.end, p.flags)
	if err != nil {
		return 0, err
	}
	taken := min(sent, p.end) - p.start
	c.owed, c.lastFrame = p.owed-taken, p.last
	if c.owed == 0 && c.deferred != nil {
		_, err = c.send(c.deferred, 0, 0, 0)
		c.deferred = nil
	}
	return taken, err
}

// send may stop only between two offsets, and returns where it has.
func (c *conn) send(b []byte, from, to, flags int) (stop int, err error) {
	now, written := time.Now(), 0
	if c.sent == nil {
		written, err = c.writeNow(b, flags)
		if err != nil {
			return 0, err
		}
		c.activeAt.Store(now.UnixNano())
		c.answered.Store(true)
	}
	if stop = max(written, from) + FreeBytes; stop >= to {
		stop = len(b)
	}
	c.queue = append(c.queue, b[written:stop]...)
	if c.dueBytes -= stop; c.dueBytes <= 0 && !c.unhurried {
		c.dueBytes, c.dueAt = progressBytes, now.Add(idleTimeout)
	}
	if len(c.queue) > 0 && c.sent == nil {
		c.sent = make(chan struct{})
		c.queuedAt.Store(now.UnixNano())
		_ = c.SetWriteDeadline(c.dueAt) // the write will fail too
		c.server.routines.Go(c.flush)
	}
	return stop, nil
}

var spaces = bytes.Repeat([]byte(" "), PieceBytes)

// padFrame fills up a frame that was broken off, if a close waits behind it to say why. It must not be the last, or its message would look whole.
func (c *conn) padFrame(ctx context.Context) {
	for err := error(nil); err == nil && c.awaitSent(ctx) == nil; {
		c.mu.Lock()
		owed, waits := c.owed, c.deferred != nil && !c.lastFrame
		c.mu.Unlock()
		if !waits {
			return
		}
		some := spaces[:min(owed, len(spaces))]
		_, err = c.offer(part{bytes: some, end: len(some), owed: owed})
	}
}

// restartDeadline gives the caller its time anew from the next write. An unhurried one has no deadline: a subscriber
// that is cut off amid an event must start it again, so any deadline would stop some link for ever.
func (c *conn) restartDeadline(unhurried bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dueBytes, c.dueAt, c.unhurried = 0, time.Time{}, unhurried
}

// writeNow writes what the kernel takes without waiting.
func (c *conn) writeNow(b []byte, flags int) (n int, err error) {
	closed := c.raw.Write(func(fd uintptr) bool {
		n, err = unix.SendmsgN(int(fd), b, nil, nil, flags)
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
	for rest := c.takeQueue(); rest != nil; rest = c.takeQueue() {
		_, err := c.socketConn.Write(rest)
		if err != nil {
			c.abort()
			return
		}
	}
}

// takeQueue returns what is left to send, or else marks the queue as empty.
func (c *conn) takeQueue() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	rest := c.queue
	c.queue = nil
	if rest == nil {
		_ = c.SetWriteDeadline(time.Time{}) // the next write will fail too
		c.queuedAt.Store(0)
		close(c.sent)
		c.sent = nil
	}
	return rest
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

// stalled reports whether the caller has for stalledAfter left a reply unread or a request unfinished.
func (c *conn) stalled(now time.Time) bool {
	since := cmp.Or(c.queuedAt.Load(), c.uploadAt.Load())
	return since != 0 && now.Sub(time.Unix(0, since)) >= stalledAfter
}
