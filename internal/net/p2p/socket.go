package p2p

import (
	"net"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/tessel-network/tessel/internal/net/udp"
)

// This file stands between a UDP socket and quic-go, which gets only the packets that are not our datagrams.

// yieldPackets is well under the 256 packets that quic-go holds for a connection.
//
// quic-go reads on one goroutine, and drops what a connection's own
// goroutine has no room for. When every core is busy, as in catch-up, the reader
// wakes late to a full socket and empties it before any connection has run. The
// senders take that for congestion, and on a long path need minutes to recover.
// So the reader steps aside, and the backlog waits in the socket's larger buffer.
const yieldPackets = 32

// inboxPackets are two ticks of a gigabit.
const inboxPackets = 256

// inbox is a socket as quic-go sees it. It has no deadlines, and its reads fail once end has been called.
type inbox struct {
	net.PacketConn
	packets chan *quicPacket
	closed  chan struct{}
	end     func()
	read    int
}

type quicPacket struct {
	bytes   [udp.PacketBytes]byte
	oob     [udp.OOBBytes]byte
	n, oobn int
	from    net.Addr
}

var quicPackets = sync.Pool{New: func() any { return new(quicPacket) }}

func newInbox(socket net.PacketConn) *inbox {
	closed := make(chan struct{})
	return &inbox{PacketConn: socket, packets: make(chan *quicPacket, inboxPackets), closed: closed, end: sync.OnceFunc(func() { close(closed) })}
}

func (in *inbox) full() bool { return len(in.packets) > inboxPackets-udp.BatchPackets }

// put copies a packet, and waits for room.
func (in *inbox) put(m *ipv4.Message) {
	p := quicPackets.Get().(*quicPacket)
	p.n, p.oobn, p.from = copy(p.bytes[:], m.Buffers[0][:m.N]), copy(p.oob[:], m.OOB[:m.NN]), m.Addr
	select {
	case in.packets <- p:
	case <-in.closed:
	}
}

func (in *inbox) next(b, oob []byte) (n, oobn int, from net.Addr, _ error) {
	if in.read++; in.read%yieldPackets == 0 && len(in.packets) > 0 {
		runtime.Gosched()
	}
	select {
	case p := <-in.packets:
		defer quicPackets.Put(p)
		return copy(b, p.bytes[:p.n]), copy(oob, p.oob[:p.oobn]), p.from, nil
	case <-in.closed:
		return 0, 0, nil, net.ErrClosed
	}
}

func (in *inbox) ReadFrom(b []byte) (int, net.Addr, error) {
	n, _, from, err := in.next(b, nil)
	return n, from, err
}

func (*inbox) SetDeadline(time.Time) error      { return nil }
func (*inbox) SetReadDeadline(time.Time) error  { return nil }
func (*inbox) SetWriteDeadline(time.Time) error { return nil }

// conn adds the socket's methods by which quic-go finds its features.
func (in *inbox) conn() net.PacketConn {
	switch s := in.PacketConn.(type) {
	case udp.Socket:
		return oobInbox{tunableInbox{in, s}, s}
	case tunable:
		return tunableInbox{in, s}
	}
	return in
}

type tunable interface {
	syscall.Conn
	SetReadBuffer(int) error
	SetWriteBuffer(int) error
}

type tunableInbox struct {
	*inbox
	tunable
}

type oobInbox struct {
	tunableInbox
	socket udp.Socket
}

func (in oobInbox) WriteMsgUDP(b, oob []byte, to *net.UDPAddr) (n, oobn int, _ error) {
	return in.socket.WriteMsgUDP(b, oob, to)
}

func (in oobInbox) ReadMsgUDP(b, oob []byte) (n, oobn, flags int, _ *net.UDPAddr, _ error) {
	n, oobn, from, err := in.next(b, oob)
	sender, _ := from.(*net.UDPAddr)
	return n, oobn, 0, sender, err
}

func (in oobInbox) ReadBatch(messages []ipv4.Message, _ int) (_ int, err error) {
	m := &messages[0]
	m.N, m.NN, m.Addr, err = in.next(m.Buffers[0], m.OOB)
	return 1, err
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
