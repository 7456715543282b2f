package main

import (
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// startRivals starts TCP flows across the bottleneck, which last as long as the process.
func startRivals(o options, l *link, received *atomic.Int64) error {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(near, 0)))
	if err != nil {
		return err
	}
	port := listener.Addr().(*net.TCPAddr).AddrPort().Port()
	l.rival.Store(uint32(port))
	for _, control := range o.Rivals {
		from, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(netip.AddrPortFrom(far, port)))
		if err != nil {
			return err
		}
		to, err := listener.AcceptTCP()
		if err != nil {
			return err
		}
		if o.Upload {
			from, to = to, from
		}
		if err := setCongestion(from, control); err != nil {
			return fmt.Errorf("congestion control %q: %w", control, err)
		}
		go repeat(from.Write, new(atomic.Int64))
		go repeat(to.Read, received)
	}
	return nil
}

func setCongestion(c *net.TCPConn, control string) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	failed := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, control)
	})
	if failed != nil {
		return failed
	}
	return err
}

func repeat(move func([]byte) (int, error), moved *atomic.Int64) {
	buffer := make([]byte, 64<<10)
	for {
		n, err := move(buffer)
		if err != nil {
			return
		}
		moved.Add(int64(n))
	}
}
