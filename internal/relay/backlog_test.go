package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

func TestANewParentIsToldWhichChunksOfABacklogAreHere(t *testing.T) {
	n := newWorld(t).newNode()
	n.link.DownBusy = true
	b, stranger := n.w.sign(large, large, large), n.stranger()
	lacking, partial, whole := b.segments[0], b.segments[1], b.segments[2]
	stranger.announce(b)
	stranger.supply(partial, 0, segment.Needed-1)
	stranger.supply(whole, 0, segment.Needed)
	n.w.run(3 * flight)
	parent := n.suppliers(1, 20*ms)[0]
	n.w.await("it subscribes", time.Second, func() bool { return parent.granted != 0 })

	needless := map[segment.ID]segment.Set{}
	for _, done := range heardOf[*wire.Done](parent) {
		needless[done.Segment] |= done.Stripes
	}
	held := segment.Only(segment.Needed-1) - 1
	for id, want := range map[segment.ID]segment.Set{lacking.ID: 0, partial.ID: parent.granted & held, whole.ID: parent.granted} {
		if needless[id] != want {
			t.Errorf("of segment %d it declined %b, and not %b", id.Index, needless[id], want)
		}
	}
}

func TestADoneThatNamesStripesStopsOnlyThose(t *testing.T) {
	n := newWorld(t).newNode()
	parent, child, b := n.stranger(), n.chosen(), n.w.sign(large)
	s := b.segments[0]
	parent.announce(b)
	parent.supply(s, 1, 3)
	n.w.run(3 * flight)
	child.say(&wire.Pull{Segment: s.ID, Stripes: segment.Only(5), Count: 1})
	child.say(&wire.Done{Segment: s.ID, Stripes: segment.Only(1)})
	child.say(&wire.Subscribe{Serial: child.nextSerial(), Stripes: segment.Only(1) | segment.Only(2), Since: s.ID})
	parent.supply(s, 5, 6)
	n.w.run(3 * flight)
	if got := stripesIn(heardOf[*wire.Chunk](child)); got != segment.Only(2)|segment.Only(5) {
		t.Errorf("the child got the stripes %b", got)
	}
	if !child.recalled(&wire.Chunk{Chunk: s.Chunk(1)}) || child.recalled(&wire.Chunk{Chunk: s.Chunk(2)}) {
		t.Error("it does not recall exactly the stripes that it names")
	}
}

func TestABlockIsNotGivenUpForHavingQueuedBehindAnother(t *testing.T) {
	n := newWorld(t).newNode()
	p, first, second, third := n.stranger(), n.w.sign(large), n.w.sign(large), n.w.sign(large)
	p.announce(first)
	p.announce(second)
	p.announce(third)
	for stripe := range segment.Needed {
		p.supply(first.segments[0], stripe, stripe+1)
		n.w.run(80 * ms)
	}
	n.w.run(time.Second / 2)
	if !n.has(first) || n.Status().Abandoned > 0 {
		t.Fatalf("it has the first block: %v, and has given up %d others", n.has(first), n.Status().Abandoned)
	}
	n.w.await("they are given up", 2*time.Second, func() bool { return n.Status().Abandoned == 2 })
}

func TestABlockThatWasLeftToBeFetchedIsAssembledIfItsChunksComeFirst(t *testing.T) {
	n := newWorld(t).newNode()
	all := n.suppliers(10, 20*ms)
	n.settle(all...)
	b := n.w.sign(large, large)
	all[0].announce(b)
	n.w.await("it is given up", 4*time.Second, func() bool { return n.Status().Abandoned == 1 })
	n.w.run(3 * flight)
	if slices.ContainsFunc(heardOf[*wire.Done](all...), func(m *wire.Done) bool { return m.Stripes == 0 }) {
		t.Error("it has told its parents not to push it")
	}
	all[0].hand(b)
	if !n.has(b) {
		t.Error("it has rebuilt every segment, and lacks the block")
	}
}

func TestPeersThatAreProbedForALateSegmentDoNotAllSendTheSameChunk(t *testing.T) {
	n := newWorld(t).newNode()
	all := n.suppliers(40, 20*ms)
	n.settle(all...)
	all[0].announce(n.w.sign(large))
	n.w.run(1500 * ms)
	pulls, most := heardOf[*wire.Pull](all...), 0
	for stripe := range segment.Chunks {
		others := slices.DeleteFunc(slices.Clone(pulls), func(m *wire.Pull) bool { return !m.Stripes.Has(stripe) })
		most = max(most, len(others))
	}
	if len(pulls) < len(all) || most > len(all)/4 {
		t.Errorf("of %d peers that were asked, %d could answer with the same chunk", len(pulls), most)
	}
}

func TestARootRecallsWhatItWasDealtOnlyIfItIsDone(t *testing.T) {
	n := newWorld(t).newNode()
	root := n.suppliers(12, 20*ms)[0]
	n.w.run(time.Second)
	b := n.w.sign(large)
	n.publish(b)
	n.w.run(3 * flight)
	dealt := heardOf[*wire.Chunk](root)[0]
	if root.subscribe(segment.Only(dealt.Chunk.Stripe())) == 0 {
		t.Fatal("it was not granted its own stripe")
	}
	if root.subscribe(0); root.recalled(dealt) {
		t.Error("moving to another parent recalls it")
	}
	root.say(&wire.Done{Segment: b.segments[0].ID})
	if n.w.run(3 * flight); !root.recalled(dealt) {
		t.Error("a slow root cannot skip a segment that it has")
	}
}

func TestAPublisherDeclinesPullsWhileItsRootsQueueAtASharedLink(t *testing.T) {
	for queue, chunks := range map[time.Duration]int{0: 3, 300 * ms: 0} {
		n := newWorld(t).newNode()
		far, b := n.chosen(), n.w.sign(large)
		far.peer.Delayed = true
		n.link.FullBeyond, n.link.SharedQueue = flight, queue
		n.publish(b)
		far.pull(b.segments[0].ID, 3)
		n.w.run(3 * flight)
		if got := len(heardOf[*wire.Chunk](far)); got != chunks {
			t.Errorf("with a queue of %v it sent %d chunks", queue, got)
		}
	}
}

// There the deadline for a block does not hold.
func TestABlockThatIsDrippedOverAFullDownlinkIsGivenUpInTheEnd(t *testing.T) {
	n := newWorld(t).newNode()
	n.link.DownBusy = true
	p, b := n.stranger(), n.w.sign(large)
	p.announce(b)
	for stripe := range 20 {
		p.supply(b.segments[0], stripe, stripe+1)
		n.w.run(time.Second)
	}
	if n.Deliver(b.Header) {
		t.Error("after 20 s and 20 chunks it is still left to the relay")
	}
}
