package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

func stripesIn(chunks []*wire.Chunk) (stripes segment.Set) {
	for _, m := range chunks {
		stripes |= segment.Only(m.Chunk.Stripe())
	}
	return stripes
}

func TestAChunkIsPassedOnAtOnceAndOneThatNeverCameIsRebuilt(t *testing.T) {
	n := newWorld(t).newNode()
	parent, child := n.stranger(), n.stranger()
	granted := child.subscribe(segment.Only(3) | segment.Only(50))
	s := n.w.sign(large).segments[0]
	parent.supply(s, 0, 5)
	n.w.run(2 * flight)
	if got := stripesIn(heardOf[*wire.Chunk](child)); got != segment.Only(3) {
		t.Errorf("after five chunks the child has the stripes %b", got)
	}
	parent.supply(s, 0, segment.Needed)
	n.w.run(5 * flight)
	if got := heardOf[*wire.Chunk](child); len(got) != 2 || stripesIn(got) != granted {
		t.Errorf("in the end the child has %d chunks, on the stripes %b", len(got), stripesIn(got))
	}
}

func TestASubscriptionThatWasOvertakenIsIgnored(t *testing.T) {
	n := newWorld(t).newNode()
	parent, child := n.stranger(), n.stranger()
	child.serial = 5
	granted := child.subscribe(segment.Only(1))
	child.serial = 1
	child.subscribe(segment.Only(2))
	parent.hand(n.w.sign(large))
	if got := stripesIn(heardOf[*wire.Chunk](child)); got != granted || got == 0 {
		t.Errorf("the child got the stripes %b", got)
	}
}

func TestNewStripesBeginWithTheSegmentThatIsNamedButMovingGainsNoMore(t *testing.T) {
	n := newWorld(t).newNode()
	parent, child, b := n.stranger(), n.stranger(), n.w.sign(large, large, large)
	parent.hand(b)
	for stripe := range segment.Chunks {
		child.say(&wire.Subscribe{Serial: child.nextSerial(), Stripes: segment.Only(stripe), Since: b.segments[1].ID})
	}
	n.w.run(3 * flight)
	got := heardOf[*wire.Chunk](child)
	if len(got) != 2 || got[0].Chunk != b.segments[1].Chunk(0) || got[1].Chunk != b.segments[2].Chunk(0) {
		t.Errorf("a child with one stripe got %d chunks of two segments", len(got))
	}
}

func TestAPullThatIsAheadOfItsSegmentWaitsUnlessItIsWithdrawn(t *testing.T) {
	n := newWorld(t).newNode()
	parent, patient, done := n.stranger(), n.chosen(), n.chosen()
	b := n.w.sign(large)
	s := b.segments[0]
	patient.pull(s.ID, 3)
	done.pull(s.ID, 3)
	done.say(&wire.Done{Segment: s.ID})
	n.w.run(200 * ms)
	parent.hand(b)
	if got, unwanted := heardOf[*wire.Chunk](patient), heardOf[*wire.Chunk](done); stripesIn(got).Len() != 3 || len(unwanted) > 0 {
		t.Errorf("the pull got %d chunks of 3, and the withdrawn one %d", len(got), len(unwanted))
	}
	other := n.w.sign(tiny).segments[0]
	if !done.recalled(&wire.Chunk{Chunk: s.Chunk(0)}) || done.recalled(&wire.Chunk{Chunk: other.Chunk(0)}) {
		t.Error("Done does not recall exactly the chunks of its segment")
	}
}

func TestASegmentIsNotPushedToAChildThatIsDoneWithIt(t *testing.T) {
	n := newWorld(t).newNode()
	parent, child, b := n.stranger(), n.stranger(), n.w.sign(large, large)
	child.subscribe(segment.Only(3))
	parent.supply(b.segments[0], 0, 1)
	child.say(&wire.Done{Segment: b.segments[0].ID})
	parent.hand(b)
	if got := heardOf[*wire.Chunk](child); len(got) != 1 || got[0].Chunk.ID != b.segments[1].ID {
		t.Errorf("it got %d chunks, and wanted one of the second segment", len(got))
	}
}

