package addrbook

import (
	"bufio"
	"fmt"
	"hash/fnv"
	"io"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/tessel-network/tessel/wire"
)

// Groups sorts IP addresses into network groups, the unit in which addresses
// cost an attacker something. A nil Groups uses /16 for IPv4 and /32 for IPv6.
type Groups struct {
	names   map[netip.Prefix]string
	lengths []int // of the prefixes in names, longest first
	asmap   asmap // for the addresses that names leaves out; may be empty
}

// WithASMap returns Groups that sort by autonomous system whatever g, which may be nil,
// does not list. The data is a file in Bitcoin Core's asmap format.
func (g *Groups) WithASMap(data []byte) (*Groups, error) {
	if err := asmap(data).check(); err != nil {
		return nil, err
	}
	var with Groups
	if g != nil {
		with = *g
	}
	with.asmap = data
	return &with, nil
}

// ParseGroups reads an operator's prefix-to-group file: on each line a prefix
// and a name, such as "203.0.113.0/24 AS64496". The longest prefix wins, and
// "#" starts a comment.
func ParseGroups(r io.Reader) (*Groups, error) {
	g := &Groups{names: make(map[netip.Prefix]string)}
	lines := bufio.NewScanner(r)
	for n := 1; lines.Scan(); n++ {
		text, _, _ := strings.Cut(lines.Text(), "#")
		fields := strings.Fields(text)
		if len(fields) == 0 {
			continue
		}
		prefix, err := netip.ParsePrefix(fields[0])
		if err != nil || len(fields) != 2 {
			return nil, fmt.Errorf("line %d: want a prefix and a group name, such as 203.0.113.0/24 AS64496", n)
		}
		g.names[prefix.Masked()] = fields[1]
		if !slices.Contains(g.lengths, prefix.Bits()) {
			g.lengths = append(g.lengths, prefix.Bits())
		}
	}
	slices.Sort(g.lengths)
	slices.Reverse(g.lengths)
	return g, lines.Err()
}

// Of identifies the group of ip.
func (g *Groups) Of(ip netip.Addr) uint64 {
	name, ok := g.listed(ip)
	if !ok {
		return DefaultGroup(ip)
	}
	return hashName(name) | 1<<63
}

func hashName(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}

// Name is the group of ip as an operator would write it.
func (g *Groups) Name(ip netip.Addr) string {
	if name, ok := g.listed(ip); ok {
		return name
	}
	ip = embedded(ip)
	if ip.Is4() {
		return netip.PrefixFrom(ip, 16).Masked().String()
	}
	return netip.PrefixFrom(ip, 32).Masked().String()
}

func (g *Groups) listed(ip netip.Addr) (string, bool) {
	// Defence: the operator's group file is obeyed.
	if g == nil {
		return "", false
	}
	for _, bits := range g.lengths {
		if prefix, err := embedded(ip).Prefix(bits); err == nil && g.names[prefix] != "" {
			return g.names[prefix], true
		}
	}
	// To save space, a map gives the addresses that nobody announces to any neighbour.
	ip = embedded(ip)
	if !ip.IsGlobalUnicast() || ip.IsPrivate() {
		return "", false
	}
	if number := g.asmap.lookup(ip); number != 0 {
		return "AS" + strconv.FormatUint(uint64(number), 10), true
	}
	return "", false
}

// DefaultGroup identifies the /16 or /32 of ip, the same way on every node.
func DefaultGroup(ip netip.Addr) uint64 {
	ip = embedded(ip)
	b := ip.As16()
	if ip.Is4() {
		return 4<<32 | uint64(b[12])<<8 | uint64(b[13])
	}
	return 6<<32 | uint64(b[0])<<24 | uint64(b[1])<<16 | uint64(b[2])<<8 | uint64(b[3])
}

// embedded unwraps the IPv6 forms that come free with an IPv4 address, which
// would otherwise give each such address a group of its own.
func embedded(ip netip.Addr) netip.Addr {
	// Defence: an IPv4 address does not buy an IPv6 group.
	if b := ip.As16(); ip.Is6() && b[0] == 0x20 && b[1] == 0x02 {
		return netip.AddrFrom4([4]byte(b[2:6]))
	}
	return ip.Unmap()
}

// Plausible reports whether an address means the same to a node at other as it
// does here. It stops a stranger from aiming dials at a private network.
func Plausible(a wire.Address, other netip.Addr) bool {
	switch ip := a.At.Addr(); {
	case ip.IsLoopback():
		return other.IsLoopback()
	case ip.IsPrivate():
		// Defence: private addresses are taken only from private peers.
		return other.IsPrivate() || other.IsLoopback()
	}
	return true
}

// MayDial reports whether an address is that of a single host, within the allowed networks if there are any.
func MayDial(a wire.Address, allowed []netip.Prefix) bool {
	ip := a.At.Addr()
	if a.At.Port() == 0 || !(ip.IsGlobalUnicast() || ip.IsLoopback()) {
		return false
	}
	// Defence: nothing outside `--allow-net` is dialled.
	return len(allowed) == 0 ||
		slices.ContainsFunc(allowed, func(p netip.Prefix) bool { return p.Contains(ip) })
}
