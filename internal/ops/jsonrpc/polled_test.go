package jsonrpc

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// polledListener lets a server run on a fake clock, which stands still for as long as anyone waits in the kernel.
// Its connections are Unix sockets, which have no timers of their own, and pass for TCP from any address.
type polledListener struct {
	backlog chan net.Conn
	closing sync.Once
}

func newPolledListener() *polledListener {
	return &polledListener{backlog: make(chan net.Conn, 1024)}
}

func (l *polledListener) Accept() (net.Conn, error) {
	if c, open := <-l.backlog; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *polledListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func (l *polledListener) Close() error {
	l.closing.Do(func() { close(l.backlog) })
	return nil
}

func (l *polledListener) connectFrom(t *testing.T, host byte) net.Conn {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	l.backlog <- newPolledConn(t, fds[0], &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)})
	c := newPolledConn(t, fds[1], l.Addr())
	t.Cleanup(func() { c.Close() })
	return c
}

// polledConn waits on the clock.
type polledConn struct {
	socketConn
	raw             syscall.RawConn
	remote          net.Addr
	readBy, writeBy atomic.Pointer[time.Time]
}

func newPolledConn(t *testing.T, fd int, remote net.Addr) *polledConn {
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	c, err := net.FileConn(file)
	if err == nil {
		err = c.(*net.UnixConn).SetWriteBuffer(unsentBytes)
	}
	if err != nil {
		t.Fatal(err)
	}
	raw, _ := c.(socketConn).SyscallConn() // it is open
	return &polledConn{socketConn: c.(socketConn), raw: raw, remote: remote}
}

func (c *polledConn) RemoteAddr() net.Addr { return c.remote }

func (c *polledConn) SetReadDeadline(at time.Time) error {
	c.readBy.Store(&at)
	return nil
}

func (c *polledConn) SetWriteDeadline(at time.Time) error {
	c.writeBy.Store(&at)
	return nil
}

func (c *polledConn) Read(b []byte) (int, error) {
	n, err := c.poll(unix.Read, b, &c.readBy)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (c *polledConn) Write(b []byte) (written int, err error) {
	for n := 0; written < len(b) && err == nil; written += n {
		n, err = c.poll(unix.Write, b[written:], &c.writeBy)
	}
	return written, err
}

func (c *polledConn) poll(move func(int, []byte) (int, error), b []byte, deadline *atomic.Pointer[time.Time]) (n int, err error) {
	for ; ; time.Sleep(5 * time.Millisecond) {
		if at := deadline.Load(); at != nil && !at.IsZero() && time.Until(*at) <= 0 {
			return 0, os.ErrDeadlineExceeded
		}
		if closed := c.raw.Control(func(fd uintptr) { n, err = move(int(fd), b) }); closed != nil {
			return 0, closed
		}
		if !wouldBlock(err) {
			return max(n, 0), err
		}
	}
}
