package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

// refusers surrounds a node with peers that win all ordinary work of one kind, and do none of it.
func (w *world) refusers(count int, head *chain.Header, victim *node, kind wire.Kind) {
	for range count {
		refuseAndRedial(w.holder(head), victim, kind)
	}
	w.run(2 * time.Second)
}

// history signs blocks two seconds apart.
func (w *world) history(count, bytes int) (blocks []*chain.Block) {
	var parent *chain.Header
	for range count {
		blocks = append(blocks, w.grow(parent, 1, bytes)...)
		parent = tip(blocks)
		w.run(2 * time.Second)
	}
	return blocks
}

func (n *node) isReplayed(headers ...*chain.Header) {
	n.host.Call(func() { n.stages.OfferHeaders(headers...) })
}

// The liar answers at once whenever it is asked, with a sliver that sends it to rest.
func TestAPeerThatRestsCannotSitOnItsTurn(t *testing.T) {
	const liars = 20
	w := newWorld(t, 3+liars)
	n, state := w.importer()
	w.exporter(func(p proof.Prefix) *proof.Chunk {
		p.Len = proof.MaxPrefixBits
		return evenly(p)
	}).dial(n)
	w.run(time.Second)
	for range liars {
		refuseAndRedial(w.exporter(evenly), n, wire.KindSnapshot)
	}
	w.run(2 * time.Second)
	honest := w.exporter(evenly)
	honest.tamper = func(m wire.Message, send sender) {
		if status, ok := m.(*wire.Status); ok {
			status.Archive = true
		}
		send(m)
	}
	honest.dial(n)
	state.finish(w, 3*time.Minute)
}

// The honest peer must be asked for its own chain, and not each time for the one that it lacks.
func TestAHeavyHeaderThatNobodyCanLinkDoesNotWasteTheHonestPeersTurns(t *testing.T) {
	const liars = 20
	w := newWorld(t, 2+liars)
	trunk := w.grow(nil, 4, kb)
	head := tip(w.grow(tip(trunk), 8, kb))
	n := w.holder(tip(trunk))
	for range 100 {
		n.isReplayed(tip(w.grow(trunk[2].Header, 2, kb)))
	}
	w.refusers(liars, head, n, wire.KindHeaders)
	w.add(model.Start{Head: head}).dial(n)
	t.Log(w.reach(head, 2*time.Minute, n))
}

// Each header of the lost branch makes a new gap, and refusing that sends the honest peer to rest.
func TestAPeerThatIsKeptRestingByALostBranchStillGetsItsTurn(t *testing.T) {
	const liars = 20
	w := newWorld(t, 2+liars)
	blocks, lost := w.history(200, kb), w.grow(nil, 199, kb)
	n := w.holder(blocks[191].Header)
	for _, b := range blocks[192:] {
		n.isReplayed(b.Header)
	}
	var replay func()
	replay = func() {
		if len(lost) > 1 {
			n.stages.OfferHeaders(tip(lost))
			lost = lost[:len(lost)-1]
			n.After(4*time.Second, replay)
		}
	}
	n.host.Call(replay)
	for range liars {
		liar := w.holder(tip(blocks))
		refuseAndRedial(liar, n, wire.KindPayloads)
		withBlocks := liar.tamper
		liar.tamper = func(m wire.Message, send sender) {
			if status, ok := m.(*wire.Status); ok {
				status.Headers = wire.Span{First: 200, Last: 200}
			}
			withBlocks(m, send)
		}
	}
	w.run(2 * time.Second)
	honest := w.add(model.Start{Head: tip(blocks)})
	honest.tamper = func(m wire.Message, send sender) { // until its rests are long
		if answer, ok := m.(*wire.Payloads); ok {
			m = &wire.Refusal{ID: answer.ID, Why: wire.Busy}
		}
		send(m)
	}
	honest.dial(n)
	w.run(time.Minute)
	honest.tamper = nil
	t.Log(w.reach(tip(blocks), 2*time.Minute, n))
}

func TestLostBranchesWhoseBlocksNobodyHasDoNotWasteTheHonestPeersTurns(t *testing.T) {
	const liars = 20
	w := newWorld(t, 2+liars)
	blocks := w.grow(nil, 8, kb)
	n := w.holder(nil)
	for range 100 {
		n.isReplayed(tip(w.grow(nil, 1, kb)))
	}
	head := tip(blocks)
	w.refusers(liars, head, n, wire.KindPayloads)
	w.add(model.Start{Head: head}).dial(n)
	t.Log(w.reach(head, 2*time.Minute, n))
}

// The queue takes minutes, and the honest peer stays for 15 s each time that it is dialled.
func TestAPeerThatTheNodeHasJustDialledNeedNotWaitForTheWholeQueue(t *testing.T) {
	const liars = 60
	w := newWorld(t, 2+liars)
	head := tip(w.grow(nil, 8, kb))
	n, honest := w.holder(nil), w.add(model.Start{Head: head})
	for range liars {
		refuseAndRedial(w.holder(head), n, wire.KindHeaders)
	}
	w.run(20 * time.Second)
	n.dial(honest)
	t.Log(w.reach(head, 15*time.Second, n))
}

// Later blocks come faster than the chain grows, so only the wait for the first shows the attack.
func TestLaterBlocksDoNotHideThatTheNextIsWithheld(t *testing.T) {
	const liars = 20
	w := newWorld(t, 3+liars)
	blocks := w.grow(nil, 1, kb)
	n, source := w.holder(nil), w.holder(tip(blocks))
	source.tamper = func(m wire.Message, send sender) {
		if status, ok := m.(*wire.Status); ok {
			status.Following, status.Blocks = false, []wire.Span{{First: 2, Last: 1000}}
		}
		send(m)
	}
	source.dial(n)
	for range liars {
		liar := w.holder(tip(blocks))
		refuseAndRedial(liar, n, wire.KindPayloads)
	}
	w.run(2 * time.Second)
	honest := w.add(model.Start{Head: tip(blocks)})
	honest.dial(n)
	for start := w.net.Now(); n.stages.Head().Height == 0; w.run(400 * time.Millisecond) {
		if w.net.Now()-start > 90*time.Second {
			t.Fatal("the first block has not come")
		}
		blocks = append(blocks, w.grow(tip(blocks), 1, 400*kb)...)
		source.publish(blocks[len(blocks)-1:], n)
	}
}

// The liars supply half of the chain's pace. In the pauses the node wants the rival too, whose block is not old.
func TestARivalAtTheTipDoesNotHideThatTheDownloadIsLate(t *testing.T) {
	const liars = 20
	w := newWorld(t, 2+liars)
	blocks := w.history(200, 1)
	n := w.holder(nil)
	for _, b := range blocks {
		n.isReplayed(b.Header)
	}
	n.isReplayed(tip(w.grow(blocks[197].Header, 1, 1)))
	var supply func()
	supply = func() {
		n.stages.OfferBlock(blocks[min(n.stages.Head().Height, 199)])
		n.After(4*time.Second, supply)
	}
	n.host.Call(supply)
	w.refusers(liars, tip(blocks), n, wire.KindPayloads)
	w.add(model.Start{Head: tip(blocks)}).dial(n)
	t.Log(w.reach(tip(blocks), 3*time.Minute, n))
}

func TestALeanNodeWhosePeersRefuseSlowlyFindsTheHonestOneAndStaysAtTheTip(t *testing.T) {
	for _, honest := range []int{0, 11} {
		w := newThinNetwork(t, 12)
		w.turnLean()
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
