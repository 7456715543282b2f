package p2p

import (
	"net"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/net/ipv4"

	"github.com/tessel-network/tessel/internal/net/udp"
)

// yieldPackets is well under the 256 packets that quic-go holds for a connection.
//
// quic-go reads the socket on one goroutine, and drops what a connection's own
// goroutine has no room for. When every core is busy, as in catch-up, the reader
// wakes late to a full socket and empties it before any connection has run. The
// senders take that for congestion, and on a long path need minutes to recover.
// So the reader steps aside, and the backlog waits in the socket's larger buffer.
const yieldPackets = 32

// yieldDatagrams is higher, since the reader handles those itself and stepping aside wakes a thread.
const yieldDatagrams = 256

type yielder struct{ packets, datagrams int }

func (y *yielder) count(packets, datagrams int) {
	y.packets += packets
	y.datagrams += datagrams
	if y.packets >= yieldPackets || y.datagrams >= yieldDatagrams {
		*y = yielder{}
		runtime.Gosched()
	}
}

// yielding wraps a socket, keeping the methods by which quic-go finds its features.
// Packets that divert takes are not passed on.
func yielding(socket net.PacketConn, divert func([]byte) bool) net.PacketConn {
	switch s := socket.(type) {
	case udp.Socket:
		return &yieldingUDP{s, yieldingPlain{PacketConn: s, divert: divert}}
	case tunable:
		return &yieldingOther{s, yieldingPlain{PacketConn: socket, divert: divert}}
	}
	return &yieldingPlain{PacketConn: socket, divert: divert}
}

type yieldingPlain struct {
	net.PacketConn
	divert func([]byte) bool
	yielder
}

func (s *yieldingPlain) ReadFrom(b []byte) (int, net.Addr, error) {
	for {
		if n, from, err := s.PacketConn.ReadFrom(b); err != nil || !s.divert(b[:n]) {
			s.count(1, 0)
			return n, from, err
		}
		s.count(0, 1)
	}
}

type yieldingUDP struct {
	udp.Socket
	plain yieldingPlain
}

func (s *yieldingUDP) ReadFrom(b []byte) (int, net.Addr, error) { return s.plain.ReadFrom(b) }

func (s *yieldingUDP) ReadBatch(messages []ipv4.Message, flags int) (kept int, err error) {
	for kept == 0 && err == nil {
		var n int
		n, err = s.Socket.ReadBatch(messages, flags)
		for _, m := range messages[:max(n, 0)] {
			if !s.plain.divert(m.Buffers[0][:m.N]) {
				// quic-go finds its buffers by index, so the bytes must move and not the slices.
				to := &messages[kept]
				to.N = copy(to.Buffers[0], m.Buffers[0][:m.N])
				to.NN = copy(to.OOB, m.OOB[:m.NN])
				to.Addr, to.Flags = m.Addr, m.Flags
				kept++
			}
		}
		s.plain.count(kept, n-kept)
	}
	return kept, err
}

type tunable interface {
	syscall.Conn
	SetReadBuffer(int) error
	SetWriteBuffer(int) error
}

type yieldingOther struct {
	tunable
	yieldingPlain
}

// nonblockingSocket is an emulated one that can be full.
type nonblockingSocket interface {
	Offer(datagrams []byte, each int, to *net.UDPAddr) bool
}

// send is udp.Socket.OfferFrom for any socket.
func (p *udpPort) send(from udp.Source, datagrams []byte, each int, to *net.UDPAddr) bool {
	switch s := p.socket.(type) {
	case udp.Socket:
		return s.OfferFrom(from, datagrams, each, to)
	case nonblockingSocket:
		return s.Offer(datagrams, each, to)
	}
	for one := range slices.Chunk(datagrams, each) {
		p.socket.WriteTo(one, to) // a failure is one more loss
	}
	return true
}

// SendRefusals is the packets of its connections that this machine has refused to send. It needs no turn.
func (n *Network) SendRefusals() (all udp.Refusals) {
	if n.quic == nil {
		return all
	}
	for _, port := range n.quic.all() {
		if s, ok := port.socket.(udp.Socket); ok {
			r := s.Refusals()
			if all.Count += r.Count; r.Count > 0 && (all.Last == nil || r.Ago < all.Ago) {
				all.Last, all.Ago = r.Last, r.Ago
			}
		}
	}
	return all
}
