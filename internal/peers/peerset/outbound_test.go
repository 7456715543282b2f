package peerset

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/wire"
)

func TestSpeedWinsNearSlotsButNoRandomOne(t *testing.T) {
	r, crowd := settled(t)
	before := r.inSlot(wire.ForRandom)
	fast := r.crowd(100, 100, near)
	for _, x := range slices.Concat(crowd, fast) {
		x.hints = fast
	}
	r.each(3*time.Minute, func() {
		crowd[0].weight = r.height // a bootstrap that is far behind would get a slot
		for _, x := range fast {
			if r.has(x) {
				r.Served(x.peer, 1<<20)
			}
		}
	})
	if got := among(r.inSlot(wire.ForNear), fast); got != NearSlots {
		t.Errorf("the fast nodes hold %d near slots", got)
	}
	if after := r.inSlot(wire.ForRandom); !slices.Equal(before, after) {
		t.Errorf("random slots changed hands: %d went to fast nodes", among(after, fast))
	}
}

func TestRandomPeersAreInDifferentGroups(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(200, 20, far)
	r.boot(Config{}, crowd[0])
	r.run(20 * time.Second)
	groups := map[uint64]bool{}
	for _, x := range r.inSlot(wire.ForRandom) {
		groups[x.peer.Group] = true
	}
	if len(groups) != RandomSlots {
		t.Errorf("random peers are in %d groups", len(groups))
	}
}

func TestDiversityGivesWayInsideOneSubnet(t *testing.T) {
	r := newRig(t)
	r.boot(Config{}, r.crowd(40, 1, near)[0])
	r.run(20 * time.Second)
	if got := len(r.inSlot(wire.ForRandom)); got != RandomSlots {
		t.Errorf("%d random slots are filled", got)
	}
}

func TestFailingPeersAreReplacedButNotTheTenured(t *testing.T) {
	r, _ := settled(t)
	before := r.inSlot(wire.ForRandom)
	r.each(time.Minute, func() {
		for _, x := range before {
			r.Failed(x.peer, "withheld")
		}
	})
	after := r.inSlot(wire.ForRandom)
	if kept := among(after, before); kept != protectedSlots || len(after) != RandomSlots {
		t.Errorf("%d of %d random peers are the failing ones", kept, len(after))
	}
	if bans := r.Status().Bans; len(bans) > 0 {
		t.Errorf("failing was punished by bans: %v", bans)
	}
}

// All of them deliver a little, and fail as often. The newest deliver most.
func TestOnlyTheBestFewSuppliersAreKeptThoughTheyFail(t *testing.T) {
	r, _ := settled(t)
	untenured := r.inSlot(wire.ForRandom)[protectedSlots:]
	r.each(time.Minute, func() {
		for i, x := range untenured {
			if x.peer != nil {
				r.Served(x.peer, 1000+i)
				r.Failed(x.peer, "withheld")
			}
		}
	})
	best := untenured[len(untenured)-enoughSuppliers:]
	if after := r.inSlot(wire.ForRandom); among(after, best) != len(best) || among(after, untenured) != len(best) {
		t.Errorf("%d of them are left, and %d of the best", among(after, untenured), among(after, best))
	}
	r.run(10 * time.Second)
	if left := among(r.inSlot(wire.ForRandom), best); left == len(best) {
		t.Error("all are kept though they no longer deliver")
	}
}

// A liar delivers a little, and fails so often that its score is the worst. The others only fail.
func TestASupplierThatFailsMostDoesNotShieldRandomPeersThatFail(t *testing.T) {
	r, _ := settled(t)
	untenured := r.inSlot(wire.ForRandom)[protectedSlots:]
	liar, others := untenured[0], untenured[1:]
	for second := range 300 {
		if second%2 == 0 {
			r.Served(liar.peer, 1000)
		}
		r.Failed(liar.peer, "withheld")
		for _, x := range others {
			if x.peer != nil && second%30 == 20 {
				r.Failed(x.peer, "withheld")
			}
		}
		r.run(time.Second)
	}
	if left := among(r.inSlot(wire.ForRandom), others); left > 0 {
		t.Errorf("%d of them are left", left)
	}
}

func TestASupplierThatFailsMostDoesNotShieldAnInboundPeerThatFails(t *testing.T) {
	r, _ := full(t, Config{}, 1)
	holders := r.inbound.holders()
	liar, withholder := holders[0], holders[1]
	for i := 0; i < 60 && !r.judge.failing(withholder); i++ {
		r.Served(liar.Peer, 1000)
		r.Failed(liar.Peer, "withheld")
		if i >= 20 {
			r.Failed(withholder.Peer, "withheld")
		}
		r.run(time.Second)
	}
	if r.judge.worst(holders) != liar || r.judge.failing(liar) || !r.judge.failing(withholder) {
		t.Fatal("the liar is not both the worst and exempt, or the other is not failing")
	}
	if r.inbound.victim(r.now) != withholder {
		t.Error("another would be evicted")
	}
}

