package peerset

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// behindNAT boots a Set that nobody dials. Its first so many random peers supply it,
// and introduce it to a crowd that no book knows.
func behindNAT(t *testing.T, suppliers int) (r *rig, introducers, strangers []*remote) {
	r, _ = settled(t)
	introducers, strangers = r.inSlot(wire.ForRandom)[:suppliers], r.crowd(100, 100, near)
	for _, x := range r.remotes {
		x.heard = nil
	}
	for _, x := range introducers {
		x.friends = strangers
		r.Served(x.peer, 1<<16)
		// It answers the request to listen that has been standing.
		r.Received(x.peer, &wire.Introduction{Listen: true})
	}
	return r, introducers, strangers
}

func (r *rig) punchedPeers() (outbound, inbound []*remote) {
	for _, x := range r.remotes {
		switch {
		case !r.has(x) || !x.peer.Punched:
		case x.peer.Outbound:
			outbound = append(outbound, x)
		default:
			inbound = append(inbound, x)
		}
	}
	return outbound, inbound
}

func (r *rig) punchedPeersServe() {
	outbound, inbound := r.punchedPeers()
	for _, x := range slices.Concat(outbound, inbound) {
		r.Served(x.peer, 1<<16)
	}
}

func TestPunchedPeersTakeNoOtherSlotAndStayOutOfTheBook(t *testing.T) {
	r, _, strangers := behindNAT(t, 8)
	random := r.inSlot(wire.ForRandom)
	r.each(time.Minute, r.punchedPeersServe)
	outbound, inbound := r.punchedPeers()
	if len(outbound) != PunchedSlots || len(inbound) == 0 {
		t.Fatalf("%d punched peers out and %d in", len(outbound), len(inbound))
	}
	if kept := among(random, r.inSlot(wire.ForRandom)); kept < RandomSlots-1 {
		t.Errorf("only %d random peers were kept", kept)
	}
	if r.Status().Reachability == Reachable {
		t.Error("a punch was taken for proof that the node can be dialled")
	}
	for _, x := range strangers {
		_, named := r.Address(x.peer)
		if named || !r.book.Dialled(x.Address).IsZero() || slices.Contains(r.dialled, x.Address) {
			t.Fatalf("%v is taken for an address that can be dialled", x.At)
		}
	}
}

func TestANodeThatCanBeDialledDoesNotPunch(t *testing.T) {
	r, introducers, _ := behindNAT(t, 8)
	r.call(r.crowd(1, 1, time.Millisecond)[0], wire.ForRandom)
	r.run(time.Minute)
	if len(r.punched) > requestsPerTick || len(sent[*wire.GetIntroduction](introducers[0])) > 0 {
		t.Errorf("it asked for introductions, and punched %d times", len(r.punched))
	}
}

func TestANeighbourBehindTheSameRouterDoesNotStopTheHolePunching(t *testing.T) {
	r, _, _ := behindNAT(t, 8)
	neighbour := r.crowd(1, 1, time.Millisecond)[0]
	neighbour.At = netip.MustParseAddrPort("192.168.1.2:7400")
	r.call(neighbour, wire.ForPin)
	r.each(time.Minute, r.punchedPeersServe)
	if len(r.inSlot(wire.ForPunch)) != PunchedSlots {
		t.Errorf("it has %d punched peers", len(r.inSlot(wire.ForPunch)))
	}
}

func TestAnIntroductionCountsOnlyOnceAndOnlyIfItWasAskedFor(t *testing.T) {
	r, introducers, strangers := behindNAT(t, 1)
	pushy := introducers[0]
	pushy.friends = nil
	r.run(time.Minute)
	for i, x := range strangers[:20] {
		r.Received(pushy.peer, &wire.Introduction{Listen: i%2 == 0, Peer: x.Address})
	}
	if len(r.punched) != 1 || len(r.expected) != 1 {
		t.Errorf("%d punches and %d holes, want one of each", len(r.punched), len(r.expected))
	}
}

