package peerset

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// knock has x say that it is starved. It does not wait for the answer.
func (r *rig) knock(x *remote) {
	x.heard = nil
	r.Received(r.connect(x, false), &wire.Hello{Network: testNetwork, Nonce: 1, Purpose: wire.ForFeeler, Starved: true})
}

// toldToWait is what x's latest goodbye said, or zero.
func toldToWait(x *remote) time.Duration {
	if list := sent[*wire.Goodbye](x); len(list) > 0 {
		return time.Duration(list[len(list)-1].RetryMs) * time.Millisecond
	}
	return 0
}

// full makes a node whose inbound slots are taken. It returns more callers, the loser of the lottery first.
func full(t *testing.T, cfg Config, callers int) (*rig, []*remote) {
	r := newRig(t)
	r.boot(cfg, r.crowd(300, 300, far)[0])
	r.run(20 * time.Second)
	crowd := byAffinity(r.crowd(callers+InboundSlots, callers+InboundSlots, time.Millisecond))
	r.besiege(crowd[callers:])
	return r, crowd[:callers]
}

// siege has attackers say that they are starved, each once a second. The honest node calls after
// them, and only when it is told to, or else every 20 s. The result is its stays, and the gaps before them.
func (r *rig) siege(d time.Duration, honest *remote, attackers []*remote, leave bool) (stays, gaps []time.Duration) {
	const step = time.Second
	callAt, changedAt, staying, called := r.now, r.now, false, false
	for range d / step {
		for i, x := range attackers {
			if x.peer == nil {
				r.knock(x)
			} else if leave && i%2 == 0 {
				r.Close(x.peer)
			}
		}
		if honest.peer == nil && called {
			callAt, called = r.now.Add(20*time.Second), false
			if wait := toldToWait(honest); wait > 0 {
				callAt = r.now.Add(wait)
			}
		}
		if honest.peer == nil && !r.now.Before(callAt) {
			r.knock(honest)
			called = true
		}
		r.run(step)
		if seated := r.has(honest) && connOf(honest.peer).guest; seated != staying {
			if staying {
				stays = append(stays, r.now.Sub(changedAt))
			} else {
				gaps = append(gaps, r.now.Sub(changedAt))
			}
			staying, changedAt = seated, r.now
		}
	}
	if last := r.now.Sub(changedAt); staying && last >= guestStay {
		stays = append(stays, last) // it is not over, and is long enough already
	}
	return stays, gaps
}

func TestTheLoserOfTheLotteryGetsAWholeStayUnderSiege(t *testing.T) {
	testmark.Slow(t)
	const groups, seats = 100, InboundSlots / slotsPerGuest
	const longestWait = groups*(guestStay+bookingGrace)/seats + 3*time.Second
	for _, leave := range []bool{false, true} {
		r, callers := full(t, Config{}, groups)
		r.besiege(callers[1:]) // which uses up the displacements
		stays, gaps := r.siege(3*longestWait, callers[0], callers[1:], leave)
		if len(stays) < 2 || slices.Min(stays) < guestStay || slices.Max(gaps) > longestWait {
			t.Errorf("attackers leave: %v; it had stays of %v, after gaps of %v", leave, stays, gaps)
		}
		if guests := len(r.inbound.guests()); guests > seats {
			t.Errorf("there are %d guests", guests)
		}
	}
}

// The besiegers hold every other place, so they know which times are free. They keep the node busy for half a minute.
func TestBesiegersCannotTellWhenAStarvedNodeIsToComeBack(t *testing.T) {
	const groups, seats, tries = 2048, InboundSlots / slotsPerGuest, 40
	const spacing = (guestStay + bookingGrace) / seats
	r, guessed := newRig(t), 0
	for range tries {
		q := new(guestQueue)
		var times []time.Time
		for range groups {
			times = append(times, q.takeTime(r.now, seats, r.rand))
		}
		busyUntil := q.next.Add(bookingGrace) // free times are densest at the end
		at := q.takeTime(r.now, seats, r.rand)
		if busyUntil.Sub(at) < starvedTimeout {
			guessed++
		}
		if wait := at.Sub(r.now); wait > groups*spacing*5/4 {
			t.Fatalf("it is to wait for %v", wait)
		}
		if slices.ContainsFunc(times, func(other time.Time) bool { return other.Sub(at).Abs() < spacing }) {
			t.Fatal("its time is another's")
		}
	}
	if guessed > tries/3 {
		t.Errorf("they were right %d times of %d", guessed, tries)
	}
}

