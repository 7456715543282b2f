package p2p

import (
	"bytes"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// resetWiretap is a socket whose last QUIC packet somebody has overheard.
type resetWiretap struct {
	net.PacketConn
	last atomic.Pointer[[]byte]
}

func (s *resetWiretap) WriteTo(b []byte, to net.Addr) (int, error) {
	if shortHeader := b[0]&0xc0 == 0x40; shortHeader && len(b) > 100 {
		copied := bytes.Clone(b)
		s.last.Store(&copied)
	}
	return s.PacketConn.WriteTo(b, to)
}

// A node's two UDP ports share one key for stateless resets, but not their connections
// (RFC 9000, section 21.11). So a packet that is repeated to the other port is answered with
// the token that ends its connection. That takes no key and no forged address, and the
// other port follows from the node's id.
func TestBugRepeatingAnOverheardPacketDoesNotEndItsConnection(t *testing.T) {
	testmark.KnownBug(t, "B33")
	tap := new(resetWiretap)
	peer := start(t, Config{NoTCP: true, ListenUDP: func(at netip.AddrPort) (_ net.PacketConn, err error) {
		tap.PacketConn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
		return tap, err
	}})
	node := start(t, Config{NoTCP: true})
	toNode, _ := connect(peer, node)
	time.Sleep(200 * time.Millisecond) // for the ids of the handshake to be retired
	peer.Call(func() { peer.Send(toNode, &note{Data: make([]byte, 200)}) })
	node.await("the note", func() bool { return len(node.notes) == 1 })

	third, _ := bystander(t, "127.0.0.2")
	third.WriteTo(*tap.last.Load(), node.quic.dialling.socket.LocalAddr())
	replies, _ := heard(third)
	for _, reply := range replies {
		third.WriteToUDPAddrPort(reply, peer.Self().At)
	}

	time.Sleep(500 * time.Millisecond)
	peer.Call(func() {
		if peer.left > 0 {
			t.Error("a third party ended the connection by repeating one packet")
		}
	})
}
