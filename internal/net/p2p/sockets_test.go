package p2p

import (
	"io"
	"net"
	"testing"
	"time"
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
