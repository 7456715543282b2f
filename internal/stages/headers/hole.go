package headers

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
)

// Below a header that the disk has lost, the tree cannot tell which blocks are of the head's chain. With joined
// pages that may be for many heights. If a certificate there is for a rival, no peer need have the header any more.

// checkBelowHole asks the state for the head's block at the height of such a certificate, and rules out the head if it is another.
func (s *Stage) checkBelowHole() {
	top, at := s.finality.Top(), s.head.Applied()
	question := [2]chain.Ref{top, at.Ref()}
	switch {
	case !s.head.HasState() || at.Dead() || top.Height <= s.tree.Root().Height || top.Height >= at.Height:
		return
	case s.askedState == question || s.tree.Unfolding() || s.tree.Folded(top.Height):
		return
	case s.tree.Ancestor(at, top.Height) != nil || s.tree.Ancestor(at, top.Height+1) != nil:
		return
	}
	s.askedState = question
	var own chain.Ref
	var err error
	s.loop.Do(machine.Read, machine.Cost{}, func() { own, err = s.state.Ancestor(question[1], top.Height) }, func() {
		if err != nil || own == top || s.tree.Get(question[1]) != at { // the state has moved, or has itself noted its damage
			return
		}
		for at.Previous() != nil && at.Previous().Height >= top.Height {
			at = at.Previous()
		}
		s.tree.Kill(at)
	})
}
