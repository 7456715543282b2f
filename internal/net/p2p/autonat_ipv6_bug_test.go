package p2p

import (
	"net"
	"net/netip"
	"testing"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The host takes every QUIC connection that comes in to have come to lentAddress, which is of
// IPv4. AutoNAT's client then finds that the nonce has not come to the address that it named.
func TestBugADialBackOverIPv6Arrives(t *testing.T) {
	testmark.KnownBug(t, "B65")
	if c, err := net.ListenPacket("udp", "[::1]:0"); err != nil {
		t.Skip("there is no IPv6 here")
	} else {
		c.Close()
	}
	cfg := Config{Listen: netip.MustParseAddrPort("[::1]:0"), Allow: []netip.Prefix{netip.MustParsePrefix("::1/128")}}
	server, policy := startServer(t, cfg)
	client := introduce(start(t, cfg), server, true)
	got := client.askDialBack(client.Self().At)
	server.Call(func() {
		if got != machine.DialBackArrived {
			t.Errorf("the server's dials succeeded: %v; but the outcome is %v and not %v", policy.reached, got, machine.DialBackArrived)
		}
	})
}
