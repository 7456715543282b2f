package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// orphansReplayed makes a chain with 900 blocks above finality, and a node that has been away since just
// before a reorg. A hostile peer once sends it every other header of the branch that lost, and leaves.
// The node then finds an honest peer, which joined after the reorg and so has only the branch that won.
func orphansReplayed(t *testing.T, reorgDepth int) (w *world, n, honest *node, head *chain.Header) {
	w = newWorld(t, 3)
	trunk := w.grow(nil, 800, kb)
	lost := w.grow(tip(trunk), reorgDepth, kb)
	head = tip(w.grow(tip(trunk), 100, kb))
	n, honest = w.holder(tip(trunk)), w.holder(head)
	hostile := w.holder(nil)
	hostile.tamper = func(wire.Message, func(wire.Message)) {}
	hostile.dial(n)
	w.run(time.Second)
	for i := 1; i < len(lost); i += 2 {
		hostile.host.Call(func() { hostile.Env.Send(hostile.peers[0], &wire.Status{Best: lost[i].Header}) })
		w.run(200 * time.Millisecond)
	}
	hostile.host.Call(func() { hostile.Env.Close(hostile.peers[0]) })
	n.dial(honest)
	return w, n, honest, head
}

// The header is far lighter than the head, and every answer consists of headers that the node has saved.
func TestOneReplayedHeaderOfALostBranchIsNotProbedForEver(t *testing.T) {
	w, n, _, _ := orphansReplayed(t, 2)
	w.run(time.Minute)
	before := n.received(wire.KindHeaders)
	w.run(10 * time.Minute)
	if again := n.received(wire.KindHeaders) - before; again > 1<<20 {
		t.Errorf("from the second minute to the eleventh it fetched %d KB of headers that it had saved", again/1000)
	}
}

// Each link carries over twice the chain's rate, and the peer is honest and has every block.
func TestReplayedHeadersOfALostBranchDoNotStopTheDownload(t *testing.T) {
	testmark.Slow(t)
	for _, c := range []struct {
		depth int
		link  scenario.Rate
	}{{0, 0.7e6}, {20, 0.7e6}, {20, 1e6}, {60, 10e6}, {80, 100e6}} {
		t.Run(fmt.Sprintf("a reorg of %d, on %v Mbit", c.depth, c.link.Mbit()), func(t *testing.T) {
			w, n, honest, head := orphansReplayed(t, c.depth)
			n.host.SetLink(scenario.Link{Down: c.link, Up: c.link})
			for range 300 {
				next := w.grow(head, 1, 76*kb)
				honest.publish(next, n)
				w.run(1900 * time.Millisecond)
				head = tip(next)
			}
			if at := n.stages.Head().Height; at+3 < head.Height {
				t.Errorf("after ten minutes its head is %d, and its peer's %d; it has fetched %d MB of headers", at, head.Height, n.received(wire.KindHeaders)>>20)
			}
		})
	}
}
