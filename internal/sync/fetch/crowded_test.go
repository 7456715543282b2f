package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// holders starts peers that have a chain and an uplink of a rate, and has n dial them.
func (n *node) holders(count int, head *chain.Header, up scenario.Rate) {
	for range count {
		holder := n.w.holder(head)
		holder.host.SetLink(scenario.Link{Down: 100e6, Up: up})
		n.dial(holder)
	}
}

// linkTime is how long a rate takes for some bytes.
func linkTime(bytes int, rate scenario.Rate) time.Duration {
	return time.Duration(8 * float64(bytes) / float64(rate) * float64(time.Second))
}

func TestALinkFarThinnerThanItsEstimateIsNotFilledWithCopies(t *testing.T) {
	testmark.Slow(t)
	const rate, total = 1.5e6, 24 << 20
	for name, size := range map[string]int{"small blocks": 96 * kb, "full blocks": 1000 * kb} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 41)
			blocks := w.grow(nil, total/size, size)
			n := w.holder(nil)
			n.estimate = &machine.Link{Up: 100e6 / 8, Down: 100e6 / 8}
			n.host.SetLink(scenario.Link{Down: rate, Up: rate})
			n.holders(40, tip(blocks), 100e6)
			// Promise 5 leaves a third of the link for everything but the blocks.
			took := w.reach(tip(blocks), linkTime(total, rate)*3/2, n)
			t.Logf("%v, against %v; %d bytes; %+v", took, linkTime(total, rate), n.received(wire.KindPayloads), n.fetcher.Status())
		})
	}
}

func TestManySlowPeersAddUp(t *testing.T) {
	const rate, peers, count = 1e6, 10, 40
	w := newWorld(t, 1+peers)
	blocks := w.grow(nil, count, 1000*kb)
	n := w.holder(nil)
	n.holders(peers, tip(blocks), rate)
	took := w.reach(tip(blocks), linkTime(count*1000*kb, peers*rate)*3/2, n)
	t.Logf("%v; %+v", took, n.fetcher.Status())
}

func TestDrippersThatPassForAThinLinkDoNotHideAnHonestPeer(t *testing.T) {
	testmark.Slow(t)
	for name, rate := range map[string]scenario.Rate{"slowly": 20e3, "at a thin link's rate": 200e3} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 62)
			blocks := w.grow(nil, 60, 1000*kb)
			n := w.holder(nil)
			n.holders(60, tip(blocks), rate)
			w.run(3 * time.Second)
			n.holders(1, tip(blocks), 100e6)
			took := w.reach(tip(blocks), 2*linkTime(60*1000*kb, 100e6)+time.Minute, n)
			t.Logf("%v; %+v", took, n.fetcher.Status())
		})
	}
}

func TestAnHonestPeerIsFoundAmongDrippersThatHaveLongHeldTheBudget(t *testing.T) {
	testmark.Slow(t)
	const drip, honest = 200e3, 20e6
	// The honest peer comes at different points in the round of trials.
	for _, after := range []time.Duration{40 * time.Second, 42800 * time.Millisecond, 51200 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			w := newWorld(t, 82)
			blocks := w.grow(nil, 60, 1000*kb)
			n := w.holder(nil)
			n.holders(60, tip(blocks), drip)
			w.run(after)
			n.holders(1, tip(blocks), honest)
			n.holders(20, tip(blocks), drip)
			w.reach(tip(blocks), 2*linkTime(60*1000*kb, honest)+time.Minute, n)
		})
	}
}
