package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

func TestWhatASupplierWithholdsIsSoonAskedOfAnother(t *testing.T) {
	w := newThinNetwork(t, 8)
	w.fallBehind()
	w.pass(20 * time.Second)
	for _, p := range w.peers[1:] {
		withhold(p)
	}
	if lag := w.pass(time.Minute); lag > 4*time.Second {
		t.Errorf("it was %v behind", lag)
	}
}

// Whether enough drippers are asked at once is a matter of chance, so this takes the mean over many paces.
func TestSuppliersThatDripDoNotFillALateNodesLink(t *testing.T) {
	testmark.Slow(t)
	const paces = 24
	var mean time.Duration
	for i := range paces {
		w := newThinNetwork(t, 8)
		w.n.estimate = &machine.Link{Up: 1e6 / 8, Down: 0.5e6 / 8}
		w.fallBehind()
		honest := w.peers[0]
		honest.tamper = func(m wire.Message, send sender) { honest.After(300*time.Millisecond, func() { send(m) }) }
		w.pass(20 * time.Second)
		for _, p := range w.peers[1:] {
			p.host.SetLink(scenario.Link{Down: 100e6, Up: scenario.Rate(8000 + 200*i)})
			p.estimate = &machine.Link{Up: 100e6 / 8, Down: 100e6 / 8}
		}
		mean += w.pass(30*time.Second) / paces
	}
	t.Log(mean)
	if mean > 5*time.Second {
		t.Errorf("at its worst it was %v behind, on average", mean)
	}
}

func TestOneHonestPeerKeepsALateNodeAtTheTipAmongLiars(t *testing.T) {
	testmark.Slow(t)
	for name, lie := range map[string]func(p *node){
		"that withhold": withhold,
		"that refuse":   func(p *node) { refuseAsBusy(p, 1<<30) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newThinNetwork(t, 25)
			honest := w.peers[24]
			w.n.uplinks = map[wire.PeerID]float64{honest.host.Address().ID: 1}
			w.moveAway([]*node{honest})
			w.fallBehind()
			for _, p := range w.peers[:24] {
				lie(p)
			}
			first := w.pass(3 * time.Minute)
			if lag := w.pass(3 * time.Minute); lag > 6*time.Second {
				t.Errorf("it was %v behind at first, and %v after three minutes", first, lag)
			}
		})
	}
}

func TestALateNodeWhosePeersRefuseSlowlyFindsTheHonestOneAndStaysAtTheTip(t *testing.T) {
	testmark.Slow(t)
	for _, honest := range []int{0, 11} {
		w := newThinNetwork(t, 12)
		w.fallBehind()
		for i, liar := range w.peers {
			liar.tamper = func(m wire.Message, send sender) {
				if answer, ok := m.(*wire.Payloads); ok && i != honest {
					liar.After(900*time.Millisecond, func() { send(&wire.Refusal{ID: answer.ID, Why: wire.Busy}) })
					return
				}
				send(m)
			}
		}
		first, then := w.pass(2*time.Minute), w.pass(2*time.Minute)
		if then > 3*time.Second {
			t.Errorf("it was %v behind at first, and then still %v", first, then)
		}
	}
}

// lateAmongLiars is a node that has fetched its way back to the tip. Its last peer is honest, far and thin.
func lateAmongLiars(t *testing.T) (w *thinNetwork, liars []*node) {
	w = newThinNetwork(t, 25)
	honest := w.peers[24]
	w.n.uplinks = map[wire.PeerID]float64{honest.host.Address().ID: 1}
	w.moveAway([]*node{honest})
	w.fallBehind()
	w.pass(30 * time.Second)
	return w, w.peers[:24]
}

func TestALateNodeGetsTheLastBlocksOfAChainThatStops(t *testing.T) {
	testmark.Slow(t)
	for name, lie := range map[string]func(*node){"refuse": refuseAll, "withhold": withhold} {
		t.Run("from peers that "+name, func(t *testing.T) {
			t.Parallel()
			w, liars := lateAmongLiars(t)
			for _, p := range liars {
				lie(p)
			}
			w.pass(time.Second)
			w.reach(tip(w.blocks), 2*time.Minute, w.n)
		})
	}
}

func TestALateNodeFollowsAReorgAtWhichTheChainStops(t *testing.T) {
	for _, depth := range []int{1, 5, 70} {
		w := newThinNetwork(t, 8)
		w.fallBehind()
		w.pass(40 * time.Second)
		base := len(w.blocks) - 1 - depth
		w.n.host.Call(func() { w.n.stages.OfferCertificate(w.certify(w.blocks[base])) })
		branch := w.grow(w.blocks[base].Header, depth+1, 4*kb)
		w.show(branch)
		w.reach(tip(branch), 5*time.Second, w.n)
		if len(w.n.liars) > 0 {
			t.Errorf("it blames %d honest peers for a reorg of %d blocks", len(w.n.liars), depth)
		}
	}
}

func TestALateNodeFollowsFinalityToALighterBranch(t *testing.T) {
	w := newThinNetwork(t, 8)
	w.fallBehind()
	w.pass(40 * time.Second)
	branch := w.grow(w.blocks[len(w.blocks)-10].Header, 3, 4*kb)
	for _, n := range w.nodes {
		n.host.Call(func() { n.stages.OfferCertificate(w.certify(branch[0])) })
	}
	w.show(branch)
	w.reach(tip(branch), 5*time.Second, w.n)
	if len(w.n.liars) > 0 {
		t.Errorf("it blames %d honest peers", len(w.n.liars))
	}
}
