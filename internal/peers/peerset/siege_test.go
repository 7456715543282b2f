package peerset

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// The publisher is ahead of every listener, and the whole network waits for it.
func TestAFullListenerTellsAStarvedNodeThatIsAheadWhenToComeBack(t *testing.T) {
	r, callers := full(t, Config{}, 200)
	r.besiege(callers[1:])
	for _, x := range callers[1:] {
		if x.peer == nil {
			r.knock(x)
		}
	}
	publisher := callers[0]
	r.Received(r.connect(publisher, false), &wire.Hello{Network: testNetwork, Nonce: 1, Purpose: wire.ForVisit, Starved: true, Weight: r.height + 5})
	r.inbound.displacing.Spend(displacementBurst)
	r.run(publisher.rtt)
	if r.has(publisher) || toldToWait(publisher) == 0 {
		t.Errorf("admitted: %v; told to wait for %v", r.has(publisher), toldToWait(publisher))
	}
}

func TestAPublisherTakesItsSeatAtABootstrapThatIsBehind(t *testing.T) {
	r := newRig(t)
	crowd, bootstrap := r.crowd(300, 300, far), r.crowd(1, 1, far)[0]
	r.height, bootstrap.weight, bootstrap.silent = 1000, 900, true
	r.boot(Config{Publishing: func() bool { return true }}, crowd[0], bootstrap)
	r.run(time.Minute)
	bootstrap.silent = false
	for !r.has(bootstrap) {
		r.run(time.Second)
	}
	for range 2 {
		r.Received(bootstrap.peer, &wire.Goodbye{Reason: wire.ByeFull, RetryMs: 1000})
		r.run(3 * time.Second)
		if !r.has(bootstrap) {
			t.Fatal("it did not")
		}
	}
	// Once the bootstrap has caught up, it does not keep its place in the queue.
	bootstrap.weight = r.height + 10
	for range 2 {
		r.Received(bootstrap.peer, &wire.Goodbye{Reason: wire.ByeFull, RetryMs: 1000})
		r.run(3 * time.Second)
	}
	if r.has(bootstrap) {
		t.Error("it went back for good")
	}
}

// The nodes are behind one NAT, and lose the lottery. The two that came first hand the seat back and forth.
func TestEachNodeAtOneAddressGetsStays(t *testing.T) {
	r, losers := full(t, Config{}, 1)
	nodes := r.crowd(3, 1, time.Millisecond)
	for i, x := range nodes {
		x.At = netip.AddrPortFrom(losers[0].At.Addr(), uint16(7400+i))
	}
	var useUpDisplacements func()
	useUpDisplacements = func() {
		r.inbound.displacing.Charge(tokenbucket.At(r.now), displacementLimit, displacementBurst, 0)
		r.After(tickEvery, useUpDisplacements)
	}
	useUpDisplacements()
	r.siege(time.Minute, nodes[1], nodes[2:], false)
	if stays, _ := r.siege(10*time.Minute, nodes[0], nodes[1:], false); len(stays) < 5 {
		t.Errorf("it had %d", len(stays))
	}
}

// Liars see from the queue when the node is due at its friend, which is no bootstrap. They have it come
// to them just before, and leave its hellos unanswered.
func TestLiarsReservationsDoNotMakeANodeMissItsFriends(t *testing.T) {
	testmark.Slow(t)
	r := newRig(t)
	r.halted = true
	r.boot(Config{})
	r.run(time.Minute)
	liars := r.crowd(4*maxDials, 4*maxDials, near)
	reserve := func(x *remote, wait time.Duration) {
		c := &conn{Peer: new(machine.Peer), dial: &dial{to: x.Address}}
		r.dialer.crowdedOut(r.now, c, &wire.Goodbye{Reason: wire.ByeFull, RetryMs: uint32(wait.Milliseconds())})
	}
	came := 0
	for _, friend := range r.crowd(100, 100, far) {
		const wait = 10 * time.Second
		for i, x := range liars {
			x.silent = true
			reserve(x, wait+[]time.Duration{-tickEvery, tickEvery}[i%2])
		}
		reserve(friend, wait)
		came += min(r.visitsBetween(friend, r.now.Add(wait), r.now.Add(wait+bookingGrace)), 1)
		friend.silent = true
		r.run(wait)
	}
	if came < 3 {
		t.Errorf("it kept %d of 100", came)
	}
}

