package p2p

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/libp2p/go-libp2p/p2p/protocol/holepunch"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	ma "github.com/multiformats/go-multiaddr"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// stockPunchWindow allows for the round trips through the relay.
const stockPunchWindow = 2 * machine.PunchWindow

var errNoPunch = errors.New("DCUtR made no direct connection")

// dcutr punches holes with libp2p's DCUtR, over a circuit through the introducer.
//
// libp2p has no way to find a partner, so the peer set still introduces the two. Left to
// itself the library would relay for anyone, and punch towards any address that the other
// end names. So dcutr reads the peer set's messages, and holds the library to them.
type dcutr struct {
	network *Network

	mu       sync.Mutex
	partners map[peer.ID]*partner
	pairs    map[[2]peer.ID]bool // that this node has introduced: the dialler, and the listener
}

// partner is a node to which this one has been introduced.
type partner struct {
	at, own netip.AddrPort // as the introducer sees each
	port    *udpPort
}

// natState is what the library's services need to know of a connection. It belongs to the turn.
type natState struct {
	observed netip.AddrPort // this node, as the peer sees it
	reserved time.Time
}

func (n *Network) startDCUtR(connections *swarm.Swarm, key crypto.PrivKey) error {
	d := &dcutr{network: n, partners: map[peer.ID]*partner{}, pairs: map[[2]peer.ID]bool{}}
	n.dcutr, n.quic.portFor = d, d.portFor
	muxers := []upgrader.StreamMuxer{{ID: yamuxProtocol, Muxer: circuitMuxer{yamuxMuxer{n.memory}}}}
	security, err := noise.New(noise.ID, key, muxers)
	if err != nil {
		return err
	}
	upgrade, err := upgrader.New([]sec.SecureTransport{security}, muxers, nil, connections.ResourceManager(), nil)
	if err != nil {
		return err
	}
	if err := client.AddTransport(n.host, upgrade); err != nil {
		return err
	}
	resources := relay.DefaultResources()
	resources.Limit = &relay.RelayLimit{Duration: stockPunchWindow, Data: maxNegotiationBytes}
	resources.MaxReservations, resources.MaxReservationsPerASN = maxConnections, maxConnections
	circuits, err := relay.New(n.host, relay.WithResources(resources), relay.WithACL(d))
	if err != nil {
		return err
	}
	n.onClose(circuits)
	// The service waits until it has an address. FilterLocal gives the true one.
	placeholder := func() []ma.Multiaddr { return []ma.Multiaddr{quicMultiaddr(lentAddress)} }
	punches, err := holepunch.NewService(n.host, n.host.IDService(), placeholder, holepunch.WithAddrFilter(d))
	if err != nil {
		return err
	}
	n.onClose(punches)
	return nil
}

// sending reserves a circuit for a node that asks to be dialled, and permits one for a
// pair that this node introduces.
func (d *dcutr) sending(to *conn, m wire.Message) {
	n := d.network
	switch m := m.(type) {
	case *wire.GetIntroduction:
		if m.Listen && time.Since(to.nat.reserved) > relay.DefaultResources().ReservationTTL/2 {
			to.nat.reserved = time.Now()
			n.routines.Go(func() {
				_, err := client.Reserve(network.WithNoDial(n.ctx, "connected"), n.host, peer.AddrInfo{ID: to.RemotePeer()})
				n.cfg.Log.Debug("reserved a circuit", "error", err)
			})
		}
	case *wire.Introduction:
		if !m.Listen {
			pair := [2]peer.ID{to.RemotePeer(), LibP2PID(m.Peer.ID)}
			d.locked(func() { d.pairs[pair] = true })
			n.After(stockPunchWindow, func() { d.locked(func() { delete(d.pairs, pair) }) })
		}
	}
}

