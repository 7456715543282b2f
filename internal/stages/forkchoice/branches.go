package forkchoice

import (
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Branch is a living chain that leaves Best's after Fork. First is its next block, or Tip if that one is folded.
type Branch struct {
	Fork, First, Tip chain.Ref
	Older            bool // Tip is dated before Best
}

// SideBranches lists at most so many attached branches, beginning with the one whose tip was added last.
func (t *Tree[T]) SideBranches(most int) (branches []Branch) {
	best := t.Best()
	for _, tip := range slices.Backward(t.tips) {
		if len(branches) == most {
			break
		}
		if tip == best || !tip.attached {
			continue
		}
		if fork := t.Fork(tip, best); fork != nil {
			branches = append(branches, Branch{fork.Ref(), cmp.Or(t.Ancestor(tip, fork.Height+1), tip).Ref(), tip.Ref(), tip.TimeMs < best.TimeMs})
		}
	}
	return branches
}