func TestAGuestIsAdmittedWhenAttackersHaveUsedEveryTurn(t *testing.T) {
	r, _ := settled(t)
	crowd := byAffinity(r.crowd(200, 200, time.Millisecond))
	honest, attackers := crowd[0], crowd[1:]
	for range 12 {
		r.run(guestStay)
		r.besiege(attackers)
	}
	for range 3 {
		r.besiege(attackers[:InboundSlots])
	}
	r.knock(honest)
	r.run(honest.rtt)
	if !r.has(honest) {
		t.Error("it was refused")
	}
}

func TestAGuestKeepsItsSeatWhileThereAreEnoughAndEvictsNobody(t *testing.T) {
	r, callers := full(t, Config{Uplink: func() int { return 100e6 / 8 }}, 150)
	slots := r.inbound.holders()
	r.siege(time.Minute, callers[0], nil, false)
	r.knock(callers[1])
	r.run(time.Second)
	if !slices.Equal(slots, r.inbound.holders()) || len(r.inbound.guests()) != 2 {
		t.Errorf("%d guests, beside %d peers", len(r.inbound.guests()), len(r.inbound.holders()))
	}
	r.siege(50*time.Second, callers[2], callers[3:], false)
	if !r.has(callers[0]) {
		t.Error("it lost its seat")
	}
	r.run(longestStay)
	if guests := len(r.inbound.guests()); guests > 0 || toldToWait(callers[0]) == 0 {
		t.Errorf("%d guests stayed for good; the first was told to wait for %v", guests, toldToWait(callers[0]))
	}
}

func TestOneSubnetHasOneSeatAndOnePlaceInTheQueue(t *testing.T) {
	r, callers := full(t, Config{}, 1)
	r.siege(time.Minute, callers[0], r.crowd(100, 1, time.Millisecond), false)
	if guests, booked := len(r.inbound.guests()), len(r.inbound.queue.order); guests > 2 || booked > 4 || !r.has(callers[0]) {
		t.Errorf("%d guests, and %d bookings", guests, booked)
	}
}

func TestAttackersInANodesOwnSubnetDoNotTakeAllItsStays(t *testing.T) {
	r, _ := full(t, Config{}, 0)
	subnet := r.crowd(10, 1, time.Millisecond)
	r.siege(time.Minute, subnet[1], subnet[2:], false) // which uses up the displacements
	if stays, _ := r.siege(15*time.Minute, subnet[0], subnet[2:], false); len(stays) == 0 {
		t.Error("it had none")
	}
}

func TestGuestsStayWithinTheLimitsOnPeers(t *testing.T) {
	for most, cfg := range map[int]Config{40: {MaxPeers: 40}, maxInboundSlots: {Uplink: func() int { return 1e9 }}} {
		r, callers := full(t, cfg, 300)
		r.siege(10*time.Second, callers[0], callers[1:], false)
		peers := r.Counters().Inbound
		if cfg.MaxPeers > 0 {
			peers += r.Counters().Outbound
		}
		if peers > most || len(r.inbound.guests()) == 0 {
			t.Errorf("%d peers, %d of them guests, against a limit of %d", peers, len(r.inbound.guests()), most)
		}
	}
}

func TestTheQueueForSeatsIsBounded(t *testing.T) {
	r, _ := settled(t)
	for _, x := range r.crowd(maxBookings+100, maxBookings+100, near) {
		c := &conn{Peer: r.connect(x, false)}
		r.inbound.queue.book(r.now, c, 1, r.rand)
	}
	if booked := len(r.inbound.queue.order); booked > maxBookings {
		t.Errorf("%d bookings", booked)
	}
}

// Each says hello when its turn has come, and stays only when the turn has passed.
func TestGuestsThatStayTooLateDisplaceNobody(t *testing.T) {
	r, callers := full(t, Config{}, 2*displacementBurst)
	for i, x := range callers {
		x.silent, x.At = true, netip.AddrPortFrom(netip.AddrFrom4([4]byte{70, byte(i), 0, 1}), 7400)
	}
	callers = byAffinity(callers)[:16]
	for _, x := range callers {
		r.knock(x)
		r.run(time.Second / 2)
	}
	before := r.Counters().Evictions
	r.inbound.displacing.Allow(r.now, displacementLimit)
	r.inbound.displacing.Spend(displacementBurst)
	for _, x := range callers[:4] {
		if x.peer != nil {
			r.Received(x.peer, &wire.Pong{Echo: sent[*wire.Hello](x)[0].Nonce})
		}
	}
	if evicted := r.Counters().Evictions - before; evicted > 0 {
		t.Errorf("%d peers were evicted", evicted)
	}
}

