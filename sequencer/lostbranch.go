package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// errAwaitsChoice is no reason to pass the lead on at once, since the next member would wait as well.
var errAwaitsChoice = errors.New("the group may have lost confirmed blocks")

// checkBranches is for a journal that may lack confirmed blocks. Those that followed an Unwind are no node's head
// while their branch is the lighter. So it fails while a member's node holds a branch that the journal cannot account for.
// The group could not tell whether it has left that branch since, so the operator chooses, by a certificate.
func (m *member) checkBranches(status api.Status, tip *chain.Header) error {
	if m.cfg.AllowRivals {
		return nil
	}
	others, _ := m.log.Others()
	lowestFork := m.journal.CompleteAbove(tip.Ref())
	for _, s := range append(others, journal.Standing{Best: status.Best.Ref(), Branches: status.Branches}) {
		for _, b := range m.unknownBranches(s.Branches) {
			// The best block was then signed after this branch began, and no Unwind leads back to a branch.
			wasLeft := m.recalls(b.First) && !m.recalls(s.Best)
			if b.Fork.Height >= lowestFork && !wasLeft {
				return fmt.Errorf("%w: a member's node holds a lighter branch, from block %d (%s) to block %s, that the journal lacks; "+
					"to keep that branch, force a certificate for the first of those, and to give it up, certify the head's chain at that height",
					errAwaitsChoice, b.First.Height, b.First.Hash, b.Tip)
			}
		}
	}
	return nil
}

func (m *member) unknownBranches(branches []api.Branch) []api.Branch {
	return slices.DeleteFunc(slices.Clone(branches), func(b api.Branch) bool { return m.recalls(b.Tip) })
}

func (m *member) recalls(block chain.Ref) bool { return m.journal.Recall(block) != nil }
