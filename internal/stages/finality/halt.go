package finality

import (
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Halt is why a node has stopped following the chain. The zero value says that it has not.
type Halt struct {
	blockstore.Finding
	checkpoint chain.Ref
	rule       string // the name of an embedder's rule whose verdict may be the cause, or empty
}

// HaltOf is the one rule by which a node halts. Nothing saves its result, so a start under other terms has nothing
// to take back. It compares the certificates, runs and marks again, and makes its own finding if they still conflict.
func HaltOf(e blockstore.Evidence, terms blockstore.Terms) Halt {
	if e.Finding.HoldsUnder(terms) {
		halt := Halt{Finding: e.Finding, checkpoint: terms.Checkpoint}
		if terms.Rule == lastRule(terms) {
			halt.rule = terms.Rule
		}
		return halt
	}
	if block := e.Verdicts.Highest(); block.Height > terms.Checkpoint.Height { // it vouches for the others
		return Halt{Finding: blockstore.Finding{Cause: blockstore.InvalidBlock, Block: block, Under: terms.ID()}, rule: lastRule(terms)}
	}
	return Halt{}
}

// Halted reports whether there is a halt.
func (h Halt) Halted() bool { return h.Cause != "" }

// String tells an operator what is wrong.
func (h Halt) String() string {
	const formerCheckpoint = "; if the node has applied blocks under a wrong checkpoint, those stay final, and it needs an empty directory"
	const conflicts = "%s makes block %s final, but %s is already final at that height; check --checkpoint and --genesis, and the parent chain" + formerCheckpoint
	if h.Text != "" {
		return h.Text
	}
	switch h.Cause {
	case blockstore.CertificateConflicts:
		return fmt.Sprintf(conflicts, "a certificate", h.Block, h.Rival.Short())
	case blockstore.CheckpointConflicts:
		return fmt.Sprintf(conflicts, "the checkpoint", h.Block, h.Rival.Short())
	case blockstore.ChainsConflict:
		return fmt.Sprintf("finality contradicts itself at height %d, where both %s and %s are final; check --checkpoint, and the parent chain"+formerCheckpoint,
			h.Block.Height, h.Block.Hash.Short(), h.Rival.Short())
	case blockstore.InvalidBlock:
		return fmt.Sprintf("block %s is final, but is invalid or follows a block that is ruled out; the chain cannot go on without its operators", h.Block) + h.blameRule()
	case blockstore.InvalidOrExcluded:
		return fmt.Sprintf("block %s is final, but is invalid or not on one chain with the checkpoint %s; check --checkpoint"+formerCheckpoint, h.Block, h.checkpoint) + h.blameRule()
	case blockstore.EvidenceLost:
		return "it had halted before its blocks were lost or replaced, and the evidence went with them; check --checkpoint and the parent chain, and then start it on an empty directory"
	}
	return string(h.Cause)
}

// blameRule ends the reason for a halt that a rule's verdict may have caused. A mark does not say whose verdict it is.
func (h Halt) blameRule() string {
	if h.rule == "" {
		return ""
	}
	return fmt.Sprintf("; or the rule %q has refused it; a start without that rule judges the block again, if the node still has it", h.rule)
}

// restsOn reports whether nothing but a checkpoint makes a run final at a height, which may be its parent's.
// Only then may another checkpoint end a halt there, or have the node forget those headers.
func restsOn(checkpoint chain.Ref, r blockstore.Run, height uint64) bool {
	return r.End() == checkpoint && r.Certified < height && r.First <= height+1 && height <= r.Last
}

// Pardon changes a stopped node's progress for a commit that removes marks from invalid blocks.
// The node judges those again, and halts again if it reaches the same verdict.
func Pardon(p *blockstore.Progress) {
	p.Pardoned = p.Rule != ""
	if cause := p.Finding.Cause; cause == blockstore.InvalidBlock || cause == blockstore.InvalidOrExcluded {
		p.Finding = blockstore.Finding{}
	}
}

// contradict records that two blocks are final at one height, of which one may rest on the checkpoint.
func (t *Tracker) contradict(cause blockstore.Cause, block chain.Ref, rival chain.Hash, onCheckpoint bool) {
	f := blockstore.Finding{Cause: cause, Block: block, Rival: rival}
	if onCheckpoint {
		if t.disputed.Cause == "" || block.Height < t.disputed.Block.Height {
			t.disputed = f
		}
		f.Under = t.terms.ID()
	}
	t.find(f)
}

// certify notes that a certificate makes a run final up to a height. If that takes in a block which
// has been contradicted, the checkpoint is no longer to blame, and the halt is permanent.
func (t *Tracker) certify(run *blockstore.Run, height uint64) {
	if height <= run.Certified {
		return
	}
	if disputed := t.disputed.Block.Height; disputed <= height && restsOn(t.terms.Checkpoint, *run, disputed) {
		t.find(t.disputed)
	}
	run.Certified = height
	t.saver.SaveProgress()
}

// HaltOnInvalid halts the node because a final block is dead.
func (t *Tracker) HaltOnInvalid(block chain.Ref) {
	f := blockstore.Finding{Cause: blockstore.InvalidBlock, Block: block, Under: t.terms.ID()}
	if t.terms.Checkpoint.Height > t.head.Height() {
		f.Cause = blockstore.InvalidOrExcluded
	}
	t.find(f)
}

// Vouches reports whether the checkpoint stands for the validity of the final block at a height.
// A snapshot may then end at that block, or pass it, whether or not it meets the rules.
func (t *Tracker) Vouches(height uint64) bool { return height <= t.terms.Checkpoint.Height }

// NoteInvalid saves the verdict on a block up to the base, which may be gone before it is read again. The checkpoint
// decides only whether the node halts, which this reports: a later start may have a lower one.
func (t *Tracker) NoteInvalid(block chain.Ref) (halts bool) {
	if more := t.evidence.Verdicts.With(block); !slices.Equal(more, t.evidence.Verdicts) {
		t.evidence.Verdicts = more
		t.saveEvidence()
	}
	return !t.Vouches(block.Height)
}

// find keeps the first finding that holds under these terms, until there is one that holds under any.
func (t *Tracker) find(f blockstore.Finding) {
	if held := t.evidence.Finding; !held.HoldsUnder(t.terms) || (f.Permanent() && !held.Permanent()) {
		copy(f.Key[:], t.finalityKey)
		t.evidence.Finding = f
		t.saveEvidence()
	}
}

func (t *Tracker) saveEvidence() {
	t.saver.SaveProgress()
	t.saver.Hurry()
	if !t.Halted() && HaltOf(t.evidence, t.terms).Halted() {
		t.haltSaved = t.saver.Barrier()
	}
	t.deriveHalt()
}

func (t *Tracker) deriveHalt() {
	before := t.halt
	if t.halt = HaltOf(t.evidence, t.terms); t.halt.Halted() && !before.Halted() {
		t.loop.Log.Error("the node has halted, and refuses queries", "reason", t.halt.String())
	}
}

// Halted reports whether finality has been contradicted.
func (t *Tracker) Halted() bool { return t.halt.Halted() }

// HaltIsSaved reports whether a restart would find the node halted. Until
// then the node refuses queries, but does not say that it has halted.
func (t *Tracker) HaltIsSaved() bool { return t.Halted() && t.saver.Passed(t.haltSaved) }

// HaltReason tells an operator what the contradiction is.
func (t *Tracker) HaltReason() string { return t.halt.String() }
