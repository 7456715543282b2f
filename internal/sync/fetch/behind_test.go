package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// signedEvery grows a chain whose blocks are some time apart.
func (w *world) signedEvery(gap time.Duration, count, bytes int) []*chain.Block {
	blocks := w.grow(nil, 1, bytes)
	for len(blocks) < count {
		w.run(gap)
		blocks = append(blocks, w.grow(tip(blocks), 1, bytes)...)
	}
	return blocks
}

// hears has the node's first peer announce some blocks, which shows the chain's rate.
func (n *node) hears(blocks []*chain.Block) {
	n.host.Call(func() {
		for _, b := range blocks {
			n.fetcher.Announced(n.peers[0], b.Header)
		}
	})
}

// laggards starts nodes on 20 Mbit/s that all know each other and one holder of a chain.
func (w *world) laggards(count int, blocks []*chain.Block) (source *node, crowd []*node) {
	source = w.holder(tip(blocks))
	source.host.SetLink(scenario.Link{Down: 20e6, Up: 20e6})
	for range count {
		n := w.holder(nil)
		n.host.SetLink(scenario.Link{Down: 20e6, Up: 20e6})
		n.dial(crowd...)
		crowd = append(crowd, n)
	}
	w.run(time.Second)
	source.dial(crowd...)
	return source, crowd
}

func TestNodesThatAreAllBehindFetchDifferentBlocksAndSwapThem(t *testing.T) {
	testmark.Slow(t)
	const nodes, count, size = 16, 40, 500 * kb
	w := newWorld(t, 1+nodes)
	blocks := w.grow(nil, count, size)
	source, crowd := w.laggards(nodes, blocks)
	w.reach(tip(blocks), time.Minute, crowd...)
	if copies := float64(source.sent(wire.KindPayloads)) / (count * size); copies > 3 {
		t.Errorf("the only holder sent %.1f copies", copies)
	}
}

func TestNarrowPathsThatPassForAFullLinkAddUpToTheChainsRate(t *testing.T) {
	const peers, count, size, gap = 20, 60, 1000 * kb, 2 * time.Second
	w := newWorld(t, 1+peers)
	blocks := w.signedEvery(gap, count, size)
	n := w.holder(nil)
	n.stream, n.estimate = 5e6/8, &machine.Link{Up: 100e6 / 8, Down: 2e6 / 8, DownBusy: true}
	n.holders(peers, tip(blocks), 1e6)
	w.run(time.Second)
	n.hears(blocks)
	w.reach(tip(blocks), count*gap*2/3+20*time.Second, n)
}

func TestANodeThatIsBehindWithAllOthersLeavesAStreamThatDrainsItsUplink(t *testing.T) {
	const nodes = 10
	w := newWorld(t, 1+nodes)
	blocks := w.signedEvery(time.Second, 60, 500*kb)
	_, crowd := w.laggards(nodes, blocks)
	n := crowd[0]
	n.copies, n.stream, n.estimate = 3, 12e6/8, &machine.Link{Up: 15e6 / 8, Down: 18e6 / 8}
	w.run(time.Second)
	for _, p := range n.peers {
		p.RTT = 20 * time.Millisecond
	}
	n.hears(blocks)
	w.run(4 * time.Second)
	if !n.pruned {
		t.Error("it still follows")
	}
}

func TestManyThinUplinksArePutToWorkAtOnceForAWideDownlink(t *testing.T) {
	const peers, count, size, uplink = 12, 24, 64 * kb, 0.3e6
	w := newWorld(t, 1+peers)
	blocks := w.signedEvery(time.Second, count, size)
	n := w.holder(nil)
	n.stream, n.copies, n.peerUplink = 0.8e6/8, 1.5, uplink/8
	n.estimate = &machine.Link{Up: 30e6 / 8, Down: 30e6 / 8, DownBusy: true}
	n.holders(peers, tip(blocks), uplink)
	w.run(time.Second)
	n.hears(blocks)
	w.reach(tip(blocks), 6500*time.Millisecond, n) // all the uplinks together need 3.5 s
}
