package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// errAwaitsChoice is no reason to pass the lead on at once, since the next member would wait as well.
var errAwaitsChoice = errors.New("the group may have lost confirmed blocks")

// checkBranches is for a journal that may lack confirmed blocks. Those that followed an Unwind are no node's head
// while their branch is the lighter. So it fails while a member's node holds a branch that the journal cannot account for.
// The group could not tell whether it has left that branch since, so the operator chooses, by a certificate.
func (m *member) checkBranches(ctx context.Context, status api.Status, tip *chain.Header) error {
	if m.cfg.AllowRivals {
		return nil
	}
	lowestFork := m.journal.CompleteAbove(tip.Ref())
	var names []string
	for _, s := range m.witnesses(status) {
		for _, b := range m.unknownBranches(s.Branches) {
			// Either way the best block was signed after this branch began, and no Unwind leads back to a branch.
			wasLeft := b.Older || m.recalls(b.First) && !m.recalls(s.Best)
			if b.Fork.Height < lowestFork || wasLeft {
				continue
			}
			if _, err := m.nodeHeader(ctx, b.Tip); err != nil || status.Head != status.Best.Ref() { // or else it has won since that node last heard of it
				names = append(names, fmt.Sprintf("a lighter branch, from block %d (%s) to block %s", b.First.Height, b.First.Hash, b.Tip))
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return fmt.Errorf("%w: find the chain that has the last block which it confirmed, and force a certificate for that chain just past the forks, "+
		"which gives up the others for good; its nodes hold the heaviest, to block %s, and %d that the journal lacks: %s",
		errAwaitsChoice, status.Best.Ref(), len(names), strings.Join(names, "; "))
}

// witnesses is what the members' nodes say of their branches. For one that has fallen silent it is what that said last,
// until there is a later certificate than it had applied, since only that node could tell what this rules out.
func (m *member) witnesses(status api.Status) []journal.Standing {
	others, _ := m.log.Others()
	heard := append(others, journal.Standing{Neighbours: status.Neighbours, Best: status.Best.Ref(), Finalized: status.Finalized, Branches: status.Branches})
	silent := m.lastHeard
	m.lastHeard = map[chain.Hash]journal.Standing{}
	for _, s := range heard {
		if s.Neighbours != nil {
			m.lastHeard[s.Neighbours.Self] = s
			delete(silent, s.Neighbours.Self)
		}
	}
	for node, s := range silent {
		if len(s.Branches) > 0 && s.Finalized.Height >= highestFinal(status).Height {
			m.lastHeard[node], heard = s, append(heard, s)
		}
	}
	return heard
}

func (m *member) unknownBranches(branches []api.Branch) []api.Branch {
	return slices.DeleteFunc(slices.Clone(branches), func(b api.Branch) bool { return m.recalls(b.Tip) })
}

func (m *member) recalls(block chain.Ref) bool { return m.journal.Recall(block) != nil }
