package fetch_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/sync/fetch"
	"github.com/tessel-network/tessel/internal/sync/serve"
	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

// keepGoing gives some nodes a block and its parent's certificate each second, and announces it to a listener.
// So no node polls its peers for want of new headers.
func (w *world) keepGoing(blocks []*chain.Block, seconds int, listener []*node, nodes ...*node) []*chain.Block {
	for range seconds {
		final, next := w.certify(blocks[len(blocks)-1]), w.grow(tip(blocks), 1, kb)
		for _, n := range nodes {
			n.host.Call(func() {
				n.stages.OfferBlock(next[0])
				n.stages.OfferCertificate(final)
			})
		}
		nodes[0].publish(next, listener...)
		w.run(900 * time.Millisecond)
		blocks = append(blocks, next...)
	}
	return blocks
}

func TestANodeLearnsThatItsPeerHasFilledAGapWhileTheChainRuns(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 300, kb)
	n, peer, damaged := w.holder(nil), w.holder(tip(blocks)), true
	peer.tamper = func(m wire.Message, send sender) {
		if status, ok := m.(*wire.Status); ok && damaged {
			status.Blocks = []wire.Span{{First: 1, Last: 99}, {First: 101, Last: status.Headers.Last}}
		}
		send(m)
	}
	n.dial(peer)
	blocks = w.keepGoing(blocks, 15, []*node{n}, peer)
	if head := n.stages.Head(); head.Height != 99 {
		t.Fatalf("beside the gap the head is %s", head.Ref())
	}
	damaged = false
	w.reach(tip(w.keepGoing(blocks, 15, []*node{n}, peer)), time.Second, n)
}

func TestANodeStopsNamingAHolderThatHasSincePrunedTheBlock(t *testing.T) {
	w := newWorld(t, 3)
	blocks := w.grow(nil, 10, kb)
	start := model.Start{Head: tip(blocks), History: 20}
	n, pruning, asker := w.add(start), w.add(start), w.add(start)
	n.dial(asker)
	w.run(time.Second)
	n.dial(pruning)
	named := func() (holders []wire.Holder) {
		n.host.Call(func() { holders = n.fetcher.Holders(5, n.peers[0]) })
		blocks = w.keepGoing(blocks, 2, nil, n, pruning, asker)
		return holders
	}
	if named(); len(named()) != 1 {
		t.Fatal("the holder is not named while it has the block")
	}
	blocks = w.keepGoing(blocks, 100, nil, n, pruning, asker)
	if named(); len(named()) > 0 {
		t.Error("it is named again, long after it has pruned the block")
	}
}

func TestAStuckNodeDialsAnArchiveThoughOtherHoldersAreNamedFirst(t *testing.T) {
	w := newWorld(t, 3)
	blocks := w.grow(nil, 300, kb)
	start := model.Start{Head: tip(blocks), Certificate: w.certify(blocks[279]), History: 50}
	n, pruned := w.holder(nil), w.add(start)
	pruned.tamper = func(m wire.Message, send sender) {
		if answer, ok := m.(*wire.Holders); ok {
			answer.Holders = slices.Insert(answer.Holders, 0, wire.Holder{Address: wire.Address{ID: wire.PeerID{1}, At: pruned.host.Address().At}})
		}
		send(m)
	}
	start.History = 0
	pruned.dial(w.add(start), n)
	w.reach(tip(blocks), 40*time.Second, n)
}

// finalCutter is a local chain that cuts chunks at its finalized block.
type finalCutter struct{ *stages.Stages }

func (l finalCutter) ReadChunk(_ uint64, p proof.Prefix, _ int, done func(chain.Ref, *proof.Chunk)) {
	done(l.Finalized().Ref(), &proof.Chunk{Prefix: p})
}

func TestAServerWithManyPeersSendsTheCertificateThatAChunkNeeds(t *testing.T) {
	w := newWorld(t, 32)
	blocks := w.grow(nil, 10, kb)
	server, n := w.holder(tip(blocks)), w.holder(tip(blocks))
	server.server = serve.New(server, finalCutter{server.stages}, server.fetcher, serve.Config{})
	for range 30 {
		w.holder(tip(blocks)).dial(server)
	}
	taker := &finalTaker{Stages: n.stages}
	n.host.Call(func() {
		n.fetcher = fetch.New(n, taker, n, slog.New(slog.DiscardHandler), fetch.Config{Genesis: w.keys.Genesis, Relay: n})
	})
	n.dial(server)
	if w.keepGoing(blocks, 20, []*node{n}, server); taker.taken < 10 || taker.uncertified > 0 {
		t.Errorf("of %d chunks, %d came without their certificate", taker.taken, taker.uncertified)
	}
}

// finalTaker is a local chain that never has enough of the state.
type finalTaker struct {
	*stages.Stages
	taken, uncertified int
}

func (l *finalTaker) MissingState() (uint64, []proof.Prefix) { return 0, []proof.Prefix{{}} }

func (l *finalTaker) OfferChunk(at chain.Ref, _ *proof.Chunk, done func(error)) {
	if l.taken++; at.Height > 0 && (l.Certificate() == nil || l.Certificate().Block.Height < at.Height) {
		l.uncertified++
	}
	done(nil)
}

func TestPeersThatKeepDiallingAnewDoNotTakeAllOfANodesPolls(t *testing.T) {
	const sybils = 6
	w := newWorld(t, 2+sybils)
	n, peer := w.holder(nil), w.holder(nil)
	n.dial(peer)
	for i := range sybils {
		sybil := w.holder(nil)
		sybil.tamper = func(wire.Message, sender) {}
		var redial func()
		redial = func() {
			for _, p := range sybil.peers {
				sybil.Close(p)
			}
			sybil.peers = nil
			sybil.After(100*time.Millisecond, func() { sybil.Seek(n.host.Address()) })
			sybil.After(4*time.Second, redial)
		}
		sybil.host.Call(func() { sybil.After(time.Duration(i)*500*time.Millisecond, redial) })
	}
	// Nobody announces these blocks, and the peer's own polls are lost.
	peer.tamper = func(m wire.Message, send sender) {
		if status, ok := m.(*wire.Status); !ok || !status.Poll {
			send(m)
		}
	}
	w.run(20 * time.Second)
	blocks := w.grow(nil, 2, kb)
	peer.publish(blocks)
	w.reach(tip(blocks), 10*time.Second, n)
}
