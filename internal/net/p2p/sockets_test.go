package p2p

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestInboundSocketsAreBoundedAndEachPlaceIsFreedAgain(t *testing.T) {
	cfg := Config{NoUDP: true}
	victim := start(t, Config{NoUDP: true, InboundSockets: 2})
	holds := func(sockets int32) func() bool { return func() bool { return victim.tcp.sockets.Load() == sockets } }
	for range 3 {
		peer := intrude(t, cfg, victim)
		silent := must(net.Dial("tcp", victim.Self().At.String()))
		victim.await("both places to be taken", holds(2))
		extra := must(net.Dial("tcp", victim.Self().At.String()))
		extra.SetReadDeadline(time.Now().Add(time.Minute))
		if n, err := extra.Read(make([]byte, 1)); err != io.EOF {
			t.Errorf("a third socket read %d bytes, %v", n, err)
		}
		extra.Close()
		silent.Close()
		peer.Close()
		victim.await("both to be freed", holds(0))
	}
}

func TestAFewAddressesCannotTakeAllOfALowLimitOnSockets(t *testing.T) {
	testmark.Slow(t)
	const sockets = 96
	cfg := Config{NoUDP: true}
	for name, occupy := range map[string]func(*testing.T, *host, netip.Addr){
		"with silent sockets": func(t *testing.T, victim *host, from netip.Addr) {
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}
			silent := must(dialer.Dial("tcp", victim.Self().At.String()))
			t.Cleanup(func() { silent.Close() })
		},
		"with connections that are never admitted": func(t *testing.T, victim *host, from netip.Addr) {
			start(t, Config{NoUDP: true, Listen: netip.AddrPortFrom(from, 0)}).dial(victim.Self())
		},
	} {
		t.Run(name, func(t *testing.T) {
			victim := start(t, Config{NoUDP: true, InboundSockets: sockets})
			victim.Call(func() { victim.wary = true })
			for i := range sockets {
				occupy(t, victim, netip.AddrFrom4([4]byte{127, 26, 0, 1 + byte(i%4)}))
			}
			if _, err := start(t, cfg).dial(victim.Self()); err != nil {
				t.Error("a newcomer was kept out:", err)
			}
		})
	}
}
