package stages

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/state"
)

// foresight is the work on the next block while its body is still on the way.
// The diff is applied on a branch that no reader sees. Nothing is saved, and the
// state moves only once the whole block has passed the same checks as any other.
type foresight struct {
	node   *node
	diff   *chain.Diff // until it is applied
	branch Branch      // afterwards
}

// Foresee takes the diff of a block that is expected to be whole soon. It is only
// a hint: the block must still be offered.
func (s *Stages) Foresee(h *chain.Header, diff *chain.Diff) {
	n := s.tree.Get(h.Ref())
	if s.stopped() || n == nil || diff.Hash() != h.DiffHash || s.foresight.node != nil {
		return
	}
	if s.foresight = (foresight{node: n, diff: diff}); !s.foreseeable() {
		s.foresight = foresight{}
	}
	s.react()
}

func (s *Stages) foreseeable() bool {
	n := s.foresight.node
	return n != nil && !n.Dead() && n.Previous() == s.at && s.snapshot == nil
}

// dropForesight gives the work up. No job may be using it.
func (s *Stages) dropForesight() {
	if s.foresight.branch != nil {
		s.foresight.branch.Discard()
	}
	s.foresight = foresight{}
}

// applyEarly starts on a foreseen diff, and reports whether it did.
func (s *Stages) applyEarly() bool {
	n, diff := s.foresight.node, s.foresight.diff
	if diff == nil || n.Notes.held.Has(blockstore.Payload) {
		return false
	}
	s.foresight.diff = nil
	var branch Branch
	s.move([]*node{n}, s.forgettable(), machine.Cost{StateWrites: diff.Len()}, func() (err error) {
		if err := n.CheckDiff(diff); err != nil {
			return &invalidBlock{n.Ref(), err}
		}
		branch, err = s.advance(nil, n.Height-1, state.Each(state.BlockOf(n.Header, diff)), false)
		return err
	}, func() { s.foresight.branch = branch })
	return true
}

// adoptForeseen moves the state to a block that is now whole, if its diff has
// been applied already, and reports whether it was.
func (s *Stages) adoptForeseen(n *node) bool {
	f := s.foresight
	if f.node != n || f.branch == nil {
		return false
	}
	s.foresight = foresight{}
	blocks, cost := s.source([]*node{n})
	cost.StateWrites = 0
	s.move([]*node{n}, s.forgettable(), cost, func() error {
		defer f.branch.Discard()
		for _, err := range blocks { // checks the block as a whole
			if err != nil {
				return err
			}
		}
		return f.branch.Commit()
	})
	return true
}
