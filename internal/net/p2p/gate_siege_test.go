package p2p

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestTheAddressesOfOneSubnetCannotKeepEveryNewcomerOut(t *testing.T) {
	testmark.KnownBug(t, "B1272")
	if share := besiege(t, 60_000, nthIPv4, 5*time.Second, netip.MustParseAddr("10.9.0.0")); share < 0.1 {
		t.Errorf("a newcomer got in on %.0f%% of its tries", 100*share)
	}
}
