package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// jammedSite has a node fall behind with some near peers that never get a block, and claim an
// uplink. It returns once the far peers have been willing to answer for 15 s.
func jammedSite(t *testing.T, mates int, uplink float64) (*world, *node, *chain.Header) {
	return jammedSiteWith(t, mates, uplink, false, func(*node) {})
}

// jammedSiteWith has the far peers say whether they are lean, and adjusts the node once it has all its peers.
func jammedSiteWith(t *testing.T, mates int, uplink float64, farLean bool, adjust func(*node)) (*world, *node, *chain.Header) {
	w := newWorld(t, 4+mates)
	blocks := w.grow(nil, 1, 64*kb)
	for range 10 {
		w.run(2 * time.Second)
		blocks = append(blocks, w.grow(tip(blocks), 1, 64*kb)...)
	}
	n := w.holder(nil) // its id is taken as zero, so every mate leads
	n.peerUplink = uplink
	jammed := true
	for range 3 {
		far := w.holder(tip(blocks))
		far.tamper = func(m wire.Message, send sender) {
			if status, ok := m.(*wire.Status); ok {
				status.Lean = farLean
			}
			if payloads, ok := m.(*wire.Payloads); ok && jammed {
				m = &wire.Refusal{ID: payloads.ID, Why: wire.Busy}
			}
			send(m)
		}
		n.dial(far)
	}
	w.run(500 * time.Millisecond)
	n.hears(blocks)
	for _, p := range n.peers {
		p.RTT = 300 * time.Millisecond
	}
	for range mates {
		near := w.holder(nil)
		near.tamper = func(m wire.Message, send sender) {
			switch said := m.(type) {
			case *wire.Status:
				said.Following = false
			case *wire.Payloads:
				m = &wire.Refusal{ID: said.ID}
			}
			send(m)
		}
		n.dial(near)
	}
	w.run(500 * time.Millisecond)
	adjust(n)
	w.run(9500 * time.Millisecond)
	jammed = false
	w.run(15 * time.Second)
	return w, n, tip(blocks)
}

func TestANodeWaitsForNearPeersThatAreBehindWithItButNotForEver(t *testing.T) {
	w, n, head := jammedSite(t, 2, 100e6/8)
	if height := n.stages.Head().Height; height > 0 || !n.pruned {
		t.Fatalf("it fetched %d blocks from afar, and has left the relay: %v", height, n.pruned)
	}
	w.reach(head, 20*time.Second, n)
}

func TestTheNodesOfASiteLoseTheirPatienceInOrderOfRank(t *testing.T) {
	w, n, head := jammedSite(t, 8, 100e6/8)
	n.peersLose(0.5)
	w.run(time.Second)
	n.peersLose(0)
	w.run(20 * time.Second)
	if height := n.stages.Head().Height; height > 0 {
		t.Fatalf("it ranks ninth, and fetched %d blocks from afar as soon as the second would", height)
	}
	w.reach(head, 29*time.Second, n)
}

func TestANodeDoesNotWaitForNearPeersWithThinUplinks(t *testing.T) {
	w, n, head := jammedSite(t, 2, 1e6/8)
	w.reach(head, 0, n)
}

func TestANodeWaitsLongerForItsSiteWhileFarPeersLoseMuch(t *testing.T) {
	w, n, head := jammedSite(t, 2, 100e6/8)
	for range 600 {
		n.peersLose(0.5)
		w.run(100 * time.Millisecond)
	}
	if height := n.stages.Head().Height; height > 0 {
		t.Fatalf("it fetched %d blocks through a bottleneck that overflows", height)
	}
	w.reach(head, 50*time.Second, n)
}

func TestANodeWaitsOnlyOnceForManyNearPeersIfNothingIsLost(t *testing.T) {
	w, n, head := jammedSite(t, 8, 100e6/8)
	w.reach(head, 20*time.Second, n)
}

func (n *node) peersLose(share float64) {
	for _, p := range n.peers {
		p.Loss = share
	}
}

// A lean peer says that it follows even while it is late.
func TestLeanFarPeersDoNotShowThatOnlyTheSiteIsBehind(t *testing.T) {
	w, n, head := jammedSiteWith(t, 2, 100e6/8, true, func(*node) {})
	w.reach(head, 0, n)
}

func TestAQueueBeforeThePeersAtTheTipDoesNotMakeFarOnesMates(t *testing.T) {
	w, n, head := jammedSiteWith(t, 3, 100e6/8, false, func(n *node) {
		for i, rtt := range []time.Duration{900, 900, 900, 2, 200, 200} {
			n.peers[i].RTT = rtt * time.Millisecond
		}
	})
	w.reach(head, 0, n)
}
