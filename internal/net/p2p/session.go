package p2p

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	ma "github.com/multiformats/go-multiaddr"
	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// session is an authenticated connection of either transport. It lies between the
// transport and the host, so that all streams are accounted for, the host's own too.
type session struct {
	libp2ptransport.CapableConn
	*unread
	id     wire.PeerID
	remote netip.AddrPort
	rtt    time.Duration        // of the handshake; zero if unknown
	opens  *tokenbucket.Limiter // how fast the peer may open streams

	quic  *quic.Conn // nil over TCP
	port  *udpPort
	yamux *yamuxMeter // nil over QUIC

	dial      *dial  // nil if the peer dialled
	leaveGate func() // nil if this node dialled

	circuit circuitState

	hosted    network.Conn // the same connection, as the host has it
	adopted   atomic.Pointer[conn]
	forgotten atomic.Bool // the machine has been told that it has gone
}

// Stream is one stream of a connection.
type Stream interface {
	io.ReadWriter
	CloseWrite() error
	Reset() error
	SetDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// newSession closes c if it fails. The dial is nil if c is inbound.
func (n *Network) newSession(c libp2ptransport.CapableConn, d *dial) (*session, error) {
	id, err := idOfKey(c.RemotePublicKey())
	if err != nil {
		c.Close()
		return nil, err
	}
	s := &session{CapableConn: c, id: id, dial: d, opens: tokenbucket.NewLimiter(streamsPerSecond, maxStreams)}
	if c.As(&s.quic) {
		n.quic.describe(s)
	} else {
		describeTCP(s)
	}
	return s, nil
}

func sessionOf(c network.Conn) (s *session) {
	c.As(&s)
	return s
}

// As lets sessionOf reach through the host's connection.
func (s *session) As(target any) bool {
	if found, ok := target.(**session); ok {
		*found = s
		return true
	}
	return s.CapableConn.As(target)
}

// LocalMultiaddr has the family of the connection. libp2p takes every QUIC connection to be
// at lentAddress, and AutoNAT rejects a dial-back that seems to have come to the other family.
func (s *session) LocalMultiaddr() ma.Multiaddr {
	if s.quic != nil && s.remote.Addr().Is6() {
		return quicMultiaddr(netip.AddrPortFrom(netip.IPv6Unspecified(), lentAddress.Port()))
	}
	return s.CapableConn.LocalMultiaddr()
}

// priorityKey finds the priority of a new stream in its context.
type priorityKey struct{}

var errNoQuestions = errors.New("this node does not ask peers to identify themselves")

// OpenStream refuses the streams of identify. The hello
// says all that the node needs, and the host would keep whatever a stranger answered.
func (s *session) OpenStream(ctx context.Context) (network.MuxedStream, error) {
	priority, ours := ctx.Value(priorityKey{}).(wire.Stream)
	// Defence: it keeps nothing that a peer says about itself (CVE-2023-40583).
	if !ours && !fromService(ctx) {
		return nil, errNoQuestions
	}
	opened, err := s.CapableConn.OpenStream(ctx)
	if err != nil || s.quic == nil {
		return opened, err
	}
	opened.(quicStreamControls).SetPriority(int8(priority), false)
	if ours && priority == wire.Bulk {
		s.quicMeter().sendsAnswersIn(opened.(quicStreamControls).StreamID())
	}
	return quicStream{opened, s.unread}, nil
}

func (s *session) AcceptStream() (network.MuxedStream, error) {
	if err := s.opens.Wait(s.account.ended, 1); err != nil {
		return nil, err
	}
	accepted, err := s.CapableConn.AcceptStream()
	if err != nil {
		s.account.close(err)
		return nil, err
	}
	if s.quic != nil {
		accepted = quicStream{accepted, s.unread}
	}
	return accepted, nil
}

func (s *session) close() { s.hosted.Close() }

// wireBytes counts what has crossed the network, as near to the IP layer as the
// transport can tell.
func (s *session) wireBytes() (in, out uint64) {
	if s.quic == nil {
		return s.yamux.in.Load(), s.yamux.out.Load()
	}
	headers, stats := headerBytes(s.remote), s.quic.ConnectionStats()
	return stats.BytesReceived + headers*stats.PacketsReceived, stats.BytesSent + headers*stats.PacketsSent
}

// sessionTransport is one of libp2p's transports, whose connections it makes sessions.
type sessionTransport struct {
	libp2ptransport.Transport
	network *Network
	dials   *dials // those that it may make
}

var errUnasked = errors.New("the node has not asked for this dial")

// Dial is the only way out of the host. It makes no dial but those that Network.mayDial
// has passed, whatever a service of the host may want.
func (t sessionTransport) Dial(ctx context.Context, to ma.Multiaddr, id peer.ID) (libp2ptransport.CapableConn, error) {
	d := t.dials.find(id)
	// The end of a punch that is dialled only sends packets, and WriteTo checks where to.
	punching, dials, _ := network.GetSimultaneousConnect(ctx)
	if punching && !dials && isQUIC(to) {
		d = nil
	} else if d == nil || endpointOf(to) != d.to.At {
		// Defence: the libp2p host dials nothing that the node has not asked for.
		return nil, errUnasked
	}
	c, err := t.Transport.Dial(context.WithValue(ctx, dialKey{}, d), to, id)
	if err != nil {
		return nil, err
	}
	s, err := t.network.newSession(c, d)
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (t sessionTransport) Listen(at ma.Multiaddr) (libp2ptransport.Listener, error) {
	if !isQUIC(at) {
		listener, err := t.Transport.Listen(at)
		if err != nil {
			return nil, err
		}
		return &sessionListener{listener, t.network, listener.Multiaddr()}, nil
	}
	listener, err := t.Transport.Listen(quicMultiaddr(lentAddress))
	return &sessionListener{listener, t.network, at}, err
}

type sessionListener struct {
	libp2ptransport.Listener
	network *Network
	at      ma.Multiaddr
}

func (l *sessionListener) Multiaddr() ma.Multiaddr { return l.at }

// Accept waits for the start. Network.connected must not, since the host calls it
// with a lock that its services need in order to start.
func (l *sessionListener) Accept() (libp2ptransport.CapableConn, error) {
	select {
	case <-l.network.started:
	case <-l.network.ctx.Done():
	}
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if s, err := l.network.newSession(c, nil); err == nil {
			return s, nil
		}
	}
}
