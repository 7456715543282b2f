package snapshot_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/proof"
)

// chunkOf is a peer's chunk at a chain's tip.
func chunkOf(t *testing.T, blocks stagetest.Chain, prefix proof.Prefix) (chunk *proof.Chunk) {
	peer := stagetest.New(t, stagetest.Config{})
	peer.Apply(blocks...)
	peer.Finalize(blocks[len(blocks)-1])
	peer.Publish(view.Live)
	peer.Reader.ReadChunk(0, prefix, proof.MaxChunkBytes, func(_ chain.Ref, c *proof.Chunk) { chunk = c })
	peer.Pass(0)
	return chunk
}

// joining returns a node that has the final headers of a chain and has begun a snapshot,
// and a peer's chunk of the whole state at the chain's tip.
func joining(t *testing.T, blocks stagetest.Chain) (p *stagetest.Parts, whole *proof.Chunk) {
	tip := blocks[len(blocks)-1]
	whole = chunkOf(t, blocks, proof.Prefix{})
	p = stagetest.New(t, stagetest.Config{})
	p.Head.Unroot()
	p.Headers.Offer(blocks.Headers()...)
	p.Finalize(tip)
	p.Snapshot.Begin(snapshot.Start{})
	return p, whole
}

func offer(p *stagetest.Parts, at *chain.Header, c *proof.Chunk) (err error) {
	p.Snapshot.Offer(at.Ref(), c, func(result error) { err = result })
	p.Pass(0)
	return err
}

func TestOnlyAChunkThatIsProvedAgainstAFinalBlockIsImported(t *testing.T) {
	blocks := stagetest.Grow(stagetest.Genesis, 3)
	p, whole := joining(t, blocks)
	forged := *whole
	forged.Entries = bytes.Clone(whole.Entries)
	forged.Entries[len(forged.Entries)-1]++
	if err := offer(p, blocks.Tip(), &forged); !errors.Is(err, chain.ErrMismatch) {
		t.Fatal("a forged chunk:", err)
	}
	rival := stagetest.Grow(blocks[1], 1, stagetest.Heavier).Tip()
	if err := offer(p, rival, whole); err == nil || errors.Is(err, chain.ErrMismatch) {
		t.Fatal("a chunk of a block that is not final must be refused without blame:", err)
	}
	if err := offer(p, blocks.Tip(), whole); err != nil || p.Snapshot.Share() != 1 {
		t.Fatalf("a true chunk: %v, and %v is imported", err, p.Snapshot.Share())
	}
}

func TestASnapshotEndsAboveTheCheckedRootsOnlyIfTheBaseMayMove(t *testing.T) {
	blocks := stagetest.Grow(stagetest.Genesis, 3)
	p, whole := joining(t, blocks)
	finish := func() {
		for range 8 { // the headers are judged, the payload is awaited, and then the base is saved
			p.Snapshot.Finish()
			p.Repairer.Step()
			p.Offer(blocks[2])
			p.Pass(time.Second)
		}
	}
	if err := offer(p, blocks.Tip(), whole); err != nil {
		t.Fatal(err)
	}
	finish()
	if p.Head.HasState() {
		t.Fatal("a node without a checkpoint has passed over roots that it never checked")
	}
	p.History.SetBase(blocks[0].Header.Ref(), false) // as an earlier start with a checkpoint does
	finish()
	if !p.Head.HasState() || p.State.Head() != blocks.Tip().Ref() || p.Saver.Durable().Base != blocks.Tip().Ref() {
		t.Fatalf("the state is at %s, and the saved base is %s", p.State.Head(), p.Saver.Durable().Base)
	}
}

func TestAChunkThatAlsoCoversWhatIsImportedIsTaken(t *testing.T) {
	blocks := stagetest.Grow(stagetest.Genesis, 3)
	p, whole := joining(t, blocks)
	if err := offer(p, blocks.Tip(), chunkOf(t, blocks, proof.Prefix{Len: 3})); err != nil {
		t.Fatal(err)
	}
	if err := offer(p, blocks.Tip(), whole); err != nil || p.Snapshot.Share() != 1 {
		t.Fatalf("%v, and %v is imported", err, p.Snapshot.Share())
	}
}