func TestFewPullsWaitForOneNeighbour(t *testing.T) {
	n := newWorld(t).newNode()
	p := n.stranger()
	for attempt := range uint64(1000) {
		p.pull(segment.ID{Attempt: attempt}, 1)
	}
	n.w.run(3 * flight)
	if waiting := 1000 - len(heardOf[*wire.Decline](p)); waiting > 64 {
		t.Errorf("%d pulls of segments that do not exist are kept", waiting)
	}
}

func TestPullingAgainGetsNoChunkTwice(t *testing.T) {
	n := newWorld(t).newNode()
	parent, p, b := n.stranger(), n.chosen(), n.w.sign(large)
	parent.hand(b)
	for range 100 {
		p.say(&wire.Pull{Segment: b.segments[0].ID, Stripes: segment.Only(40), Count: 1})
	}
	n.w.run(3 * flight)
	if got := len(heardOf[*wire.Chunk](p)); got != 1 {
		t.Errorf("it was sent %d times", got)
	}
}

func TestAStrangerThatPullsEverySegmentGetsATrickle(t *testing.T) {
	n := newWorld(t).newNode()
	parent, p := n.stranger(), n.stranger()
	const segments = 50
	for range segments {
		b := n.w.sign(tiny)
		p.pull(b.segments[0].ID, segment.Chunks)
		parent.hand(b)
	}
	if got := len(heardOf[*wire.Chunk](p)); got == 0 || got > 4*segments {
		t.Errorf("it got %d chunks of %d segments", got, segments)
	}
}

func TestAnOldNeighbourMayPullAWholeBlockThoughNewcomersHaveAskedFirst(t *testing.T) {
	n := newWorld(t).newNode()
	parent, old := n.stranger(), n.stranger()
	for range 64 {
		parent.hand(n.w.sign(tiny, tiny, tiny, tiny))
	}
	b := n.w.sign(large, large, large, large)
	parent.hand(b)
	for range 60 {
		p := n.stranger()
		for _, s := range b.segments {
			p.pull(s.ID, 4)
		}
	}
	for _, s := range b.segments {
		old.pull(s.ID, segment.Needed)
	}
	n.w.run(3 * flight)
	if got := len(heardOf[*wire.Chunk](old)); got != len(b.segments)*segment.Needed {
		t.Errorf("it got %d chunks", got)
	}
}

func TestACrowdThatPretendsToStarveGetsFewCopiesAndLeavesSomeForAChosenPeer(t *testing.T) {
	n := newWorld(t).newNode()
	parent, friend, b := n.stranger(), n.chosen(), n.w.sign(large)
	var crowd []*puppet
	for range 60 {
		crowd = append(crowd, n.stranger())
	}
	n.w.run(time.Second)
	parent.hand(b)
	for _, p := range crowd {
		p.pull(b.segments[0].ID, segment.Chunks)
	}
	friend.pull(b.segments[0].ID, segment.Needed)
	n.w.run(3 * flight)
	if taken, left := len(heardOf[*wire.Chunk](crowd...)), len(heardOf[*wire.Chunk](friend)); taken > 5*segment.Needed || left < segment.Needed/2 {
		t.Errorf("the crowd got %d chunks, and the chosen peer %d", taken, left)
	}
}

// relayOn is a node that has seen the chain's rate, on an uplink of some bytes a second.
func relayOn(t *testing.T, uplink float64) (n *node, parents []*puppet) {
	n = newWorld(t).newNode()
	n.link.Up = uplink
	parents = n.suppliers(4, 20*ms)
	n.settle(parents...)
	return n, parents
}