func TestIntroductionsAimNothingAtForbiddenAddresses(t *testing.T) {
	r, introducers, _ := behindNAT(t, 8)
	r.cfg.AllowNets = []netip.Prefix{netip.MustParsePrefix("20.0.0.0/7"), netip.MustParsePrefix("10.0.0.0/8")}
	var forbidden []*remote
	for i, at := range []string{"99.1.1.1:53", "10.0.0.1:22", "20.1.1.1:0"} {
		forbidden = append(forbidden, &remote{Address: wire.Address{ID: wire.PeerID{30: byte(i + 1)}, At: netip.MustParseAddrPort(at)}})
	}
	for _, x := range introducers {
		x.friends = forbidden
	}
	r.run(time.Minute)
	if len(sent[*wire.GetIntroduction](introducers[0])) < 4 || len(r.punched)+len(r.expected) > 0 {
		t.Errorf("punched %v and opened holes for %v", r.punched, r.expected)
	}
}

func TestOnlyChosenPeersThatHaveSuppliedAreAskedToIntroduce(t *testing.T) {
	r, introducers, _ := behindNAT(t, 2)
	r.each(2*time.Minute, r.punchedPeersServe)
	for _, x := range r.remotes {
		if asked := len(sent[*wire.GetIntroduction](x)) > 0; asked != slices.Contains(introducers, x) {
			t.Errorf("%v was asked: %v", x.At, asked)
		}
	}
}

func TestOneIntroducerChoosesFewPeers(t *testing.T) {
	r, _, _ := behindNAT(t, 1)
	r.run(probation - time.Second)
	if outbound, inbound := r.punchedPeers(); len(outbound) > 1 || len(inbound) != 1 {
		t.Errorf("before any has delivered, it has brought %d peers out and %d in", len(outbound), len(inbound))
	}
	r.each(3*time.Minute, r.punchedPeersServe)
	if outbound, inbound := r.punchedPeers(); len(outbound) != perIntroducer || len(inbound) != perIntroducer {
		t.Errorf("in the end it has brought %d peers out and %d in", len(outbound), len(inbound))
	}
}

func TestPunchedPeersThatFailOrIdleAreReplaced(t *testing.T) {
	r, _, _ := behindNAT(t, 12)
	for len(r.inSlot(wire.ForPunch)) < PunchedSlots {
		r.run(time.Second)
	}
	first := r.inSlot(wire.ForPunch)
	failing, idle, useful := first[0], first[1], first[2:]
	failingPeer, idlePeer := failing.peer, idle.peer
	r.Served(failingPeer, 1)
	r.each(2*probation, func() {
		r.Failed(failingPeer, "withheld")
		for _, x := range useful {
			r.Served(x.peer, 1<<16)
		}
	})
	if failing.peer == failingPeer || idle.peer == idlePeer || among(useful, r.inSlot(wire.ForPunch)) != len(useful) {
		t.Errorf("kept the failing one: %v; the idle one: %v; and %d of %d useful ones",
			failing.peer == failingPeer, idle.peer == idlePeer, among(useful, r.inSlot(wire.ForPunch)), len(useful))
	}
}

func TestANodeWithFewPeersKeepsAPunchedOneThatFailsBecauseThatCannotCallAgain(t *testing.T) {
	r, introducers, _ := behindNAT(t, 1)
	for len(r.inSlot(wire.ForPunch)) == 0 {
		r.run(time.Second)
	}
	cutOff := r.inSlot(wire.ForPunch)[0]
	for _, x := range r.remotes {
		if x == cutOff || x == introducers[0] {
			continue
		}
		x.silent = true
		if r.has(x) {
			r.Close(x.peer)
		}
	}
	r.run(time.Second)
	peer := cutOff.peer
	r.each(10*time.Second, func() {
		r.Served(introducers[0].peer, 1<<16)
		r.Failed(peer, "withheld")
	})
	if !r.has(cutOff) || cutOff.peer != peer {
		t.Error("it was dropped")
	}
}

func TestANodeWhoseNATCannotBePunchedTriesEachOnceAndSlowsDown(t *testing.T) {
	r, _, strangers := behindNAT(t, 8)
	for _, x := range strangers {
		x.silent = true
	}
	r.run(10 * time.Minute)
	early := len(r.punched)
	r.run(10 * time.Minute)
	if late := len(r.punched) - early; early == 0 || late > 30 {
		t.Errorf("%d punches in the first ten minutes, and %d in the next", early, late)
	}
	for i, a := range r.punched {
		if slices.Contains(r.punched[:i], a) {
			t.Fatalf("%v was tried twice", a.At)
		}
	}
}

// applicants has some remotes dial the Set.
func (r *rig) applicants(count int, rtt time.Duration) []*remote {
	list := r.crowd(count, count, rtt)
	for _, x := range list {
		r.call(x, wire.ForRandom)
	}
	return list
}