// Liars hold back their hellos, and send them all as the node sits down at its bootstrap.
func TestLiarsThatAnswerTogetherDoNotEndABootstrapsTrial(t *testing.T) {
	r := newRig(t)
	liars, bootstrap := r.crowd(2*feelerSlots, 2*feelerSlots, near), r.crowd(1, 1, far)[0]
	r.halted, bootstrap.weight, r.link = true, 100, machine.Link{Up: 1e8, Down: 1e8}
	r.boot(Config{})
	r.run(time.Minute)
	r.dialer.start(r.now, &dial{to: bootstrap.Address, purpose: wire.ForFeeler, configured: true, reserved: true})
	r.run(2 * far)
	for _, x := range liars {
		x.weight = 100
		r.dialer.start(r.now, &dial{to: x.Address, purpose: wire.ForFeeler})
	}
	r.run(far)
	if !r.has(bootstrap) || r.table.held(wire.ForFeeler) != feelerSlots {
		t.Errorf("it is there: %v, among %d", r.has(bootstrap), r.table.held(wire.ForFeeler))
	}
}

func TestABootstrapThatAlwaysSaysToComeBackAtOnceIsDialledSeldom(t *testing.T) {
	r := newRig(t)
	crowd, liar := r.crowd(300, 300, near), r.crowd(1, 1, near)[0]
	r.halted, liar.full, liar.retryAt = true, true, r.now
	r.boot(Config{}, crowd[0], liar)
	if hellos := r.visitsBetween(liar, r.now.Add(5*time.Minute), r.now.Add(6*time.Minute)); hellos > 35 {
		t.Errorf("it was dialled %d times in a minute", hellos)
	}
}

// The node is at the tip, and the only holder of what it has lost is under siege.
func TestANodeQueuesForTheHolderOfItsHistory(t *testing.T) {
	r, _ := settled(t)
	holder := r.crowd(1, 1, far)[0]
	holder.full, holder.retryAt = true, r.now.Add(time.Minute)
	r.Seek(holder.Address)
	r.run(time.Minute - time.Second)
	holder.full = false
	r.run(3 * time.Second)
	if among(r.inSlot(wire.ForHistory), []*remote{holder}) == 0 {
		t.Fatal("it did not come")
	}
	r.Received(holder.peer, &wire.Goodbye{Reason: wire.ByeFull, RetryMs: 1000})
	if r.visitsBetween(holder, r.now, r.now.Add(3*time.Second)) > 0 {
		t.Error("it went back though it had taken nothing")
	}

	r, callers := full(t, Config{}, 200)
	for _, x := range callers[1:] {
		r.knock(x)
	}
	r.Received(r.connect(callers[0], false), &wire.Hello{Network: testNetwork, Purpose: wire.ForHistory, Starved: true, Weight: r.height})
	if toldToWait(callers[0]) == 0 {
		t.Error("a holder with the same head did not say when to come")
	}
}

// Its peers have slowed the chain so gently that its tip never went stale. Every other node is full.
func TestANodeWithAnOldHeadQueuesWhereItsFeelersAreRefused(t *testing.T) {
	r, crowd := settled(t)
	r.each(20*time.Minute, func() { r.lag += 30 * time.Millisecond })
	at := r.now.Add(5 * time.Minute)
	for _, x := range crowd[1:] {
		x.full, x.retryAt = true, at
	}
	r.run(at.Sub(r.now) - time.Second)
	for _, x := range crowd[1:] {
		x.full, x.weight = false, r.height+100
	}
	r.run(3 * time.Second)
	if trials := r.table.held(wire.ForFeeler); r.tip.stale(r.now) || trials < 2 {
		t.Errorf("%d trials; stale: %v", trials, r.tip.stale(r.now))
	}
}

