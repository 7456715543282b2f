package p2p

import (
	"errors"
	"io"
	"net/netip"
	"slices"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	basichost "github.com/libp2p/go-libp2p/p2p/host/basic"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	"github.com/libp2p/go-libp2p/x/rate"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/tessel-network/tessel/internal/util/version"
	"github.com/tessel-network/tessel/wire"
)

// protocolFamily is what identify calls the protocol version.
const protocolFamily = "tessel/2"

// agentPrefix comes before the name of the build in identify.
const agentPrefix = "tessel/"

// openHost makes the libp2p host and takes the port. Even after an error, closeHost
// must be called.
//
// The host is put together from its parts, because libp2p.New would link in every
// transport, WebRTC included.
func (n *Network) openHost() error {
	key, err := crypto.UnmarshalEd25519PrivateKey(n.cfg.Key)
	if err != nil {
		return err
	}
	bus := eventbus.NewBus()
	resources, err := newResourceManager()
	if err != nil {
		return err
	}
	n.onClose(resources)
	connections, err := n.newSwarm(key, bus, resources)
	if err != nil {
		return err
	}
	n.host, err = basichost.NewHost(connections, &basichost.HostOpts{
		EventBus:        bus,
		UserAgent:       agentPrefix + version.String(),
		ProtocolVersion: protocolFamily,
		EnablePing:      true,
		AddrsFactory:    n.announced,
	})
	if err != nil {
		return errors.Join(err, connections.Close())
	}
	n.circuits.network = n
	n.serveProtocols(connections)
	connections.Notify(&network.NotifyBundle{ConnectedF: n.connected})
	if err := n.listen(connections, key); err != nil {
		return err
	}
	if err := n.startAutoNAT(); err != nil {
		return err
	}
	if n.quic != nil {
		if err := errors.Join(n.startCircuits(key), n.startPunching()); err != nil {
			return err
		}
	}
	// Identify notes the protocols and addresses when the host starts, and hears of later
	// ones only after a while. So this comes last, or an early visitor would be told of none.
	n.host.Start()
	n.host.RemoveStreamHandler(identify.IDPush) // nothing is kept of what peers say about themselves
	return nil
}

func (n *Network) newSwarm(key crypto.PrivKey, bus event.Bus, resources network.ResourceManager) (*swarm.Swarm, error) {
	id, err := peer.IDFromPrivateKey(key)
	if err != nil {
		return nil, err
	}
	store, err := pstoremem.NewPeerstore()
	if err != nil {
		return nil, err
	}
	n.onClose(store)
	if err := errors.Join(store.AddPrivKey(id, key), store.AddPubKey(id, key.GetPublic())); err != nil {
		return nil, err
	}
	// Peers choose what is dialled, so they could make UDP or IPv6 look blocked.
	return swarm.NewSwarm(id, guardedStore{store, store, &n.dialGuard}, bus,
		swarm.WithResourceManager(resources), swarm.WithConnectionGater(&n.dialGuard),
		swarm.WithUDPBlackHoleSuccessCounter(nil), swarm.WithIPv6BlackHoleSuccessCounter(nil))
}

// newResourceManager bounds only the growth of receive windows. Its limits on
// connections would refuse the newest, and so let a few addresses shut everyone out.
// Connections are limited by the gate and in strangers.go, which make room for newcomers.
func newResourceManager() (network.ResourceManager, error) {
	// Windows have a priority that gets them about half of the limit.
	limits := rcmgr.PartialLimitConfig{System: rcmgr.ResourceLimits{Memory: 2 * windowBudget}}
	none := []rcmgr.ConnLimitPerSubnet{}
	return rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(limits.Build(rcmgr.InfiniteLimits)),
		rcmgr.WithLimitPerSubnet(none, none), rcmgr.WithConnRateLimiters(new(rate.Limiter)), rcmgr.WithMetricsDisabled())
}

// listen takes one port for both transports.
func (n *Network) listen(connections *swarm.Swarm, key crypto.PrivKey) error {
	if !n.cfg.NoUDP {
		if err := n.listenQUIC(connections, key); err != nil {
			return err
		}
	}
	if !n.cfg.NoTCP {
		return n.listenTCP(connections, key)
	}
	return nil
}

// addTransport gives the host a transport whose connections are sessions.
func (n *Network) addTransport(connections *swarm.Swarm, t libp2ptransport.Transport) error {
	return connections.AddTransport(sessionTransport{t, n, &n.dials})
}

func (n *Network) onClose(c io.Closer) { n.closers = append(n.closers, c) }

func (n *Network) closeHost() {
	n.dialGuard.close()
	if n.host != nil {
		n.host.Close() // first, so that peers are told
	}
	for _, c := range slices.Backward(n.closers) {
		c.Close()
	}
}

// announced chooses the addresses that identify gives out. Those of private networks
// are left out, unless the operator has named one.
func (n *Network) announced(listened []ma.Multiaddr) (all []ma.Multiaddr) {
	mapped, _ := n.Mapped()
	for _, at := range []netip.AddrPort{n.cfg.Advertise, mapped} {
		if at.IsValid() && !n.cfg.NoUDP {
			all = append(all, quicMultiaddr(at))
		}
		if at.IsValid() && !n.cfg.NoTCP {
			all = append(all, tcpMultiaddr(at))
		}
	}
	if n.cfg.Listen.Addr().IsUnspecified() {
		listened = ma.FilterAddrs(listened, manet.IsPublicAddr)
	}
	return append(all, listened...)
}

// serveProtocols adds our streams to identify and ping.
func (n *Network) serveProtocols(connections *swarm.Swarm) {
	negotiate := connections.StreamHandler()
	connections.SetStreamHandler(func(s network.Stream) {
		// Defence: the transport reads little of a stream of another protocol.
		negotiate(&limitedStream{s, io.LimitReader(s, maxNegotiationBytes)})
	})
	for id := range wire.Streams {
		n.handle(streamProtocols[id], func(c *conn, s Stream) { c.serveStream(id, s) })
	}
}

// handle serves a protocol with long-lived streams, on goroutines that Shutdown waits for.
func (n *Network) handle(name string, serve func(*conn, Stream)) {
	n.host.SetStreamHandler(protocol.ID(name), func(s network.Stream) {
		direct := sessionOf(s.Conn())
		if direct == nil { // a circuit, whether or not its relay has marked it as limited
			s.Reset()
			return
		}
		c := direct.adopted.Load()
		if c != nil { // nil if the connection was refused and is being closed
			n.spawn(func() { serve(c, s.(*limitedStream).Stream) })
		}
	})
}

// limitedStream ends a peer's stream after maxNegotiationBytes. The host itself would
// answer any number of protocol proposals and pings. Our own protocols unwrap it.
type limitedStream struct {
	network.Stream
	limited io.Reader
}

func (s *limitedStream) Read(b []byte) (int, error) { return s.limited.Read(b) }
