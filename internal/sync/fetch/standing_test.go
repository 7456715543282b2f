package fetch_test

// A node that has lost data stops waiting for a header once no peer stands by a better chain than its own.

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

func (n *node) seesATipBeat(h *chain.Header) (beats bool) {
	n.host.Call(func() { beats = n.fetcher.SomeTipBeats(h) })
	n.w.run(time.Millisecond)
	return beats
}

func (n *node) learn(blocks []*chain.Block) {
	n.host.Call(func() {
		for _, b := range blocks {
			n.stages.OfferHeaders(b.Header)
		}
	})
}

// growHeavy signs a block that weighs as much as a hundred.
func (w *world) growHeavy(parent *chain.Header) *chain.Block {
	b := *w.grow(parent, 1, 100)[0]
	fields := b.Header.Fields
	fields.Weight += 99
	b.Header = fields.Sign(w.keys.SequencerKey)
	w.chain.Add(&b)
	return &b
}

func TestAPeerStandsByItsBestHeaderUntilItHasLongFailedToGetTheBlocks(t *testing.T) {
	w := newWorld(t, 2)
	held := w.grow(nil, 8, 100)
	unsupplied := w.grow(tip(held), 3, 100)
	peer, n := w.holder(tip(held)), w.holder(tip(held))
	peer.learn(unsupplied)
	n.dial(peer)
	w.run(3 * time.Second)
	if !n.seesATipBeat(tip(held)) {
		t.Error("a peer that has only just begun to fetch a better chain is taken to have none")
	}
	w.run(10 * time.Second)
	if n.seesATipBeat(tip(held)) {
		t.Error("a peer that has long been unable to get the blocks is still taken to be ahead")
	}
	if !n.seesATipBeat(tip(held[:7])) {
		t.Error("its head does not count")
	}
}

func TestAPeerWhoseHeadIsOnAShorterHeavierBranchIsAheadAlsoBelowAnUnsuppliedHeader(t *testing.T) {
	w := newWorld(t, 2)
	long := w.grow(nil, 8, 100)
	short := w.growHeavy(tip(long[:2]))
	peer, n := w.holder(short.Header), w.holder(tip(long))
	peer.learn(w.grow(short.Header, 1, 100))
	peer.tamper = func(m wire.Message, send func(wire.Message)) {
		if m.Kind() != wire.KindPayloads { // they are slow to come
			send(m)
		}
	}
	n.dial(peer)
	w.run(20 * time.Second)
	if !n.seesATipBeat(tip(long)) {
		t.Error("the peer's head is better, and does not count")
	}
}

func TestAHeaderThatAPeerHasOnlyPassedOnIsNotItsChain(t *testing.T) {
	w := newWorld(t, 2)
	held := w.grow(nil, 8, 100)
	rival := w.growHeavy(tip(held[:4]))
	peer, n := w.holder(tip(held)), w.holder(tip(held))
	peer.learn([]*chain.Block{rival})
	n.dial(peer)
	w.run(3 * time.Second)
	n.host.Call(func() { n.fetcher.Announced(n.peers[0], rival.Header) })
	w.run(10 * time.Second)
	if n.seesATipBeat(tip(held)) {
		t.Error("the peer is taken to be ahead")
	}
}

func TestANodeThatIsStillReceivingBlocksDoesNotSayThatItIsStalled(t *testing.T) {
	w := newWorld(t, 17)
	blocks := w.grow(nil, 40, 500*kb)
	_, crowd := w.laggards(16, blocks)
	for _, n := range crowd {
		n.heard = func(_ *machine.Peer, m wire.Message) {
			if status, ok := m.(*wire.Status); ok && status.Stalled != (wire.Standing{}) {
				t.Fatalf("a node says that it is stalled at weight %d", status.Stalled.Weight)
			}
		}
	}
	w.reach(tip(blocks), time.Minute, crowd...)
}
