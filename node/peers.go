package node

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/wire"
)

// Addresses are the multiaddrs, QUIC first, at which others can reach the node. There is at least one.
func (n *Node) Addresses() []string {
	self, listened := n.network.Self(), n.listened
	if n.cfg.Advertise == "" && self.At.Addr().IsUnspecified() { // the machine's addresses can change
		listened = n.cfg.multiaddrs(self.ID, endpoints(self.At)...)
	}
	if at, ok := n.network.Mapped(); ok {
		return append(n.cfg.multiaddrs(self.ID, at), listened...)
	}
	return slices.Clone(listened)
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
	if !listen.Addr().IsUnspecified() {
		return []netip.AddrPort{listen}
	}
	return spellOut(listen, machineAddresses.get())
}

var machineAddresses = addressCache{list: net.InterfaceAddrs}

// addressCache asks the system at most once a second, since anyone may call for the status.
type addressCache struct {
	mu     sync.Mutex
	list   func() ([]net.Addr, error)
	listed time.Time
	own    []net.Addr
}

// get returns the last list that the system gave.
func (c *addressCache) get() []net.Addr {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.listed) > time.Second {
		if own, err := c.list(); err == nil {
			c.own = own
		}
		c.listed = time.Now()
	}
	return c.own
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
