package jsonrpc

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
)

// Nearly every request is a small POST from a program, for which net/http does
// several times the work of the answer. So a connection starts out here, and
// goes to net/http for good, with nothing of it consumed, at its first request
// that is anything else. This file refuses nothing, so it need judge nothing.

const (
	// plainBytes holds the head and the body of a query of some fifty keys.
	plainBytes = 4 << 10
	plainStart = "POST / HTTP/1.1\r\n"
)

// front is the listener that net/http sees.
type front struct {
	net.Listener
	server *Server
	ctx    context.Context // of the calls

	passed   chan accepted
	draining context.Context // ends when no more requests are to be read
	drain    context.CancelFunc
	routines sync.WaitGroup
}

type accepted struct {
	conn net.Conn
	err  error
}

func newFront(ctx context.Context, listener net.Listener, s *Server) *front {
	f := &front{Listener: listener, server: s, ctx: ctx, passed: make(chan accepted)}
	f.draining, f.drain = context.WithCancel(ctx)
	f.routines.Go(f.acceptAll)
	return f
}

func (f *front) acceptAll() {
	for f.draining.Err() == nil {
		if conn, err := f.Listener.Accept(); err != nil {
			f.pass(accepted{err: err}) // net/http knows which errors pass, and how long to wait
		} else {
			f.routines.Go(func() { f.serve(conn) })
		}
	}
}

func (f *front) pass(a accepted) bool {
	select {
	case f.passed <- a:
		return true
	case <-f.draining.Done():
		return false
	}
}

func (f *front) Accept() (net.Conn, error) {
	select {
	case a := <-f.passed:
		return a.conn, a.err
	case <-f.draining.Done():
		return nil, net.ErrClosed
	}
}

// Close lets the calls in flight be answered, until the calls' context ends.
func (f *front) Close() error {
	f.drain()
	return f.Listener.Close()
}

// wait returns once every connection has ended or been passed on, or a context ends.
func (f *front) wait(ctx context.Context) {
	done := make(chan struct{})
	f.server.serving.Go(func() { f.routines.Wait(); close(done) })
	select {
	case <-done:
	case <-ctx.Done():
	}
}

var errNotPlain = errors.New("a request for net/http")

func (f *front) serve(conn net.Conn) {
	c := &plainConn{caller: caller{Conn: conn}}
	c.in = bufio.NewReaderSize(&c.caller, plainBytes)
	stopWaking := context.AfterFunc(f.draining, func() { _ = conn.SetReadDeadline(time.Now()) })
	stopClosing := context.AfterFunc(f.ctx, func() { conn.Close() })
	err := f.answerAll(c)
	stopWaking()
	stopClosing()
	if err != errNotPlain || conn.SetDeadline(time.Time{}) != nil || !f.pass(accepted{conn: c}) {
		conn.Close()
	}
}

func (f *front) answerAll(c *plainConn) (err error) {
	defer func() { // as net/http does
		if why := recover(); why != nil {
			f.server.http.ErrorLog.Printf("panic serving %v: %v\n%s", c.RemoteAddr(), why, debug.Stack())
		}
	}()
	ctx := context.WithValue(f.ctx, callerKey{}, &c.caller)
	for patience := transferTimeout; err == nil; patience = idleTimeout {
		var body []byte
		if body, err = f.next(c, patience); err == nil {
			err = f.server.respond(ctx, body, c.send)
		}
	}
	return err
}

// next returns the body of the next request, which lasts until the one after.
func (f *front) next(c *plainConn, patience time.Duration) ([]byte, error) {
	for reads := 0; ; reads++ {
		held, _ := c.in.Peek(c.in.Buffered())
		head, size, err := parsePlain(held, f.server.origins)
		if err != nil {
			return nil, err
		} else if head > 0 && size <= len(held) {
			_, err := c.in.Discard(size)
			return held[head:size], err
		}
		if reads == 0 || reads == 1 && len(held) > 0 {
			if len(held) > 0 {
				patience = transferTimeout
			}
			_ = c.SetReadDeadline(time.Now().Add(patience)) // the read will fail too
		}
		if err := f.draining.Err(); err != nil {
			return nil, err
		} else if _, err := c.in.Peek(len(held) + 1); err != nil {
			return nil, err
		}
	}
}

// parsePlain returns the sizes of the head and the whole of the request that b
// starts, or zeros if it cannot tell yet.
func parsePlain(b []byte, origins originPolicy) (head, size int, _ error) {
	rest, ok := bytes.CutPrefix(b, []byte(plainStart))
	if !ok && !bytes.HasPrefix([]byte(plainStart), b) {
		return 0, 0, errNotPlain
	}
	length, hosts := -1, 0
	for ok {
		var line []byte
		if line, rest, ok = bytes.Cut(rest, []byte("\n")); !ok {
			break
		}
		line, proper := bytes.CutSuffix(line, []byte("\r"))
		if head = len(b) - len(rest); proper && len(line) == 0 && hosts == 1 && length >= 0 && head+length <= plainBytes {
			return head, head + length, nil
		}
		name, value, named := bytes.Cut(line, []byte(": "))
		is := func(want string) bool { return len(name) == len(want) && bytes.EqualFold(name, []byte(want)) }
		switch {
		case !proper || !named || !httpguts.ValidHeaderFieldName(string(name)) || !httpguts.ValidHeaderFieldValue(string(value)):
			return 0, 0, errNotPlain
		case is("Content-Length"):
			n, err := strconv.ParseUint(string(value), 10, 16)
			if proper, length = err == nil && length < 0, int(n); !proper {
				return 0, 0, errNotPlain
			}
		case is("Host"):
			if hosts++; !httpguts.ValidHostHeader(string(value)) || !origins.allowsHost(string(value)) {
				return 0, 0, errNotPlain
			}
		case is("Origin"), is("Transfer-Encoding"), is("Expect"), is("Connection") && !bytes.EqualFold(value, []byte("keep-alive")):
			return 0, 0, errNotPlain
		}
	}
	if len(b) >= plainBytes {
		return 0, 0, errNotPlain
	}
	return 0, 0, nil
}

// plainConn is a connection with what has been read ahead from it.
type plainConn struct {
	caller
	in *bufio.Reader

	date   []byte
	second int64 // of date
}

func (c *plainConn) Read(b []byte) (int, error) { return c.in.Read(b) }

// send writes a reply, which is empty for a notification, as servePost would.
func (c *plainConn) send(reply []byte) error {
	now := time.Now()
	if now.Unix() != c.second {
		c.date, c.second = now.UTC().AppendFormat(c.date[:0], http.TimeFormat), now.Unix()
	}
	if len(reply) > 0 {
		reply = append(reply, '\n')
	}
	buffer := borrow()
	defer giveBack(buffer)
	buffer.Grow(2 * plainBytes)
	out := append(append(buffer.AvailableBuffer(), "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nDate: "...), c.date...)
	out = append(strconv.AppendInt(append(out, "\r\nContent-Length: "...), int64(len(reply)), 10), "\r\n\r\n"...)
	fits := min(len(reply), cap(out)-len(out))
	_ = c.SetWriteDeadline(now.Add(transferTimeout)) // the write will fail too
	_, err := c.Write(append(out, reply[:fits]...))
	if err == nil && fits < len(reply) {
		_, err = c.Write(reply[fits:])
	}
	return err
}
