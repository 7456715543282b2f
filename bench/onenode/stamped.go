package main

import (
	"cmp"
	"encoding/binary"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// stampedConn knows when the kernel received what was last read from it.
type stampedConn struct {
	net.Conn
	raw     syscall.RawConn
	arrived time.Time
}

func dialStamped(address string) (_ *stampedConn, err error) {
	c := new(stampedConn)
	if c.Conn, err = net.Dial("tcp", address); err != nil {
		return nil, err
	}
	if c.raw, err = c.Conn.(*net.TCPConn).SyscallConn(); err != nil {
		return nil, err
	}
	closed := c.raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
	return c, cmp.Or(closed, err)
}

func (c *stampedConn) Read(p []byte) (n int, err error) {
	var control [64]byte
	var controlBytes int
	closed := c.raw.Read(func(fd uintptr) bool {
		n, controlBytes, _, _, err = unix.Recvmsg(int(fd), p, control[:], 0)
		return err != unix.EAGAIN && err != unix.EINTR
	})
	if err := cmp.Or(closed, err); err != nil || n == 0 {
		return 0, cmp.Or(err, io.EOF)
	}
	// The kernel begins to stamp packets a moment after it is first asked to.
	if c.arrived = time.Now(); controlBytes > 0 {
		var stamp unix.Timespec
		_, err = binary.Decode(control[unix.CmsgLen(0):controlBytes], binary.NativeEndian, &stamp)
		c.arrived = time.Unix(stamp.Unix())
	}
	return n, err
}
