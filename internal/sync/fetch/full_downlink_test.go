package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
)

// largeBlocksOn has a node follow large blocks among thin uplinks, on a downlink of so many times the chain's rate.
func largeBlocksOn(t *testing.T, copies float64) *thinNetwork {
	w := newThinNetwork(t, 6)
	w.n.copies, w.relays = 1.15, true
	w.narrowTo(copies)
	w.pass(20 * time.Second)
	if w.n.pruned {
		t.Fatal("it does not follow")
	}
	return w
}

func (w *thinNetwork) narrowTo(copies float64) {
	rate := copies * float64(w.bytes) / w.interval.Seconds()
	w.n.estimate = &machine.Link{Up: rate, Down: rate, DownBusy: true}
}

func TestANodeLeavesARelayOfLargeBlocksThatLeavesItsBacklogNoRoom(t *testing.T) {
	w := largeBlocksOn(t, 1.8)
	w.relays = false
	w.supplyLate()
	if !w.until(15*time.Second, func() bool { return w.n.pruned }) {
		t.Error("it is still in the relay")
	}
}

func TestPeersAtTheTipTakeNoNodeOutOfARelayThatIsLateButDelivering(t *testing.T) {
	w := largeBlocksOn(t, 1.8)
	w.relays, w.n.relaying = false, true
	if w.until(30*time.Second, func() bool { return w.n.pruned }) {
		t.Error("it has left")
	}
}

func TestALateNodeLeavesARelayOfLargeBlocksThatNoLongerFitsItsLink(t *testing.T) {
	w := largeBlocksOn(t, 4)
	w.narrowTo(1.5)
	w.relays, w.n.relaying = false, true
	if !w.until(15*time.Second, func() bool { return w.n.pruned }) {
		t.Error("it is still in the relay")
	}
}

// inARun has a node on a full downlink be 3 s into a run of large blocks, which the relay brings late.
func inARun(t *testing.T) *thinNetwork {
	w := newThinNetwork(t, 6)
	w.n.copies, w.n.peerUplink, w.relays = 1.15, 100e6/8, true
	w.bytes = 100 * kb
	w.narrowTo(5)
	w.pass(40 * time.Second)
	w.bytes = 900 * kb
	w.pass(3 * time.Second)
	w.relays = false
	w.supplyLate()
	return w
}

func TestANodeDoesNotLeaveTheRelayInARunThatQueuesAtItsDownlink(t *testing.T) {
	w := inARun(t)
	w.pass(w.interval) // this block has to be fetched
	fetched := tip(w.blocks).Hash()
	w.n.delivers = func(h *chain.Header) bool { return h.Hash() != fetched }
	if w.until(4*time.Second, func() bool { return w.n.pruned }) {
		t.Error("it has left")
	}
}

func TestARunKeepsNoNodeInARelayThatDoesNotDeliverIt(t *testing.T) {
	w := inARun(t)
	if !w.until(4*time.Second, func() bool { return w.n.pruned }) {
		t.Error("it is still in the relay")
	}
}
