package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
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

func TestAThinPublisherSendsASmallBlockInThreeMessagesAndToEveryPeerInTime(t *testing.T) {
	const blocks = 100
	w := newWorld(t)
	n := w.newNode()
	n.link.Up = 500e3 / 8
	var peers []*puppet
	for range 12 {
		p := n.chosen()
		p.offerAll(50 * ms)
		peers = append(peers, p)
	}
	for range 2 {
		forget(peers...)
		for range blocks {
			n.publish(w.sign(1900))
			w.run(250 * ms)
		}
	}
	chunks := heardOf[*wire.Chunk](peers...)
	if len(chunks) != 3*blocks || slices.ContainsFunc(chunks, func(m *wire.Chunk) bool { return !m.Chunk.IsWhole() }) {
		t.Errorf("it sent %d messages for %d blocks", len(chunks), blocks)
	}
	if headers := len(heardOf[*wire.Announce](peers...)); headers != 3*blocks {
		t.Errorf("it announced them %d times", headers)
	}
	for i, p := range peers {
		if len(heardOf[*wire.Chunk](p)) == 0 {
			t.Errorf("peer %d got none", i)
		}
	}
}

func TestAPublisherDealsAClumpOfSmallBlocksWholeUnlessLargeOnesMakeItsQueue(t *testing.T) {
	for _, afterLarge := range []bool{false, true} {
		w := newWorld(t)
		n := w.newNode()
		n.link.Up = 2e6 / 8
		peers := n.suppliers(12, 50*ms)
		for clump := range 30 {
			forget(peers...)
			for range 5 {
				size := tiny
				if afterLarge && clump == 0 {
					size = 3 * large
				}
				n.publish(w.sign(size))
				w.run(20 * ms)
			}
			w.run(time.Second)
		}
		if whole := heardOf[*wire.Chunk](peers...)[0].Chunk.IsWhole(); whole == afterLarge {
			t.Errorf("after large blocks: %v, it deals whole segments: %v", afterLarge, whole)
		}
	}
}

func TestAThinPublisherSendsNoWholeSegmentToAPeerThatCannotReadIt(t *testing.T) {
	for old := 1; old <= 3; old++ {
		w := newWorld(t)
		n := w.newNode()
		n.link.Up = 500e3 / 8
		peers := n.suppliers(3, 50*ms)
		for _, p := range peers[:old] {
			p.offer.ReadsWhole = false
			p.sendOffer()
		}
		for range 100 {
			n.publish(w.sign(1900))
			w.run(250 * ms)
		}
		isWhole := func(m *wire.Chunk) bool { return m.Chunk.IsWhole() }
		if slices.ContainsFunc(heardOf[*wire.Chunk](peers[:old]...), isWhole) {
			t.Errorf("one of %d such peers was sent one", old)
		}
		all := heardOf[*wire.Chunk](peers...)
		if whole := slices.ContainsFunc(all, isWhole); whole != (old == 1) || (!whole && len(all) < 100*segment.Needed) {
			t.Errorf("with %d such peers of 3 it sent %d messages; some were whole segments: %v", old, len(all), whole)
		}
	}
}

func TestAThinPublisherAsksWhoReadsWholeSegmentsAndIsTold(t *testing.T) {
	w := newWorld(t)
	thin, other := w.newNode(), w.newNode()
	thin.link.Up = 500e3 / 8
	root, asker, bystander := thin.chosen(), other.suppliers(1, 50*ms)[0], other.chosen()
	for range 100 {
		thin.publish(w.sign(1900))
		w.run(250 * ms)
	}
	says := func(to *puppet) bool {
		return slices.ContainsFunc(heardOf[*wire.Offer](to), func(m *wire.Offer) bool { return m.ReadsWhole })
	}
	if !says(root) || !says(asker) || says(bystander) {
		t.Errorf("said by the publisher: %v; to who has asked: %v; to another: %v", says(root), says(asker), says(bystander))
	}
}

func TestAPublisherThatFindsItsUplinkThinTakesBackTheQueuedChunksOfSmallBlocks(t *testing.T) {
	w := newWorld(t)
	n := w.newNode()
	peers := n.suppliers(3, 50*ms)
	reader, old := peers[0], peers[1]
	old.offer.ReadsWhole = false
	old.sendOffer()
	large, small := w.sign(100_000).segments[0], w.sign(1900).segments[0]
	n.link.Up = 500e3 / 8
	for range 20 {
		n.publish(w.sign(1900))
		w.run(250 * ms)
	}
	recalls := func(p *puppet, c *segment.Chunk) bool { return p.recalled != nil && p.recalled(&wire.Chunk{Chunk: c}) }
	if !recalls(reader, small.Chunk(0)) {
		t.Error("it leaves them in the queue")
	}
	if recalls(reader, small.Whole()) || recalls(reader, large.Chunk(0)) || recalls(old, small.Chunk(0)) {
		t.Error("it takes back what no whole segment replaces")
	}
}

func TestAThinPublisherWithABacklogSendsOneCopyFirstAndAnswersNoPulls(t *testing.T) {
	for _, backlog := range []time.Duration{0, time.Second} {
		w := newWorld(t)
		n := w.newNode()
		n.link.Up = 500e3 / 8
		peers, puller := n.suppliers(12, 50*ms), n.stranger()
		for range 20 {
			n.publish(w.sign(1900))
			w.run(250 * ms)
		}
		for _, p := range peers {
			p.priorities = nil
		}
		n.link.UpBacklog = backlog
		b := w.sign(1900)
		n.publish(b)
		puller.pull(b.segments[0].ID, 1)
		w.run(100 * ms)

		copies, urgent := 0, 0
		for _, p := range peers {
			for _, priority := range p.priorities {
				if copies++; priority < machine.Yielding {
					urgent++
				}
			}
		}
		replies := len(heardOf[*wire.Chunk](puller)) + len(heardOf[*wire.Decline](puller))
		want := [3]int{3, 3, 1}
		if backlog > 0 {
			want = [3]int{3, 1, 0}
		}
		if got := [3]int{copies, urgent, replies}; got != want {
			t.Errorf("with a backlog of %v, its copies, the urgent ones and its replies are %v, and not %v", backlog, got, want)
		}
	}
}

func TestASmallSegmentComesFromASecondParentOnlyWhereLinksHaveRoom(t *testing.T) {
	for name, c := range map[string]struct {
		down        float64
		parentsKbps uint32
		spares      bool
	}{
		"with room":          {100e6 / 8, 100_000, true},
		"on a thin downlink": {1e6 / 8, 100_000, false},
		"among thin parents": {100e6 / 8, 500, false},
	} {
		n := newWorld(t).newNode()
		n.link.Up, n.link.Down = 1e6/8, c.down
		parents := n.suppliers(12, flight)
		for _, p := range parents {
			p.offer.UploadKbps, p.offer.Load = c.parentsKbps, 60
			p.sendOffer()
		}
		for range 200 {
			b := n.w.sign(tiny)
			for _, p := range parents {
				p.relay(b)
			}
			n.w.run(100 * ms)
		}
		turns := 0
		for _, p := range parents {
			turns += p.subscription.Turns.Len()
		}
		if turns < segment.Needed || (c.spares && turns < 3*segment.Needed/2) || (!c.spares && turns > segment.Needed) {
			t.Errorf("%s, its parents have %d turns", name, turns)
		}
	}
}
