package p2p

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/protocol/holepunch"
	ma "github.com/multiformats/go-multiaddr"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// Holes are punched by libp2p's DCUtR, over a circuit through the introducer. A NAT lets in
// packets only from where some have been sent, so one end sends bytes that mean nothing
// while the other dials. Each uses the port of its connection to the introducer, since that
// port's mapping is the one that it has seen.
//
// The library would send to any address that the other end names, and as often as that
// asks. It is held to the endpoint in the introduction, and to one attempt.

const (
	// openingPackets, of 64 bytes, open the NAT of the end that is dialled. They take about
	// half a second, and all but one are in case of loss.
	openingPackets = 8
	// introductionSkew is how much later than the circuit a message of an introduction may
	// come. A lost one is repeated after about a second.
	introductionSkew = 1500 * time.Millisecond
)

var (
	errUnexpected = errors.New("this port accepts only hole punches that are expected")
	errNoPunch    = errors.New("the hole punch made no direct connection")
)

func (n *Network) startPunching() error {
	// The service waits until it has an address. FilterLocal gives the true one.
	placeholder := func() []ma.Multiaddr { return []ma.Multiaddr{quicMultiaddr(lentAddress)} }
	service, err := holepunch.NewService(n.host, n.host.IDService(), placeholder, holepunch.WithAddrFilter(punchFilter{n}))
	if err == nil {
		n.onClose(service)
	}
	return err
}

// Punch implements machine.Env.
func (n *Network) Punch(to wire.Address, introducer *machine.Peer, done func(*machine.Peer, error)) {
	p := n.meet(to, introducer, false)
	if p == nil {
		n.After(0, func() { done(nil, errNoRoute) })
		return
	}
	n.cfg.Log.Debug("punching a hole", "remote", to.At)
	n.startDial(&dial{to: to, punch: p}, done)
}

// ExpectPunch implements machine.Env.
func (n *Network) ExpectPunch(from wire.Address, introducer *machine.Peer) {
	from.At = unmapped(from.At)
	// Defence: the transport punches no hole outside `--allow-net`.
	if n.mayDial(from) != nil {
		return
	}
	n.meet(from, introducer, true)
}

// meet notes an introduction. It gives nil unless the introducer is connected over QUIC.
func (n *Network) meet(other wire.Address, introducer *machine.Peer, expected bool) *partner {
	c := n.conns[introducer]
	if c == nil || c.port == nil {
		return nil
	}
	other.At = unmapped(other.At)
	p := &partner{Address: other, own: c.observed, introducer: c.RemotePeer(), port: c.port, expected: expected, direct: make(chan struct{}, 1)}
	n.quic.partners.add(p)
	n.After(machine.PunchWindow, func() { n.quic.partners.remove(p) })
	return p
}

// punch opens a circuit. The other end then starts DCUtR, which has this one dial.
func (n *Network) punch(id peer.ID, p *partner) error {
	ctx, cancel := context.WithTimeout(n.ctx, machine.PunchWindow)
	defer cancel()
	connections := n.host.Network().(*swarm.Swarm)
	connections.Peerstore().AddAddr(id, ma.StringCast("/p2p/"+p.introducer.String()+"/p2p-circuit"), peerstore.PermanentAddrTTL)
	defer connections.Peerstore().ClearAddrs(id)
	defer connections.Backoff().Clear(id)
	relayed, err := connections.DialPeer(network.WithAllowLimitedConn(ctx, "to punch a hole"), id)
	if err != nil || sessionOf(relayed) != nil {
		return err
	}
	defer relayed.Close()
	select {
	case <-p.direct:
		return nil
	case <-ctx.Done():
		return errNoPunch
	}
}

// holdsSoon reports whether a condition comes to hold within introductionSkew.
func (n *Network) holdsSoon(condition func() bool) bool {
	ctx, cancel := context.WithTimeout(n.ctx, introductionSkew)
	defer cancel()
	for !condition() {
		select {
		case <-time.After(introductionSkew / 32):
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// punchFilter is a holepunch.AddrFilter that leaves only the endpoints that the introducer sees.
type punchFilter struct{ network *Network }

func (f punchFilter) FilterLocal(id peer.ID, _ []ma.Multiaddr) []ma.Multiaddr {
	var p *partner
	introduced := func() bool { p = f.network.quic.partners.withID(id); return p != nil }
	if !f.network.holdsSoon(introduced) || !p.own.IsValid() {
		return nil
	}
	return []ma.Multiaddr{quicMultiaddr(p.own)}
}

func (f punchFilter) FilterRemote(id peer.ID, _ []ma.Multiaddr) []ma.Multiaddr {
	if p := f.network.quic.partners.withID(id); p != nil {
		return []ma.Multiaddr{quicMultiaddr(p.At)}
	}
	return nil
}

// partner is a node to which this one has been introduced.
type partner struct {
	wire.Address
	own        netip.AddrPort // this node, as the introducer sees it
	introducer peer.ID
	port       *udpPort
	expected   bool // it is the one that dials

	openings atomic.Int32  // the packets that it has been sent
	dialled  atomic.Bool   // it has been sent a handshake
	direct   chan struct{} // hears that this has succeeded
}

// partners lists the introductions of the last PunchWindow. The peer set bounds their
// number. It is safe for concurrent use.
type partners struct {
	mu   sync.Mutex
	list []*partner
}

func (ps *partners) add(p *partner) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.list = append(ps.list, p)
}

func (ps *partners) remove(p *partner) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.list = slices.DeleteFunc(ps.list, func(other *partner) bool { return other == p })
}

// find gives the newest that matches, or nil.
func (ps *partners) find(match func(*partner) bool) *partner {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range slices.Backward(ps.list) {
		if match(p) {
			return p
		}
	}
	return nil
}

func (ps *partners) withID(id peer.ID) *partner {
	return ps.find(func(p *partner) bool { return LibP2PID(p.ID) == id })
}

// expectsSource and expects do not compare ports, as some NATs choose a new one for each destination.
func (ps *partners) expectsSource(ip netip.Addr) bool {
	return ps.find(func(p *partner) bool { return p.expected && p.At.Addr() == ip }) != nil
}

func (ps *partners) expects(s *session) bool {
	return ps.find(func(p *partner) bool { return p.expected && p.ID == s.id && p.At.Addr() == s.remote.Addr() }) != nil
}
