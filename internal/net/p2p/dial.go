package p2p

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	ma "github.com/multiformats/go-multiaddr"
	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

var (
	errNotAllowed = errors.New("the address is outside the allowed networks")
	errNoRoute    = errors.New("the address cannot be dialled from here")
	errSelf       = errors.New("the address is this node's own")
)

// dial is one attempt to reach a node at one address.
type dial struct {
	to    wire.Address
	punch *partner // nil unless it punches a hole
	// tcpFirst says that the machine has asked for TCP, or that QUIC has lately let such a dial through and then failed.
	tcpFirst bool
	// connected takes the session, before any of its streams is served.
	connected func(*session)

	tcpRTT time.Duration
	over   chan struct{}
}

// dialKey finds the dial in the context that a transport is given.
type dialKey struct{}

// dials allows one dial to each node at a time. The host would merge two dials to
// different addresses of a node, and give both the result of one.
type dials struct{ byID sync.Map }

func (ds *dials) find(id peer.ID) *dial {
	found, _ := ds.byID.Load(id)
	d, _ := found.(*dial)
	return d
}

// begin waits for other dials to the same node.
func (ds *dials) begin(id peer.ID, d *dial) (end func()) {
	d.over = make(chan struct{})
	for {
		other, busy := ds.byID.LoadOrStore(id, d)
		if !busy {
			break
		}
		<-other.(*dial).over
	}
	return func() {
		ds.byID.Delete(id)
		close(d.over)
	}
}

// Dial implements machine.Env.
func (n *Network) Dial(to wire.Address, done func(*machine.Peer, error)) {
	n.startDial(&dial{to: to}, done)
}

// DialTCP implements machine.Env.
func (n *Network) DialTCP(to wire.Address, done func(*machine.Peer, error)) {
	n.startDial(&dial{to: to, tcpFirst: n.tcp != nil}, done)
}

func (n *Network) startDial(d *dial, done func(*machine.Peer, error)) {
	d.to.At = unmapped(d.to.At)
	if err := n.mayDial(d.to); err != nil {
		n.After(0, func() { done(nil, err) })
		return
	}
	d.tcpFirst = d.tcpFirst || n.triesTCPFirst(d.to.At)
	answered := false // belongs to the turn
	answer := func(p *machine.Peer, err error) {
		if !answered {
			answered = true
			done(p, err)
		}
	}
	d.connected = func(s *session) {
		n.adoptOrClose(s, func() {
			if !answered { // a session may arrive just after the dial has timed out
				answer(n.adopt(s, d.punch != nil))
			}
		})
		if d.punch != nil {
			d.punch.direct <- struct{}{} // There is only one handshake.
		}
	}
	n.routines.Go(func() {
		err := n.connect(d)
		if err == nil { // Either d.connected has answered, or the peer dialled first.
			err = machine.ErrConnected
		}
		n.Call(func() { answer(nil, err) })
	})
}

func (n *Network) mayDial(to wire.Address) error {
	switch err := n.maySendTo(to.At); {
	case err != nil:
		return err
	case to.ID == n.self.ID:
		return errSelf
	case n.byID[to.ID] != nil:
		return machine.ErrConnected
	}
	return nil
}

func (n *Network) maySendTo(at netip.AddrPort) error {
	ip := at.Addr()
	switch {
	case !ip.IsValid() || ip.IsUnspecified() || ip.IsMulticast() || at.Port() == 0 || !reachable(n.self.At.Addr(), ip):
		return errNoRoute
	// Defence: the transport too dials nothing outside `--allow-net`.
	case len(n.cfg.Allow) > 0 && !slices.ContainsFunc(n.cfg.Allow, func(p netip.Prefix) bool { return p.Contains(ip) }):
		return errNotAllowed
	}
	return nil
}

// reachable reports whether a socket bound to from can send to to.
func reachable(from, to netip.Addr) bool { return from.IsUnspecified() || from.Is4() == to.Is4() }

// connect tries QUIC and then TCP, or the other way round, and succeeds once the host has any connection to the
// node. A race between the two would now and then leave each end keeping the connection
// that the other drops.
func (n *Network) connect(d *dial) error {
	id := LibP2PID(d.to.ID)
	defer n.dials.begin(id, d)()
	n.awaitLingering(id)
	if d.punch != nil {
		return n.punch(id, d.punch)
	}
	overTCP := func() error { return n.dialAddress(id, tcpMultiaddr(d.to.At), quicTimeout+handshakeTimeout) }
	if d.tcpFirst && overTCP() == nil {
		return nil
	}
	if n.quic != nil {
		timeout := quicTimeout
		if n.udpMisses.Load() >= udpMissLimit {
			timeout = quicShortTimeout
		}
		err := n.dialAddress(id, quicMultiaddr(d.to.At), timeout)
		if err == nil {
			n.udpMisses.Store(0)
		}
		if err == nil || answered(err) || n.tcp == nil || d.tcpFirst {
			return err
		}
	}
	err := overTCP()
	if err == nil {
		n.udpMisses.Add(1)
	}
	return err
}

// awaitLingering waits for the end of connections that the machine has closed. The host
// would otherwise answer a dial with one of those.
func (n *Network) awaitLingering(id peer.ID) {
	for _, c := range n.host.Network().ConnsToPeer(id) {
		if s := sessionOf(c); s != nil && s.forgotten.Load() {
			<-s.account.ended.Done()
			c.Close()
		}
	}
}

// dialAddress has the host dial one address. When to try again is the peer set's
// business, so the host is left no memory of it.
func (n *Network) dialAddress(id peer.ID, at ma.Multiaddr, timeout time.Duration) error {
	connections := n.host.Network().(*swarm.Swarm)
	// When an earlier connection ends, identify deletes the temporary addresses.
	connections.Peerstore().AddAddr(id, at, peerstore.PermanentAddrTTL)
	defer connections.Peerstore().ClearAddrs(id)
	defer connections.Backoff().Clear(id)
	ctx, cancel := context.WithTimeout(network.WithForceDirectDial(n.ctx, "no backoff"), timeout)
	defer cancel()
	_, err := connections.DialPeer(ctx, id)
	if failed, ok := errors.AsType[*swarm.DialError](err); ok && len(failed.DialErrors) > 0 {
		return failed.DialErrors[0].Cause
	}
	return err
}

// answered reports whether a dial failed on something that the other end said,
// which TCP would not change.
func answered(err error) bool {
	failed, ok := errors.AsType[*quic.TransportError](err)
	// A write that the node's own firewall forbids is reported as a local internal error.
	return ok && (failed.Remote || failed.ErrorCode != quic.InternalError)
}
