package p2p

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	libp2phost "github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/protocol/autonatv2"
	ma "github.com/multiformats/go-multiaddr"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// AutoNAT's server dials from a second host, since there is one connection to each id. That
// host has a key of its own and nothing else: it uses the node's dialling port, meters and
// memory budget, and dials only what the machine's policy has granted.

const (
	// dialBackLifetime is the four round trips that follow the handshake, with room for loss.
	dialBackLifetime = 3 * time.Second
	// maxDialRequestBytes holds the 100 kB that the library asks for before it dials a third party.
	maxDialRequestBytes = 128 << 10
	// Requests a minute. The policy has the limit on dials, and these bound the reading of requests.
	dialRequestsOfAll  = 600
	dialRequestsOfPeer = 8
	// thirdPartyDials are those to another IP address than the request came from.
	thirdPartyDials = 12
)

// ServeDialBacks implements machine.Env.
func (n *Network) ServeDialBacks(policy machine.DialBackPolicy) { n.autoNAT.policy = policy }

func (n *Network) serveDialRequests() error {
	dialler, err := n.newDialBackHost()
	if err != nil {
		return err
	}
	// Private addresses are for the policy to judge. A peer has one request under way at a time.
	server, err := autonatv2.New(dialler, autonatv2.AllowPrivateAddrs,
		autonatv2.WithServerRateLimit(dialRequestsOfAll, dialRequestsOfPeer, thirdPartyDials, 1))
	if err != nil {
		return err
	}
	if err := server.Start(serverHost{n.host, n}); err != nil {
		return err
	}
	n.onClose(closerFunc(server.Close))
	return nil
}

type closerFunc func()

func (f closerFunc) Close() error { f(); return nil }

// serverHost is the host as the server sees it. The client that comes with it gets no streams.
type serverHost struct {
	libp2phost.Host
	network *Network
}

func (h serverHost) SetStreamHandler(name protocol.ID, serve network.StreamHandler) {
	if name != autonatv2.DialProtocol {
		return
	}
	h.Host.SetStreamHandler(name, func(s network.Stream) {
		// Defence: strangers cannot use up the requests for dial-backs.
		if !h.network.admitted(sessionOf(s.Conn())) {
			s.Reset()
			return
		}
		whole := s.(*limitedStream).Stream
		serve(&limitedStream{whole, io.LimitReader(whole, maxDialRequestBytes)})
	})
}

func (n *Network) admitted(s *session) (admitted bool) {
	n.Call(func() { admitted = s != nil && s.adopted.Load() != nil && !s.adopted.Load().peer.Stranger })
	return admitted
}

// dialBackHost is the second host.
type dialBackHost struct {
	libp2phost.Host
	network *Network
	dials   dials
}

func (n *Network) newDialBackHost() (*dialBackHost, error) {
	key, _, err := crypto.GenerateEd25519Key(rand.Reader)
	if err != nil {
		return nil, err
	}
	bus, resources := eventbus.NewBus(), n.host.Network().ResourceManager()
	connections, err := n.newSwarm(key, bus, resources)
	if err != nil {
		return nil, err
	}
	n.onClose(connections)
	h := &dialBackHost{Host: blankhost.NewBlankHost(connections, blankhost.WithEventBus(bus)), network: n}
	// It serves nothing. A refusal would make the other node hang up before it has the nonce.
	connections.SetStreamHandler(func(network.Stream) {})
	if n.quic != nil {
		t, err := n.newQUICTransport(key, resources)
		if err != nil {
			return nil, err
		}
		if err := connections.AddTransport(sessionTransport{t, n, &h.dials}); err != nil {
			return nil, err
		}
	}
	if n.tcp == nil {
		return h, nil
	}
	t, err := n.newTCPTransport(key, resources, &gatedUpgrader{gate: n.gate})
	if err != nil {
		return nil, err
	}
	return h, connections.AddTransport(sessionTransport{t, n, &h.dials})
}

// Network is where the server asks about each address of a request, until it may dial one.
func (h *dialBackHost) Network() network.Network { return grantedOnly{h.Host.Network(), h.network} }

type grantedOnly struct {
	network.Network
	node *Network
}

func (g grantedOnly) CanDial(id peer.ID, address ma.Multiaddr) (granted bool) {
	if !g.Network.CanDial(id, address) {
		return false
	}
	n, at := g.node, endpointOf(address)
	n.dialGuard.handIn(id, address) // the swarm asked the gater, but dials nothing
	// Defence: the transport dials back nothing outside `--allow-net`.
	if n.maySendTo(at) != nil {
		return false
	}
	// A suffix, or another spelling of the IP address, could mean more to a transport than is judged here.
	if !address.Equal(quicMultiaddr(at)) && !address.Equal(tcpMultiaddr(at)) {
		return false
	}
	from, err := ParseID(id.String())
	n.Call(func() {
		c, policy := n.byID[from], n.autoNAT.policy
		// Defence: the transport dials back only what the peer set grants.
		granted = err == nil && c != nil && policy != nil && policy.MayDialBack(c.peer, at)
	})
	return granted
}

// Connect dials the address that was granted, which the server has put in the peerstore.
func (h *dialBackHost) Connect(ctx context.Context, to peer.AddrInfo) error {
	n, connections := h.network, h.Host.Network().(*swarm.Swarm)
	addresses := h.Peerstore().Addrs(to.ID)
	id, err := ParseID(to.ID.String())
	if err != nil || len(addresses) != 1 {
		return errors.Join(err, errUnasked)
	}
	d := &dial{to: wire.Address{ID: id, At: endpointOf(addresses[0])}}
	defer h.dials.begin(to.ID, d)()
	defer connections.Backoff().Clear(to.ID)
	timeout := quicTimeout
	if !isQUIC(addresses[0]) {
		timeout += handshakeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c, err := connections.DialPeer(ctx, to.ID)
	n.Call(func() { n.autoNAT.policy.DialledBack(d.to, err == nil) })
	if err != nil {
		return err
	}
	// The library would wait for ever for the other end to agree on the protocol.
	// Defence: a dial-back is brief.
	life, end := context.WithTimeout(sessionOf(c).account.ended, dialBackLifetime)
	context.AfterFunc(life, func() {
		end()
		c.Close()
	})
	return nil
}

// NewStream marks the stream as the main host would.
func (h *dialBackHost) NewStream(ctx context.Context, id peer.ID, names ...protocol.ID) (network.Stream, error) {
	return h.Host.NewStream(network.WithNoDial(ctx, "connected"), id, names...)
}
