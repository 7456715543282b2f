package p2p

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// A NAT lets in packets only from where some have been sent. So one end of a hole punch
// sends a few bytes that mean nothing, while the other dials. Each uses the port of its
// connection to the introducer, since that port's mapping is the one that it has seen.

// openingTimes are when the end that will be dialled opens its NAT. It repeats in case of loss.
var openingTimes = []time.Duration{0, 50 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond, 1400 * time.Millisecond}

// introductionSkew is how much later one end may hear from the introducer than the other.
const introductionSkew = 500 * time.Millisecond

// opening is neither a packet of QUIC nor a datagram of ours, so it gets no reply.
var opening = []byte{0}

var errUnexpected = errors.New("this port accepts only hole punches that are expected")

// Punch implements machine.Env.
func (n *Network) Punch(to wire.Address, introducer *machine.Peer, done func(*machine.Peer, error)) {
	port := n.portSeenBy(introducer)
	if port == nil {
		n.After(0, func() { done(nil, errNoRoute) })
		return
	}
	n.cfg.Log.Debug("punching a hole", "remote", to.At)
	if n.dcutr != nil && n.mayDial(to) == nil {
		n.dcutr.meet(to, n.conns[introducer])
	}
	through := wire.Address{ID: introducer.ID, At: introducer.Remote}
	n.startDial(&dial{to: to, punchFrom: port, introducer: through, direct: make(chan struct{}, 1)}, done)
}

// punch dials again if it is refused. Where no NAT drops it, a handshake can arrive before
// the introduction that makes the other end expect it.
func (n *Network) punch(id peer.ID, at netip.AddrPort) error {
	err := n.dialAddress(id, quicMultiaddr(at), quicTimeout)
	if !answered(err) {
		return err
	}
	select {
	case <-time.After(introductionSkew):
	case <-n.ctx.Done():
	}
	return n.dialAddress(id, quicMultiaddr(at), quicTimeout)
}

// ExpectPunch implements machine.Env.
func (n *Network) ExpectPunch(from wire.Address, introducer *machine.Peer) {
	from.At = unmapped(from.At)
	port := n.portSeenBy(introducer)
	// Defence: the transport punches no hole outside `--allow-net`.
	if port == nil || n.mayDial(from) != nil {
		return
	}
	n.quic.expected.add(from)
	if n.dcutr != nil {
		n.dcutr.meet(from, n.conns[introducer])
		n.After(stockPunchWindow, func() { n.quic.expected.remove(from) })
		return
	}
	n.After(machine.PunchWindow, func() { n.quic.expected.remove(from) })
	for _, delay := range openingTimes {
		n.After(delay, func() {
			if n.byID[from.ID] == nil {
				port.send(opening, len(opening), net.UDPAddrFromAddrPort(from.At))
			}
		})
	}
}

// portSeenBy is nil unless p is connected over QUIC.
func (n *Network) portSeenBy(p *machine.Peer) *udpPort {
	if c := n.conns[p]; c != nil {
		return c.port
	}
	return nil
}

// expectedPunches lists the nodes that have been introduced, and are about to dial. Their
// ports are not compared, as some NATs choose a new one for each destination. The peer
// set bounds their number. It is safe for concurrent use.
type expectedPunches struct {
	mu    sync.Mutex
	nodes []wire.Address
}

func (e *expectedPunches) add(node wire.Address) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.nodes = append(e.nodes, node)
}

func (e *expectedPunches) remove(node wire.Address) {
	e.mu.Lock()
	defer e.mu.Unlock()
	i := slices.Index(e.nodes, node)
	e.nodes = slices.Delete(e.nodes, i, i+1)
}

func (e *expectedPunches) hasSource(ip netip.Addr) bool {
	return e.contains(func(node wire.Address) bool { return node.At.Addr() == ip })
}

func (e *expectedPunches) has(s *session) bool {
	return e.contains(func(node wire.Address) bool { return node.ID == s.id && node.At.Addr() == s.remote.Addr() })
}

func (e *expectedPunches) contains(match func(wire.Address) bool) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.ContainsFunc(e.nodes, match)
}
