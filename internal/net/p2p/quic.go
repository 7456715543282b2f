package p2p

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"math/big"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"

	"github.com/tessel-network/tessel/internal/net/udp"
)

// quicPorts is what libp2p's QUIC transport is lent in place of sockets of its own.
// That is how its connections get the gate, our windows and a meter, and how
// datagrams are taken off below it.
type quicPorts struct {
	// Dials have a port of their own. From the listening port each would open a hole
	// in any firewall or NAT, the peer could call back through it, and the node would
	// take itself for reachable. The two are the same if Config.ListenUDP is set.
	listening, dialling *udpPort

	gate       *gate
	handshakes places
	memory     *memoryBudget
	partners   partners
	carriers   sync.Map       // from the id of its key to a *carrier
	reading    sync.WaitGroup // the socket of Config.ListenUDP
}

// udpPort is a socket, and the QUIC connections on it.
type udpPort struct {
	socket    net.PacketConn
	inbox     *inbox
	transport *quic.Transport
}

// lentAddress is where libp2p takes the ports to be. It borrows only wildcard sockets.
var lentAddress = netip.AddrPortFrom(netip.IPv4Unspecified(), 1)

type wildcardSocket struct{ net.PacketConn }

func (wildcardSocket) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(lentAddress) }

func (n *Network) listenQUIC(connections *swarm.Swarm, key crypto.PrivKey) error {
	q := &quicPorts{gate: n.gate, memory: n.memory}
	n.quic = q
	n.onClose(q)
	if err := q.open(n.cfg, n.clock.reader); err != nil {
		return err
	}
	n.self.At = netip.AddrPortFrom(n.self.At.Addr(), addrPortOf(q.listening.socket.LocalAddr()).Port())
	t, err := n.newQUICTransport(key, connections.ResourceManager())
	if err != nil {
		return err
	}
	if err := n.addTransport(connections, t); err != nil {
		return err
	}
	return connections.AddListenAddr(quicMultiaddr(n.self.At))
}

// newQUICTransport makes libp2p's transport, on the node's ports.
func (n *Network) newQUICTransport(key crypto.PrivKey, resources network.ResourceManager) (libp2ptransport.Transport, error) {
	manager, err := quicreuse.NewConnManager(quic.StatelessResetKey{}, quic.TokenGeneratorKey{}) // for sockets of its own
	if err != nil {
		return nil, err
	}
	n.onClose(manager)
	for _, family := range []string{"udp4", "udp6"} {
		if _, err := manager.LendTransport(family, n.quic, wildcardSocket{}); err != nil {
			return nil, err
		}
		// The manager drops a lent transport that has had no user for ten seconds. This user never leaves.
		if _, err := manager.TransportForDial(family, nil); err != nil {
			return nil, err
		}
	}
	return libp2pquic.NewTransport(key, manager, nil, nil, resources, libp2pquic.WithTLSIdentityOption(libp2ptls.WithCertTemplate(timelessCertificate())))
}

// timelessCertificate is valid by any clock. libp2p's own begins an hour before the start, and peers
// check that by their clocks. The dates guard nothing, as the handshake proves the key.
func timelessCertificate() *x509.Certificate {
	return &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{SerialNumber: "1"},
		NotBefore:    time.Date(1950, 1, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's "no expiry"
	}
}

func (q *quicPorts) open(cfg Config, reader *udp.Reader) error {
	anyone := func(netip.Addr) bool { return true }
	if cfg.ListenUDP != nil {
		socket, err := cfg.ListenUDP(cfg.Listen)
		if err == nil {
			q.listening = q.newPort(socket, resetKey(cfg, "listening"), anyone)
			q.dialling = q.listening
			q.reading.Go(func() { udp.ReadAlone(socket, q.sorter(q.listening)) })
		}
		return err
	}
	socket, err := udp.Listen(net.UDPAddrFromAddrPort(cfg.Listen))
	if err != nil {
		return err
	}
	q.listening = q.newPort(socket, resetKey(cfg, "listening"), anyone)
	reader.Add(socket, q.sorter(q.listening), q.listening.inbox.full)
	socket, err = openDialSocket(cfg)
	if err != nil {
		return err
	}
	q.dialling = q.newPort(socket, resetKey(cfg, "dialling"), q.partners.expectsSource)
	reader.Add(socket, q.sorter(q.dialling), q.dialling.inbox.full)
	return nil
}

