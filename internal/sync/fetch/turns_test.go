package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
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

// claimsNoMore has a peer claim only what it holds, and not the blocks to come.
func (n *node) claimsNoMore() {
	before := n.tamper
	n.tamper = func(m wire.Message, send sender) {
		if status, ok := m.(*wire.Status); ok {
			status.Following = false
		}
		if before == nil {
			send(m)
			return
		}
		before(m, send)
	}
}

func (n *node) withholdsStatus() {
	n.tamper = func(m wire.Message, send sender) {
		if m.Kind() != wire.KindStatus {
			send(m)
		}
	}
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

// Its own best header is on a heavier branch whose blocks nobody has, so a turn for that chain is futile too.
func TestLostBranchesDoNotWasteTheTurnsOfAnHonestPeerWhoseBestHeaderIsWithheld(t *testing.T) {
	const liars = 20
	for seed := range testmark.Seeds(3) {
		w := newSeededWorld(t, 2+liars, 1+seed)
		head, withheld := tip(w.grow(nil, 8, kb)), w.grow(nil, 12, kb)
		n, honest := w.holder(nil), w.add(model.Start{Head: head})
		for _, b := range withheld {
			honest.isReplayed(b.Header)
		}
		for range 100 {
			n.isReplayed(tip(w.grow(nil, 1, kb)))
		}
		w.refusers(liars, head, n, wire.KindPayloads)
		honest.dial(n)
		t.Log(w.reach(head, 2*time.Minute, n))
	}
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
	blocks := w.history(300, 1)
	n, source, first := w.holder(nil), w.holder(tip(blocks)), blocks[0].Header
	n.withholdsStatus()
	claim := wire.Status{Blocks: []wire.Span{{First: 2, Last: 2}}}
	source.withholdsStatus()
	var claimMore func()
	claimMore = func() {
		claim.Blocks = []wire.Span{{First: 2, Last: claim.Blocks[0].Last + 1}}
		source.Env.Send(source.peers[0], new(claim))
		source.After(time.Second, claimMore)
	}
	source.dial(n)
	w.run(time.Second)
	source.host.Call(claimMore)
	for _, b := range blocks {
		n.isReplayed(b.Header)
	}
	for range liars {
		liar := w.holder(first)
		refuseAndRedial(liar, n, wire.KindPayloads)
		liar.claimsNoMore()
	}
	w.run(2 * time.Second)
	honest := w.add(model.Start{Head: first})
	honest.claimsNoMore()
	honest.dial(n)
	w.run(3 * time.Minute)
	if n.stages.Head().Height == 0 {
		t.Errorf("the first block has not come: %+v", n.fetcher.Status())
	}
}

// The liars supply half of the chain's pace. In the pauses the node wants the rival too, whose block is not old.
// Chance alone also finds the honest peer within a minute or two. Only turns find it so soon on every seed.
func TestARivalAtTheTipDoesNotHideThatTheDownloadIsLate(t *testing.T) {
	for seed := uint64(1); seed <= 6; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { catchesUpBesideARival(t, seed) })
	}
}

func catchesUpBesideARival(t *testing.T, seed uint64) {
	const liars = 20
	w := newSeededWorld(t, 2+liars, seed)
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
	for range liars {
		liar := w.holder(tip(blocks))
		refuseAndRedial(liar, n, wire.KindPayloads)
		// It clears its record after refusing the rival too, or the honest peer would soon look better.
		refuse := liar.tamper
		liar.tamper = func(m wire.Message, send sender) {
			if refusal, ok := m.(*wire.Refusal); ok {
				m = &wire.Payloads{ID: refusal.ID}
			}
			refuse(m, send)
		}
	}
	w.run(2 * time.Second)
	w.add(model.Start{Head: tip(blocks)}).dial(n)
	t.Log(w.reach(tip(blocks), 45*time.Second, n))
}

