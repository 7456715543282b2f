package peerset

import (
	"testing"
	"time"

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
