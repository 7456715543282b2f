package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// leanAmongLiars is a lean node at the tip. Its last peer is honest, far and thin, and so no feeder.
func leanAmongLiars(t *testing.T) (w *thinNetwork, liars []*node) {
	w = newThinNetwork(t, 25)
	honest := w.peers[24]
	w.n.uplinks = map[wire.PeerID]float64{honest.host.Address().ID: 1}
	w.moveAway([]*node{honest})
	w.turnLean()
	w.pass(30 * time.Second)
	return w, w.peers[:24]
}

func neverInvite(p *node) {
	p.tamper = func(m wire.Message, send sender) {
		if m.Kind() != wire.KindHave && m.Kind() != wire.KindPayloads {
			send(m)
		}
	}
}

// show gives blocks to all peers, and their last header to the node.
func (w *thinNetwork) show(blocks []*chain.Block) {
	for _, p := range w.peers {
		p.host.Call(func() {
			for _, b := range blocks {
				p.stages.OfferHeaders(b.Header)
				p.stages.OfferBlock(b)
			}
			p.fetcher.Announced(p.peers[0], tip(blocks))
		})
	}
	w.n.hears(blocks[len(blocks)-1:])
}

func TestALeanNodeGetsTheLastBlocksOfAChainThatStops(t *testing.T) {
	testmark.Slow(t)
	for name, lie := range map[string]func(*node){"never invite": neverInvite, "withhold": withhold} {
		t.Run("from feeders that "+name, func(t *testing.T) {
			t.Parallel()
			w, liars := leanAmongLiars(t)
			for _, p := range liars {
				lie(p)
			}
			w.pass(time.Second)
			w.reach(tip(w.blocks), 2*time.Minute, w.n)
		})
	}
}

// The liars supply until the node follows their leader, and are then only a second behind when the chain stops.
func TestALeanNodeThatFollowsAFalseLeaderGetsTheLastBlocksOfAChainThatStops(t *testing.T) {
	w, liars := leanAmongLiars(t)
	w.n.uplinks, w.n.peerUplink = nil, 100e6/8
	supplying := true
	for _, p := range liars {
		claimToLead(p, false)
		refuse := p.tamper
		p.tamper = func(m wire.Message, send sender) {
			if supplying && m.Kind() == wire.KindPayloads {
				send(m)
				return
			}
			refuse(m, send)
		}
	}
	w.pass(10 * time.Second)
	supplying = false
	w.pass(time.Second)
	w.reach(tip(w.blocks), 2*time.Minute, w.n)
}

func TestALeanNodeFollowsAReorgAtWhichTheChainStops(t *testing.T) {
	for _, depth := range []int{1, 5, 70} {
		w := newThinNetwork(t, 8)
		w.turnLean()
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

func TestALeanNodeFollowsFinalityToALighterBranch(t *testing.T) {
	w := newThinNetwork(t, 8)
	w.turnLean()
	w.pass(40 * time.Second)
	branch := w.grow(w.blocks[len(w.blocks)-10].Header, 3, 4*kb)
	for _, n := range w.nodes {
		n.host.Call(func() { n.stages.OfferCertificate(w.certify(branch[0])) })
	}
	w.show(branch)
	w.reach(tip(branch), 5*time.Second, w.n)
	if !w.lean || len(w.n.liars) > 0 {
		t.Errorf("it is lean: %v, and blames %d honest peers", w.lean, len(w.n.liars))
	}
}

// trail has a peer offer each block only once it is some blocks old.
func (w *thinNetwork) trail(p *node, blocks uint64) {
	p.tamper = func(m wire.Message, send sender) {
		if have, ok := m.(*wire.Have); ok {
			m = &wire.Have{Blocks: []wire.Span{{First: 1, Last: tip(w.blocks).Height - blocks}}, Bytes: have.Bytes}
		}
		send(m)
	}
}

func TestFeedersThatKeepALeanNodeJustInsideItsProbationDoNotKeepItFromTheRelay(t *testing.T) {
	w := newThinNetwork(t, 2)
	w.turnLean()
	w.interval, w.bytes = 2*time.Second, 4*kb
	w.pass(20 * time.Second)
	for _, p := range w.peers {
		w.trail(p, 2)
	}
	w.pass(10 * time.Second)
	w.relays = true
	if !w.until(35*time.Minute, func() bool { return !w.lean }) {
		t.Fatalf("it is still lean, and %v behind", w.pass(time.Minute))
	}
	w.pass(10 * time.Second)
	if lag := w.pass(time.Minute); lag > 0 || w.lean {
		t.Errorf("it is %v behind, and lean: %v", lag, w.lean)
	}
}

func TestALeanNodeAmongThinUplinksTriesTheRelayWithoutGivingUpItsFeeders(t *testing.T) {
	w := newThinNetwork(t, 2)
	w.turnLean()
	w.interval, w.bytes, w.n.peerUplink = 2*time.Second, 4*kb, 1
	if !w.until(35*time.Minute, func() bool { return !w.n.pruned }) || !w.lean {
		t.Errorf("it has subscribed: %v, and is lean: %v", !w.n.pruned, w.lean)
	}
}