func TestAnIntroducerPairsOnlyThoseWhoAskAndPrefersNeighbours(t *testing.T) {
	r, _ := settled(t)
	nearby, distant := r.applicants(8, near), r.applicants(4, far)
	dialler, neighbour, overTCP := nearby[0], nearby[1], nearby[2]
	overTCP.peer.TCP = true
	for _, x := range append(distant, neighbour, overTCP) {
		r.Received(x.peer, &wire.GetIntroduction{Listen: true})
	}
	r.Received(dialler.peer, &wire.GetIntroduction{})
	r.Received(neighbour.peer, &wire.GetIntroduction{Listen: true})
	r.Received(dialler.peer, &wire.GetIntroduction{})
	got := sent[*wire.Introduction](dialler)
	if len(got) != 2 || *got[0] != (wire.Introduction{Peer: neighbour.Address}) {
		t.Fatalf("the dialler was told %v", got)
	}
	if got := sent[*wire.Introduction](neighbour); len(got) != 1 || *got[0] != (wire.Introduction{Listen: true, Peer: dialler.Address}) {
		t.Errorf("its neighbour was told %v", got)
	}
	if !slices.ContainsFunc(distant, func(x *remote) bool { return x.Address == got[1].Peer }) {
		t.Errorf("the second introduction was to %v, and not to one that has asked and is new to it", got[1].Peer.At)
	}
}

func TestOnePeerCannotUseUpEveryonesRequestsToListen(t *testing.T) {
	r, _ := settled(t)
	crowd := r.applicants(30, near)
	for _, x := range crowd[1:] {
		r.Received(x.peer, &wire.GetIntroduction{Listen: true})
	}
	for range 20 {
		r.Received(crowd[0].peer, &wire.GetIntroduction{})
	}
	if got := len(sent[*wire.Introduction](crowd[0])); got != introductionBurst {
		t.Errorf("it was given %d introductions", got)
	}
}

func TestPeersThatAskOftenOrComeAnewDoNotCrowdOutThoseThatAskLittle(t *testing.T) {
	r, _ := settled(t)
	crowd := r.applicants(24, near)
	suppliers, patient, greedy := crowd[:2], crowd[2:4], crowd[4:]
	ask := func(list []*remote, listen bool) {
		for _, x := range list {
			r.Received(x.peer, &wire.GetIntroduction{Listen: listen})
		}
	}
	for range eagerIntroductions {
		ask(greedy, true)
		ask(greedy, false)
		r.run(2 * time.Second)
	}
	for _, x := range suppliers {
		r.Served(x.peer, 1<<16)
	}
	// Those who wait are as near as can be, but for the two that should be chosen.
	newcomers := r.crowd(20, 20, near)
	for _, x := range newcomers {
		r.call(x, wire.ForRandom)
	}
	suppliers[1].peer.RTT, patient[1].peer.RTT = far, far
	ask(slices.Concat(greedy, newcomers, suppliers[1:], patient[1:]), true)
	ask(newcomers[:10], false)
	for name, pair := range map[string][]*remote{"supplied": suppliers, "asked little": patient} {
		ask(pair[:1], false)
		if got := sent[*wire.Introduction](pair[0]); len(got) != 1 || got[0].Peer != pair[1].Address {
			t.Errorf("the two that have %s were not introduced: %v", name, got)
		}
	}
}

// A failed dial to a node that has just been introduced keeps further ones out of the punch's way.
func TestAnIntroducerCannotKeepAnHonestNodeFromBeingDialled(t *testing.T) {
	r, introducers, _ := behindNAT(t, 8)
	honest := r.crowd(1, 1, far)[0]
	wrong := wire.Address{ID: honest.ID, At: netip.AddrPortFrom(honest.At.Addr(), honest.At.Port()+1)}
	for _, x := range introducers {
		x.friends = nil
	}
	r.run(time.Minute)
	r.Seek(wrong)
	r.Received(introducers[0].peer, &wire.Introduction{Peer: wrong})
	r.run(15 * time.Second)
	if !slices.Contains(r.dialled, wrong) {
		t.Fatal("the wrong port was not dialled")
	}
	r.Seek(honest.Address)
	r.run(time.Second)
	if !r.has(honest) {
		t.Error("its open port is not dialled")
	}
}