// visitsBetween runs until the end of a span of time, and counts the hellos that x gets within it.
func (r *rig) visitsBetween(x *remote, from, to time.Time) int {
	r.run(from.Sub(r.now))
	x.heard = nil
	r.run(to.Sub(r.now))
	return len(slices.DeleteFunc(sent[*wire.Hello](x), func(m *wire.Hello) bool { return !m.Starved }))
}

// Its bootstrap names a time, and then thousands of liars do.
func TestAStarvedNodeComesBackWhenItIsTold(t *testing.T) {
	testmark.Slow(t)
	r := newRig(t)
	crowd, friend := r.crowd(300, 300, near), r.crowd(1, 1, far)[0]
	r.halted, friend.full, friend.retryAt = true, true, r.now.Add(14*time.Minute)
	r.boot(Config{}, crowd[0], friend)
	r.run(13 * time.Minute)
	for _, x := range r.crowd(16*maxReservations, 100, near) {
		c := &conn{Peer: new(machine.Peer), dial: &dial{to: x.Address}}
		r.dialer.crowdedOut(r.now, c, &wire.Goodbye{Reason: wire.ByeFull, RetryMs: 1e6})
	}
	if r.visitsBetween(friend, friend.retryAt, friend.retryAt.Add(2*time.Second)) == 0 {
		t.Error("it did not come")
	}
	if kept := len(r.dialer.reservations.list); kept > maxReservations {
		t.Errorf("it keeps %d reservations", kept)
	}
}

func TestAListenerThatAlwaysSaysToComeBackIsNotDialledWithoutEnd(t *testing.T) {
	r, crowd := settled(t)
	liar := r.inSlot(wire.ForRandom)[0]
	r.halted, liar.full = true, true
	for _, x := range crowd {
		x.knows = nil
	}
	r.run(time.Minute)
	r.Received(liar.peer, &wire.Goodbye{Reason: wire.ByeFull, RetryMs: 1})
	liar.heard, liar.retryAt = nil, r.now
	r.run(time.Minute)
	if hellos := len(sent[*wire.Hello](liar)); hellos == 0 || hellos > 10 {
		t.Errorf("it was dialled %d times", hellos)
	}
}

func TestANodeThatIsEvictedByItsMainSupplierGoesBackAtOnce(t *testing.T) {
	r, _ := settled(t)
	friend := r.inSlot(wire.ForRandom)[0]
	r.Served(friend.peer, 1<<20)
	r.Received(friend.peer, &wire.Goodbye{Reason: wire.ByeFull})
	friend.weight = r.height + 1
	if r.visitsBetween(friend, r.now, r.now.Add(time.Second)) == 0 || !r.has(friend) {
		t.Error("it did not")
	}
}

func TestAnExpectingListenerIsNotDialledAtOtherAddresses(t *testing.T) {
	r, _ := settled(t)
	friend := r.inSlot(wire.ForRandom)[0]
	friend.full = true
	r.Received(friend.peer, &wire.Goodbye{Reason: wire.ByeFull, RetryMs: 60_000})
	r.run(time.Second)
	wrong := wire.Address{ID: friend.ID, At: netip.MustParseAddrPort("60.0.0.1:7400")}
	r.Seek(wrong)
	if slices.Contains(r.dialled, wrong) {
		t.Error("it was")
	}
}

func TestANodeThatNoLongerNeedsItsBootstrapDoesNotGoBackForASeat(t *testing.T) {
	r, _ := settled(t)
	bootstrap := r.crowd(1, 1, far)[0]
	c := &conn{Peer: new(machine.Peer), dial: &dial{to: bootstrap.Address, configured: true}}
	r.dialer.crowdedOut(r.now, c, &wire.Goodbye{Reason: wire.ByeFull, RetryMs: 1000})
	if r.visitsBetween(bootstrap, r.now, r.now.Add(10*time.Second)) > 0 {
		t.Error("it went")
	}
}
