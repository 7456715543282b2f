package p2p

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/sec"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"golang.org/x/sys/unix"
)

// unsentBytes is how much the kernel may hold back unsent. What it holds can be
// neither recalled nor overtaken by a more urgent stream.
const unsentBytes = 32 << 10

// listenTCP adds libp2p's TCP with Noise and yamux, for where UDP is blocked.
func (n *Network) listenTCP(connections *swarm.Swarm, key crypto.PrivKey) error {
	n.tcp = &gatedUpgrader{gate: n.gate, maxSockets: n.cfg.InboundSockets}
	n.tcp.handshakes.withheld = openHandshakes - n.scaledToSockets(openHandshakes)
	t, err := n.newTCPTransport(key, connections.ResourceManager(), n.tcp)
	if err != nil {
		return err
	}
	if err := n.addTransport(connections, t); err != nil {
		return err
	}
	if err := connections.AddListenAddr(tcpMultiaddr(n.self.At)); err != nil {
		return err
	}
	n.self.At = netip.AddrPortFrom(n.self.At.Addr(), endpointOf(connections.ListenAddresses()[0]).Port())
	if ip := n.self.At.Addr(); ip.IsUnspecified() {
		// Either wildcard stands for both families, as it does for UDP, if the machine has both.
		other := netip.IPv6Unspecified()
		if ip.Is6() {
			other = netip.IPv4Unspecified()
		}
		_ = connections.AddListenAddr(tcpMultiaddr(netip.AddrPortFrom(other, n.self.At.Port())))
	}
	return nil
}

// scaledToSockets cuts a number of places that a few addresses can fill in proportion to the limit
// on inbound sockets, so that those leave some for a newcomer.
func (n *Network) scaledToSockets(places int) int {
	const ample = maxConnections + maxHandshakes
	return max(places*min(cmp.Or(n.cfg.InboundSockets, ample), ample)/ample, maxSourceHandshakes)
}

// newTCPTransport makes libp2p's transport, and completes its upgrader.
func (n *Network) newTCPTransport(key crypto.PrivKey, resources network.ResourceManager, gated *gatedUpgrader) (libp2ptransport.Transport, error) {
	muxers := []upgrader.StreamMuxer{{ID: yamuxProtocol, Muxer: yamuxMuxer{n.memory}}}
	security, err := noise.New(noise.ID, key, muxers)
	if err != nil {
		return nil, err
	}
	gated.Upgrader, err = upgrader.New([]sec.SecureTransport{socketKeeper{security}}, muxers, nil, resources, nil, upgrader.WithAcceptTimeout(handshakeTimeout))
	if err != nil {
		return nil, err
	}
	dialer := func(ma.Multiaddr) (tcp.ContextDialer, error) { return tcpDialer{n.cfg.Listen.Addr()}, nil }
	return tcp.NewTCPTransport(gated, resources, nil,
		tcp.DisableReuseport(), tcp.WithConnectionTimeout(quicTimeout), tcp.WithDialerForAddr(dialer))
}

// describeTCP completes a session whose connection is of TCP.
func describeTCP(s *session) {
	s.CapableConn.As(&s.yamux)
	s.unread, s.remote = s.yamux.unread, endpointOf(s.RemoteMultiaddr())
	if s.dial != nil {
		s.rtt = s.dial.tcpRTT
	} else {
		s.leaveGate = s.Scope().(gatedScope).leave
	}
}

// tune sets what options the system has, BBR among them.
// Loss-based TCP starts slowly again after each gap between blocks.
func tune(socket syscall.Conn) {
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
			useBBR(int(fd))
		})
	}
}

// tcpDialer dials from the address that the node listens on.
type tcpDialer struct{ from netip.Addr }

func (t tcpDialer) connect(ctx context.Context, family, to string) (net.Conn, error) {
	var dialer net.Dialer
	if !t.from.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: t.from.AsSlice()}
	}
	return dialer.DialContext(ctx, family, to)
}

func (t tcpDialer) DialContext(ctx context.Context, family, to string) (net.Conn, error) {
	start := time.Now()
	c, err := t.connect(ctx, family, to)
	if err != nil {
		return nil, err
	}
	ctx.Value(dialKey{}).(*dial).tcpRTT = time.Since(start)
	tune(c.(syscall.Conn))
	return c, nil
}

// gatedUpgrader puts the gate before libp2p's handshakes on TCP.
type gatedUpgrader struct {
	libp2ptransport.Upgrader
	gate       *gate
	handshakes places
	maxSockets int          // zero for no limit
	sockets    atomic.Int32 // accepted, and not yet closed
}

// enter is the gate's, for a socket that has just been accepted.
func (u *gatedUpgrader) enter(c manet.Conn) (leave func(), ok bool) {
	if u.maxSockets > 0 && int(u.sockets.Load()) >= u.maxSockets {
		return nil, false
	}
	return u.gate.enter(addrPortOf(c.RemoteAddr()).Addr(), true, &u.handshakes)
}

func (u *gatedUpgrader) GateMaListener(l manet.Listener) libp2ptransport.GatedMaListener {
	return gatedListener{u.Upgrader.GateMaListener(l), u}
}

type gatedListener struct {
	libp2ptransport.GatedMaListener
	upgrader *gatedUpgrader
}

func (l gatedListener) Accept() (manet.Conn, network.ConnManagementScope, error) {
	for {
		c, scope, err := l.GatedMaListener.Accept()
		if err != nil {
			return nil, nil, err
		}
		leave, ok := l.upgrader.enter(c)
		if !ok {
			c.Close()
			scope.Done()
			continue
		}
		gated := &gatedSocket{tcpSocket: c.(tcpSocket), left: make(chan struct{})}
		l.upgrader.sockets.Add(1)
		gated.closed = sync.OnceFunc(func() { l.upgrader.sockets.Add(-1) })
		gated.leave = sync.OnceFunc(func() {
			leave()
			close(gated.left)
		})
		tune(gated)
		return gated, gatedScope{scope, gated.leave}, nil
	}
}

// gatedScope carries, through libp2p's handshake, the function that frees a place at the gate.
type gatedScope struct {
	network.ConnManagementScope
	leave func()
}

// tcpSocket has the methods by which libp2p and tune set options.
type tcpSocket interface {
	manet.Conn
	syscall.Conn
	SetKeepAlive(bool) error
	SetKeepAlivePeriod(time.Duration) error
}

// gatedSocket is an inbound socket. Little of it is read until it has left the gate,
// since libp2p would answer any number of proposals.
type gatedSocket struct {
	tcpSocket
	leave  func()
	left   chan struct{}
	closed func()
	read   int
}

func (s *gatedSocket) Read(b []byte) (int, error) {
	// Defence: the transport reads little of a handshake on TCP.
	if s.read >= maxNegotiationBytes {
		<-s.left
		return s.tcpSocket.Read(b)
	}
	n, err := s.tcpSocket.Read(b)
	s.read += n
	return n, err
}

func (s *gatedSocket) Close() error {
	defer s.leave()
	defer s.closed()
	return s.tcpSocket.Close()
}