// Each liar's turn would last until its request was overdue, and the honest peer is the last in the queue.
func TestAPeerThatHasAnsweredIsAskedForHeadersThatStrangersWithhold(t *testing.T) {
	const liars = 60
	w := newWorld(t, 2+liars)
	blocks := w.grow(nil, 80, kb)
	n := w.holder(blocks[9].Header)
	for range liars {
		liar := w.holder(blocks[69].Header)
		liar.tamper = func(m wire.Message, send sender) {
			if m.Kind().Stream() != wire.Bulk {
				send(m)
			}
		}
		liar.dial(n)
	}
	w.run(15 * time.Second)
	honest := w.add(model.Start{Head: tip(blocks)})
	honest.dial(n)
	for waited := time.Duration(0); n.stages.Status().Saved.Headers < 80; waited += time.Second {
		if waited > 15*time.Second {
			t.Fatalf("it has headers up to %d", n.stages.Status().Saved.Headers)
		}
		w.run(time.Second)
	}
}

// Its status has a hole, since a block had overtaken the one before. New headers keep coming.
func TestAPeerAtTheTipIsAskedForABlockThatItOnceLacked(t *testing.T) {
	w := newThinNetwork(t, 1)
	w.n.peerUplink = 100e6 / 8
	w.pass(5 * time.Second)
	peer, hole := w.peers[0], uint64(len(w.blocks)+1)
	peer.host.Call(func() {
		blocks := []wire.Span{{First: 1, Last: hole - 1}, {First: hole + 1, Last: hole + 1}}
		peer.Env.Send(peer.peers[0], &wire.Status{Headers: wire.Span{First: 1, Last: hole + 1}, Blocks: blocks, Following: true})
	})
	peer.tamper = func(m wire.Message, send sender) {
		if status, ok := m.(*wire.Status); ok {
			status.Blocks = []wire.Span{{First: 1, Last: hole - 1}, {First: hole + 1, Last: hole + 1}}
		}
		send(m)
	}
	w.run(200 * time.Millisecond)
	if !w.until(2*time.Second, func() bool { return w.n.stages.Head().Height > hole }) {
		t.Errorf("it is stuck at %d", w.n.stages.Head().Height)
	}
}

// Only gaps that a certificate leads to rest a peer from all work (B942).
func TestAPeerThatIsKeptRestingByALostBranchStillGetsItsTurnIfThatIsCertified(t *testing.T) {
	const liars = 20
	w := newWorld(t, 2+liars)
	blocks := w.history(200, kb)
	lost := w.grow(tip(blocks), 200, kb)
	n := w.holder(blocks[191].Header)
	for _, b := range blocks[192:] {
		n.isReplayed(b.Header)
	}
	var replay func()
	replay = func() {
		if len(lost) > 1 {
			n.stages.OfferCertificate(w.certify(lost[1]))
			lost = lost[2:]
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
				status.Following = false
			}
			withBlocks(m, send)
		}
	}
	w.run(2 * time.Second)
	honest := w.add(model.Start{Head: tip(blocks)})
	busy := true // until its rests are long
	honest.tamper = func(m wire.Message, send sender) {
		if status, ok := m.(*wire.Status); ok {
			status.Following = true // as if it had not heard of those certificates
		}
		if answer, ok := m.(*wire.Payloads); ok && busy {
			m = &wire.Refusal{ID: answer.ID, Why: wire.Busy}
		}
		send(m)
	}
	honest.dial(n)
	w.run(time.Minute)
	busy = false
	t.Log(w.reach(tip(blocks), 2*time.Minute, n))
}

// Whenever the peer wakes, a new gap sends it back to rest, so the block is asked for only in its turn.
func TestAHeavyHeaderThatNobodyCanLinkDoesNotWasteTheHonestPeersTurnsIfItIsCertified(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 5, kb)
	lost := w.grow(tip(blocks), 200, kb)
	n, honest := w.holder(blocks[3].Header), w.holder(blocks[3].Header)
	honest.tamper = func(m wire.Message, send sender) {
		if status, ok := m.(*wire.Status); ok {
			status.Following = true // as if it had not heard of those certificates
		}
		send(m)
	}
	n.host.Call(func() {
		for i := range len(lost) / 2 {
			n.After(time.Duration(i)*2*time.Second, func() { n.stages.OfferCertificate(w.certify(lost[2*i+1])) })
		}
	})
	n.dial(honest)
	w.run(30 * time.Second)
	honest.publish(blocks[4:], n)
	t.Log(w.reach(tip(blocks), time.Minute, n))
}
