package p2p

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/tessel-network/tessel/internal/net/udp"
	"github.com/tessel-network/tessel/internal/util/alarm"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// polledSocket is one of two real sockets that talk only to each other. Its reader waits
// on the clock and not in the kernel, so a fake clock can advance, but never past a packet.
type polledSocket struct {
	udp.Socket
	other    *polledSocket
	underWay atomic.Int64 // bytes that the other has sent, and this one has not read
}

func (s *polledSocket) WriteMsgUDP(b, oob []byte, to *net.UDPAddr) (n, oobn int, err error) {
	if n, oobn, err = s.Socket.WriteMsgUDP(b, oob, to); err == nil {
		s.other.underWay.Add(int64(n))
	}
	return n, oobn, err
}

func (s *polledSocket) ReadBatch(messages []ipv4.Message, _ int) (n int, err error) {
	for n == 0 && err == nil {
		if s.underWay.Load() <= 0 {
			time.Sleep(alarm.Tick)
		}
		n, err = s.Poll(messages)
	}
	for _, m := range messages[:max(n, 0)] {
		s.underWay.Add(-int64(m.N))
	}
	return n, err
}

// start makes a host on the socket. Its timers too are polled, as their alarm is the kernel's.
func (s *polledSocket) start(t *testing.T) *host {
	h := start(t, Config{NoTCP: true, NoDatagrams: true, ListenUDP: func(at netip.AddrPort) (_ net.PacketConn, err error) {
		s.Socket, err = udp.Listen(net.UDPAddrFromAddrPort(at))
		return s, err
	}})
	h.clock.reader.Close()
	h.spawn(func() {
		for h.Call(h.clock.fire) {
			time.Sleep(alarm.Tick)
		}
	})
	return h
}

// The simulator charges a handshake about this much (signalBytes in lab/simnet).
// On the real clock, QUIC repeats packets whenever its peer needs 3 ms for its keys (B1800).
func TestAConnectionCostsFewBytes(t *testing.T) {
	const listenerBytes, diallerBytes, exchanges, exchangeBytes = 2900, 5300, 20, 130
	testmark.OnFakeClock(t, func(t *testing.T) {
		time.Sleep(-alarm.Now()) // the fake clock begins years before the process did
		var one, another polledSocket
		one.other, another.other = &another, &one
		a, b := one.start(t), another.start(t)
		toB, toA := connect(a, b)
		// Probes of the path's MTU would go with traffic, some round trips apart.
		for i := range exchanges {
			a.Call(func() { a.Send(toB, &note{stream: wire.Control}) })
			b.await("a note", func() bool { return len(b.notes) > i })
			b.Call(func() { b.Send(toA, &note{stream: wire.Control}) })
			a.await("its answer", func() bool { return len(a.notes) > i })
		}
		listener, dialler := b.Traffic().WireOut, a.Traffic().WireOut
		t.Logf("the listener sent %d bytes, and the dialler %d", listener, dialler)
		if listener > listenerBytes+exchanges*exchangeBytes || dialler > diallerBytes+exchanges*exchangeBytes {
			t.Error("that is more than the simulator charges")
		}
	})
}
