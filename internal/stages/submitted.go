package stages

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// A signer forgets what its node has confirmed. So unlike a peer, it is told what became
// of each block and certificate that it has offered.

// ErrRuledOut means that a block can never be on the final chain.
var ErrRuledOut = errors.New("ruled out by finality")

// Fate is what has become of a block that was offered.
type Fate uint8

const (
	// Dropped means that the block was not kept, since there was no room for it.
	Dropped Fate = iota
	// Saving means that some of it is not durable yet.
	Saving
	// Saved means that all of it is, whether or not it has since proved invalid.
	Saved
	// Dead means that it was not kept, since it is invalid or follows an invalid block.
	Dead
	// RuledOut means that finality excludes it.
	RuledOut
	// Settled means that its height is final and has left memory. The View can read which block has it.
	Settled
	// Passed means that its height has since left memory without being final, so that nothing
	// says whether it was kept. It must be submitted again, and then goes below the tree.
	Passed
)

// BelowTree reports whether a height is not final but has left memory.
func (s *Stages) BelowTree(height uint64) bool { return s.trunk.Spans(height) }

// FateOf says what has become of a block that was offered. The caller says whether SubmitBelowTree
// took it. The height cannot tell that, for the tree's root may have moved either way since.
func (s *Stages) FateOf(h *chain.Header, belowTree bool) Fate {
	n := s.tree.Get(h.Ref())
	spanned := s.trunk.Spans(h.Height)
	unsettled := spanned || !s.finality.Settled(h.Height)
	switch {
	case s.RulesOut(h):
		return RuledOut
	case belowTree && unsettled:
		if s.saver.SavingOutsideTree() {
			return Saving
		}
		return Saved
	case spanned:
		return Passed
	case n == nil && s.finality.Settled(h.Height):
		if s.saver.SavingOutsideTree() {
			return Saving // it may be among the repairs
		}
		return Settled
	case n == nil:
		return Dropped
	case n.Notes.Saved().Has(blockstore.Whole):
		return Saved
	case n.Notes.Held().Has(blockstore.Whole):
		return Saving
	case n.Dead():
		return Dead
	}
	return Dropped
}

// SubmitBelowTree is OfferBlock for a block from this node's signer, if its height is not final but
// has left memory. It reports whether that is so. The node cannot tell at once whether it has such a block.
func (s *Stages) SubmitBelowTree(b *chain.Block) (bool, error) {
	if !s.trunk.Spans(b.Header.Height) {
		return false, nil
	}
	if _, err := s.OfferBlock(b); err != nil {
		return true, err
	}
	s.trunk.Save(b)
	s.OfferHeaders(b.Header)
	s.loop.React()
	return true, nil
}

// Rejects reports whether a block is known to be invalid, or to follow one that is or that has lost.
func (s *Stages) Rejects(block chain.Ref) bool {
	n := s.tree.Get(block)
	return n != nil && n.Dead()
}

// HoldsAttempt reports whether the block that an attempt on a parent has led to is saved or being saved.
func (s *Stages) HoldsAttempt(parent chain.Ref, attempt uint64) bool {
	for n := range s.tree.At(parent.Height + 1) {
		if n.Parent == parent.Hash && n.Attempt == attempt && n.Segments > 0 && n.Notes.Held().Has(blockstore.Payload) {
			return true
		}
	}
	return false
}

// RulesOut reports whether the headers in memory show that finality excludes a block.
func (s *Stages) RulesOut(h *chain.Header) bool {
	for {
		if s.finality.Excludes(h) || s.hasFinalRival(h.Ref()) || s.hasFinalRival(h.ParentRef()) {
			return true
		}
		parent := s.tree.Get(h.ParentRef())
		if parent != nil && parent.Attached() && s.trunk.RuledOut() {
			return true
		}
		if parent == nil || !parent.Dead() {
			return false
		}
		h = parent.Header
	}
}

// RulesOutChildren reports whether no new child of a block can be on the final chain.
func (s *Stages) RulesOutChildren(parent chain.Ref) bool {
	if h := s.Header(parent); h != nil && s.RulesOut(h) {
		return true
	}
	return parent.Height < s.head.Final().Height || s.hasFinalRival(parent)
}

func (s *Stages) hasFinalRival(block chain.Ref) bool {
	if top := s.finality.Top(); top.Height == block.Height {
		return top != block
	}
	for n := range s.tree.At(block.Height) {
		if n.Notes.Final() {
			return n.Ref() != block
		}
	}
	return false
}

// Submission is a certificate that this node's signer has submitted.
type Submission = finality.Submission

// SubmitCertificate is OfferCertificate for this node's signer.
func (s *Stages) SubmitCertificate(c *chain.Certificate) *Submission { return s.finality.Submit(c) }

// CertificateSaved reports whether a certificate that was submitted is durable, or its block is
// on the final chain and that is durable. If not, it hurries the next commit. It fails if the
// certificate has been neither kept nor found to agree with a higher one.
func (s *Stages) CertificateSaved(c *Submission) (bool, error) {
	names := func(other *chain.Certificate) bool { return other != nil && other.Block == c.Block }
	durable, taken, height := s.saver.Durable(), s.progress(), c.Block.Height
	switch {
	case c.Reading:
	case names(durable.Conflict), names(durable.Certificate):
		return true, nil
	case names(taken.Conflict), names(taken.Certificate):
	case s.finality.Halted() && (taken.Conflict != nil || !c.Compared):
		return false, fmt.Errorf("the node has halted: %s", s.finality.HaltReason())
	case !c.Compared || !reaches(taken.Final, height):
		return false, fmt.Errorf("the certificate for block %s is not confirmed: the node has a higher one, and lacks the headers to compare them; "+
			"submit it again once the node has caught up, or to a node whose headers go back to that block", c.Block)
	case !reaches(durable.Final, height):
	case durable.Certificate != nil && durable.Certificate.Block.Height >= height:
		return true, nil
	}
	if s.saver.HurryQueued() {
		s.loop.React()
	}
	return false, nil
}

// reaches reports whether one of some runs has a height, or names the block there as its parent.
func reaches(runs []blockstore.Run, height uint64) bool {
	return slices.ContainsFunc(runs, func(r blockstore.Run) bool { return r.First <= height+1 && height <= r.Last })
}
