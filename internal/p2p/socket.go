package p2p

import (
	"net"
	"runtime"
	"syscall"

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
	if y.packets += packets; y.packets >= yieldPackets {
		y.packets = 0
		runtime.Gosched()
	}
}

// polite wraps a socket, keeping the methods by which quic-go finds its features.
func polite(socket net.PacketConn) net.PacketConn {
	switch s := socket.(type) {
	case *net.UDPConn:
		return &politeUDP{UDPConn: s, batches: ipv4.NewPacketConn(s)}
	case tunable:
		return &politeOther{tunable: s}
	}
	return socket
}

type politeUDP struct {
	*net.UDPConn
	batches *ipv4.PacketConn
	manners
}

func (s *politeUDP) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	n, err := s.batches.ReadBatch(messages, flags)
	s.count(n)
	return n, err
}

type tunable interface {
	net.PacketConn
	syscall.Conn
	SetReadBuffer(int) error
	SetWriteBuffer(int) error
}

type politeOther struct {
	tunable
	manners
}

func (s *politeOther) ReadFrom(b []byte) (int, net.Addr, error) {
	s.count(1)
	return s.tunable.ReadFrom(b)
}