// resetKey lasts, so that a node that has crashed can end its old connections at their first
// packet, and peers need not wait for a timeout. Each port has its own, or it would answer a
// packet of the other's connection with the token that ends it (RFC 9000, section 21.11).
func resetKey(cfg Config, port string) *quic.StatelessResetKey {
	key := quic.StatelessResetKey(sha256.Sum256(append([]byte("tessel/stateless-reset/"+port), cfg.Key.Seed()...)))
	return &key
}

// openDialSocket takes a port above those that systems hand out. If it is free it is
// the same after a restart, so that the old connections can be reset.
func openDialSocket(cfg Config) (udp.Socket, error) {
	const first, count = 61_000, 4_500
	id := IDOf(cfg.Key)
	at := &net.UDPAddr{IP: cfg.Listen.Addr().AsSlice(), Port: first + int(binary.BigEndian.Uint32(id[:])%count)}
	if socket, err := udp.Listen(at); err == nil {
		return socket, nil
	}
	at.Port = 0
	return udp.Listen(at)
}

// leaveKey finds, in a connection's context, the function that frees its place at the gate.
type leaveKey struct{}

func (q *quicPorts) newPort(socket net.PacketConn, resetKey *quic.StatelessResetKey, welcome func(netip.Addr) bool) *udpPort {
	inbox := newInbox(socket)
	return &udpPort{socket, inbox, &quic.Transport{
		Conn:                inbox.conn(),
		StatelessResetKey:   resetKey,
		VerifySourceAddress: func(net.Addr) bool { return q.gate.mustVerify(&q.handshakes) },
		ConnContext: func(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
			from := addrPortOf(client.RemoteAddr).Addr()
			if !welcome(from) {
				return nil, errUnexpected
			}
			leave, ok := q.gate.enter(from, client.AddrVerified, &q.handshakes)
			if !ok {
				return nil, errors.New("too many handshakes")
			}
			context.AfterFunc(ctx, leave)
			return context.WithValue(ctx, leaveKey{}, leave), nil
		},
	}}
}

// all returns each port that is open, once.
func (q *quicPorts) all() (ports []*udpPort) {
	if q.listening != nil {
		ports = append(ports, q.listening)
	}
	if q.dialling != nil && q.dialling != q.listening {
		ports = append(ports, q.dialling)
	}
	return ports
}

// configure keeps only one of libp2p's settings, by which the resource manager
// decides whether a window may grow.
func (q *quicPorts) configure(theirs *quic.Config) *quic.Config {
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
		AllowConnectionWindowIncrease:  theirs.AllowConnectionWindowIncrease,
		Tracer:                         q.newMeter,
		// Its probes would be most of what a connection costs to open. The bulk of the
		// traffic is in datagrams, which find their own size.
		DisablePathMTUDiscovery: true,
		InitialPacketSize:       quicPacketBytes,
	}
}

func (q *quicPorts) newMeter(_ context.Context, dialled bool, _ quic.ConnectionID) qlogwriter.Trace {
	return &quicMeter{
		unread:         newUnread(q.memory.open(dialled)),
		unacked:        unackedBytes{ends: map[qlog.StreamID]int64{}},
		unackedAnswers: unackedBytes{ends: map[qlog.StreamID]int64{}},
	}
}

// describe completes a session whose connection is of QUIC.
func (q *quicPorts) describe(s *session) {
	s.unread = s.quicMeter().unread
	s.remote, s.rtt = addrPortOf(s.quic.RemoteAddr()), s.quic.ConnectionStats().MinRTT
	s.leaveGate, _ = s.quic.Context().Value(leaveKey{}).(func())
	s.port = q.listening
	if addrPortOf(s.quic.LocalAddr()).Port() == addrPortOf(q.dialling.socket.LocalAddr()).Port() {
		s.port = q.dialling
	}
}

