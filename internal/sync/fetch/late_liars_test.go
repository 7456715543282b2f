package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// The liars supply while the honest peer fails, and then they stop.
func TestALateNodeGetsBackToAnOnlyHonestPeerThatHasLongFailed(t *testing.T) {
	w := newThinNetwork(t, 8)
	honest, liars := w.peers[0], w.peers[1:]
	w.fallBehind()
	withhold(honest)
	w.pass(4 * time.Minute)
	honest.tamper = nil
	for _, p := range liars {
		withhold(p)
	}
	first := w.pass(30 * time.Second)
	if lag := w.pass(time.Minute); lag > 2*time.Second {
		t.Errorf("it was %v behind, and then %v", first, lag)
	}
}

func TestSuppliersThatRefuseAreSeldomAsked(t *testing.T) {
	w := newThinNetwork(t, 8)
	w.fallBehind()
	asked := 0
	for _, p := range w.peers[:6] {
		refuseAll(p)
		p.heard = func(_ *machine.Peer, m wire.Message) {
			if m.Kind() == wire.KindGetPayloads {
				asked++
			}
		}
	}
	w.pass(2 * time.Minute)
	asked = 0
	if lag := w.pass(2 * time.Minute); asked > 12 || lag > 6*time.Second {
		t.Errorf("six liars were asked %d times for 240 blocks, and the node was %v behind", asked, lag)
	}
}

// They have never sent the node a byte of an answer, and its only honest peer is far away.
func TestNearPeersThatWithholdDoNotKeepANodeFromAFarOne(t *testing.T) {
	const liars = 24
	w := newThinNetwork(t, liars+1)
	w.n.peerUplink, w.bytes = 100e6/8, kb // a backlog of larger blocks would overflow its link
	w.moveAway(w.peers[liars:])
	for _, p := range w.peers[:liars] {
		p.tamper = func(m wire.Message, send sender) {
			if status, ok := m.(*wire.Status); ok {
				status.Following = false
			}
			if m.Kind().Stream() != wire.Bulk {
				send(m)
			}
		}
	}
	refuseAsBusy(w.peers[liars], 1<<30)
	w.pass(20 * time.Second)
	w.peers[liars].tamper = nil
	w.pass(9 * time.Second) // its longest rest
	if lag := w.pass(time.Minute); lag > 6*time.Second {
		t.Errorf("it was %v behind", lag)
	}
}

func TestALateNodeAmongThinUplinksFetchesEachBlockOnce(t *testing.T) {
	w := newThinNetwork(t, 12)
	w.fallBehind()
	w.pass(20 * time.Second)
	before := w.n.received(wire.KindPayloads)
	lag := w.pass(time.Minute)
	copies := float64(w.n.received(wire.KindPayloads)-before) / float64(120*w.bytes)
	if lag > time.Second || copies > 1.05 {
		t.Errorf("it was %v behind on %.2f copies", lag, copies)
	}
}
