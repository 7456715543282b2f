package netem

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testport"
)

func TestADoorDelaysTCPBothWaysAndUDPInwards(t *testing.T) {
	door := Door{Outside: netip.MustParseAddrPort(testport.Address(t)), Inside: netip.MustParseAddrPort(testport.Address(t)), Delay: 20 * time.Millisecond}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(door.Open(t.Context()))
	listener, err := net.Listen("tcp", door.Inside.String())
	check(err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(conn, conn)
		}
	}()
	inbox, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(door.Inside))
	check(err)
	defer inbox.Close()

	for network, least := range map[string]time.Duration{"tcp": 2 * door.Delay, "udp": door.Delay} {
		conn, err := net.Dial(network, door.Outside.String())
		check(err)
		defer conn.Close()
		for range 2 { // the first has the handshake too
			began, got := time.Now(), make([]byte, 1)
			_, err = conn.Write([]byte{7})
			check(err)
			_, err = map[string]io.Reader{"tcp": conn, "udp": inbox}[network].Read(got)
			if took := time.Since(began); err != nil || got[0] != 7 || took < least {
				t.Errorf("over %s, %v came after %v: %v", network, got, took, err)
			}
		}
	}
}
