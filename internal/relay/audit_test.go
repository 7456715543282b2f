package relay_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// publisherWithOneWideRoot has too few stripes to spare any. Its other peers are thin, and are sent every stripe, but late.
func publisherWithOneWideRoot(t *testing.T) (n *node, root *puppet, others []*puppet) {
	n = newWorld(t).newNode()
	n.link.Up = 3e6 / 8
	root, others = n.suppliers(1, 20*ms)[0], n.suppliers(10, 2*time.Second)
	root.rebuilds(0)
	for _, p := range others {
		p.offer.UploadKbps = 1000
		p.rebuilds(0)
	}
	n.w.run(2 * time.Second)
	if n.dealsTo(root) == 0 {
		t.Fatal("the wide peer is no root")
	}
	return n, root, others
}

// rebuilds has a puppet say that it is sent all stripes but some.
func (p *puppet) rebuilds(stripes segment.Set) {
	p.offer.Whole, p.offer.Ready = wire.DelayOf(100*ms), [segment.Chunks]wire.Delay{}
	for stripe := range stripes.Stripes() {
		p.offer.Ready[stripe] = p.offer.Whole
	}
}

// dealsTo publishes a block, and returns the stripes that a puppet is sent.
func (n *node) dealsTo(p *puppet) segment.Set {
	forget(p)
	n.publish(n.w.sign(large))
	n.w.run(interval)
	return stripesIn(heardOf[*wire.Chunk](p))
}

// accuse has some puppets say, for half a minute, that they lack the stripes of a root. It returns those that the root has left.
func (n *node) accuse(root *puppet, accusers []*puppet) (stripes segment.Set) {
	for range 15 {
		stripes = n.dealsTo(root)
		for _, p := range accusers {
			p.rebuilds(stripes)
		}
	}
	return stripes
}

func TestARootThatSwallowedItsStripesDoesNotWinThemBackByReconnecting(t *testing.T) {
	n, root, others := publisherWithOneWideRoot(t)
	if kept := n.accuse(root, others); kept != 0 {
		t.Fatalf("it keeps %d stripes", kept.Len())
	}
	n.drop(root.end)
	n.ends[root.peer] = root.end
	n.Joined(root.peer)
	n.w.run(2 * interval)
	if regained := n.dealsTo(root); regained != 0 {
		t.Errorf("it has %d stripes again", regained.Len())
	}
}

func TestPeersThatDialAPublisherCannotHaveItDropAnHonestRoot(t *testing.T) {
	n, root, _ := publisherWithOneWideRoot(t)
	liars := make([]*puppet, 40)
	for i := range liars {
		liars[i] = n.stranger()
		liars[i].offerAll(2 * time.Second)
		liars[i].heartbeat()
	}
	if had, kept := n.dealsTo(root), n.accuse(root, liars); kept.Len() < had.Len() {
		t.Errorf("the root keeps %d of its %d stripes", kept.Len(), had.Len())
	}
}
