package finality

import (
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Whether another checkpoint may end a halt on two final blocks is decided when the contradiction
// is found. It may only if the checkpoint alone makes one of them final. Any other is saved as
// CertifiedTwice, and is never judged again: a later start may have moved or dropped the evidence.
// So is one whose block a certificate makes final too, later on: the node goes on taking them until then.

// conflictIsLasting reports that a certificate has halted the node under any terms, so that no other can matter.
func (t *Tracker) conflictIsLasting() bool {
	return t.conflict != nil && (t.certifiedTwice > 0 || t.conflict.Block.Height == 0)
}

// dispute notes a contradiction at a height where only the checkpoint makes one of the blocks final.
func (t *Tracker) dispute(height uint64) {
	if t.disputed == 0 || height < t.disputed {
		t.disputed = height
	}
}

// back notes that the checkpoint's chain is final without it up to a height.
func (t *Tracker) back(height uint64) {
	t.backed = max(t.backed, height)
	t.saver.SaveProgress()
	if 0 < t.disputed && t.disputed <= t.backed {
		t.haltOnTwo(t.disputed)
	}
}

// haltOnTwo halts the node for good, as no checkpoint can reconcile two certificates.
func (t *Tracker) haltOnTwo(height uint64) {
	if t.certifiedTwice == 0 && height > 0 { // block 0 is never forgotten, so that conflict is always found again
		t.certifiedTwice = height
		t.saver.SaveProgress()
		t.saver.Hurry()
	}
	t.haltWith(fmt.Sprintf("two certificates make different blocks final at height %d; check --genesis, and the parent chain", height))
}

func (t *Tracker) endsAtCheckpoint(r blockstore.Run) bool {
	return t.checkpoint == chain.Ref{Height: r.Last, Hash: r.Hash}
}

// restsOnCheckpoint reports whether nothing but the checkpoint makes a run final at a height, which may be its parent's.
func (t *Tracker) restsOnCheckpoint(r blockstore.Run, height uint64) bool {
	return t.endsAtCheckpoint(r) && r.First <= height+1 && height <= r.Last && height > t.backed
}

// onlyCheckpointNames is restsOnCheckpoint for a final block of any run.
func (t *Tracker) onlyCheckpointNames(block chain.Ref) bool {
	runs := slices.Concat(t.earlier, t.runs)
	certified := slices.ContainsFunc(runs, func(r blockstore.Run) bool {
		return r.Last == block.Height && r.Hash == block.Hash && !t.endsAtCheckpoint(r)
	})
	return !certified && slices.ContainsFunc(runs, func(r blockstore.Run) bool { return t.restsOnCheckpoint(r, block.Height) })
}

// noteCertified is told of a certificate's block that has agreed with a run.
func (t *Tracker) noteCertified(block chain.Ref) {
	t.backFormerCheckpoints(block.Height)
	run := slices.IndexFunc(t.runs, t.endsAtCheckpoint)
	if run < 0 || !t.restsOnCheckpoint(t.runs[run], block.Height) {
		return
	}
	if r := t.runs[run]; block.Height >= r.First || block.Hash == r.Parent {
		t.back(block.Height)
	}
}

// backFormerCheckpoints notes that a run is final, whatever the checkpoints were, up to the height of a
// certificate that has agreed with it. That shows nothing about the runs below, which may be of another chain.
func (t *Tracker) backFormerCheckpoints(height uint64) {
	run, ok := storage.RunAt(slices.Concat(t.earlier, t.runs), height)
	if rest := t.unbacked.Without(run.First, height); ok && !slices.Equal(rest, t.unbacked) {
		t.unbacked = rest
		t.saver.SaveProgress()
	}
}

// Unbacked is the heights that only a checkpoint which has since been replaced made final. It must not be changed.
func (t *Tracker) Unbacked() blockstore.Spans { return t.unbacked }