func TestMostRandomPeersAreOnesThatWouldKeepUsUnderSiege(t *testing.T) {
	lucky := func(r *rig) (n int) {
		for _, x := range r.inSlot(wire.ForRandom) {
			if addrbook.Affinity(home.Addr(), x.At.Addr())>>61 == 7 { // the top eighth
				n++
			}
		}
		return n
	}
	if r, _ := settled(t); lucky(r) < affineSlots-2 || lucky(r) == RandomSlots {
		t.Errorf("%d random peers have a high affinity", lucky(r))
	}
}

func TestAMajorityOfPeersCannotMisleadUsAboutOurAddress(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(300, 300, far)
	for i, x := range crowd {
		if i%4 != 1 {
			x.sees = netip.MustParseAddrPort("6.6.6.6:1")
		}
	}
	r.boot(Config{}, crowd[1])
	r.each(2*time.Minute, func() {
		for _, x := range crowd {
			r.Served(x.peer, 1<<16)
		}
	})
	if got := r.Status().Observed; got != home.Addr() {
		t.Errorf("the node believes that it is at %v", got)
	}
}

func TestNothingOutsideTheAllowedNetsIsDialled(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(300, 300, far)
	for _, x := range crowd {
		x.hints = crowd
	}
	allowed := netip.MustParsePrefix("20.0.0.0/12")
	r.boot(Config{AllowNets: []netip.Prefix{allowed}}, crowd[0], crowd[200])
	r.Seek(crowd[201].Address)
	r.call(crowd[202], wire.ForRandom)
	r.dialBack(crowd[202], crowd[202].At)
	r.Close(crowd[202].peer)
	if r.Add(crowd[203].Address) == nil {
		t.Error("a pin outside the allowed nets was accepted")
	}
	r.run(time.Minute)
	for _, a := range r.dialled {
		if !allowed.Contains(a.At.Addr()) {
			t.Fatalf("dialled %v", a.At)
		}
	}
	if len(r.dialled) < 8 {
		t.Errorf("only %d dials", len(r.dialled))
	}
}

func TestAStrangerCannotAimDialsAtAPrivateNetwork(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(3, 3, far)
	crowd[1].At, crowd[2].At = netip.MustParseAddrPort("10.0.0.1:22"), netip.MustParseAddrPort("127.0.0.1:22")
	crowd[0].hints = crowd
	r.boot(Config{}, crowd[0])
	r.run(20 * time.Second)
	r.Seek(crowd[1].Address)
	if slices.ContainsFunc(r.dialled, func(a wire.Address) bool { return a != crowd[0].Address }) {
		t.Errorf("dialled %v", r.dialled)
	}
}

func TestAnchorsAndBansSurviveAPowerCut(t *testing.T) {
	r, _ := settled(t)
	before := r.inSlot(wire.ForRandom)
	liar := before[RandomSlots-1]
	r.Lied(liar.peer, "lied")
	r.run(saveGap + time.Second)
	r.boot(Config{})
	r.run(20 * time.Second)
	after := r.inSlot(wire.ForRandom)
	if among(after, before[:anchorCount]) != anchorCount || len(after) != RandomSlots {
		t.Errorf("%d anchors among %d random peers", among(after, before[:anchorCount]), len(after))
	}
	if r.call(liar, wire.ForRandom) {
		t.Error("the ban was forgotten")
	}
}

func TestADamagedBookIsReportedAndReplaced(t *testing.T) {
	r, crowd := settled(t)
	r.stored[len(r.stored)/2] ^= 1
	r.boot(Config{}, crowd[0])
	if n := r.Counters(); n.NewAddresses+n.TriedAddresses > 0 || r.logged.Len() == 0 {
		t.Errorf("%+v; logged %q", n, r.logged.String())
	}
	r.run(20 * time.Second)
	if len(r.inSlot(wire.ForRandom)) != RandomSlots {
		t.Error("the node did not recover")
	}
}

func TestHistorySlotsGoToThoseThatServe(t *testing.T) {
	r, _ := settled(t)
	holders := r.crowd(2*HistorySlots, 1, far)
	for _, x := range holders {
		r.Seek(x.Address)
		r.each(time.Second, func() { r.Served(holders[0].peer, 1<<20) })
	}
	if got := r.inSlot(wire.ForHistory); len(got) != HistorySlots || !r.has(holders[0]) {
		t.Errorf("%d history peers; the useful one stayed: %v", len(got), r.has(holders[0]))
	}
	r.run(2 * historyIdle)
	if len(r.inSlot(wire.ForHistory)) > 0 {
		t.Error("idle history peers were kept")
	}
}

