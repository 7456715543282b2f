package main

import (
	"bytes"
	"container/heap"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	headerBytes = 20 + 8
	// queueTime is what a link holds before it drops.
	queueTime = 250 * time.Millisecond
	// shortestDelay is also how long an empty downlink can sleep unwatched.
	shortestDelay = 10 * time.Millisecond
)

// links delay and pace the packets of all nodes from the neighbours' side, so
// that the watched node has plain sockets and none of this in its CPU time.
type links struct {
	watched netip.Addr
	of      map[netip.Addr]*link // never changed
}

// link is one node's.
type link struct {
	mbit    int          // each way
	in, out atomic.Int64 // bytes

	mu       sync.Mutex
	coming   packets
	up, down time.Time // when each way is next free
}

type packet struct {
	at       time.Time // of reaching the downlink
	data     []byte
	from, to net.Addr
	sender   net.PacketConn // unless that is the watched node
}

type packets []packet

func (q packets) Len() int           { return len(q) }
func (q packets) Less(i, j int) bool { return q[i].at.Before(q[j].at) }
func (q packets) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *packets) Push(x any)        { *q = append(*q, x.(packet)) }
func (q *packets) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// pass takes a packet through one way of a link, unless its queue is full.
func (p *packet) pass(free *time.Time, mbit int, bytes *atomic.Int64) bool {
	wait, size := max(0, free.Sub(p.at)), len(p.data)+headerBytes
	if wait > queueTime {
		return false
	}
	p.at = p.at.Add(wait + time.Duration(8*size)*time.Microsecond/time.Duration(mbit))
	*free = p.at
	bytes.Add(int64(size))
	return true
}

func addrOf(a net.Addr) netip.Addr { return a.(*net.UDPAddr).AddrPort().Addr().Unmap() }

// send delays by 10 to 70 ms, according to how far apart two nodes are on a ring.
func (l *links) send(p packet) {
	a, b := addrOf(p.from), addrOf(p.to)
	from, to, apart := l.of[a], l.of[b], (a.As4()[1]-b.As4()[1])*37
	if from == nil || to == nil {
		return
	}
	from.mu.Lock()
	p.at = time.Now()
	passed := p.pass(&from.up, from.mbit, &from.out)
	from.mu.Unlock()
	p.at = p.at.Add(shortestDelay + time.Duration(min(apart, -apart))*60*time.Millisecond/128)
	if passed {
		to.mu.Lock()
		heap.Push(&to.coming, p)
		to.mu.Unlock()
	}
}

// next waits for a packet, and returns false if none came for a while.
func (l *link) next(sleep func(time.Duration)) (p packet, ok bool) {
	l.mu.Lock()
	wait := shortestDelay
	if len(l.coming) > 0 {
		wait = min(wait, time.Until(l.coming[0].at))
	}
	if wait <= 0 {
		p = heap.Pop(&l.coming).(packet)
		ok = p.pass(&l.down, l.mbit, &l.in)
		wait = time.Until(p.at)
	}
	l.mu.Unlock()
	if ok || p.data == nil {
		sleep(wait)
	}
	return p, ok
}

// feedWatched hands the watched node its packets one by one, as a wire would and
// loopback does not, until the process ends. It spins, since a timer is late by
// many packets, unless bursts will do.
func (l *links) feedWatched(bursts bool) {
	wait := func(d time.Duration) {
		for end := time.Now().Add(d); time.Now().Before(end); {
		}
	}
	if bursts {
		wait = time.Sleep
	}
	for {
		if p, ok := l.of[l.watched].next(wait); ok {
			_, _ = p.sender.WriteTo(p.data, p.to) // as good as lost
		}
	}
}

// socket is a neighbour's. Packets between neighbours never reach the kernel.
type socket struct {
	net.PacketConn
	links *links
	ended atomic.Bool
}

func (l *links) listen(at netip.AddrPort) (net.PacketConn, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
	if err != nil {
		return nil, err
	}
	s := &socket{PacketConn: conn, links: l}
	go func() {
		defer s.ended.Store(true)
		for b := make([]byte, 1500); ; {
			n, from, err := conn.ReadFrom(b)
			if err != nil {
				return
			}
			l.send(packet{data: bytes.Clone(b[:n]), from: from, to: conn.LocalAddr()})
		}
	}()
	return s, conn.SetReadBuffer(4 << 20)
}

func (s *socket) ReadFrom(b []byte) (int, net.Addr, error) {
	for own := s.links.of[addrOf(s.LocalAddr())]; !s.ended.Load(); {
		// Whole milliseconds spare the neighbours a wake-up for each packet.
		if p, ok := own.next(func(d time.Duration) { time.Sleep(d.Round(time.Millisecond)) }); ok {
			return copy(b, p.data), p.from, nil
		} else if p.data == nil {
			time.Sleep(time.Millisecond / 2)
		}
	}
	return 0, nil, net.ErrClosed
}

func (s *socket) WriteTo(b []byte, to net.Addr) (int, error) {
	s.links.send(packet{data: bytes.Clone(b), from: s.LocalAddr(), to: to, sender: s.PacketConn})
	return len(b), nil
}

// With these QUIC takes the socket for a real one, and finds the path's MTU.
func (s *socket) SetReadBuffer(int) error  { return nil }
func (s *socket) SetWriteBuffer(int) error { return nil }
func (s *socket) SyscallConn() (syscall.RawConn, error) {
	return s.PacketConn.(*net.UDPConn).SyscallConn()
}