func (d *dcutr) locked(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

// meet lets the library punch towards one endpoint of a node, for a while.
func (d *dcutr) meet(other wire.Address, introducer *conn) {
	id, p := LibP2PID(other.ID), &partner{at: unmapped(other.At), own: introducer.nat.observed, port: introducer.port}
	d.locked(func() { d.partners[id] = p })
	d.network.After(stockPunchWindow, func() {
		d.locked(func() {
			if d.partners[id] == p {
				delete(d.partners, id)
			}
		})
	})
}

func (d *dcutr) partner(id peer.ID) (p *partner) {
	d.locked(func() { p = d.partners[id] })
	return p
}

// portFor is nil unless a partner is at the endpoint.
func (d *dcutr) portFor(at netip.AddrPort) (port *udpPort) {
	d.locked(func() {
		for _, p := range d.partners {
			if p.at == at {
				port = p.port
			}
		}
	})
	return port
}

// punch opens a circuit. The other end then starts DCUtR, which has this one dial.
func (d *dcutr) punch(id peer.ID, dl *dial) error {
	n := d.network
	ctx, cancel := context.WithTimeout(n.ctx, stockPunchWindow)
	defer cancel()
	connections := n.host.Network().(*swarm.Swarm)
	circuit := ma.StringCast(quicPart(dl.introducer.At) + "/p2p/" + LibP2PID(dl.introducer.ID).String() + "/p2p-circuit")
	connections.Peerstore().AddAddr(id, circuit, peerstore.PermanentAddrTTL)
	defer connections.Peerstore().ClearAddrs(id)
	defer connections.Backoff().Clear(id)
	relayed, err := connections.DialPeer(network.WithAllowLimitedConn(ctx, "to punch a hole"), id)
	if err != nil || sessionOf(relayed) != nil {
		return err
	}
	defer relayed.Close()
	select {
	case <-dl.direct:
		return nil
	case <-ctx.Done():
		return errNoPunch
	}
}

// AllowReserve implements relay.ACLFilter.
func (d *dcutr) AllowReserve(peer.ID, ma.Multiaddr) bool { return true }

// AllowConnect implements relay.ACLFilter. One introduction permits one circuit.
func (d *dcutr) AllowConnect(from peer.ID, _ ma.Multiaddr, to peer.ID) (introduced bool) {
	pair := [2]peer.ID{from, to}
	d.locked(func() {
		introduced = d.pairs[pair]
		delete(d.pairs, pair)
	})
	return introduced
}

// FilterLocal implements holepunch.AddrFilter.
func (d *dcutr) FilterLocal(id peer.ID, _ []ma.Multiaddr) []ma.Multiaddr {
	if p := d.partner(id); p != nil && p.own.IsValid() {
		return []ma.Multiaddr{quicMultiaddr(p.own)}
	}
	return nil
}

// FilterRemote implements holepunch.AddrFilter.
func (d *dcutr) FilterRemote(id peer.ID, named []ma.Multiaddr) []ma.Multiaddr {
	p := d.partner(id)
	return slices.DeleteFunc(named, func(a ma.Multiaddr) bool { return p == nil || !a.Equal(quicMultiaddr(p.at)) })
}

// circuitMuxer keeps identify off relayed connections, as a session does off direct ones.
type circuitMuxer struct{ network.Multiplexer }

func (m circuitMuxer) NewConn(secured net.Conn, isServer bool, scope network.PeerScope) (network.MuxedConn, error) {
	c, err := m.Multiplexer.NewConn(secured, isServer, scope)
	return circuitConn{c}, err
}

type circuitConn struct{ network.MuxedConn }

func (c circuitConn) OpenStream(ctx context.Context) (network.MuxedStream, error) {
	if !fromService(ctx) {
		return nil, errNoQuestions
	}
	return c.MuxedConn.OpenStream(ctx)
}

// fromService reports whether a stream is opened by a service other than identify,
// which alone goes below the host's NewStream.
func fromService(ctx context.Context) bool {
	noDial, _ := network.GetNoDial(ctx)
	return useStockNAT && noDial
}

// received passes a message to the machine, and first notes what the library needs of it.
func (c *conn) received(m wire.Message) {
	n := c.network
	if hello, ok := m.(*wire.Hello); ok && n.dcutr != nil && !c.nat.observed.IsValid() {
		c.nat.observed = hello.Observed
		if c.peer.Outbound && !c.peer.Punched && hello.Observed.IsValid() {
			n.autoNAT.greeted(c, hello)
		}
	}
	n.machine.Received(c.peer, m)
}
