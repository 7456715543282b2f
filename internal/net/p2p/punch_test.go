package p2p

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// These tests have no NAT. The one in .ci/nat has.

// introduced is a node, its handle for an introducer, and where that sees it.
type introduced struct {
	*host
	introducer *machine.Peer
	seen       wire.Address
}

func introduce(node, introducer *host, nodeDials bool) introduced {
	var toIntroducer, toNode *machine.Peer
	if nodeDials {
		toIntroducer, toNode = connect(node, introducer)
	} else {
		toNode, toIntroducer = connect(introducer, node)
	}
	return introduced{node, toIntroducer, wire.Address{ID: toNode.ID, At: toNode.Remote}}
}

func (a introduced) expect(from wire.Address) { a.Call(func() { a.ExpectPunch(from, a.introducer) }) }

func (a introduced) punch(to wire.Address) (p *machine.Peer, err error) {
	done := make(chan struct{})
	a.Call(func() {
		a.Punch(to, a.introducer, func(peer *machine.Peer, failure error) {
			p, err = peer, failure
			close(done)
		})
	})
	<-done
	return p, err
}

func TestAPunchJoinsThePortsThatTheIntroducerSeesAndCarriesDatagrams(t *testing.T) {
	for _, dials := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		introducer := start(t, Config{})
		a, b := introduce(start(t, Config{}), introducer, dials[0]), introduce(start(t, Config{}), introducer, dials[1])
		b.expect(a.seen)
		toB, err := a.punch(b.seen)
		if err != nil {
			t.Fatal(err)
		}
		var toA *machine.Peer
		b.await("the connection", func() bool { toA = b.peers[a.seen.ID]; return toA != nil })
		if toA.Remote != a.seen.At || !toA.Punched || toA.Outbound || !toB.Punched || !toB.Outbound {
			t.Errorf("a is seen at %s, and b has it as %+v, while a has b as %+v", a.seen.At, toA, toB)
		}
		a.Call(func() { a.conns[toB].carrier.offerUpgrade() })
		b.Call(func() { b.conns[toA].carrier.offerUpgrade() })
		goDirect(a.host, b.host, toB)
	}
}

func TestAPunchMayBeginBeforeItIsExpected(t *testing.T) {
	introducer := start(t, Config{})
	a, b := introduce(start(t, Config{}), introducer, true), introduce(start(t, Config{}), introducer, true)
	b.Call(func() { b.After(introductionSkew/5, func() { b.ExpectPunch(a.seen, b.introducer) }) })
	if _, err := a.punch(b.seen); err != nil {
		t.Fatal(err)
	}
}

func TestTheDiallingPortAcceptsOnlyTheNodeThatIsExpected(t *testing.T) {
	introducer := start(t, Config{})
	a, b := introduce(start(t, Config{}), introducer, true), introduce(start(t, Config{}), introducer, true)
	if _, err := a.punch(b.seen); err == nil {
		t.Fatal("a punch that was not expected got in")
	}
	b.expect(wire.Address{ID: wire.PeerID{1}, At: a.seen.At})
	a.punch(b.seen)
	a.await("the connection to be refused", func() bool { return a.peers[b.seen.ID] == nil })
	b.Call(func() {
		if len(b.peers)+b.left != 1 {
			t.Error("another node at the expected address got in")
		}
	})
}

func TestPunchesSendLittleAndNothingOutsideTheAllowedNetworks(t *testing.T) {
	introducer := start(t, Config{})
	listen := func(ip string) (*net.UDPConn, wire.Address) {
		c := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(ip)}))
		t.Cleanup(func() { c.Close() })
		return c, wire.Address{ID: wire.PeerID{ip[len(ip)-1]}, At: addrPortOf(c.LocalAddr())}
	}
	inside, allowed := listen("127.0.0.2")
	outside, forbidden := listen("127.0.0.3")
	allow := []netip.Prefix{netip.PrefixFrom(introducer.Self().At.Addr(), 32), netip.PrefixFrom(allowed.At.Addr(), 32)}
	a := introduce(start(t, Config{Allow: allow}), introducer, true)
	a.expect(forbidden)
	if _, err := a.punch(forbidden); err != errNotAllowed {
		t.Errorf("a punch gave %v", err)
	}
	a.expect(allowed)
	packet := make([]byte, 2000)
	inside.SetReadDeadline(time.Now().Add(time.Minute))
	for range openingTimes {
		if n, from, err := inside.ReadFromUDPAddrPort(packet); err != nil || n != len(opening) || from != a.seen.At {
			t.Fatalf("%d bytes came from %s, which is seen at %s: %v", n, from, a.seen.At, err)
		}
	}
	outside.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	if _, _, err := outside.ReadFrom(packet); err == nil {
		t.Error("a packet left the allowed networks")
	}
}
