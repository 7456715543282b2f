package labnode

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"

	"github.com/tessel-network/tessel/lab/scenario"
)

// Emulated addresses are all on loopback, so that nothing could leave the
// machine even if a dial got past the emulation. Loopback has only 256 of the
// /16s that nodes count as groups, so each subnet of the plan is a /22, and
// nodes are given a group file that says so.
const (
	subnetBits = 10
	firstPort  = 7340
	// movedSubnets is where the subnets for new addresses begin. Both halves
	// have room for more subnets than the machines of a run have for nodes.
	movedSubnets = 1 << 13
)

// Layout says where the nodes really are. Node i runs on host i modulo their
// number, and has one of the UDP ports that follow the host's own.
type Layout struct {
	Hosts      []netip.AddrPort
	CarrierMTU int
	// Bare, if set, has nodes use that transport on the hosts' own network, with
	// no emulation. That is the only way to run on the kernel's TCP.
	Bare Transport
}

// Transport is QUIC or TCP.
type Transport string

// The transports.
const (
	QUIC Transport = "quic"
	TCP  Transport = "tcp"
)

// allowed is all that nodes may dial.
func (l Layout) allowed() (nets []netip.Prefix) {
	if l.Bare == "" {
		return []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	}
	for _, host := range l.Hosts {
		nets = append(nets, netip.PrefixFrom(host.Addr(), 32))
	}
	return nets
}

// HostOf is the index of a node's host.
func (l Layout) HostOf(node int) int { return node % len(l.Hosts) }

func (l Layout) carrier(node int) netip.AddrPort {
	host := l.Hosts[l.HostOf(node)]
	return netip.AddrPortFrom(host.Addr(), host.Port()+1+uint16(node/len(l.Hosts)))
}

// signer is where a node's member of the group of signers listens, given its place in the group.
func (l Layout) signer(place, node int) netip.AddrPort {
	host := l.Hosts[l.HostOf(node)]
	return netip.AddrPortFrom(host.Addr(), host.Port()-1-uint16(place))
}

// address is where its peers see a node after so many moves.
func (l Layout) address(n *scenario.Node, moves int) netip.AddrPort {
	if l.Bare != "" {
		return l.carrier(n.Index)
	}
	ip := loopback(n.Subnet, n.Host)
	if moves > 0 {
		ip = loopback(movedSubnets+n.Index, moves)
	}
	return netip.AddrPortFrom(ip, firstPort+uint16(n.Identity))
}

func loopback(subnet, host int) netip.Addr {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], uint32(127<<24|(subnet+1)<<subnetBits|(host+1)))
	return netip.AddrFrom4(ip)
}

// WriteGroups writes the group file for a plan's nodes.
func (l Layout) WriteGroups(w io.Writer, p *scenario.Plan) error {
	if l.Bare != "" {
		for i, host := range l.Hosts[:min(len(l.Hosts), len(p.Nodes))] {
			if _, err := fmt.Fprintf(w, "%s/32 subnet-%d\n", host.Addr(), p.Nodes[i].Subnet); err != nil {
				return err
			}
		}
		return nil
	}
	for _, n := range p.Nodes {
		if n.Host+2 >= 1<<subnetBits || max(n.Subnet, n.Index)+2 >= movedSubnets {
			return fmt.Errorf("real processes have room for %d nodes, with %d addresses in a subnet", movedSubnets-2, 1<<subnetBits-2)
		}
	}
	for subnet := range p.Subnets {
		if _, err := fmt.Fprintf(w, "%s/%d subnet-%d\n", loopback(subnet, -1), 32-subnetBits, subnet); err != nil {
			return err
		}
	}
	return nil
}
