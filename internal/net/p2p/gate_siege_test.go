package p2p

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestTheAddressesOfOneSubnetCannotKeepEveryNewcomerOut(t *testing.T) {
	testmark.Long(t)
	if share := besiege(t, 60_000, nthIPv4, 5*time.Second, netip.MustParseAddr("10.9.0.0")); share < 0.95 {
		t.Errorf("a newcomer got in on %.0f%% of its tries", 100*share)
	}
}

// inSubnets spreads addresses evenly over so many /16s.
func inSubnets(subnets int) func(int) netip.Addr {
	return func(i int) netip.Addr {
		subnet, host := i%subnets, i/subnets
		return netip.AddrFrom4([4]byte{byte(20 + subnet>>8), byte(subnet), byte(host >> 8), byte(host)})
	}
}

func TestTheAddressesOfTwoHundredSubnetsLeaveAPlaceInTheReserve(t *testing.T) {
	g, taken := newGate(), places{}
	for i := range 60_000 {
		g.enter(inSubnets(200)(i), true, &taken)
	}
	if _, ok := g.enter(netip.MustParseAddr("10.9.0.1"), true, &taken); !ok {
		t.Errorf("they hold %+v", taken)
	}
}

func TestTheAddressesOfAThousandSubnetsCannotKeepEveryNewcomerOut(t *testing.T) {
	testmark.KnownBug(t, "B1272")
	if share := besiege(t, 60_000, inSubnets(1000), 5*time.Second, netip.MustParseAddr("10.9.0.0")); share < 0.1 {
		t.Errorf("a newcomer got in on %.0f%% of its tries", 100*share)
	}
}