func (s *session) quicMeter() *quicMeter { return s.quic.QlogTrace().(*quicMeter) }

// Dial implements quicreuse.QUICTransport.
func (q *quicPorts) Dial(ctx context.Context, to net.Addr, security *tls.Config, config *quic.Config) (*quic.Conn, error) {
	from := q.dialling
	if p := ctx.Value(dialKey{}).(*dial).punch; p != nil {
		// Defence: an introduction draws one handshake.
		if p.dialled.Swap(true) {
			return nil, errUnasked
		}
		from = p.port
	}
	return from.transport.Dial(ctx, to, security, q.configure(config))
}

// Listen implements quicreuse.QUICTransport.
func (q *quicPorts) Listen(security *tls.Config, config *quic.Config) (quicreuse.QUICListener, error) {
	l := &quicListener{accepted: make(chan *quic.Conn)}
	l.ctx, l.stop = context.WithCancel(context.Background())
	for _, port := range q.all() {
		listener, err := port.transport.Listen(security, q.configure(config))
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
		l.running.Go(func() { l.forward(listener) })
	}
	return l, nil
}

// WriteTo implements quicreuse.QUICTransport. The host sends packets of its own only to open a NAT.
func (q *quicPorts) WriteTo(b []byte, to net.Addr) (int, error) {
	p := q.partners.find(func(p *partner) bool { return p.expected && p.At == addrPortOf(to) })
	if p == nil {
		return 0, errUnasked
	}
	// Defence: an introduction draws few packets.
	if p.openings.Add(1) <= openingPackets {
		p.port.send(nil, b, len(b), net.UDPAddrFromAddrPort(p.At))
	}
	return len(b), nil
}

// ReadNonQUICPacket implements quicreuse.QUICTransport, which needs it only for WebRTC.
func (q *quicPorts) ReadNonQUICPacket(context.Context, []byte) (int, net.Addr, error) {
	return 0, nil, errors.ErrUnsupported
}

// Close implements quicreuse.QUICTransport.
func (q *quicPorts) Close() error {
	for _, port := range q.all() {
		port.inbox.end()
		port.transport.Close()
		port.socket.Close()
	}
	q.reading.Wait()
	return nil
}

// quicListener accepts the connections of both ports.
type quicListener struct {
	accepted chan *quic.Conn
	ctx      context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup
}

func (l *quicListener) forward(from *quic.Listener) {
	defer from.Close()
	for {
		c, err := from.Accept(l.ctx)
		if err != nil {
			return
		}
		select {
		case l.accepted <- c:
		case <-l.ctx.Done():
			c.CloseWithError(0, "")
		}
	}
}

func (l *quicListener) Accept(context.Context) (*quic.Conn, error) {
	select {
	case c := <-l.accepted:
		return c, nil
	case <-l.ctx.Done():
		return nil, quic.ErrServerClosed
	}
}

func (l *quicListener) Addr() net.Addr { return wildcardSocket{}.LocalAddr() }

func (l *quicListener) Close() error {
	l.stop()
	l.running.Wait()
	return nil
}

// quicStreamControls are the methods of quic.Stream that libp2p's streams inherit.
type quicStreamControls interface {
	StreamID() quic.StreamID
	SetPriority(urgency int8, incremental bool)
}

type quicStream struct {
	network.MuxedStream
	unread *unread
}

func (s quicStream) Read(b []byte) (int, error) {
	n, err := s.MuxedStream.Read(b)
	s.unread.consumed(int64(s.MuxedStream.(quicStreamControls).StreamID()), n)
	return n, err
}

// headerBytes is what IP and UDP add to a packet.
func headerBytes(remote netip.AddrPort) uint64 {
	if remote.Addr().Is6() {
		return 40 + 8
	}
	return 20 + 8
}
