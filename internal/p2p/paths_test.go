package p2p

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// delayed runs each function a fixed time after it was given, in order.
type delayed chan struct {
	due time.Time
	f   func()
}

func (d delayed) run() {
	for item := range d {
		time.Sleep(time.Until(item.due))
		item.f()
	}
}

func (d delayed) after(delay time.Duration, f func()) {
	d <- struct {
		due time.Time
		f   func()
	}{time.Now().Add(delay), f}
}

// lossySocket delays what it sends, and loses every fiftieth packet.
type lossySocket struct {
	net.PacketConn
	line delayed
	sent atomic.Int64
}

func (s *lossySocket) WriteTo(b []byte, to net.Addr) (int, error) {
	if packet := bytes.Clone(b); s.sent.Add(1)%50 != 0 {
		s.line.after(30*time.Millisecond, func() { s.PacketConn.WriteTo(packet, to) })
	}
	return len(b), nil
}

func startLossy(t *testing.T, bbr bool) *host {
	line := make(delayed, 1<<16)
	go line.run()
	t.Cleanup(func() { close(line) })
	h := start(t, Config{ListenUDP: func(at netip.AddrPort) (net.PacketConn, error) {
		c, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
		return &lossySocket{PacketConn: c, line: line}, err
	}})
	h.Call(func() { h.tcp.bbr = bbr })
	return h
}

// pour sends count notes down the bulk lane, and checks that they arrive in order.
func pour(from, to *host, p *machine.Peer, count, size int) {
	sent, got, data := 0, 0, make([]byte, size)
	to.Call(func() {
		to.received = func(_ *machine.Peer, m *note) {
			if got++; int(m.Number) != got {
				to.t.Errorf("note %d came in place of %d", m.Number, got)
			}
		}
	})
	var refill func()
	refill = func() {
		for ; sent < count && from.Queued(p, wire.Bulk) < 8<<20; sent++ {
			from.Send(p, &note{lane: wire.Bulk, Number: uint64(sent + 1), Data: data})
		}
		from.After(2*time.Millisecond, refill)
	}
	from.Call(refill)
	to.await("all that was poured", func() bool { return got == count })
}

// QUIC alone would need two minutes.
func TestOnALossyPathTheBulkLaneMovesToTCPAndKeepsItsOrder(t *testing.T) {
	for _, senderDials := range []bool{true, false} {
		sender, receiver := startLossy(t, true), startLossy(t, false)
		var p *machine.Peer
		if senderDials {
			p, _ = connect(sender, receiver)
		} else {
			_, p = connect(receiver, sender)
		}
		pour(sender, receiver, p, 400, 64<<10)
		if in := receiver.Traffic().WireIn; in < 400*64<<10 || p.TCP {
			t.Errorf("%d bytes were counted, from %+v", in, p)
		}
		sender.Call(func() { sender.conns[p].detour.Load().Close() })
		receiver.await("a broken detour to end the connection", func() bool { return receiver.left == 1 })
	}
}

func TestADetourFromAStrangerIsClosed(t *testing.T) {
	victim := start(t, Config{})
	d, err := start(t, Config{}).tcp.dialDetour(t.Context(), victim.Self())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if _, err := d.Read(make([]byte, 1)); err == nil {
		t.Fatal("it was sent something")
	}
}

// longPath forwards one TCP connection, with a delay each way.
func longPath(t *testing.T, to netip.AddrPort) netip.AddrPort {
	listener, err := net.Listen("tcp", to.Addr().String()+":0")
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	forward := func(from, to net.Conn) {
		line := make(delayed, 1<<12)
		running.Go(line.run)
		defer close(line)
		for n, err := 0, error(nil); err == nil; {
			b := make([]byte, 64<<10)
			n, err = from.Read(b)
			b = b[:n]
			line.after(100*time.Millisecond, func() { to.Write(b) })
		}
		to.Close()
	}
	running.Go(func() {
		defer listener.Close()
		near, _ := listener.Accept()
		far, _ := net.Dial("tcp", to.String())
		running.Go(func() { forward(far, near) })
		forward(near, far)
	})
	t.Cleanup(running.Wait)
	return addrPortOf(listener.Addr())
}

func TestATCPStreamKeepsFlowingWhenItsWindowHasGrown(t *testing.T) {
	receiver := start(t, Config{NoUDP: true})
	via := longPath(t, receiver.Self().At)
	sender := start(t, Config{NoUDP: true})
	p, err := sender.dial(wire.Address{ID: receiver.Self().ID, At: via})
	if err != nil {
		t.Fatal(err)
	}
	pour(sender, receiver, p, 80, maxNoteBytes)
}
