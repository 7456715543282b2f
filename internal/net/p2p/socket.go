package p2p

import (
	"net"
	"runtime"
	"slices"
	"syscall"

	"github.com/quic-go/quic-go"
	"golang.org/x/net/ipv4"
)

// yieldPackets is well under the 256 packets that quic-go holds for a connection.
//
// It reads the socket on one goroutine, and drops what a connection's own
// goroutine has no room for. When every core is busy, as in catch-up, the reader
// wakes late to a full socket and empties it before any connection has run. The
// senders take that for congestion, and on a long path need minutes to recover.
// So the reader steps aside, and the backlog waits in the socket's larger buffer.
const yieldPackets = 32

type manners struct{ packets int }

func (y *manners) count(packets int) {
	y.packets += packets
	if y.packets >= yieldPackets {
		y.packets = 0
		runtime.Gosched()
	}
}

// polite wraps a socket, keeping the methods by which quic-go finds its features.
// Packets that divert takes are not passed on.
func polite(socket net.PacketConn, divert func([]byte) bool) net.PacketConn {
	switch s := socket.(type) {
	case udpSocket:
		return &politeUDP{s, politePlain{PacketConn: s, divert: divert}}
	case tunable:
		return &politeOther{s, politePlain{PacketConn: socket, divert: divert}}
	}
	return &politePlain{PacketConn: socket, divert: divert}
}

type politePlain struct {
	net.PacketConn
	divert func([]byte) bool
	manners
}

func (s *politePlain) ReadFrom(b []byte) (int, net.Addr, error) {
	for {
		s.count(1)
		if n, from, err := s.PacketConn.ReadFrom(b); err != nil || !s.divert(b[:n]) {
			return n, from, err
		}
	}
}

// udpSocket is a real one, with all that quic-go can make use of.
type udpSocket interface {
	quic.OOBCapablePacketConn
	tunable
	ReadBatch([]ipv4.Message, int) (int, error)
}

func listenUDP(at *net.UDPAddr) (udpSocket, error) {
	c, err := net.ListenUDP("udp", at)
	if err != nil {
		return nil, err
	}
	return adoptUDP(c)
}

type politeUDP struct {
	udpSocket
	plain politePlain
}

func (s *politeUDP) ReadFrom(b []byte) (int, net.Addr, error) { return s.plain.ReadFrom(b) }

func (s *politeUDP) ReadBatch(messages []ipv4.Message, flags int) (kept int, err error) {
	for n := 0; kept == 0 && err == nil; s.plain.count(n) {
		n, err = s.udpSocket.ReadBatch(messages, flags)
		for _, m := range messages[:max(n, 0)] {
			if !s.plain.divert(m.Buffers[0][:m.N]) {
				to := &messages[kept] // whose buffers quic-go knows by their place
				to.N, to.NN = copy(to.Buffers[0], m.Buffers[0][:m.N]), copy(to.OOB, m.OOB[:m.NN])
				to.Addr, to.Flags = m.Addr, m.Flags
				kept++
			}
		}
	}
	return kept, err
}

type tunable interface {
	syscall.Conn
	SetReadBuffer(int) error
	SetWriteBuffer(int) error
}

type politeOther struct {
	tunable
	politePlain
}

// eagerSocket sends a run of equal datagrams without ever waiting. It reports
// false if it had room for none of them; any other failure is a loss.
type eagerSocket interface {
	offer(datagrams []byte, each int, to *net.UDPAddr) bool
}

// send is eagerSocket.offer for any socket.
func (p *udpPort) send(datagrams []byte, each int, to *net.UDPAddr) bool {
	if eager, ok := p.socket.(eagerSocket); ok {
		return eager.offer(datagrams, each, to)
	}
	for one := range slices.Chunk(datagrams, each) {
		p.socket.WriteTo(one, to) // a failure is one more loss
	}
	return true
}
