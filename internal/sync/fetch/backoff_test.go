package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// lose sets what the node has seen some peers lose.
func (w *thinNetwork) lose(peers []*node, share float64) {
	for _, other := range peers {
		for _, p := range w.n.peers {
			if p.ID == other.host.Address().ID {
				p.Loss = share
			}
		}
	}
}

// passLosing lets the chain grow while the datagrams of some peers seem to be lost, and counts the requests that they get.
func (w *thinNetwork) passLosing(d time.Duration, losing []*node) (requests int) {
	for _, p := range losing {
		p.heard = func(_ *machine.Peer, m wire.Message) {
			if m.Kind() == wire.KindGetPayloads {
				requests++
			}
		}
		// Whatever comes from a peer would correct the loss.
		var again func()
		end := w.net.Now() + d
		again = func() {
			if w.net.Now() < end {
				w.lose([]*node{p}, 0.5)
				w.n.After(time.Millisecond, again)
			}
		}
		w.n.host.Call(again)
	}
	w.pass(d)
	return requests
}

// swampedNode has one near peer that is behind, and far ones that are at the tip and busy.
func swampedNode(t *testing.T) (w *thinNetwork, far []*node) {
	w = newThinNetwork(t, 7)
	w.n.peerUplink, far = 100e6/8, w.peers[1:]
	w.moveAway(far)
	w.peers[0].tamper = func(m wire.Message, send sender) {
		switch m := m.(type) {
		case *wire.Status:
			m.Following = false
		case *wire.Payloads:
			send(&wire.Refusal{ID: m.ID})
			return
		}
		send(m)
	}
	w.peers[0].host.Call(func() { w.peers[0].Env.Send(w.peers[0].peers[0], &wire.Status{}) })
	for _, p := range far {
		refuseAsBusy(p, 1<<30)
	}
	return w, far
}

func TestANodeThatIsBehindTakesItsLoadOffASwampedLink(t *testing.T) {
	w, far := swampedNode(t)
	w.passLosing(8*time.Second, far)
	if requests := w.passLosing(20*time.Second, far); requests > 0 || !w.n.pruned {
		t.Errorf("it sent %d requests across, and has left the relay: %v", requests, w.n.pruned)
	}
}

func TestPeersThatFeignLossMakeANodeBackOffEverLess(t *testing.T) {
	testmark.Slow(t)
	w, far := swampedNode(t)
	w.interval = 2 * time.Second
	w.passLosing(6*time.Minute, far)
	idle := 0
	for range 18 {
		if w.passLosing(10*time.Second, far) == 0 {
			idle++
		}
	}
	if idle > 7 {
		t.Errorf("after six minutes it still asked nobody in %d periods of 18", idle)
	}
}

func TestANodeThatBacksOffKeepsAFarPeerThatSuppliesItWithoutLoss(t *testing.T) {
	w, far := swampedNode(t)
	honest := far[0]
	// It is too slow at first, so that the node falls behind.
	var nextAt time.Duration
	honest.tamper = func(m wire.Message, send sender) {
		if answer, ok := m.(*wire.Payloads); ok {
			if w.net.Now() < nextAt {
				m = &wire.Refusal{ID: answer.ID, Why: wire.Busy}
			} else {
				nextAt = w.net.Now() + 4*time.Second
			}
		}
		send(m)
	}
	w.passLosing(15*time.Second, far[1:])
	honest.tamper = nil
	w.passLosing(10*time.Second, far[1:])
	if lag := tip(w.blocks).Height - w.n.stages.Head().Height; lag > 3 {
		t.Errorf("it is %d blocks behind", lag)
	}
}

// If the nodes of a site gave up sharing, they would fill its link again, and the liar could begin anew.
func TestANearLiarThatSaysTheLinkIsFullDoesNotKeepAFollowerBehind(t *testing.T) {
	testmark.Slow(t)
	w := newThinNetwork(t, 6)
	for _, n := range w.nodes {
		n.host.SetLink(scenario.Link{Down: 100e6, Up: 100e6, Queue: 100 * time.Millisecond}) // or bursts would be lost
	}
	w.moveAway(w.peers[1:])
	w.turnLean()
	claimToLead(w.peers[0], true)
	// It gives a block now and then, so that the node does not starve.
	refuse := w.peers[0].tamper
	var nextAt time.Duration
	w.peers[0].tamper = func(m wire.Message, send sender) {
		if m.Kind() == wire.KindPayloads && w.net.Now() >= nextAt {
			nextAt = w.net.Now() + 5*time.Second
			send(m)
			return
		}
		refuse(m, send)
	}
	if w.until(90*time.Second, func() bool { return !w.lean }) {
		t.Fatal("it has given up sharing")
	}
	if lag := w.pass(5 * time.Minute); lag > 7*time.Second || !w.lean {
		t.Errorf("it was %v behind, and is lean: %v", lag, w.lean)
	}
}

func TestAFollowerThatSeesTheLinkFullWaitsLongerForItsLeader(t *testing.T) {
	w := newThinNetwork(t, 6)
	far := w.peers[1:]
	w.moveAway(far)
	w.turnLean()
	claimToLead(w.peers[0], true)
	w.passLosing(5*time.Second, far)
	if requests := w.passLosing(40*time.Second, far); requests > 0 || !w.lean {
		t.Fatalf("it sent %d requests across, and is lean: %v", requests, w.lean)
	}
	if w.passLosing(40*time.Second, far); w.lean {
		t.Error("it is still waiting")
	}
}