func TestAThinUplinkKeepsRoomForTheUpkeepOfEachPeer(t *testing.T) {
	granted := func(idlePeers int) (count int) {
		n, _ := relayOn(t, 2e6/8)
		for range idlePeers {
			n.stranger()
		}
		for range 12 {
			n.stranger().insist(16)
		}
		n.w.run(time.Second)
		return n.Status().Granted
	}
	few, many := granted(0), granted(100)
	if many == 0 || many > few/2 {
		t.Errorf("on 2 Mbit/s it grants %d stripes, and %d with a hundred more peers", few, many)
	}
}

func TestLeechesCannotBookMoreThanTheUplinkCarries(t *testing.T) {
	const thinStripes = 100
	n, parents := relayOn(t, thinStripes*large/segment.Needed/interval.Seconds())
	var leeches []*puppet
	for range 60 {
		p := n.stranger()
		p.subscribe(1<<16 - 1)
		leeches = append(leeches, p)
	}
	n.serve(large, parents...)
	if got := len(heardOf[*wire.Chunk](leeches...)); got == 0 || got > thinStripes {
		t.Errorf("they were pushed %d chunks of a segment", got)
	}
}

// insist asks for a few more stripes again and again, up to some number, and counts those that it ends up with.
func (p *puppet) insist(count int) (granted int) {
	for range count {
		granted = p.subscribe(1<<min(granted+8, count) - 1).Len()
	}
	return granted
}

func TestANewcomerGetsItsShareOfAnUplinkThatLeechesHaveFilled(t *testing.T) {
	n, _ := relayOn(t, 50e6/8)
	for range 19 {
		n.stranger().insist(segment.Needed)
	}
	got, all := n.stranger().insist(segment.Needed), n.Status().Granted
	if got < all/40 || got > all/10 || got == 0 {
		t.Errorf("the twentieth child has %d stripes of %d", got, all)
	}
}

func TestAChildWithFewHonestPeersGetsItsStripesFromAnUplinkWithALongQueue(t *testing.T) {
	n, _ := relayOn(t, 50e6/8)
	for i := range 40 {
		p, want := n.stranger(), 12
		for count := range want {
			p.subscribe(2<<count - 1)
		}
		if got := p.grantedByNode().Len(); got != want {
			t.Fatalf("child %d has %d stripes of %d", i, got, want)
		}
	}
}

func TestAPeerThatSuppliesIsServedBeforeLeechesAndGetsMore(t *testing.T) {
	n, parents := relayOn(t, 50e6/8)
	var leeches []*puppet
	for range 60 {
		p := n.stranger()
		p.insist(4)
		leeches = append(leeches, p)
	}
	friend := slices.MaxFunc(parents, func(a, b *puppet) int { return a.granted.Len() - b.granted.Len() })
	if got := friend.insist(10); got != 10 {
		t.Errorf("a parent of %d stripes gets %d of 10", friend.granted.Len(), got)
	}
	n.serve(large, parents...)
	for _, p := range leeches {
		if len(p.priorities) > 0 && slices.Min(p.priorities) < slices.Max(friend.priorities) {
			t.Fatal("a leech's chunk leaves before a parent's")
		}
	}
}

func TestAPublisherDealsEveryStripeToPeersThatItChoseHoweverHardOthersAsk(t *testing.T) {
	n := newWorld(t).newNode()
	chosen := n.suppliers(12, 20*ms)
	var crowd []*puppet
	for range 60 {
		p := n.stranger()
		p.offerAll(0)
		p.offer.UploadKbps = 10_000_000
		p.sendOffer()
		crowd = append(crowd, p)
	}
	n.w.run(time.Second)
	for range 3 {
		// Asking for everything at once gets nothing, so most ask as an honest child would.
		for _, p := range crowd[:10] {
			p.subscribe(segment.All)
		}
		for _, p := range crowd[10:] {
			p.insist(segment.Chunks - 1)
		}
		forget(chosen...)
		forget(crowd...)
		n.publish(n.w.sign(large))
		n.w.run(interval)
		dealt, taken := heardOf[*wire.Chunk](chosen...), heardOf[*wire.Chunk](crowd...)
		uploaded := (len(dealt) + len(taken)) * dealt[0].Chunk.ChunkBytes()
		if stripesIn(dealt) != segment.All || len(taken) == 0 || uploaded > 8*chain.MaxPayloadBytes {
			t.Fatalf("chosen peers got %d chunks on %d stripes, and the others %d", len(dealt), stripesIn(dealt).Len(), len(taken))
		}
	}
}

