package finality

import (
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stage"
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

// halts keeps the evidence against finality, and saves it before a halt is reported.
type halts struct {
	*basis
	evidence  blockstore.Evidence
	halt      Halt               // always HaltOf(evidence, terms)
	haltSaved stage.Barrier      // all that led to it
	disputed  blockstore.Finding // the lowest contradiction in this run that rests on the checkpoint; see certify
}

// Halted reports whether finality has been contradicted.
func (h *halts) Halted() bool { return h.halt.Halted() }

// HaltIsSaved reports whether a restart would find the node halted. Until
// then the node refuses queries, but does not say that it has halted.
func (h *halts) HaltIsSaved() bool { return h.Halted() && h.saver.Passed(h.haltSaved) }

// HaltReason tells an operator what the contradiction is.
func (h *halts) HaltReason() string { return h.halt.String() }

// Conflict is the certificate that has halted the node by contradicting another, or nil.
func (h *halts) Conflict() *chain.Certificate {
	if !h.evidence.Finding.Permanent() {
		return nil
	}
	return h.evidence.Conflict
}

// PassedBy reports whether the node has halted for good because a higher final chain does not have a final block.
func (h *halts) PassedBy(block chain.Ref) bool {
	f := h.evidence.Finding
	return f.Permanent() && f.Cause == blockstore.ChainsConflict && f.Block == block
}

// contradict records that two blocks are final at one height, of which one may rest on the checkpoint.
func (h *halts) contradict(cause blockstore.Cause, block chain.Ref, rival chain.Hash, onCheckpoint bool) {
	f := blockstore.Finding{Cause: cause, Block: block, Rival: rival}
	if onCheckpoint {
		if h.disputed.Cause == "" || block.Height < h.disputed.Block.Height {
			h.disputed = f
		}
		f.Under = h.terms.ID()
	}
	h.find(f)
}

// conflictBetween records that a run has come down to the one below, and does not follow it.
func (h *halts) conflictBetween(below, above blockstore.Run) {
	onCheckpoint := restsOn(h.terms.Checkpoint, below, below.Last) || restsOn(h.terms.Checkpoint, above, below.Last)
	h.contradict(blockstore.ChainsConflict, below.End(), above.Parent, onCheckpoint)
}

// certify notes that a certificate makes a run final up to a height. If that takes in a block which
// has been contradicted, the checkpoint is no longer to blame, and the halt is permanent.
func (h *halts) certify(run *blockstore.Run, height uint64) {
	if height <= run.Certified {
		return
	}
	if disputed := h.disputed.Block.Height; disputed <= height && restsOn(h.terms.Checkpoint, *run, disputed) {
		h.find(h.disputed)
	}
	run.Certified = height
	h.saver.SaveProgress()
}

// judge halts if a final block is dead. If its header breaks a rule it is marked invalid
// on disk too, as a later start may not have it in memory beside its parent.
func (h *halts) judge(n *stage.Node) {
	if !n.Dead() {
		return
	}
	why := n.CheckLimits()
	if parent := n.Previous(); parent != nil {
		why = n.CheckParent(parent.Header)
	}
	if why != nil && !n.Notes.Held().Has(blockstore.Invalid) {
		h.saver.Put(n, blockstore.Put{Header: n.Header, Parts: blockstore.Invalid})
	}
	h.HaltOnInvalid(n.Ref())
}

// HaltOnInvalid halts the node because a final block is dead.
func (h *halts) HaltOnInvalid(block chain.Ref) {
	f := blockstore.Finding{Cause: blockstore.InvalidBlock, Block: block, Under: h.terms.ID()}
	if h.terms.Checkpoint.Height > h.head.Height() {
		f.Cause = blockstore.InvalidOrExcluded
	}
	h.find(f)
}

// Vouches reports whether the checkpoint stands for the validity of the final block at a height.
// A snapshot may then end at that block, or pass it, whether or not it meets the rules.
func (h *halts) Vouches(height uint64) bool { return height <= h.terms.Checkpoint.Height }

// NoteInvalid saves the verdict on a block up to the base, which may be gone before it is read again. The checkpoint
// decides only whether the node halts, which this reports: a later start may have a lower one.
func (h *halts) NoteInvalid(block chain.Ref) (halts bool) {
	if more := h.evidence.Verdicts.With(block); !slices.Equal(more, h.evidence.Verdicts) {
		h.evidence.Verdicts = more
		h.saveEvidence()
	}
	return !h.Vouches(block.Height)
}

// find keeps the first finding that holds under these terms, until there is one that holds under any.
func (h *halts) find(f blockstore.Finding) {
	if h.doubts.held { // it is found again, unless the former finality key was its cause
		h.doubts.givenUp = true
	} else if held := h.evidence.Finding; !held.HoldsUnder(h.terms) || (f.Permanent() && !held.Permanent()) {
		copy(f.Key[:], h.finalityKey)
		h.evidence.Finding = f
		h.saveEvidence()
	}
}

func (h *halts) saveEvidence() {
	h.saver.SaveProgress()
	h.saver.Hurry()
	if !h.Halted() && HaltOf(h.evidence, h.terms).Halted() {
		h.haltSaved = h.saver.Barrier()
	}
	h.deriveHalt()
}

func (h *halts) deriveHalt() {
	before := h.halt
	if h.halt = HaltOf(h.evidence, h.terms); h.halt.Halted() && !before.Halted() {
		h.loop.Log.Error("the node has halted, and refuses queries", "reason", h.halt.String())
	}
}
