package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

func TestAChunkFromAChildGoesUpToTheParentForAWhile(t *testing.T) {
	n := newWorld(t).newNode()
	parents := n.suppliers(12, 20*ms)
	n.settle(parents...)
	parent := parents[slices.IndexFunc(parents, func(p *puppet) bool { return p.granted != 0 })]
	stripe := slices.Collect(parent.granted.Stripes())[0]
	child, stranger := n.stranger(), n.stranger()
	child.subscribe(segment.Only(stripe))
	goesUp := func(from *puppet) bool {
		forget(parents...)
		b := n.w.sign(large)
		from.supply(b.segments[0], stripe, stripe+1)
		n.w.run(3 * flight)
		up := len(heardOf[*wire.Chunk](parent)) > 0
		for _, p := range parents {
			p.relay(b)
		}
		n.w.run(200 * ms)
		return up
	}
	if goesUp(stranger) {
		t.Error("a chunk from outside the tree went up")
	}
	if !goesUp(child) {
		t.Error("a child's chunk did not go up")
	}
	child.subscribe(0)
	if !goesUp(child) {
		t.Error("the parent was cut off as soon as the child had left")
	}
	n.link.UpBacklog = time.Second
	if goesUp(child) {
		t.Error("a chunk went up through a full uplink")
	}
	n.link.UpBacklog = 0
	n.w.run(6 * time.Second)
	if goesUp(child) {
		t.Error("chunks still go up")
	}
}

func TestWhatANewPublisherDealsGoesUpToTheParentsOfTheOldTrees(t *testing.T) {
	n := newWorld(t).newNode()
	parents := n.suppliers(12, 20*ms)
	n.settle(parents...)
	publisher := n.stranger()
	publisher.say(&wire.Offer{Serial: 1, ClockMs: n.w.now.UnixMilli(), UploadKbps: 100_000})
	n.w.run(3 * flight)
	publisher.supply(n.w.sign(large).segments[0], 0, segment.Needed/2)
	n.w.run(3 * flight)
	for _, p := range parents {
		var got segment.Set
		for _, m := range heardOf[*wire.Chunk](p) {
			got |= segment.Only(m.Chunk.Stripe())
		}
		if want := p.granted & (segment.Only(segment.Needed/2) - 1); got != want {
			t.Errorf("a parent got the stripes %b, and not %b", got, want)
		}
	}
}

func TestOffersSoonFollowWhenEverySegmentComesLater(t *testing.T) {
	n := newWorld(t).newNode()
	parents := n.suppliers(12, 20*ms)
	n.settle(parents...)
	pass := func(blocks int) {
		for range blocks {
			b := n.w.sign(large / 8)
			for _, p := range parents {
				p.relay(b)
			}
			n.w.run(100 * ms)
		}
	}
	pass(60)
	for _, p := range parents {
		p.ready = 220 * ms
	}
	pass(15)
	offers := heardOf[*wire.Offer](parents[0])
	last := offers[len(offers)-1]
	if whole := time.Duration(last.BaseMs)*ms + last.Whole.Duration(); whole < 190*ms {
		t.Errorf("it offers segments at %v", whole)
	}
}