func TestAPublisherGrantsWhatSubscribersLackThoughLeechesAskedFirst(t *testing.T) {
	n := newWorld(t).newNode()
	leeches := n.suppliers(28, 20*ms)
	for range 60 {
		leeches = append(leeches, n.stranger())
	}
	n.w.run(time.Second)
	n.publish(n.w.sign(large, large, large, large))
	for _, p := range slices.Repeat(leeches, 2) {
		p.subscribe(segment.All)
	}
	var honest []*puppet
	for i := range 8 {
		p := n.stranger()
		for count := range 8 {
			p.subscribe(segment.Set(2<<count-1) << (8 * i))
			n.w.run(250 * ms)
		}
		honest = append(honest, p)
	}
	n.publish(n.w.sign(large))
	n.w.run(interval)
	if got := stripesIn(heardOf[*wire.Chunk](honest...)); got != segment.All {
		t.Errorf("eight honest peers got %d stripes between them", got.Len())
	}
}

func TestThePeersThatStillFollowDoNotInheritEveryRoot(t *testing.T) {
	n := newWorld(t).newNode()
	chosen := n.suppliers(24, 20*ms)
	n.w.run(time.Second)
	n.publish(n.w.sign(large))
	n.w.run(interval)
	forget(chosen...)
	n.publish(n.w.sign(large))
	n.w.run(interval)
	before := len(heardOf[*wire.Chunk](chosen...))
	for _, p := range chosen[4:] {
		p.offer.Following = false
	}
	n.w.run(interval)
	forget(chosen...)
	n.publish(n.w.sign(large))
	n.w.run(interval)
	if got := len(heardOf[*wire.Chunk](chosen[:4]...)); got > before/2 {
		t.Errorf("4 of 24 peers have %d of %d roots", got, before)
	}
}

func TestAPublisherSparesLittleOfItsUplinkForInboundPeers(t *testing.T) {
	n := newWorld(t).newNode()
	relaying := n.Uplink()
	n.publish(n.w.sign(large))
	if publishing := n.Uplink(); publishing == 0 || publishing > relaying/4 {
		t.Errorf("it spares %d bytes a second while it relays, and %d while it publishes", relaying, publishing)
	}
}

func TestOffersTakeLittleOfAThinUplinkHoweverOftenTheyChange(t *testing.T) {
	n := newWorld(t).newNode()
	n.link.Up = 1e6 / 8
	var peers []*puppet
	for range 60 {
		peers = append(peers, n.stranger())
	}
	const seconds = 20
	for i := range 4 * seconds {
		n.Follow(i%2 == 0)
		n.w.run(time.Second / 4)
	}
	offers := heardOf[*wire.Offer](peers...)
	if share := float64(len(offers)*wire.Size(offers[0])) / seconds / n.link.Up; share > 0.05 || len(offers) < 4*len(peers) {
		t.Errorf("%d offers took %.2f of the uplink", len(offers), share)
	}
}

func TestAPublisherDealsNoStripeOverTCPWhileOtherPeersCanTakeIt(t *testing.T) {
	n := newWorld(t).newNode()
	chosen := n.suppliers(24, 20*ms)
	for _, p := range chosen[:4] {
		p.peer.TCP = true
	}
	n.w.run(time.Second)
	n.publish(n.w.sign(large))
	n.w.run(interval)
	if got := len(heardOf[*wire.Chunk](chosen[:4]...)); got > 0 {
		t.Errorf("peers without datagrams were dealt %d chunks", got)
	}
}

