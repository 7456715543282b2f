package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/segment"
)

// network is nodes on a ring, each of which has dialled a few others. The first is the publisher.
type network struct {
	*world
	nodes []*node
}

func newNetwork(t *testing.T, count int) *network {
	net := &network{world: newWorld(t)}
	for range count {
		net.nodes = append(net.nodes, net.newNode())
	}
	for i, n := range net.nodes {
		for _, step := range []int{1, 2, 4, 7} {
			n.dial(net.nodes[(i+step)%count])
		}
	}
	for range 10 {
		net.nodes[0].publish(net.sign(large))
		net.run(interval)
	}
	return net
}

// spread publishes a block, and returns an interval later how long it took to reach all.
func (net *network) spread(sizes ...int) time.Duration {
	net.Helper()
	b := net.sign(sizes...)
	net.nodes[0].publish(b)
	took := net.reach(b)
	net.run(interval - took)
	return took
}

func (net *network) reach(b *block) time.Duration {
	net.Helper()
	return net.await("every node has the block", interval, func() bool {
		return !slices.ContainsFunc(net.nodes, func(n *node) bool { return !n.has(b) })
	})
}

// traffic counts the chunks that all nodes have received and pulled.
func (net *network) traffic() (received, pulled int) {
	for _, n := range net.nodes {
		status := n.Status()
		received += int(status.Useful + status.Surplus)
		pulled += int(status.Pulled)
	}
	return received, pulled
}

func TestAFullBlockIsPushedToEveryNodeLittleMoreThanOnce(t *testing.T) {
	net := newNetwork(t, 20)
	net.reencode = true
	far := net.nodes[10] // the publisher's own peers get more, to pass on
	before := far.Status()
	took := net.spread(260_000, 260_000, 260_000, 260_000)
	after := far.Status()
	copies := 1 + float64(after.Surplus-before.Surplus)/float64(after.Useful-before.Useful)
	if copies > 1.2 || after.Pulled > before.Pulled || took > 10*flight {
		t.Errorf("it took %v, %.2f copies and %d pulled chunks", took, copies, after.Pulled-before.Pulled)
	}
}

func TestTheFirstLargeBlockAfterAQuietRunNeedsNoRepair(t *testing.T) {
	net := newNetwork(t, 20)
	for range 20 {
		net.spread(tiny)
	}
	_, before := net.traffic()
	net.spread(large)
	if _, pulled := net.traffic(); pulled > before {
		t.Errorf("%d chunks were pulled", pulled-before)
	}
}

func TestAStreamedBlockIsAppliedEarlyAndCompletedByItsHeader(t *testing.T) {
	net := newNetwork(t, 20)
	var segments []*segment.Segment
	for index := range uint16(5) {
		s := net.signSegment(net.tip, segment.ID{Attempt: 7, Index: index}, net.content(40_000))
		segments = append(segments, s)
		net.nodes[0].PublishSegment(s)
		net.run(300 * ms)
	}
	b := net.seal(segments...)
	for i, n := range net.nodes {
		if !slices.Contains(n.speculated, segments[4].ID) || n.has(b) {
			t.Fatalf("before the header, node %d has been given %v", i, n.speculated)
		}
	}
	before, _ := net.traffic()
	net.nodes[0].publishHeader(b)
	net.reach(b)
	if received, _ := net.traffic(); received > before {
		t.Errorf("%d chunks followed the header", received-before)
	}
}

func TestAnAttemptThatIsGivenUpDoesNotHoldUpTheNext(t *testing.T) {
	net := newNetwork(t, 20)
	// Its first segment is lost for good, so that the second leaves a gap to repair.
	net.nodes[0].PublishSegment(net.signSegment(net.tip, segment.ID{Attempt: 7, Index: 9}, net.content(large)))
	net.run(200 * ms)
	if took := net.spread(large); took > 10*flight {
		t.Errorf("the next attempt took %v", took)
	}
}

func TestABacklogOfManyBlocksAtOnceReachesEveryNode(t *testing.T) {
	net := newNetwork(t, 16)
	var blocks []*block
	for range 40 {
		blocks = append(blocks, net.sign(large, tiny))
		net.nodes[0].publish(blocks[len(blocks)-1])
	}
	for _, b := range blocks {
		net.reach(b)
	}
}

func TestBlocksGetPastAThirdOfTheNodesThatTurnToWithholding(t *testing.T) {
	testmark.Slow(t)
	for name, withholds := range map[string]func(*segment.Chunk) bool{
		"everything":       func(*segment.Chunk) bool { return true },
		"the same stripes": func(c *segment.Chunk) bool { return c.Stripe() < 40 },
	} {
		t.Run(name, func(t *testing.T) {
			net := newNetwork(t, 24)
			for i := 1; i < len(net.nodes); i += 3 {
				net.nodes[i].withholds = withholds
			}
			var took time.Duration
			for range 20 {
				took = net.spread(large)
			}
			if took > 15*flight {
				t.Errorf("the twentieth block still took %v", took)
			}
		})
	}
}

func TestTheSequencerCanMoveToAnotherNode(t *testing.T) {
	net := newNetwork(t, 20)
	old := net.nodes[0]
	net.nodes[0], net.nodes[10] = net.nodes[10], old
	var took time.Duration
	for range 10 {
		took = net.spread(large)
	}
	if subscribed := old.Status().Subscribed; took > 15*flight || subscribed < segment.Needed {
		t.Errorf("a block takes %v, and the former publisher has %d stripes", took, subscribed)
	}
}
