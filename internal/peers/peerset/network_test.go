package peerset_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

func TestSmallNetworksConnectFully(t *testing.T) {
	for _, size := range []int{2, 9} {
		w := newWorld(t, fmt.Sprintf("nodes: [{count: %d}]", size-1), nil)
		w.run(10 * time.Second)
		w.requireAtTip(t)
		for _, n := range w.nodes {
			if len(n.peers) != size-1 {
				t.Errorf("%d nodes: one has %d peers", size, len(n.peers))
			}
		}
	}
}

func TestInASmallNetworkEveryNodeLearnsWhetherItIsReachable(t *testing.T) {
	w := newWorld(t, "nodes: [{count: 6}, {name: closed, nat: 1}]", nil)
	w.run(50 * time.Second)
	for _, n := range w.nodes {
		want := map[bool]peerset.Reachability{true: peerset.Unreachable, false: peerset.Reachable}[n.host.Node.NAT]
		if got := n.Status().Reachability; got != want || len(n.peers) != 7 {
			t.Errorf("a node that is %s says %s, and has %d peers", want, got, len(n.peers))
		}
	}
}

func TestANetworkFormsQuicklyAndThenRests(t *testing.T) {
	testmark.Slow(t)
	w := newWorld(t, "nodes: [{count: 600, nat: 0.25, blocked_udp: 0.05}]", nil)
	w.run(30 * time.Second)
	w.requireAtTip(t)
	var neighbours []int
	for _, n := range w.nodes {
		neighbours = append(neighbours, n.neighbours())
		if got := len(n.inSlot("random")); got != peerset.RandomSlots {
			t.Fatalf("a node has %d random peers", got)
		}
	}
	slices.Sort(neighbours)
	if neighbours[len(neighbours)/50] < 10 {
		t.Errorf("the worst nodes have this many peers in their region: %v", neighbours[:20])
	}
	leaves := func(c peerset.Counters) uint64 { return c.Leaves }
	before := w.total(leaves)
	w.run(40 * time.Second)
	if lost := w.total(leaves) - before; lost > 150 {
		t.Errorf("%d connections ended in 40 quiet seconds", lost/2)
	}
	for _, n := range w.nodes {
		if got := n.Status().Reachability; (got == peerset.Reachable) == n.host.Node.NAT {
			t.Fatalf("a node with NAT=%v says %s", n.host.Node.NAT, got)
		}
	}
}

func TestANetworkRestartsWholeWithoutItsBootstraps(t *testing.T) {
	testmark.Slow(t)
	w := newWorld(t, "nodes: [{name: seeds, count: 3, bootstraps: 3}, {count: 100, nat: 0.5}]", nil)
	w.run(20 * time.Second)
	for _, h := range w.Hosts {
		h.Kill()
	}
	for i, n := range w.nodes {
		if !slices.Contains(w.group("seeds"), n) {
			w.start(i, nil)
			w.RunUntil(w.Now() + 100*time.Millisecond)
		}
	}
	w.run(10 * time.Second)
	w.requireAtTip(t)
}

func TestNobodyHearsOfAHiddenSequencer(t *testing.T) {
	testmark.Slow(t)
	w := newWorld(t, "nodes: [{count: 60}]", func(w *world, i int, cfg *peerset.Config) {
		if i == w.plan.Sequencer {
			cfg.Hidden, cfg.Pins = true, []wire.Address{w.Hosts[10].Address(), w.Hosts[11].Address()}
		}
	})
	w.run(20 * time.Second)
	w.Hosts[10].Kill()
	w.run(20 * time.Second)
	w.requireAtTip(t)
	if c := w.nodes[w.plan.Sequencer].Counters(); c.Refusals > 0 || c.Inbound > 0 || c.Outbound != 1 {
		t.Errorf("%+v", c)
	}
}

func TestANewNodeFindsTheHonestTenth(t *testing.T) {
	testmark.Slow(t)
	w := newWorld(t, "nodes: [{count: 30}, {role: hostile, count: 270}]", nil)
	w.run(30 * time.Second)
	w.requireAtTip(t)
}

func TestANetworkOfNodesWithFewPeersHoldsTogether(t *testing.T) {
	testmark.Slow(t)
	const limit = 16
	w := newWorld(t, "nodes: [{count: 100, nat: 0.3}]", func(_ *world, _ int, cfg *peerset.Config) { cfg.MaxPeers = limit })
	w.run(time.Minute)
	w.requireAtTip(t)
	for _, n := range w.nodes {
		if len(n.peers) > limit || len(n.peers) < limit/4 {
			t.Errorf("node %d has %d peers", n.host.Node.Index, len(n.peers))
		}
	}
}

// Each is given the other's closed port by the introducer, and keeps dialling that.
func TestTwoNodesBehindNATMeetThroughTheirOnlyPeer(t *testing.T) {
	w := newWorld(t, "network: {punchable: 1}\nnodes: [{role: sequencer, bootstraps: 1}, {name: closed, count: 2, nat: 1}]", nil)
	w.run(30 * time.Second)
	for _, n := range w.group("closed") {
		if len(n.peers) != 2 {
			t.Errorf("node %d has %d peers, after %+v", n.host.Node.Index, len(n.peers), n.Counters())
		}
	}
}
