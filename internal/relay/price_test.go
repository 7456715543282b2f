package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

func TestAThinPublisherGrantsForItsRunsOfLargeBlocksAndNotForTheirMean(t *testing.T) {
	granted := func(gap time.Duration) int {
		n := newWorld(t).newNode()
		n.link.Up = 8e6 / 8
		n.suppliers(10, 20*ms)
		for range 4 {
			for range 6 {
				n.publish(n.w.sign(large))
				n.w.run(gap)
			}
			n.w.run(6 * (time.Second - gap))
		}
		for _, p := range n.suppliers(20, 20*ms) {
			p.subscribe(0xffff << 40)
		}
		n.w.run(time.Second)
		return n.Status().Granted
	}
	if steady, runs := granted(time.Second), granted(100*ms); 2*runs > steady {
		t.Errorf("it grants %d stripes of a steady chain, and %d of one in runs", steady, runs)
	}
}

func TestAThinPublisherTakesAStripeFromARootThatSwallowsIt(t *testing.T) {
	n := newWorld(t).newNode()
	n.link.Up = 8e6 / 8
	all := n.suppliers(12, 20*ms)
	rootAfter := func(blocks int) int {
		for range blocks {
			forget(all...)
			n.publish(n.w.sign(large))
			n.w.run(time.Second)
		}
		return slices.IndexFunc(all, func(p *puppet) bool {
			return slices.ContainsFunc(heardOf[*wire.Chunk](p), func(m *wire.Chunk) bool { return m.Chunk.Stripe() == 7 })
		})
	}
	for _, p := range all {
		p.offer.Whole = wire.DelayOf(100 * ms)
	}
	before := rootAfter(30)
	if rootAfter(4) != before {
		t.Fatal("the root changes without a reason")
	}
	for _, p := range all {
		p.offer.Ready[7] = wire.DelayOf(140 * ms)
	}
	if rootAfter(4) == before {
		t.Error("the root has kept a stripe that all peers have to rebuild")
	}
}
