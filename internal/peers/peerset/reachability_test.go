package peerset

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

func TestInboundPeersCannotMakeANodeDialWithoutBound(t *testing.T) {
	r, _ := settled(t)
	inboundPeers := r.crowd(100, 100, near)
	for _, x := range inboundPeers {
		r.call(x, wire.ForRandom)
	}
	if n := len(slices.DeleteFunc(inboundPeers, func(x *remote) bool { return !r.dialBack(x, x.At) })); n == 0 || n > dialBackBurst+1 {
		t.Errorf("%d were dialled back", n)
	}
}

func TestOnlyAnAdmittedInboundPeerIsDialledBack(t *testing.T) {
	r, _ := settled(t)
	others := r.crowd(3, 3, near)
	stranger, punched, admitted := others[0], others[1], others[2]
	r.Received(r.attach(punched, &machine.Peer{Punched: true}), &wire.Hello{Network: testNetwork, Nonce: 1, Purpose: wire.ForPunch})
	r.call(admitted, wire.ForRandom)
	r.connect(stranger, false)
	if !r.has(punched) {
		t.Fatal("the punched peer was not admitted")
	}
	for name, x := range map[string]*remote{"a stranger": stranger, "a punched peer": punched, "an outbound peer": r.inSlot(wire.ForRandom)[0]} {
		if r.dialBack(x, x.At) {
			t.Errorf("%s was dialled back", name)
		}
	}
	if !r.dialBack(admitted, admitted.At) {
		t.Error("an inbound peer was not dialled back")
	}
}

func TestAHiddenNodeNeitherAsksForDialBacksNorMakesThem(t *testing.T) {
	r := newRig(t)
	pins := r.crowd(2, 2, near)
	pins[1].silent = true
	r.boot(Config{Hidden: true, Pins: addressesOf(pins)})
	r.run(time.Minute)
	pins[1].silent = false
	if !r.call(pins[1], wire.ForPin) || r.dialBack(pins[1], pins[1].At) || len(r.asked) > 0 {
		t.Errorf("it dialled %v and asked %v", r.dialled, r.asked)
	}
}

func TestNoPrivateOrForbiddenAddressIsDialledBack(t *testing.T) {
	r := newRig(t)
	r.boot(Config{AllowNets: []netip.Prefix{netip.MustParsePrefix("20.0.0.0/8"), netip.MustParsePrefix("10.0.0.0/8")}})
	x := r.crowd(1, 1, near)[0]
	r.call(x, wire.ForRandom)
	for at, want := range map[string]bool{"10.0.0.1:22": false, "99.0.0.1:22": false, "20.9.9.9:22": true} {
		if got := r.dialBack(x, netip.MustParseAddrPort(at)); got != want {
			t.Errorf("%s is dialled back: %v", at, got)
		}
	}
}

func TestOneHonestPeerShowsANodeThatItIsReachable(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(6, 6, near)
	r.boot(Config{}, crowd[0])
	r.run(30 * time.Second)
	if got := r.Status().Reachability; got != Unreachable || r.reach.port() != 0 {
		t.Fatalf("when every dial-back has failed it says %s", got)
	}
	r.byPeer[r.table.peers[len(r.table.peers)-1].Peer].dialsBack = true
	r.run(time.Duration(len(crowd)) * 2 * maxAskGap)
	if got := r.Status().Reachability; got != Reachable || r.reach.port() != home.Port() {
		t.Errorf("it says %s", got)
	}
	if last := r.asked[len(r.asked)-1]; !last.server.dialsBack || last.at != home || len(r.asked) > 2*len(crowd) {
		t.Errorf("it made %d requests, and the last was %+v", len(r.asked), last)
	}
}
