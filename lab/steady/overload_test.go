package steady_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/steady"
)

// publishing is a chain, and its publisher's uplink as a multiple of the chain's rate.
type publishing struct {
	blockBytes int
	interval   time.Duration
	uplink     float64
}

func (p publishing) String() string {
	return fmt.Sprintf("%d bytes at %.1f times", p.blockBytes, p.uplink)
}

// keepsThePromise has every node at the tip from 1.5 times the chain's rate.
// Below that, every head must gain 70% of the blocks that the link could carry.
func (p publishing) keepsThePromise(t *testing.T) {
	const from, to = 50 * time.Second, 140 * time.Second
	s := scenarioAt(t, "../../scenarios/stalls/overloaded-publisher.yaml")
	s.Chain.Interval, s.Blocks = p.interval, int(to/p.interval)
	s.Chain.Eras[0].Size = scenario.Size{Bytes: scenario.Bytes(p.blockBytes), Writes: 1}
	s.Nodes[0].Links[0].Up = scenario.Rate(p.uplink * 8 * float64(p.blockBytes+chain.HeaderBytes) / p.interval.Seconds())
	run := simulateAny(t, s.Plan(1))
	onlyStalls(t, run)
	verdict, share := steady.Judge(run, from, to), math.Inf(1)
	for _, n := range verdict {
		share = min(share, float64(heightAt(n.Node, to)-heightAt(n.Node, from))/(min(p.uplink, 1)*float64((to-from)/p.interval)))
	}
	t.Logf("the last head gained %.0f%% of what the link could carry; %v", 100*share, verdict)
	if share < 0.7 || (p.uplink >= 1.5 && !verdict.Passed()) {
		t.Fail()
	}
}

func heightAt(n *record.Node, at time.Duration) (height uint32) {
	for _, step := range n.Steps {
		if step.At <= at {
			height = step.Height
		}
	}
	return height
}

func publishingCases(t *testing.T, cases ...publishing) {
	testmark.Long(t)
	for _, p := range cases {
		t.Run(p.String(), func(t *testing.T) {
			t.Parallel()
			p.keepsThePromise(t)
		})
	}
}

func TestHeadsAdvanceAtThePaceOfAPublisherThatIsTooThinForTheChain(t *testing.T) {
	publishingCases(t, publishing{17_500, 100 * time.Millisecond, 0.8}, publishing{1_040_000, 2 * time.Second, 0.8})
}

func TestNodesStayAtTheTipBehindAPublisherThatIsTooThinForChunks(t *testing.T) {
	publishingCases(t, publishing{17_500, 100 * time.Millisecond, 1.5}, publishing{40_000, 200 * time.Millisecond, 1.5})
}

func TestNodesStayAtTheTipBehindAThinPublisherOfManyTinyBlocks(t *testing.T) {
	testmark.KnownBug(t, "B5201")
	publishing{1000, 100 * time.Millisecond, 1.5}.keepsThePromise(t)
}

// judgeGroup judges one group's nodes in a stretch of a run.
func judgeGroup(run *record.Run, group string, from, to time.Duration) steady.Verdict {
	return slices.DeleteFunc(steady.Judge(run, from, to), func(n steady.Node) bool { return n.Group != group })
}

// The squeeze ends at 80 s. The 18 s of blocks that it has left need 20 s of the room that the link then has.
func TestNodesReturnToTheTipAfterTheirPublisherWasSqueezed(t *testing.T) {
	testmark.Long(t)
	run := simulateAny(t, scenarioAt(t, "../../scenarios/stalls/publisher-squeezed.yaml").Plan(1))
	backBy := func(t *testing.T, at time.Duration) {
		onlyStalls(t, run)
		if verdict := judgeGroup(run, "rest", at, 280*time.Second); !verdict.Passed() {
			t.Error(verdict)
		}
	}
	t.Run("within three minutes", func(t *testing.T) { backBy(t, 260*time.Second) })
	t.Run("within 30 s and the backlog's time", func(t *testing.T) {
		testmark.KnownBug(t, "B5202")
		backBy(t, 130*time.Second)
	})
}

func TestACongestedRegionDoesNotHoldUpThePublishersNeighbours(t *testing.T) {
	testmark.Long(t)
	run := simulateAny(t, scenarioAt(t, "../../scenarios/stalls/congested-region.yaml").Plan(1))
	if verdict := judgeGroup(run, "near", steady.Grace, 100*time.Second); !verdict.Passed() {
		t.Error(verdict)
	}
}

func TestPeersWithThinUplinksDoNotHoldBackAnOverloadedPublishersOthers(t *testing.T) {
	testmark.Long(t)
	const from, to = 60 * time.Second, 160 * time.Second
	run := simulateAny(t, scenarioAt(t, "../../scenarios/stalls/thin-carriers.yaml").Plan(1))
	for _, n := range judgeGroup(run, "wide", from, to) {
		if gained := heightAt(n.Node, to) - heightAt(n.Node, from); gained < 70 {
			t.Errorf("a node gained %d of 100 blocks", gained)
		}
	}
}

func TestANodeWhoseOnlyPeerIsAPublisherWithRoomStaysAtTheTip(t *testing.T) {
	testmark.Long(t)
	for seed := range uint64(3) {
		run := simulateAny(t, scenarioAt(t, "../../scenarios/stalls/pinned-to-the-publisher.yaml").Plan(1+seed))
		if verdict := judgeGroup(run, "leaf", 40*time.Second, 140*time.Second); !verdict.Passed() {
			t.Errorf("seed %d: %v", 1+seed, verdict)
		}
	}
}
