package testport

import (
	"net"
	"testing"
)

// expectPassedOver begins a search at a port.
func expectPassedOver(t *testing.T, port uint16) {
	t.Helper()
	got, claim, err := claimFrom(int(port-first) / 2)
	if err != nil {
		t.Fatal(err)
	}
	defer claim.Close()
	if got == port {
		t.Errorf("the port %d was handed out", port)
	}
}

func TestAReservedPortIsNotHandedOutAgainThoughNothingIsBoundToIt(t *testing.T) {
	expectPassedOver(t, Reserve(t))
}

func TestAPortThatIsInUseWithoutAClaimIsNotHandedOut(t *testing.T) {
	port, claim, err := Claim()
	if err != nil {
		t.Fatal(err)
	}
	socket, err := net.ListenPacket("udp", Loopback(port))
	if claim.Close(); err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	expectPassedOver(t, port)
}