func TestAHiddenNodeTalksOnlyToItsPins(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(50, 50, near)
	r.boot(Config{Hidden: true, Pins: []wire.Address{crowd[1].Address}}, crowd[0])
	r.Seek(crowd[3].Address)
	r.run(time.Minute)
	if r.call(crowd[2], wire.ForRandom) || len(r.dialled) != 1 || !r.has(crowd[1]) {
		t.Errorf("dialled %v, with %d peers", r.dialled, len(r.table.peers))
	}
	if hello := sent[*wire.Hello](crowd[1])[0]; hello.ListenPort != 0 || len(sent[*wire.Hello](crowd[2])) > 0 {
		t.Error("the node gave itself away")
	}
	r.Close(crowd[1].peer)
	r.run(5 * time.Second)
	if !r.has(crowd[1]) {
		t.Error("the pin was not dialled again")
	}
}

func TestAPinTellsNobodyOfAHiddenNode(t *testing.T) {
	for _, oncePublic := range []bool{false, true} {
		r := newRig(t)
		pin, stranger := r.crowd(1, 1, near)[0], r.crowd(1, 1, near)[0]
		pin.hidden, pin.knows = !oncePublic, nil
		r.boot(Config{Pins: []wire.Address{pin.Address}})
		for range 2 {
			r.run(20 * time.Second)
			r.Close(pin.peer)
		}
		pin.hidden = true
		r.run(20 * time.Second)
		r.call(stranger, wire.ForRandom)
		r.Received(stranger.peer, &wire.GetAddresses{})
		if answers := sent[*wire.Addresses](stranger); !r.has(pin) || len(answers) != 1 || len(answers[0].List) > 0 {
			t.Errorf("once public: %v; the stranger was told %+v", oncePublic, answers[0])
		}
	}
}

func TestHintsCannotWinMostNearSlots(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(400, 400, near)
	allies := r.crowd(100, 100, near)
	for _, x := range r.remotes {
		x.hints = allies
	}
	r.boot(Config{}, crowd[0])
	r.run(15 * time.Second)
	if got := r.inSlot(wire.ForNear); len(got) != NearSlots || among(got, allies) > NearSlots/3 {
		t.Errorf("hints won %d of %d near slots", among(got, allies), len(got))
	}
}

func TestSilentNearPeersGoQuicklyOnlyWhileSuppliersAreFew(t *testing.T) {
	for _, suppliers := range []int{1, enoughSuppliers} {
		r := newRig(t)
		crowd := r.crowd(400, 400, near)
		for _, x := range crowd {
			x.hints = crowd
		}
		r.boot(Config{}, crowd[0])
		r.run(10 * time.Second)
		before := r.inSlot(wire.ForNear)
		r.each(80*time.Second, func() {
			for _, x := range r.inSlot(wire.ForRandom)[:suppliers] {
				r.Served(x.peer, 1<<16)
			}
		})
		kept := among(r.inSlot(wire.ForNear), before)
		if len(before) < drawnNearSlots || (suppliers == 1 && kept > 3) || (suppliers > 1 && kept < len(before)-1) {
			t.Errorf("with %d suppliers, %d of %d silent peers were kept", suppliers, kept, len(before))
		}
	}
}

func TestBeingFullDoesNotCountAgainstAnAddress(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(10, 10, near)
	for _, x := range crowd[1:] {
		x.full = true
	}
	r.boot(Config{}, crowd[0])
	r.run(5 * time.Second)
	r.Received(crowd[0].peer, &wire.GetAddresses{})
	if got := sent[*wire.Addresses](crowd[0])[0].List; len(got) != len(crowd)-1 {
		t.Errorf("the node vouches for %d of the full nodes", len(got))
	}
}

// A dial to a wrong address hangs for seconds, and whoever named it knows when it ends.
func TestNamingAnHonestNodeAtWrongAddressesDoesNotKeepItFromBeingDialled(t *testing.T) {
	r := newRig(t)
	honest := r.crowd(1, 1, far)[0]
	honest.silent = true
	r.boot(Config{}, honest)
	port := honest.At.Port()
	var name func()
	name = func() {
		port++
		r.Seek(wire.Address{ID: honest.ID, At: netip.AddrPortFrom(honest.At.Addr(), port)})
		r.After(time.Millisecond, name)
	}
	name()
	r.run(12 * time.Second)
	honest.silent = false
	r.run(40 * time.Second)
	if !r.has(honest) {
		t.Errorf("it is not a peer, after dials to %v", r.dialled)
	}
}

// The same for a node that is no bootstrap, and is only in the book.
func TestNamingAKnownNodeAtWrongAddressesDoesNotKeepItFromBeingDialled(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(2, 2, far)
	honest := crowd[1]
	r.boot(Config{}, crowd[0])
	r.Seek(wire.Address{ID: honest.ID, At: netip.AddrPortFrom(honest.At.Addr(), honest.At.Port()+1)})
	r.run(3 * time.Second) // that dial takes 5 s to fail
	if !r.has(honest) {
		t.Errorf("it is not a peer, after dials to %v", r.dialled)
	}
}
