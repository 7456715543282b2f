package peerset

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

func TestOutboundSlotsLeaveRoomWithinAnyMaxPeers(t *testing.T) {
	for limit := MinMaxPeers; limit < 200; limit++ {
		s := slotsFor(limit)
		if s.random+s.near+s.punched+s.history+s.feelers >= limit || min(s.protected, s.near, s.history, s.feelers) < 1 {
			t.Errorf("%d peers are shared out as %+v", limit, s)
		}
	}
}

func TestMaxPeersHoldsAndInboundPeersCannotTakeTheRandomSlots(t *testing.T) {
	for _, limit := range []int{MinMaxPeers, 25, 60} {
		r := newRig(t)
		crowd, inboundPeers := r.crowd(300, 300, far), r.crowd(200, 200, time.Millisecond)
		r.boot(Config{MaxPeers: limit}, crowd[0])
		for i, x := range inboundPeers {
			// The first hundred come before the node has dialled anyone.
			r.call(x, wire.ForRandom)
			if i >= 100 {
				r.Seek(crowd[i].Address)
				r.run(200 * time.Millisecond)
			}
			if len(r.table.peers) > limit {
				t.Fatalf("%d peers with a limit of %d", len(r.table.peers), limit)
			}
		}
		if random := len(r.inSlot(wire.ForRandom)); random != min(limit/2, RandomSlots) || r.Counters().Inbound == 0 {
			t.Errorf("a limit of %d leaves %d random peers and %d inbound", limit, random, r.Counters().Inbound)
		}
	}
}

func TestANodeTellsItsPeersTheAdvertisedAddress(t *testing.T) {
	r := newRig(t)
	seed, at := r.crowd(1, 1, near)[0], netip.MustParseAddrPort("8.8.4.4:9000")
	r.boot(Config{Advertise: at}, seed)
	r.run(5 * time.Second)
	if hello := sent[*wire.Hello](seed)[0]; hello.ListenIP != at.Addr() || hello.ListenPort != at.Port() {
		t.Errorf("its hello is %+v", hello)
	}
	if len(r.asked) == 0 || r.asked[0].at != at {
		t.Errorf("it asked to be dialled back at %v", r.asked)
	}
}

func TestAnAdvertisedAddressIsPassedOnOnlyOnceItHasAnswered(t *testing.T) {
	for _, truthful := range []bool{true, false} {
		r := newRig(t)
		remotes := r.crowd(2, 2, near)
		listener, asker := remotes[0], remotes[1]
		listener.silent = !truthful
		r.boot(Config{})
		shared := func() []wire.Address {
			return r.book.Share(wire.MaxAddresses, asker.At.Addr(), false, func(wire.Address) bool { return true })
		}
		gateway := &remote{Address: wire.Address{ID: listener.ID, At: netip.MustParseAddrPort("30.0.0.1:50000")}, rtt: near}
		p := r.connect(gateway, false)
		r.Received(p, &wire.Hello{Network: testNetwork, Nonce: 1, ListenIP: listener.At.Addr(), ListenPort: listener.At.Port()})
		r.run(near)
		if _, named := r.Address(p); named || len(shared()) > 0 {
			t.Fatalf("a mere claim is passed on: %v", shared())
		}
		if !r.dialBack(gateway, listener.At) || slices.Contains(shared(), listener.Address) != truthful {
			t.Errorf("truthful: %v; dialled %v and passes on %v", truthful, r.dialled, shared())
		}
	}
}

func TestAnInboundPeerCannotAdvertiseAPrivateOrForbiddenAddress(t *testing.T) {
	r := newRig(t)
	r.boot(Config{AllowNets: []netip.Prefix{netip.MustParsePrefix("20.0.0.0/8"), netip.MustParsePrefix("10.0.0.0/8")}})
	inboundPeers := r.crowd(2, 2, near)
	for i, ip := range []string{"10.0.0.1", "99.0.0.1"} {
		p := r.connect(inboundPeers[i], false)
		r.Received(p, &wire.Hello{Network: testNetwork, Nonce: 1, ListenIP: netip.MustParseAddr(ip), ListenPort: 22})
		r.Close(p)
	}
	r.run(20 * time.Second)
	if len(r.dialled) > 0 {
		t.Errorf("it dialled %v", r.dialled)
	}
}

func addressesOf(list []*remote) (addresses []wire.Address) {
	for _, x := range list {
		addresses = append(addresses, x.Address)
	}
	return addresses
}

func TestANameIsVisitedAsSoonAsItResolvesAndItsNodesInTurn(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(100, 100, near)
	r.boot(Config{BootstrapNames: []string{"seeds"}})
	r.run(10 * time.Minute)
	crowd[0].silent, crowd[1].silent = true, true
	r.Resolved("seeds", addressesOf(crowd[:3]))
	if len(r.dialled) != 1 {
		t.Errorf("it dialled %v at once", r.dialled)
	}
	r.run(3 * time.Minute)
	if len(r.inSlot(wire.ForRandom)) != RandomSlots {
		t.Errorf("it has %d random peers", len(r.inSlot(wire.ForRandom)))
	}
}

func TestTheNodesBehindOneNameAreOneLineage(t *testing.T) {
	r := newRig(t)
	var seeds, told []*remote
	for range 4 {
		pair := r.crowd(2, 2, near)
		pair[0].knows, pair[1].silent = pair[1:], true
		seeds, told = append(seeds, pair[0]), append(told, pair[1])
	}
	r.boot(Config{BootstrapNames: []string{"seeds"}})
	r.Resolved("seeds", addressesOf(seeds))
	r.run(time.Minute)
	for _, x := range told {
		if got := r.book.LineageOf(x.Address); got.Onward() != r.book.LineageFromName("seeds").Onward() {
			t.Errorf("%v has lineage %d", x.At, got)
		}
	}
}
