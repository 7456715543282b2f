package p2p

import (
	"errors"
	"net/netip"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/event"
	libp2phost "github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/protocol/autonatv2"
	ma "github.com/multiformats/go-multiaddr"

	"github.com/tessel-network/tessel/internal/machine"
)

// A node learns whether it can be dialled with libp2p's AutoNAT v2. It sends a peer an address
// and a nonce, and the peer brings the nonce back over a new connection to that address.
// This file has the client, and dialback.go the server.

type autoNAT struct {
	asking atomic.Pointer[network.StreamHandler] // takes the nonce, while a request is under way
	policy machine.DialBackPolicy                // belongs to the turn
}

func (n *Network) startAutoNAT() error {
	n.host.SetStreamHandler(autonatv2.DialBackProtocol, func(s network.Stream) {
		take := n.autoNAT.asking.Load()
		// The library would take the nonce from any connection, even the one that carried the request.
		// Defence: a dial-back counts only on a connection that came to the listening port.
		if take == nil || !provesReachable(sessionOf(s.Conn())) {
			s.Reset()
			return
		}
		(*take)(s)
	})
	return n.serveDialRequests()
}

// provesReachable relies on Network.connected, which adopts at the dialling port only what is punched.
func provesReachable(s *session) bool {
	if s == nil { // a circuit
		return false
	}
	c := s.adopted.Load()
	return c != nil && !c.peer.Outbound && !c.peer.Punched
}

// AskDialBack implements machine.Env. Like a dial, it tries QUIC and then TCP.
func (n *Network) AskDialBack(server *machine.Peer, at netip.AddrPort, done func(machine.DialBack)) {
	c, at := n.open(server), unmapped(at)
	if c == nil || !at.IsValid() {
		n.After(0, func() { done(machine.DialBackUnanswered) })
		return
	}
	var addresses []ma.Multiaddr
	if c.quic != nil { // Otherwise one of the two has no UDP.
		addresses = append(addresses, quicMultiaddr(at))
	}
	if n.tcp != nil {
		addresses = append(addresses, tcpMultiaddr(at))
	}
	// A server may ask to be sent up to 100 kB before it dials another IP address than it sees.
	pay := at.Addr() != c.observed.Addr()
	n.routines.Go(func() {
		outcome := machine.DialBackUnanswered
		for _, address := range addresses {
			found, err := n.askServer(c, autonatv2.Request{Addr: address, SendDialData: pay})
			n.cfg.Log.Debug("asked to be dialled back", "remote", c.remote, "at", address, "found", found.String(), "error", err)
			if found == network.ReachabilityPublic {
				outcome = machine.DialBackArrived
			}
			if found != network.ReachabilityPrivate {
				break
			}
			outcome = machine.DialBackFailed
		}
		n.Call(func() { done(outcome) })
	})
}

// askServer makes one request. The library chooses among the servers that it knows, and that is
// the peer set's business. So each request has a client of its own, which hears of only one.
func (n *Network) askServer(c *conn, request autonatv2.Request) (network.Reachability, error) {
	h := clientHost{n.host, eventbus.NewBus(), &n.autoNAT}
	client, err := autonatv2.New(h, autonatv2.AllowPrivateAddrs)
	if err != nil {
		return network.ReachabilityUnknown, err
	}
	if err := client.Start(h); err != nil {
		return network.ReachabilityUnknown, err
	}
	defer client.Close()
	servers, err := h.bus.Emitter(new(event.EvtPeerProtocolsUpdated))
	if err != nil {
		return network.ReachabilityUnknown, err
	}
	defer servers.Close()
	id := c.RemotePeer()
	defer h.Peerstore().RemoveProtocols(id, autonatv2.DialProtocol)
	if err := errors.Join(h.Peerstore().AddProtocols(id, autonatv2.DialProtocol), servers.Emit(event.EvtPeerProtocolsUpdated{Peer: id})); err != nil {
		return network.ReachabilityUnknown, err
	}
	var result autonatv2.Result
	n.holdsSoon(func() bool { // The client takes the event in on another goroutine.
		result, err = client.GetReachability(network.WithNoDial(c.ctx, "connected"), []autonatv2.Request{request})
		return !errors.Is(err, autonatv2.ErrNoPeers)
	})
	return result.Reachability, err
}

// clientHost is the host as a client sees it. The server that comes with each client gets no streams.
type clientHost struct {
	libp2phost.Host
	bus     event.Bus
	autoNAT *autoNAT
}

func (h clientHost) EventBus() event.Bus { return h.bus }
func (h clientHost) Close() error        { return nil }

func (h clientHost) SetStreamHandler(name protocol.ID, take network.StreamHandler) {
	if name == autonatv2.DialBackProtocol {
		h.autoNAT.asking.Store(&take)
	}
}

func (h clientHost) RemoveStreamHandler(protocol.ID) { h.autoNAT.asking.Store(nil) }
