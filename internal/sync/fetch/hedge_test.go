package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// The slow peer keeps sending, so its request would not time out for seconds. The other has
// delivered too little to be known as fast, and the node is too far behind to be at the tip.
func TestABlockThatDripsIsAskedOfAnUntriedPeerBeforeItTimesOut(t *testing.T) {
	w := newWorld(t, 3)
	blocks := w.grow(nil, 1, 1000*kb)
	blocks = append(blocks, w.grow(tip(blocks), 10, kb)...)
	n, slow, fast := w.holder(nil), w.holder(tip(blocks)), w.holder(tip(blocks))
	slow.host.SetLink(scenario.Link{Down: 100e6, Up: 400e3})
	n.estimate = &machine.Link{Up: 100e6 / 8, Down: 100e6 / 8} // the node knows that its own link is not to blame
	n.dial(slow)
	w.run(500 * time.Millisecond)
	if n.sent(wire.KindGetPayloads) == 0 {
		t.Fatal("the slow peer has not been asked for the first block")
	}
	n.dial(fast)
	w.reach(tip(blocks), 3500*time.Millisecond, n)
	if timeouts := n.fetcher.Status().Counters.Timeouts; timeouts > 0 {
		t.Errorf("%d requests timed out first", timeouts)
	}
}

// Blocks can only be applied in order. If each stranger that withholds the first were followed
// by another, the honest peer would be kept busy with later blocks while the head stood still.
func TestTheHeadKeepsUpWithTheDownloadWhileStrangersTakeTurnsAtWithholding(t *testing.T) {
	const blockBytes = 60 * kb
	const mostAhead = 100 // blocks, which take the honest peer six seconds
	w := newWorld(t, 202)
	blocks := w.grow(nil, 400, blockBytes)
	n, honest := w.holder(nil), w.holder(tip(blocks))
	honest.host.SetLink(scenario.Link{Down: 8e6, Up: 8e6})
	n.dial(honest)
	var downloaded uint64
	for range 200 {
		stranger := w.holder(tip(blocks))
		stranger.tamper = func(m wire.Message, send sender) {
			if m.Kind() != wire.KindPayloads {
				send(m)
			}
		}
		stranger.dial(n)
		w.run(100 * time.Millisecond)
		downloaded = n.fetcher.Status().Counters.BytesKept / blockBytes
		if head := n.stages.Head().Height; downloaded > head+mostAhead {
			t.Fatalf("%d blocks have been downloaded, and the head is still at %d", downloaded, head)
		}
	}
	if downloaded < 2*mostAhead {
		t.Errorf("only %d blocks were downloaded", downloaded)
	}
}