// Guests sit down while the node has few outbound peers, and those come later.
func TestGuestsDoNotTakeANodePastMaxPeers(t *testing.T) {
	for _, most := range []int{MinMaxPeers, 10, 16, 40} {
		r := newRig(t)
		crowd, callers := r.crowd(300, 300, near), r.crowd(100, 100, time.Millisecond)
		for _, x := range crowd {
			x.silent, x.weight = true, 1000
		}
		r.halted = true
		r.boot(Config{MaxPeers: most}, crowd[0])
		r.siege(30*time.Second, callers[0], callers[1:], false)
		for _, x := range crowd {
			x.silent = false
		}
		for i := range 1200 {
			if x := callers[i%len(callers)]; x.peer == nil && i%2 == 0 {
				r.knock(x)
			} else if x.peer == nil {
				r.call(x, wire.ForRandom)
			}
			r.Seek(crowd[i%len(crowd)].Address)
			r.run(50 * time.Millisecond)
			if peers := len(r.table.peers); peers > most {
				t.Fatalf("%d peers, %d of them guests, against a limit of %d", peers, len(r.inbound.guests()), most)
			}
		}
	}
}

// Whenever a place comes free, an attacker asks first.
func TestAFullQueueDoesNotGoToWhoeverAsksFirst(t *testing.T) {
	r, q := newRig(t), new(guestQueue)
	caller := func(group int) *conn {
		ip := netip.AddrFrom4([4]byte{byte(20 + group>>8), byte(group), 0, 1})
		return &conn{Peer: &machine.Peer{Group: uint64(group), Remote: netip.AddrPortFrom(ip, 7400)}}
	}
	for group := range maxBookings {
		q.book(r.now, caller(1+group), 1, r.rand)
	}
	for i := range 100 {
		r.now = r.now.Add(guestStay + bookingGrace)
		for j := range 3 {
			q.book(r.now, caller(1+maxBookings+3*i+j), 1, r.rand)
		}
		if q.book(r.now, caller(0), 1, r.rand) != nil {
			return
		}
	}
	t.Error("it never had a place")
}

// The attackers leave again soon, so there are always slots and seats to spare.
func TestAGuestKeepsItsSeatThoughAttackersFreeASlot(t *testing.T) {
	r, callers := full(t, Config{}, 50)
	r.knock(callers[0])
	r.each(time.Minute, func() {
		if holders := r.inbound.holders(); len(holders) > 0 {
			r.Close(holders[0].Peer)
		}
		for _, x := range callers[1:] {
			if x.peer == nil {
				r.knock(x)
			} else {
				r.Close(x.peer)
			}
		}
	})
	if !r.has(callers[0]) || !connOf(callers[0].peer).guest {
		t.Error("it lost it")
	}
}

// keptAmongLiars counts how many of so many reservations a node keeps with friends that are no bootstraps,
// if twice as many liars as it can remember then name the same time. Each friend has evicted it.
func keptAmongLiars(t *testing.T, rounds int, supplied bool) (kept int) {
	const wait = 10 * time.Second
	r := newRig(t)
	liars := r.crowd(2*maxReservations, 2*maxReservations, near)
	goodbye := &wire.Goodbye{Reason: wire.ByeFull, RetryMs: uint32(wait.Milliseconds())}
	r.halted = true
	r.boot(Config{}, liars[0])
	r.run(10 * time.Minute) // in which they fill its book
	for _, friend := range r.crowd(rounds, rounds, far) {
		friend.weight = 100
		r.dialer.start(r.now, &dial{to: friend.Address, purpose: wire.ForFeeler})
		if r.run(4 * far); !r.has(friend) {
			t.Fatal("a friend had no trial")
		}
		if supplied {
			r.Served(friend.peer, 1<<20)
		}
		r.Received(friend.peer, goodbye)
		friend.full, friend.retryAt = true, r.now.Add(wait)
		for _, x := range liars {
			x.full = true
			r.dialer.crowdedOut(r.now, &conn{Peer: new(machine.Peer), dial: &dial{to: x.Address}}, goodbye)
		}
		kept += min(r.visitsBetween(friend, friend.retryAt, friend.retryAt.Add(bookingGrace)), 1)
		friend.silent = true
		r.run(time.Minute)
	}
	return kept
}

