package main

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Every host listens on near and dials far. The link swaps the two addresses of
// each packet, which leaves its checksums right, and so hands it back.
var (
	near = netip.MustParseAddr("198.18.0.1")
	far  = netip.MustParseAddr("198.18.0.2")
)

const (
	mtu     = 1500
	maxHeld = 1 << 16 // packets: over half a second at a gigabit
)

// link delays and loses packets both ways, and limits one way of two ports'.
type link struct {
	device  *os.File
	hub     atomic.Uint32 // the port behind the bottleneck
	rival   atomic.Uint32 // and that of the TCP flows beside it
	mbit    atomic.Int64
	dropped atomic.Int64 // packets
}

type packet struct {
	due   time.Time
	bytes []byte
}

// openDevice makes a point-to-point interface, whose packets are read from and written to a file.
func openDevice(name string, near, far netip.Addr) (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	control, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(control)
	set := func(fd int, request uint, fill func(*unix.Ifreq)) {
		r, _ := unix.NewIfreq(name)
		fill(r)
		err = errors.Join(err, unix.IoctlIfreq(fd, request, r))
	}
	set(fd, unix.TUNSETIFF, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) })
	set(control, unix.SIOCSIFADDR, func(r *unix.Ifreq) { r.SetInet4Addr(near.AsSlice()) })
	set(control, unix.SIOCSIFDSTADDR, func(r *unix.Ifreq) { r.SetInet4Addr(far.AsSlice()) })
	set(control, unix.SIOCSIFTXQLEN, func(r *unix.Ifreq) { r.SetUint32(1 << 14) })
	device := os.NewFile(uintptr(fd), name)
	for _, name = range []string{name, "lo"} { // a signer reaches its node on loopback
		set(control, unix.SIOCSIFFLAGS, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) })
	}
	return device, err
}

// openLink's goroutines last as long as the process, and its namespace.
func openLink(o options) (*link, error) {
	device, err := openDevice("link0", near, far)
	if err != nil {
		return nil, err
	}
	l := &link{device: device}
	l.mbit.Store(o.Mbit[0])
	go l.carry(o)
	return l, nil
}

func (l *link) carry(o options) {
	down, up := make(chan packet, maxHeld), make(chan packet, maxHeld)
	go l.deliver(down)
	go l.deliver(up)
	chance := rand.New(rand.NewPCG(o.Seed, 0))
	var free time.Time // when the bottleneck is
	for {
		b := make([]byte, mtu)
		n, err := l.device.Read(b)
		if err != nil {
			return
		}
		if b[0] != 0x45 || chance.Float64() < o.LossPercent/100 {
			continue
		}
		*(*[4]byte)(b[12:]), *(*[4]byte)(b[16:]) = far.As4(), near.As4()
		now := time.Now()
		port := b[22:] // the destination's
		if o.Upload {
			port = b[20:]
		}
		switch port := uint32(binary.BigEndian.Uint16(port)); {
		case port != l.hub.Load() && port != l.rival.Load():
			up <- packet{now.Add(o.RTT / 2), b[:n]}
		case free.Sub(now) >= o.Queue:
			l.dropped.Add(1)
		default:
			free = now.Add(max(free.Sub(now), 0) + time.Duration(int64(n)*8*1000/l.mbit.Load()))
			down <- packet{free.Add(o.RTT / 2), b[:n]}
		}
	}
}

func (l *link) deliver(packets chan packet) {
	for p := range packets {
		time.Sleep(time.Until(p.due))
		l.device.Write(p.bytes)
	}
}
