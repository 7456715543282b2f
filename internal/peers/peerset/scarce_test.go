package peerset

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

func TestInboundSlotsFollowTheUplinkUpAndDown(t *testing.T) {
	r, _ := settled(t)
	uplink := 2 * InboundSlots * uplinkPerSlot
	r.cfg.Uplink = func() int { return uplink }
	inboundPeers := byAffinity(r.crowd(5*InboundSlots, 5*InboundSlots, time.Millisecond))
	r.besiege(inboundPeers[:3*InboundSlots])
	if r.Counters().Inbound != 2*InboundSlots {
		t.Errorf("a wide uplink keeps %d inbound peers", r.Counters().Inbound)
	}
	uplink = InboundSlots * uplinkPerThinSlot
	r.besiege(inboundPeers[3*InboundSlots:])
	if r.Counters().Inbound != InboundSlots {
		t.Errorf("once it has narrowed it keeps %d", r.Counters().Inbound)
	}
}

func TestWhereEveryoneIsFullOnlyAPoorlySuppliedNodeKeepsDialling(t *testing.T) {
	dials := func(suppliers int, halted bool) int {
		r, crowd := settled(t)
		for _, x := range crowd {
			x.full = true
		}
		peers := r.inSlot(wire.ForRandom)
		r.Close(peers[RandomSlots-1].peer)
		r.dialled, r.halted = nil, halted
		r.each(time.Minute, func() {
			for _, x := range peers[:suppliers] {
				r.Served(x.peer, 1<<16)
			}
		})
		return len(r.dialled)
	}
	rich, poor, stale := dials(14, false), dials(2, false), dials(14, true)
	if rich*4 > poor || rich*4 > stale {
		t.Errorf("dials in a minute: %d with many suppliers, %d with few, %d with a stale tip", rich, poor, stale)
	}
}

func TestAThinUplinkShedsInboundPeersButKeepsItsSupplierAndSomeRoom(t *testing.T) {
	r, _ := settled(t)
	feeds := InboundSlots
	r.cfg.Uplink = func() int { return feeds * uplinkPerThinSlot }
	callers := byAffinity(r.crowd(2*InboundSlots, 2*InboundSlots, time.Millisecond))
	r.besiege(callers[:InboundSlots])
	supplier := callers[InboundSlots/2]
	supply := func() { r.Served(supplier.peer, 1<<16) }
	feeds = 32
	r.each(20*time.Second, supply)
	if got := r.Counters().Inbound; got < feeds || got > feeds*5/4 {
		t.Errorf("an uplink for %d peers keeps %d", feeds, got)
	}
	feeds = 0
	r.each(20*time.Second, supply)
	if got := r.Counters().Inbound; got < minInboundSlots || got > minInboundSlots*5/4 || !r.has(supplier) {
		t.Errorf("next to no uplink keeps %d peers, and its supplier: %v", got, r.has(supplier))
	}
	if !r.call(callers[len(callers)-1], wire.ForRandom) {
		t.Error("a newcomer is refused")
	}
}

func TestANodeThatIsBehindDoesNotKeepGoingRoundAFewFullListeners(t *testing.T) {
	r := newRig(t)
	listeners := r.crowd(40, 40, far)
	suppliers := listeners[:4]
	for _, x := range listeners[len(suppliers):] {
		x.full = true
	}
	r.boot(Config{}, suppliers[0])
	r.run(10 * time.Second)
	r.halted = true
	supply := func() {
		for _, x := range suppliers {
			r.Served(x.peer, 1<<10)
		}
	}
	r.each(2*time.Minute, supply)
	r.dialled = nil
	r.each(2*time.Minute, supply)
	if len(r.dialled) > 3*len(listeners) {
		t.Errorf("%d dials in two minutes", len(r.dialled))
	}
	last := listeners[len(listeners)-1]
	last.full = false
	r.each(2*suppliedRevisitWait, supply)
	if !r.has(last) {
		t.Error("a listener that has room again is not found")
	}
}

func TestANodeThatIsAloneGetsAddressesFromAFullBootstrap(t *testing.T) {
	r := newRig(t)
	bootstrap := r.crowd(40, 40, far)[0]
	bootstrap.full, bootstrap.silent, r.halted = true, true, true
	r.boot(Config{}, bootstrap)
	r.run(10 * time.Second)
	bootstrap.silent = false
	r.run(2 * bootstrapWhenAlone)
	if len(r.table.peers) == 0 {
		t.Error("it has no peer")
	}
}

func TestANodeWithFewPeersAndManyAddressesSeldomVisitsItsBootstrap(t *testing.T) {
	r := newRig(t)
	listeners := r.crowd(60, 60, far)
	bootstrap := r.crowd(1, 1, far)[0]
	bootstrap.knows = listeners
	for _, x := range listeners[4:] {
		x.full = true
	}
	r.boot(Config{}, bootstrap)
	r.run(2 * time.Minute)
	visits := 0
	for _, hello := range sent[*wire.Hello](bootstrap) {
		if hello.Purpose == wire.ForVisit {
			visits++
		}
	}
	if len(r.table.peers) == 0 || visits > 6 {
		t.Errorf("%d visits, with %d peers", visits, len(r.table.peers))
	}
}

func TestPeersOverTCPHaveSomeSlotsThatOthersCannotTake(t *testing.T) {
	r, _ := settled(t)
	const extra = InboundSlots / slotsPerTCPSlot
	callers := byAffinity(r.crowd(4*InboundSlots, 4*InboundSlots, time.Millisecond))
	overTCP, others := callers[:2*extra], callers[2*extra:]
	for _, x := range overTCP {
		x.tcp = true
	}
	r.besiege(others[:InboundSlots])
	r.besiege(overTCP)
	r.besiege(others[InboundSlots:])
	kept := 0
	for _, x := range overTCP {
		if r.has(x) {
			kept++
		}
	}
	if got := r.Counters().Inbound; kept < extra || got != InboundSlots+extra {
		t.Errorf("%d of %d inbound peers are over TCP", kept, got)
	}
}

func TestASearchLeavesRoomForHolePunches(t *testing.T) {
	r, _, _ := behindNAT(t, 2)
	r.cfg.Bootstraps, r.halted, r.link = nil, true, machine.Link{Up: 1e5, Down: 1e6}
	introducers := slices.DeleteFunc(slices.Clone(r.remotes), func(x *remote) bool { return x.friends == nil })
	friends := introducers[0].friends
	for _, x := range introducers {
		x.friends = nil
	}
	supply := func() { r.Served(introducers[0].peer, 1<<10) }
	r.each(20*time.Second, supply)
	r.punched = nil
	introducers[0].friends = friends
	r.each(20*time.Second, func() {
		supply()
		r.punchedPeersServe()
	})
	if len(r.punched) < 3 {
		t.Errorf("%d punches", len(r.punched))
	}
}

func TestANodeGoesOnDiallingWhenItsLinkTurnsOutToBeThin(t *testing.T) {
	r := newRig(t)
	r.link, r.halted = machine.Link{Up: 1e7, Down: 1e7}, true
	crowd := r.crowd(300, 300, near)
	for _, x := range crowd {
		x.full = true
	}
	r.boot(Config{}, crowd[0])
	r.run(10 * time.Second)
	r.link.Down, r.dialled = 1e4, nil
	r.run(10 * time.Second)
	if len(r.dialled) < 8 || len(r.dialled) > 20 {
		t.Errorf("%d dials in ten seconds", len(r.dialled))
	}
}
