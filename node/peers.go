package node

import (
	"net"
	"net/netip"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/wire"
)

// Addresses are the multiaddrs, QUIC first, at which others can reach the node. There is at least one.
func (n *Node) Addresses() []string {
	if at, ok := n.network.Mapped(); ok {
		return append(n.cfg.multiaddrs(n.network.Self().ID, at), n.listened...)
	}
	return slices.Clone(n.listened)
}

// PeerCounts counts the peers that have been admitted.
func (n *Node) PeerCounts() (counts api.PeerCounts) {
	n.call(func() error {
		c := n.core.Peers.Counters()
		counts = api.PeerCounts{Inbound: c.Inbound, Outbound: c.Outbound}
		return nil
	})
	return counts
}

func (c *Config) multiaddrs(id wire.PeerID, endpoints ...netip.AddrPort) (all []string) {
	for _, at := range endpoints {
		quic, tcp := p2p.Multiaddrs(wire.Address{ID: id, At: at})
		if !c.NoUDP {
			all = append(all, quic)
		}
		if !c.NoTCP {
			all = append(all, tcp)
		}
	}
	return all
}

// endpoints spells a wildcard out as this machine's addresses, loopback last.
func endpoints(listen netip.AddrPort) []netip.AddrPort {
	own, err := net.InterfaceAddrs()
	if !listen.Addr().IsUnspecified() || err != nil {
		return []netip.AddrPort{listen}
	}
	return spellOut(listen, own)
}

// spellOut leaves the wildcard as it is on a machine that has no address yet.
func spellOut(listen netip.AddrPort, own []net.Addr) []netip.AddrPort {
	var outer, loopback []netip.AddrPort
	for _, a := range own {
		prefix, _ := netip.ParsePrefix(a.String())
		if ip := prefix.Addr(); ip.IsGlobalUnicast() {
			outer = append(outer, netip.AddrPortFrom(ip, listen.Port()))
		} else if ip.IsLoopback() {
			loopback = append(loopback, netip.AddrPortFrom(ip, listen.Port()))
		}
	}
	if len(outer)+len(loopback) == 0 {
		return []netip.AddrPort{listen}
	}
	return append(outer, loopback...)
}

// absent stands in for policies that failed to start, until the network is shut.
type absent struct{ env machine.Env }

func (a absent) Connected(p *machine.Peer)          { a.env.Close(p) }
func (absent) Received(*machine.Peer, wire.Message) {}
func (absent) Garbled(*machine.Peer, error)         {}
func (absent) Disconnected(*machine.Peer)           {}