func TestLiarsReservationsDoNotMakeANodeMissItsMainSuppliers(t *testing.T) {
	testmark.Slow(t)
	if kept := keptAmongLiars(t, 10, true); kept < 10 {
		t.Errorf("it kept %d of 10", kept)
	}
}

// reserve has a stranger refuse a dial, and name a time.
func (r *rig) reserve(x *remote, at time.Time) {
	x.full, x.retryAt = true, at
	goodbye := &wire.Goodbye{Reason: wire.ByeFull, RetryMs: uint32(at.Sub(r.now).Milliseconds())}
	r.dialer.crowdedOut(r.now, &conn{Peer: new(machine.Peer), dial: &dial{to: x.Address}}, goodbye)
}

// starvedRig has no book, so the node dials only to keep reservations.
func starvedRig(t *testing.T) *rig {
	r := newRig(t)
	r.halted, r.link = true, machine.Link{Up: 1e8, Down: 1e8}
	r.boot(Config{})
	r.run(time.Minute)
	return r
}

func TestLiarsWhoKnowItsTimeDoNotKeepANodeFromAFriendThatHasNotYetSupplied(t *testing.T) {
	testmark.KnownBug(t, "B310")
	if kept := keptAmongLiars(t, 10, false); kept < 10 {
		t.Errorf("it kept %d of 10", kept)
	}
}

// The friend has a seat every five minutes. The liars were there before it, and know those times. In each
// round all of them name the next, including those that the node has been done with. All claim to be ahead.
func TestAFriendBehindThousandsOfLiarsHasAWholeTrialInTheEnd(t *testing.T) {
	testmark.Long(t)
	const gap, crowd = 5 * time.Minute, 2048
	// Each time at least so many of those ahead of the friend lose their tickets.
	rounds := 2 + crowd/int(seniorLimit.Burst)
	r := starvedRig(t)
	liars, friend := r.crowd(crowd, crowd, near), r.crowd(1, 1, far)[0]
	all := append(liars, friend)
	next := r.now.Add(gap)
	for _, x := range all {
		x.weight, x.knows = 100, nil
		r.reserve(x, next)
	}
	for round := range rounds {
		r.run(next.Sub(r.now))
		for _, x := range all {
			x.full = false
		}
		next = next.Add(gap)
		seated := time.Duration(0)
		for passed := time.Duration(0); passed < 3*bookingGrace; passed += tickEvery / 5 {
			if passed == bookingGrace {
				for _, x := range all {
					x.full, x.retryAt = true, next
				}
			}
			if r.run(tickEvery / 5); r.has(friend) {
				seated += tickEvery / 5
			}
		}
		if seated >= minTrial {
			t.Logf("it had a whole trial in round %d of %d", round, rounds)
			return
		}
		r.run(next.Sub(r.now) - time.Second)
		for _, x := range liars {
			r.reserve(x, next)
		}
	}
	t.Errorf("it had no whole trial in %d rounds", rounds)
}

// Liars that name the same time come after the friend, or hold back their hellos until it has sat down.
func TestTheOldestReservationIsKeptAndHasAWholeTrial(t *testing.T) {
	r := starvedRig(t)
	friend, liars, feelers := r.crowd(1, 1, near/2)[0], r.crowd(2*maxReservations, 100, near), r.crowd(2*feelerSlots, 100, near)
	at := r.now.Add(time.Minute)
	for _, x := range append([]*remote{friend}, liars...) {
		r.reserve(x, at)
	}
	for _, x := range r.remotes {
		x.full, x.weight, x.knows = false, 100, nil
	}
	r.run(time.Minute + tickEvery + 2*far)
	first := friend.peer
	for _, x := range feelers {
		r.dialer.start(r.now, &dial{to: x.Address, purpose: wire.ForFeeler})
	}
	if r.run(minTrial); !r.has(friend) || friend.peer != first {
		t.Error("its trial was cut short")
	}
	if others := r.table.held(wire.ForFeeler) - r.table.count(onSeniority); others < feelerSlots/2 {
		t.Errorf("reservations have left the search %d trials", others)
	}
}

