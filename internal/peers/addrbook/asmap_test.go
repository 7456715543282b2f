package addrbook

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

// The tests write programs as strings of 0 and 1.

func pack(program string) []byte {
	program = strings.ReplaceAll(program, " ", "")
	data := make([]byte, (len(program)+7)/8)
	for i, bit := range program {
		data[i/8] |= byte(bit-'0') << (i % 8)
	}
	return data
}

func number(value, least, shortest, longest int) (text string) {
	value -= least
	length := shortest
	for ; value >= 1<<length; length++ {
		text += "1"
		value -= 1 << length
	}
	if length < longest {
		text += "0"
	}
	return text + fmt.Sprintf("%0*b", length, value)
}

type route struct {
	bits   string // of the prefix, in the IPv6 form
	system int
}

func bitsOf(ip netip.Addr) (text string) {
	for _, b := range ip.As16() {
		text += fmt.Sprintf("%08b", b)
	}
	return text
}

func newRoute(prefix netip.Prefix, system int) route {
	return route{bitsOf(prefix.Addr())[:prefix.Bits()+128-prefix.Addr().BitLen()], system}
}

// compile writes the program for some routes that agree on their first depth bits.
func compile(routes []route, depth int) (program string) {
	var sides [2][]route
	for _, r := range routes {
		switch {
		case len(r.bits) > depth:
			sides[r.bits[depth]-'0'] = append(sides[r.bits[depth]-'0'], r)
		case len(routes) == 1:
			return "0" + number(r.system, 1, 15, 24)
		default:
			program = "111" + number(r.system, 1, 15, 24)
		}
	}
	if len(sides[0]) > 0 && len(sides[1]) > 0 {
		zero := compile(sides[0], depth+1)
		return program + "10" + number(len(zero), 17, 5, 30) + zero + compile(sides[1], depth+1)
	}
	rest, match, end := slices.Concat(sides[0], sides[1]), 1, depth
	differs := func(r route) bool { return len(r.bits) <= end || r.bits[end] != rest[0].bits[end] }
	for ; end < depth+8 && !slices.ContainsFunc(rest, differs); end++ {
		match = match<<1 | int(rest[0].bits[end]-'0')
	}
	return program + "110" + number(match, 2, 1, 8) + compile(rest, end)
}

func TestAnASMapThatWasWrittenByHand(t *testing.T) {
	m := asmap(pack("111 0 000000000000110" + // default AS7
		"10 0 00111" + // addresses that start with 1 skip 24 bits
		"110 10 01" + "0 0 000000000000100" + // match 01, and return AS5
		"0 10 0000000000000001")) // return AS32770
	if err := m.check(); err != nil {
		t.Fatal(err)
	}
	for ip, want := range map[string]uint32{"2001::": 5, "4000::": 7, "1.2.3.4": 7, "8000::": 32770} {
		if got := m.lookup(netip.MustParseAddr(ip)); got != want {
			t.Errorf("%s is in AS%d, want AS%d", ip, got, want)
		}
	}
}

func TestAnASMapGivesTheLongestPrefix(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	randomIP := func() netip.Addr {
		if r.IntN(4) == 0 {
			return netip.AddrFrom16([16]byte{0x2a, byte(r.Uint32()), byte(r.Uint32()), 15: 1})
		}
		return netip.AddrFrom4([4]byte{byte(r.IntN(16)), byte(r.Uint32()), byte(r.Uint32()), 1})
	}
	var routes []route
	for len(routes) < 1000 {
		next := newRoute(netip.PrefixFrom(randomIP(), 10+r.IntN(15)), 1+r.IntN(1<<(1+r.IntN(24))))
		if !slices.ContainsFunc(routes, func(old route) bool { return old.bits == next.bits }) {
			routes = append(routes, next)
		}
	}
	m := asmap(pack(compile(routes, 0)))
	if err := m.check(); err != nil {
		t.Fatal(err)
	}
	for range 3000 {
		ip, best := randomIP(), route{}
		text := bitsOf(ip)
		for _, candidate := range routes {
			if strings.HasPrefix(text, candidate.bits) && len(candidate.bits) > len(best.bits) {
				best = candidate
			}
		}
		if got := m.lookup(ip); int(got) != best.system {
			t.Fatalf("%v is in AS%d, want AS%d", ip, got, best.system)
		}
	}
}

// provider has thirty subnets.
func provider() []byte {
	var routes []route
	for i := range 30 {
		routes = append(routes, newRoute(netip.PrefixFrom(netip.AddrFrom4([4]byte{20, byte(3 * i)}), 16), 64496))
	}
	return pack(compile(routes, 0))
}

func TestAProviderWithThirtySubnetsIsOneGroup(t *testing.T) {
	listed, _ := ParseGroups(strings.NewReader("20.6.0.0/16 ours"))
	g, err := listed.WithASMap(provider())
	if err != nil {
		t.Fatal(err)
	}
	first := g.Of(netip.MustParseAddr("20.0.0.1"))
	for text, want := range map[string]string{
		"20.87.1.1": "AS64496", "2002:1403:101::1": "AS64496", "20.6.1.1": "ours", "20.1.1.1": "20.1.0.0/16",
	} {
		ip := netip.MustParseAddr(text)
		if got := g.Name(ip); got != want || (g.Of(ip) == first) != (want == "AS64496") {
			t.Errorf("%s is in %s, want %s", ip, got, want)
		}
	}
}

func TestPrivateAddressesAreInNoAutonomousSystem(t *testing.T) {
	g, _ := (*Groups)(nil).WithASMap(pack("0 0 000000000000100"))
	for ip, want := range map[string]string{"20.0.0.1": "AS5", "10.1.0.1": "10.1.0.0/16", "127.0.0.1": "127.0.0.0/16"} {
		if got := g.Name(netip.MustParseAddr(ip)); got != want {
			t.Errorf("%s is in %s, want %s", ip, got, want)
		}
	}
}

func TestWhatIsNotAWholeASMapIsRefused(t *testing.T) {
	whole := provider()
	bad := map[string][]byte{
		"text":              []byte("203.0.113.0/24 AS64496\n"),
		"a byte too many":   append(slices.Clone(whole), 0),
		"ones for padding":  pack("0 0 000000000000100 1"),
		"a jump that falls": pack("10 0 00001" + "0 0 000000000000100" + "0 0 000000000000100"),
		"129 bits":          pack(strings.Repeat("110 0 0", 129) + "0 0 000000000000100"),
	}
	for length := range whole {
		bad[fmt.Sprint("cut at ", length)] = whole[:length]
	}
	for name, data := range bad {
		if _, err := (*Groups)(nil).WithASMap(data); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

// FuzzASMap holds that no lookup panics or hangs in a file that passes the check.
func FuzzASMap(f *testing.F) {
	f.Add(provider(), []byte{10: 0xff, 0xff, 20, 3, 0, 1})
	f.Fuzz(func(t *testing.T, data, address []byte) {
		if ip, ok := netip.AddrFromSlice(address); ok && asmap(data).check() == nil {
			asmap(data).lookup(ip)
		}
	})
}
