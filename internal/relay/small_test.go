package relay_test

import (
	"testing"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

func TestAmongThinUplinksASmallBlockReachesEachNodeInAboutOneMessage(t *testing.T) {
	net := newNetwork(t, 12)
	net.reencode = true
	pass := func(blocks int) (messages uint64) {
		for range blocks {
			b := net.sign(3 * tiny)
			net.nodes[0].publish(b)
			net.run(200*ms - net.reach(b))
		}
		for _, n := range net.nodes[1:] {
			messages += n.Status().Sent
		}
		return messages
	}
	for _, n := range net.nodes[1:] {
		n.link.Up = 2e6 / 8
	}
	before := pass(100)
	if each := float64(pass(50)-before) / 50 / 11; each > 1.5 {
		t.Errorf("each node sent %.1f messages for each block", each)
	}
}

func TestAChildGetsWholeSegmentsOnlyInProportionToItsStripes(t *testing.T) {
	n := newWorld(t).newNode()
	source, child := n.chosen(), n.stranger()
	child.say(&wire.Subscribe{Serial: 1, Stripes: 1, Whole: true, Turns: segment.All})
	for range 100 {
		source.hand(n.w.sign(tiny))
	}
	if got := len(heardOf[*wire.Chunk](child)); got == 0 || got > 25 {
		t.Errorf("one stripe brought it %d of 100 segments", got)
	}
}

func TestANodeThatTakesSegmentsWholeCanMoveItsOnlyStripe(t *testing.T) {
	n := newWorld(t).newNode()
	n.link.Up = 1e6 / 8
	source := n.chosen()
	offerOne := func(p *puppet) *puppet {
		for stripe := range (segment.All &^ 1).Stripes() {
			p.offer.Ready[stripe] = wire.Never
		}
		p.sendOffer()
		for range 200 {
			source.hand(n.w.sign(tiny))
		}
		return p
	}
	offerOne(n.suppliers(1, 900*ms)[0])
	if next := offerOne(n.suppliers(1, 0)[0]); !next.subscription.Whole {
		t.Errorf("the better parent was last asked for %+v", next.subscription)
	}
}