func TestAPublisherWithFewStripesToSpareDealsThemNearby(t *testing.T) {
	n := newWorld(t).newNode()
	n.link.Up = 20e6 / 8
	near, far := n.suppliers(16, 20*ms), n.suppliers(8, 20*ms)
	for _, p := range near {
		p.peer.RTT = 10 * ms
	}
	for _, p := range far {
		p.peer.RTT = 60 * ms
	}
	n.w.run(time.Second)
	n.publish(n.w.sign(large))
	n.w.run(interval)
	if got := len(heardOf[*wire.Chunk](far...)); got > 0 || len(heardOf[*wire.Chunk](near...)) == 0 {
		t.Errorf("far peers were dealt %d chunks", got)
	}
}

func TestAThinPublisherLeavesRoomForThePeersThatFetch(t *testing.T) {
	granted := func(fetching int) int {
		n := newWorld(t).newNode()
		n.link.Up = 16e6 / 8
		peers := n.suppliers(40, 20*ms)
		for _, p := range peers[:fetching] {
			p.offer.Following = false
			p.sendOffer()
		}
		for count := range 16 {
			n.publish(n.w.sign(large, large, large, large))
			for _, p := range peers[30:] {
				p.subscribe(segment.Set(2<<count - 1))
			}
			n.w.run(interval)
		}
		return n.Status().Granted
	}
	if alone, shared := granted(0), granted(30); 2*shared > alone {
		t.Errorf("it grants %d stripes while all peers follow, and %d while three in four fetch", alone, shared)
	}
}

func TestSeniorPeersMayPullEverySegmentWithinAShareOfTheUplink(t *testing.T) {
	const segments = 20
	pulled := func(seniors int) (chunks int) {
		n := newWorld(t).newNode()
		parent := n.stranger()
		var children []*puppet
		for range seniors {
			children = append(children, n.stranger())
			children[len(children)-1].peer.Senior = true
		}
		for range segments {
			b := n.w.sign(large)
			parent.hand(b)
			for _, p := range children {
				p.pull(b.segments[0].ID, segment.Needed)
			}
			n.w.run(time.Second)
		}
		for _, p := range children {
			chunks += len(heardOf[*wire.Chunk](p))
		}
		return chunks
	}
	const whole = segments * segment.Needed
	if one, many := pulled(1), pulled(100); one < whole*8/10 || many > 30*whole {
		t.Errorf("one got %d chunks of %d, and a hundred got %d", one, whole, many)
	}
}

func TestANodeGrantsNoStripesThroughAFullLinkThatItShares(t *testing.T) {
	n, _ := relayOn(t, 100e6/8)
	near, far := n.stranger(), n.stranger()
	near.end.peer.RTT, far.end.peer.RTT = 4*ms, 100*ms
	if near.insist(8) != 8 || far.insist(8) != 8 {
		t.Fatal("it grants too little in any case")
	}
	n.link.FullBeyond = 10 * ms
	n.w.run(time.Second)
	if kept, across := near.grantedByNode().Len(), far.insist(8); kept != 8 || across != 0 {
		t.Errorf("the near child has %d stripes, and the far one %d", kept, across)
	}
}

func TestAPullAcrossASharedLinkIsDeclinedOnlyWhileThatHasAQueue(t *testing.T) {
	for queue, want := range map[time.Duration]int{0: 1, 200 * ms: 0} {
		n := newWorld(t).newNode()
		parent, far := n.chosen(), n.stranger()
		far.end.peer.RTT, far.end.peer.Delayed = 100*ms, queue > 0
		n.link.FullBeyond, n.link.SharedQueue = 10*ms, queue
		b := n.w.sign(tiny)
		parent.hand(b)
		n.w.run(10 * flight)
		far.pull(b.segments[0].ID, 1)
		n.w.run(10 * flight)
		if got := len(heardOf[*wire.Chunk](far)); got != want {
			t.Errorf("with a queue of %v it was sent %d chunks", queue, got)
		}
	}
}
