package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestAStalledDiskDoesNotCostANodeItsState(t *testing.T) {
	n, from, tip := away(t, 100)
	n.firstBlock = 0
	n.stuck[machine.Save] = true
	n.push(tip.at(57))
	for range 100 {
		n.Heard()
		n.pass(time.Second)
	}
	n.stuck[machine.Save] = false
	n.sync(from, tip, 20*time.Second)
	n.wantHead(tip)
	if base := n.Status().Base; base.Height != 30 {
		t.Fatalf("every block was to be had, but it fetched the state at %s", base)
	}
}

// A full block takes 40 s on a link of 200 kbit/s, and 300 GB would take months.
func TestALargeStateIsNotGivenUpForBlocksThatAreSlowToCome(t *testing.T) {
	n, from, tip := away(t, 100)
	n.size = 300 << 30
	for _, b := range tip.at(61).after(56) {
		n.sync(from, tip, 5*time.Minute)
		n.push(b)
		n.pass(stages.GatherTime)
		if base := n.Status().Base; base.Height != 30 {
			t.Fatalf("it fetched the state at %s", base)
		}
	}
	n.sync(from, tip, 65*time.Minute)
	n.wantHead(tip)
}

func TestEachStateThatIsGivenUpBuysTheNextMoreTime(t *testing.T) {
	testmark.Slow(t)
	n, from, tip := away(t, 100)
	for _, least := range []time.Duration{25 * time.Second, 55 * time.Second, 115 * time.Second} {
		began := n.env.Now()
		n.serveUntilSkip()
		if waited := n.env.Now().Sub(began); waited < least || waited > least+15*time.Second {
			t.Fatalf("it waited %v, not %v", waited, least)
		}
		n.sync(from, tip, 20*time.Second)
		n.wantHead(tip)
		tip = n.world.grow(tip, 100)
		from.push(tip.after(tip.Header.Height - 100)...)
		n.firstBlock = tip.Header.Height - 10
		n.certify(tip.at(tip.Header.Height - 5))
	}
}

// A liar is first, and serves the state at an old certificate. It alone has the blocks that follow, and
// sends one every 25 s, while the chain signs twelve. An empty disk would sync from the honest peer.
func TestBugAPeerThatDripsOldBlocksKeepsANodeAtAnOldState(t *testing.T) {
	testmark.Slow(t)
	n, from, tip := away(t, 1000)
	for _, b := range tip.at(456).after(56) { // for nearly three hours
		n.sync(from, tip, 20*time.Second)
		n.push(b)
	}
	n.wantHead(tip)
}

func TestBelowItsCheckpointEvenALargeStateWaitsOnlyThirtySeconds(t *testing.T) {
	n, from, tip := returning(t, stages.Config{}, true)
	n.size = 300 << 30
	began := n.env.Now()
	n.certify(tip.at(80))
	n.serveUntilSkip()
	if waited := n.env.Now().Sub(began); waited < 30*time.Second || waited > 35*time.Second {
		t.Fatal(waited)
	}
	n.sync(from, tip, time.Minute)
	n.wantHead(tip)
}

func TestAWaitThatGrowsWithTheStateIsNotBegunAgain(t *testing.T) {
	n, _, _ := away(t, 100)
	began := n.env.Now()
	for n.env.Now().Sub(began) < 20*time.Second {
		n.serve()
	}
	n.size = 500 << 20
	n.serveUntilSkip()
	if waited := n.env.Now().Sub(began); waited < 50*time.Second || waited > 65*time.Second {
		t.Fatalf("it waited %v, not a minute", waited)
	}
}
