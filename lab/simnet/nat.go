package simnet

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// A NAT shows its host's UDP socket at one mapped port, and lets in only the
// handshakes that the host expects. Whether even those get through depends on the
// two routers, so it is drawn once for each pair, and trying again does not help.

const (
	// mappedPortOffset is how far a NAT moves its host's port.
	mappedPortOffset = 32768
	// openingBytes are the packets with which a host opens its NAT.
	openingBytes = 8 * 92
)

// hole is an opening in a NAT for one other node.
type hole struct {
	from  wire.Address
	until time.Duration
}

func mapped(at netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(at.Addr(), at.Port()+mappedPortOffset)
}

// What libp2p's DCUtR was measured to add to a punch: round trips through the
// introducer, and bytes that the introducer sends to each end.
const (
	circuitRoundTrips = 7
	circuitBytes      = 1300
)

func opensCircuit(m wire.Message) bool {
	_, introduces := m.(*wire.Introduction)
	return introduces
}

func (p *process) Punch(to wire.Address, introducer *machine.Peer, done func(*machine.Peer, error)) {
	// The two ends are about equally far from the introducer.
	p.After(circuitRoundTrips*2*introducer.RTT, func() { p.punch(to, done) })
}

func (p *process) punch(to wire.Address, done func(*machine.Peer, error)) {
	far := p.host.net.seenAt(to.At)
	if far != nil && !p.host.net.canPunch(p.host, far) {
		far = nil
	}
	p.connect(far, machine.Peer{ID: to.ID, Remote: to.At, Outbound: true, Punched: true}, done)
}

func (p *process) ExpectPunch(from wire.Address, _ *machine.Peer) {
	now := p.host.Now()
	p.holes = slices.DeleteFunc(p.holes, func(h hole) bool { return h.until <= now })
	p.holes = append(p.holes, hole{from, now + machine.PunchWindow})
	p.host.Traffic.Sent += openingBytes
}

func (p *process) expects(from wire.Address) bool {
	return slices.ContainsFunc(p.holes, func(h hole) bool { return h.from == from && p.host.now < h.until })
}

// seenAt finds the host whose UDP packets come from an endpoint.
func (n *Network) seenAt(at netip.AddrPort) *Host {
	if h := n.listeners[at]; h != nil && !h.Node.NAT {
		return h
	}
	inside := netip.AddrPortFrom(at.Addr(), at.Port()-mappedPortOffset)
	if h := n.listeners[inside]; h != nil && h.Node.NAT {
		return h
	}
	return nil
}

func (n *Network) canPunch(from, to *Host) bool {
	if from.Node.BlockedUDP || to.Node.BlockedUDP {
		return false
	}
	if !from.Node.NAT || !to.Node.NAT {
		return true
	}
	low, high := min(from.Node.Index, to.Node.Index), max(from.Node.Index, to.Node.Index)
	pair := rand.New(rand.NewPCG(n.punchSeed, uint64(low)<<32|uint64(high)))
	return pair.Float64() < n.paths.Punchable
}
