package p2p

import (
	"crypto/rand"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/event"
	libp2phost "github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/net/conngater"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/protocol/autonatv2"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	ma "github.com/multiformats/go-multiaddr"
	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/wire"
)

// autoNAT asks the peers that this node has dialled whether it is reachable, with libp2p's
// AutoNAT v2, and logs what they say. It answers their requests too.
type autoNAT struct {
	network *Network
	service *autonatv2.AutoNAT
	servers event.Emitter
}

func (n *Network) startAutoNAT() error {
	dialler, err := n.newDialBackHost()
	if err != nil {
		return err
	}
	service, err := autonatv2.New(dialler, autonatv2.AllowPrivateAddrs)
	if err != nil {
		return err
	}
	servers, err := n.host.EventBus().Emitter(new(event.EvtPeerProtocolsUpdated))
	if err != nil {
		return err
	}
	n.autoNAT = &autoNAT{n, service, servers}
	n.onClose(n.autoNAT)
	return service.Start(n.host)
}

func (a *autoNAT) Close() error {
	a.service.Close()
	return a.servers.Close()
}

// newDialBackHost makes the second host, with an identity and a socket of its own, that
// AutoNAT dials back from.
func (n *Network) newDialBackHost() (libp2phost.Host, error) {
	key, public, err := crypto.GenerateEd25519Key(rand.Reader)
	if err != nil {
		return nil, err
	}
	id, _ := peer.IDFromPublicKey(public)
	store, err := pstoremem.NewPeerstore()
	if err != nil {
		return nil, err
	}
	n.onClose(store)
	open, _ := conngater.NewBasicConnectionGater(nil) // without a datastore it cannot fail
	connections, err := swarm.NewSwarm(id, store, eventbus.NewBus(), swarm.WithConnectionGater(allowedOnly{open, n.cfg.Allow}),
		swarm.WithUDPBlackHoleSuccessCounter(nil), swarm.WithIPv6BlackHoleSuccessCounter(nil))
	if err != nil {
		return nil, err
	}
	manager, err := quicreuse.NewConnManager(quic.StatelessResetKey{}, quic.TokenGeneratorKey{})
	if err != nil {
		return nil, err
	}
	n.onClose(manager)
	t, err := libp2pquic.NewTransport(key, manager, nil, nil, nil)
	if err != nil {
		return nil, err
	}
	err = errors.Join(store.AddPrivKey(id, key), connections.AddTransport(t))
	return blankhost.NewBlankHost(connections), err
}

// allowedOnly binds the second host to --allow-net.
type allowedOnly struct {
	connmgr.ConnectionGater
	allow []netip.Prefix
}

func (g allowedOnly) InterceptAddrDial(_ peer.ID, to ma.Multiaddr) bool {
	ip := endpointOf(to).Addr()
	return len(g.allow) == 0 || slices.ContainsFunc(g.allow, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// greeted takes the hello of a node that this one has dialled. The library would learn
// its servers, and this node's address, from identify.
func (a *autoNAT) greeted(c *conn, m *wire.Hello) {
	n, began := a.network, time.Now()
	own := quicMultiaddr(netip.AddrPortFrom(m.Observed.Addr(), n.self.At.Port()))
	n.routines.Go(func() {
		n.host.Peerstore().AddProtocols(c.RemotePeer(), autonatv2.DialProtocol)
		a.servers.Emit(event.EvtPeerProtocolsUpdated{Peer: c.RemotePeer()})
		select {
		case <-time.After(time.Second): // a visit is over by then
		case <-n.ctx.Done():
		}
		result, err := a.service.GetReachability(network.WithNoDial(n.ctx, "connected"), []autonatv2.Request{{Addr: own}})
		n.cfg.Log.Debug("AutoNAT answered", "reachability", result.Reachability.String(), "after", time.Since(began), "error", err)
	})
}
