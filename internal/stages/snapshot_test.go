package stages_test

import (
	"errors"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/proof"
)

// source is a node from which chunks can be had at any block of a chain.
func source(t testing.TB, w *world, tip *block) *node {
	n := start(t, w, stages.Config{})
	n.push(tip.after(0)...)
	return n
}

func (n *node) chunk(minHeight uint64, prefix proof.Prefix) (at chain.Ref, chunk *proof.Chunk) {
	n.ReadChunk(minHeight, prefix, proof.MaxChunkBytes, func(ref chain.Ref, c *proof.Chunk) { at, chunk = ref, c })
	n.pass(0)
	return at, chunk
}

// serveChunk hands over a quarter of the state, as it was at the certificate.
func (n *node) serveChunk(from *node) {
	minHeight, missing := n.MissingState()
	if len(missing) == 0 {
		return
	}
	prefix := missing[0]
	for prefix.Len < 2 {
		prefix = prefix.Child(0)
	}
	at, chunk := from.chunk(minHeight, prefix)
	if c := n.Certificate(); c != nil {
		at, chunk = from.chunk(max(minHeight, c.Block.Height), prefix)
	}
	n.OfferChunk(at, chunk, func(err error) {
		if errors.Is(err, chain.ErrMismatch) {
			n.t.Fatal(err)
		}
	})
	n.serve()
}

func TestACheckpointStartRollsChunksForwardAsTheTipMoves(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 60)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{Checkpoint: tip.at(20).ref()})
	for height := uint64(40); height < 48; height += 2 {
		n.wantMode(stages.Syncing)
		n.wantHead(w.genesis)
		n.certify(tip.at(height))
		n.announce(tip.at(height + 5))
		n.serveChunk(from)
	}
	n.announce(tip)
	n.wantMode(stages.Live)
	for range 2 {
		n.wantHead(tip)
		headers, blocks := n.Held()
		if base := n.Status().Base; base != tip.at(46).ref() || headers.First != 20 || blocks[0].First != 46 || n.saved[tip.at(40).ref()] {
			t.Fatal(base, headers, blocks)
		}
		n.cutPower()
	}
}

func TestAChunkWithAKeyLeftOutIsBlamedOnItsSender(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 20)
	n := start(t, w, stages.Config{Checkpoint: tip.ref()})
	n.serve()
	at, whole := source(t, w, tip).chunk(20, proof.Prefix{})
	short := *whole
	for write := range whole.Writes() {
		short.Entries = whole.Entries[len(proof.AppendEntry(nil, write.Key, write.Value)):]
		break
	}
	var err error
	n.OfferChunk(at, &short, func(e error) { err = e })
	n.pass(0)
	if !errors.Is(err, chain.ErrMismatch) {
		t.Fatal(err)
	}
	n.OfferChunk(at, whole, func(e error) { err = e })
	n.pass(0)
	n.wantHead(tip)
}

func TestAWrongCheckpointHaltsAndCanBeCorrected(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30)
	wrong := chain.Ref{Height: 10, Hash: chain.Hash{1}}
	for _, synced := range []bool{false, true} {
		n := start(t, w, stages.Config{})
		if synced {
			n.announce(tip.at(8))
			n.certify(tip.at(5))
		}
		n.stop()
		n.config.Checkpoint = wrong
		n.mustBoot()
		n.OfferCertificate(tip.at(25).certificate())
		for _, b := range tip.after(10) {
			n.OfferHeaders(b.Header)
		}
		n.pass(0)
		n.wantMode(stages.Halted)

		n.stop()
		n.config.Checkpoint = tip.at(10).ref()
		n.mustBoot()
		n.announce(tip)
		for range 4 {
			n.serveChunk(source(t, w, tip))
		}
		next := n.pushNew(tip)
		n.wantMode(stages.Live)
		w.forget(next)
	}
}

func TestAChunkIsNotTakenBeforeItsBlockLinksToTheCheckpoint(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.serve()
	n.OfferCertificate(tip.certificate())
	n.OfferHeaders(tip.Header)
	at, chunk := from.chunk(30, proof.Prefix{})
	n.OfferChunk(at, chunk, func(error) {})
	n.pass(0)
	n.serve()
	for range 4 {
		n.serveChunk(from)
	}
	n.wantHead(tip)
}

func TestBeingAskedForBlocksBelowASnapshotIsNotDamage(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.certify(tip)
	n.serveChunk(source(t, w, tip))
	n.readAll(tip)
	if n.Status().Counters.Damaged > 0 || len(n.needs()) > 0 {
		t.Fatal(n.Status().Counters, n.needs())
	}
}