// The node comes on time, and finds its trials taken by older reservations.
func TestAReservationWhoseTrialGivesWayIsDialledAgain(t *testing.T) {
	r := starvedRig(t)
	liars, friend := r.crowd(feelerSlots, feelerSlots, near), r.crowd(1, 1, far)[0]
	at := r.now.Add(time.Minute)
	for _, x := range liars {
		r.reserve(x, at)
	}
	r.reserve(friend, at.Add(time.Second))
	ticket := r.dialer.reservations.list[len(liars)].ticket
	for _, x := range r.remotes {
		x.full, x.weight, x.knows = false, 100, nil
	}
	r.run(time.Minute + 3*time.Second)
	if r.has(friend) || len(sent[*wire.Hello](friend)) == 0 {
		t.Fatal("it did not give way")
	}
	seated := false
	r.each(3*time.Minute, func() {
		if r.has(friend) {
			d := connOf(friend.peer).dial
			seated = seated || (d.reserved && d.ticket == ticket)
		}
	})
	if !seated {
		t.Error("it had no trial on its first ticket")
	}
}

// While the friends wait, liars make eight times as many reservations as the node can remember.
func TestAReservationWithALongWaitHasAFairChanceToStayInAFullList(t *testing.T) {
	testmark.Slow(t)
	r := starvedRig(t)
	friends, at := r.crowd(200, 200, far), r.now.Add(time.Hour)
	for _, x := range slices.Concat(r.crowd(seniorReservations, 100, near), friends, r.crowd(8*maxReservations, 100, near)) {
		r.reserve(x, at)
	}
	kept := 0
	for _, x := range friends {
		if r.dialer.reservations.find(x.ID) >= 0 {
			kept++
		}
	}
	if kept < len(friends)/16 {
		t.Errorf("%d of %d are left", kept, len(friends))
	}
}

func TestLaterReservationsDoNotPushOutTheOldest(t *testing.T) {
	r := starvedRig(t)
	friends, at := r.crowd(100, 100, far), r.now.Add(time.Hour)
	for _, x := range append(friends, r.crowd(2*maxReservations, 100, near)...) {
		r.reserve(x, at)
	}
	for i, x := range friends {
		if r.dialer.reservations.find(x.ID) < 0 {
			t.Fatalf("number %d is gone", i)
		}
	}
}

// The bootstraps are not among the oldest, so only their credence keeps them.
func TestABootstrapsReservationStaysInAFullList(t *testing.T) {
	r := starvedRig(t)
	bootstraps, at := r.crowd(20, 20, far), r.now.Add(time.Hour)
	for _, x := range r.crowd(2*maxReservations, 100, near) {
		r.reserve(x, at)
	}
	for _, x := range bootstraps {
		r.dialer.reserve(r.now, reservation{dial{to: x.Address, configured: true}, at})
		if r.dialer.reservations.find(x.ID) < 0 {
			t.Fatal("it has no place")
		}
	}
}

// The node has gone back to a supplier that had evicted it. Liars then send the hellos that they have held back.
func TestLiarsThatAnswerTogetherDoNotEndAMainSuppliersTrial(t *testing.T) {
	r := newRig(t)
	liars, friend := r.crowd(2*feelerSlots, 2*feelerSlots, near), r.crowd(1, 1, far)[0]
	r.halted, friend.weight, r.link = true, 100, machine.Link{Up: 1e8, Down: 1e8}
	r.boot(Config{})
	r.run(time.Minute)
	r.dialer.start(r.now, &dial{to: friend.Address, purpose: wire.ForFeeler})
	r.run(4 * far)
	r.Served(friend.peer, 1<<20)
	r.Received(friend.peer, &wire.Goodbye{Reason: wire.ByeFull, RetryMs: 1})
	if r.run(time.Second); !r.has(friend) {
		t.Fatal("it did not go back")
	}
	for _, x := range liars {
		x.weight = 100
		r.dialer.start(r.now, &dial{to: x.Address, purpose: wire.ForFeeler})
	}
	if r.run(far); !r.has(friend) {
		t.Error("they ended it")
	}
}
