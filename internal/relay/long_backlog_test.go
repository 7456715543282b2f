package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

func TestPullsAreDeclinedWhileTheUplinkHasALongQueueUnlessTheirPeerIsSenior(t *testing.T) {
	n := newWorld(t).newNode()
	leech, senior := n.chosen(), n.chosen()
	senior.peer.Senior = true
	b := n.w.sign(large)
	n.stranger().hand(b)
	for _, queue := range []time.Duration{time.Second, 0} {
		n.link.UpBacklog = queue
		forget(leech, senior)
		leech.pull(b.segments[0].ID, 4)
		senior.pull(b.segments[0].ID, 4)
		n.w.run(3 * flight)
		if got := len(heardOf[*wire.Chunk](leech)); (got == 0) != (queue > 0) || len(heardOf[*wire.Chunk](senior)) != 4 {
			t.Errorf("with a queue of %v a peer got %d chunks, and a senior one %d", queue, got, len(heardOf[*wire.Chunk](senior)))
		}
	}
}

// backlog has a settled node on a busy downlink hear of 32 segments. It is then sent so many chunks of each, over a second.
func backlog(t *testing.T, chunks int) (n *node, parents []*puppet, segments []*segment.Segment) {
	w := newWorld(t)
	n = w.newNode()
	parents = n.suppliers(8, flight)
	n.settle(parents...)
	n.link.DownBusy, n.link.Down = true, float64(segment.Needed*large)
	for range 8 {
		b := w.sign(large, large, large, large)
		parents[0].announce(b)
		segments = append(segments, b.segments...)
	}
	for stripe := range segment.Needed {
		for _, s := range segments {
			if stripe < chunks {
				parents[0].supply(s, stripe, stripe+1)
			}
		}
		w.run(time.Second / segment.Needed)
	}
	return n, parents, segments
}

func TestANodeGivesUpSpareStripesOnlyWhileABacklogReallyFillsItsDownlink(t *testing.T) {
	filled, _, _ := backlog(t, segment.Needed-1)
	claimed, _, _ := backlog(t, 1)
	if a, b := filled.Status().Subscribed, claimed.Status().Subscribed; a > segment.Needed+2 || b < segment.Needed+3 {
		t.Errorf("it takes %d stripes on a full downlink, and %d on one that only seems so", a, b)
	}
}

func TestWhatIsLeftOfABacklogIsPulledTogetherOnceTheDownlinkHasRoom(t *testing.T) {
	n, parents, segments := backlog(t, segment.Needed-1)
	forget(parents...)
	n.link.DownBusy = false
	n.w.run(100 * time.Millisecond)
	pulled := map[segment.ID]bool{}
	for _, m := range heardOf[*wire.Pull](parents...) {
		pulled[m.Segment] = true
	}
	if len(pulled) != len(segments) {
		t.Errorf("%d segments of %d were pulled", len(pulled), len(segments))
	}
}

func TestASegmentThatManyLaterOnesHavePassedIsPulledOnABusyDownlink(t *testing.T) {
	n, parents, segments := backlog(t, segment.Needed-1)
	forget(parents...)
	for _, s := range segments[1:] {
		parents[0].supply(s, segment.Needed-1, segment.Needed)
	}
	n.w.run(time.Second)
	if pulls := heardOf[*wire.Pull](parents...); len(pulls) == 0 || pulls[0].Segment != segments[0].ID {
		t.Errorf("the pulls were %v", pulls)
	}
}

func TestSilentStripesMoveEvenWhileABacklogFillsTheDownlink(t *testing.T) {
	w := newWorld(t)
	n := w.newNode()
	parents := n.suppliers(8, flight)
	n.settle(parents...)
	n.link.DownBusy, n.link.Down = true, float64(40*large)
	var segments []*segment.Segment
	for range 25 {
		b := w.sign(large, large, large, large)
		parents[0].announce(b)
		segments = append(segments, b.segments...)
	}
	silent := slices.MaxFunc(parents, func(a, b *puppet) int { return a.granted.Len() - b.granted.Len() })
	had := silent.granted.Len()
	for _, s := range segments[:75] {
		for _, p := range parents {
			for stripe := range p.granted.Stripes() {
				if p != silent {
					p.pass(s.Chunk(stripe))
				}
			}
		}
		w.run(25 * time.Millisecond)
	}
	if silent.granted.Len() >= had {
		t.Errorf("a parent that has sent nothing still has its %d stripes", had)
	}
}

func TestAPublisherWithABacklogSendsTheSpareStripesLast(t *testing.T) {
	for backlog, want := range map[time.Duration]int{0: segment.Chunks, time.Second: segment.Needed + 6} {
		n := newWorld(t).newNode()
		roots := n.suppliers(16, flight)
		n.w.run(time.Second)
		n.link.UpBacklog = backlog
		n.publish(n.w.sign(large))
		first, all := 0, 0
		for _, p := range roots {
			for _, priority := range p.priorities {
				if all++; priority < machine.Yielding {
					first++
				}
			}
		}
		if first != want || all != segment.Chunks {
			t.Errorf("with a backlog of %v, %d of %d stripes go first", backlog, first, all)
		}
	}
}
