package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/lab/scenario"
)

// The link needs 80 s for the block.
func TestCopiesDoNotKeepABlockFromCrossingAVeryThinLink(t *testing.T) {
	for _, tcp := range []bool{false, true} {
		t.Run(fmt.Sprint("TCP ", tcp), func(t *testing.T) {
			w := newWorld(t, 13)
			head := tip(w.grow(nil, 1, 300_000))
			n := w.add(model.Start{})
			n.host.Node.BlockedUDP = tcp
			for range 12 {
				holder := w.holder(head)
				holder.host.Node.BlockedUDP = tcp
				n.dial(holder)
			}
			n.host.SetLink(scenario.Link{Down: 32e3, Up: 1e6})
			t.Log(w.reach(head, 5*time.Minute, n))
		})
	}
}

// The liars are always further with the block than the honest peer, and begin again before they are done.
func TestLiarsThatNeverFinishDoNotKeepANodeFromASlowerHonestPeer(t *testing.T) {
	w := newWorld(t, 4)
	head := tip(w.grow(nil, 1, 600_000))
	n, honest, liars := w.add(model.Start{}), w.holder(head), []*node{w.holder(head), w.holder(head)}
	honest.host.SetLink(scenario.Link{Down: 1e6, Up: 24e3})
	for _, liar := range liars {
		liar.host.SetLink(scenario.Link{Down: 1e6, Up: 48e3})
	}
	n.dial(honest)
	for i := 0; n.stages.Head().Hash() != head.Hash(); i++ {
		if w.net.Now() > 30*time.Minute {
			t.Fatal("it does not have the block")
		}
		liar := liars[i%2]
		liar.host.Kill()
		liar.boot()
		n.dial(liar, honest)
		w.run(40 * time.Second)
	}
	t.Log(w.net.Now())
}
