package p2p

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/libp2p/go-libp2p/core/crypto"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"

	"github.com/tessel-network/tessel/wire"
)

// quicTransport is libp2p's QUIC, set up here because libp2p's own transport
// fixes the windows and hides stream priorities.
type quicTransport struct {
	socket     net.PacketConn
	dialSocket net.PacketConn
	transport  *quic.Transport
	dialer     *quic.Transport
	listener   *quic.Listener
	identity   *libp2ptls.Identity
	config     *quic.Config
	handshakes places
	windows    budget
	memory     *memoryBudget

	carriers sync.Map // from the id of its key to a *carrier

	mu    sync.Mutex
	grown map[*quic.Conn]int64 // what each session has taken from windows
}

// leaveKey finds, in a connection's context, its way out of the gate.
type leaveKey struct{}

func listenQUIC(cfg Config, key crypto.PrivKey, g *gate, memory *memoryBudget) (*quicTransport, error) {
	identity, err := libp2ptls.NewIdentity(key)
	if err != nil {
		return nil, err
	}
	t := &quicTransport{identity: identity, memory: memory, grown: map[*quic.Conn]int64{}}
	if cfg.ListenUDP != nil {
		t.socket, err = cfg.ListenUDP(cfg.Listen)
	} else {
		t.socket, err = listenUDP(net.UDPAddrFromAddrPort(cfg.Listen))
	}
	if err != nil {
		return nil, err
	}
	// With a lasting key, a node that has crashed can end its old connections
	// at their first packet, and peers need not wait for a timeout.
	resetKey := quic.StatelessResetKey(sha256.Sum256(append([]byte("tessel/stateless-reset"), cfg.Key.Seed()...)))
	t.transport = &quic.Transport{
		Conn:                polite(t.socket, t.divert),
		StatelessResetKey:   &resetKey,
		VerifySourceAddress: func(net.Addr) bool { return g.mustVerify(&t.handshakes) },
		ConnContext: func(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
			leave, ok := g.enter(addrPortOf(client.RemoteAddr).Addr(), client.AddrVerified, &t.handshakes)
			if !ok {
				return nil, errors.New("too many handshakes")
			}
			context.AfterFunc(ctx, leave)
			return context.WithValue(ctx, leaveKey{}, leave), nil
		},
	}
	t.config, t.dialer, t.dialSocket = t.newConfig(), t.transport, t.socket
	t.listener, err = t.transport.Listen(t.serverTLS(), t.config)
	if err == nil && cfg.ListenUDP == nil {
		err = t.openDialer(cfg)
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

// openDialer gives dials a port of their own. From the listening port each
// would open a hole in any firewall or NAT, the peer could call back through
// it, and the node would take itself for reachable.
//
// The port is above those that systems hand out and, if it is free, the same
// after a restart, so that the old connections can be reset.
func (t *quicTransport) openDialer(cfg Config) error {
	const first, count = 61_000, 4_500
	id := IDOf(cfg.Key)
	at := &net.UDPAddr{IP: cfg.Listen.Addr().AsSlice(), Port: first + int(binary.BigEndian.Uint32(id[:])%count)}
	socket, err := listenUDP(at)
	if err != nil {
		at.Port = 0
		if socket, err = listenUDP(at); err != nil {
			return err
		}
	}
	t.dialSocket = socket
	t.dialer = &quic.Transport{Conn: polite(socket, t.divert), StatelessResetKey: t.transport.StatelessResetKey}
	// A transport reads its socket, and so sends resets, only once it has been used.
	done, cancel := context.WithCancel(context.Background())
	cancel()
	t.dialer.ReadNonQUICPacket(done, nil)
	return nil
}

func (t *quicTransport) newConfig() *quic.Config {
	return &quic.Config{
		Versions:                       []quic.Version{quic.Version1},
		HandshakeIdleTimeout:           handshakeTimeout / 2, // the whole may take twice this
		MaxIdleTimeout:                 idleTimeout,
		KeepAlivePeriod:                keepAlive,
		MaxIncomingStreams:             maxStreams,
		MaxIncomingUniStreams:          -1,
		InitialStreamReceiveWindow:     initialStreamWindow,
		InitialConnectionReceiveWindow: initialConnectionWindow,
		MaxStreamReceiveWindow:         maxWindow,
		MaxConnectionReceiveWindow:     maxWindow + initialConnectionWindow,
		AllowConnectionWindowIncrease:  t.grow,
		Tracer:                         t.newMeter,
	}
}

func (t *quicTransport) newMeter(_ context.Context, dialled bool, _ quic.ConnectionID) qlogwriter.Trace {
	return &quicMeter{unread: newUnread(t.memory.open(dialled)), unacked: unackedBytes{ends: map[qlog.StreamID]int64{}}}
}

func (t *quicTransport) serverTLS() *tls.Config {
	return &tls.Config{
		SessionTicketsDisabled: true,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			config, _ := t.identity.ConfigForPeer("") // good for one handshake only
			return config, nil
		},
	}
}

func (t *quicTransport) grow(c *quic.Conn, bytes uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, open := t.grown[c]; !open || !t.windows.take(int64(bytes), windowBudget) {
		return false
	}
	t.grown[c] += int64(bytes)
	return true
}

func (t *quicTransport) serve(ctx context.Context, accept func(*session)) {
	for {
		c, err := t.listener.Accept(ctx)
		if err != nil {
			return
		}
		c.Context().Value(leaveKey{}).(func())()
		if s, err := t.session(c); err == nil {
			accept(s)
		}
	}
}

func (t *quicTransport) dial(ctx context.Context, to wire.Address) (*session, error) {
	config, _ := t.identity.ConfigForPeer(LibP2PID(to.ID))
	c, err := t.dialer.Dial(ctx, net.UDPAddrFromAddrPort(to.At), config, t.config)
	if err != nil {
		return nil, err
	}
	return t.session(c)
}

// answered reports whether a dial failed on something that the other end said,
// which TCP would not change.
func answered(err error) bool {
	_, ok := errors.AsType[*quic.TransportError](err)
	return ok
}

func (t *quicTransport) session(c *quic.Conn) (*session, error) {
	meter := c.QlogTrace().(*quicMeter)
	s := &session{muxer: quicMuxer{c, t, meter.unread}, account: meter.account, remote: addrPortOf(c.RemoteAddr()), rtt: c.ConnectionStats().MinRTT}
	key, err := libp2ptls.PubKeyFromCertChain(c.ConnectionState().TLS.PeerCertificates)
	if err == nil {
		s.id, err = idOfKey(key)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.grown[c] = 0
	return s, nil
}

// socketFor is the socket of the connections in one direction.
func (t *quicTransport) socketFor(outbound bool) net.PacketConn {
	if outbound {
		return t.dialSocket
	}
	return t.socket
}

func (t *quicTransport) close() {
	if t == nil {
		return
	}
	for _, transport := range slices.Compact([]*quic.Transport{t.transport, t.dialer}) {
		transport.Close()
		transport.Conn.Close()
	}
}

type quicMuxer struct {
	conn      *quic.Conn
	transport *quicTransport
	unread    *unread
}

func (m quicMuxer) open(ctx context.Context, lane wire.Lane) (Stream, error) {
	s, err := m.conn.OpenStreamSync(ctx)
	if err != nil {
		return nil, err
	}
	s.SetPriority(int8(lane), false)
	return quicStream{s, m.unread}, nil
}

func (m quicMuxer) accept() (Stream, error) {
	s, err := m.conn.AcceptStream(context.Background())
	return quicStream{s, m.unread}, err
}

// headerBytes is what IP and UDP add to a packet.
func headerBytes(remote netip.AddrPort) uint64 {
	if remote.Addr().Is6() {
		return 40 + 8
	}
	return 20 + 8
}

func (m quicMuxer) wireBytes() (in, out uint64) {
	headers := headerBytes(addrPortOf(m.conn.RemoteAddr()))
	s := m.conn.ConnectionStats()
	return s.BytesReceived + headers*s.PacketsReceived, s.BytesSent + headers*s.PacketsSent
}

func (m quicMuxer) close() {
	m.conn.CloseWithError(0, "")
	t := m.transport
	t.mu.Lock()
	defer t.mu.Unlock()
	t.windows.give(t.grown[m.conn])
	delete(t.grown, m.conn)
}

type quicStream struct {
	*quic.Stream
	unread *unread
}

func (s quicStream) Read(b []byte) (int, error) {
	n, err := s.Stream.Read(b)
	s.unread.consumed(int64(s.StreamID()), n)
	return n, err
}

func (s quicStream) CloseWrite() error { return s.Close() }

func (s quicStream) Reset() error {
	s.CancelRead(0)
	s.CancelWrite(0)
	return nil
}

// reachable reports whether a socket bound to from can send to to.
func reachable(from, to netip.Addr) bool { return from.IsUnspecified() || from.Is4() == to.Is4() }
