package headers

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stage"
)

// More fragments may be able to win than a folded tree has room for. Nothing tells which of them a peer
// will link, and a peer announces its tip only once. So those that are on disk only take turns in memory.

// turnTime is long enough for the fetcher to ask several peers.
const turnTime = 2 * time.Second

// turn is the fragments that a fold spares for now.
type turn struct {
	tips  []chain.Ref // of one page, in the order of compareRefs
	after chain.Ref   // where the next turn begins
	page  uint64      // the first height of the page that is being read for it, or zero
	timed bool
}

func compareRefs(a, b chain.Ref) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), bytes.Compare(a.Hash[:], b.Hash[:]))
}

func (t *turn) has(n *stage.Node) bool {
	_, found := slices.BinarySearchFunc(t.tips, n.Ref(), compareRefs)
	return found
}

// foldedFragments is how many fragments that could win a fold leaves in memory, and how many more have a turn.
func (s *Stage) foldedFragments() int { return min(maxFragments, s.window.Headers()) / 2 }

// timeTurn has the next turn come, for as long as any fragment waits for one.
func (s *Stage) timeTurn() {
	t := &s.turn
	if t.timed || t.page > 0 || s.tree.NextCrowded(t.after.Height) == 0 {
		return
	}
	t.timed = true
	s.loop.After(turnTime, func() { t.timed, t.page = false, s.tree.NextCrowded(t.after.Height) })
}

// beginTurn chooses the next fragments, once their page is in memory.
func (s *Stage) beginTurn() {
	t := &s.turn
	if t.page == 0 {
		return
	}
	first, last := s.tree.Page(t.page)
	if !s.tree.Need(last) {
		return
	}
	if len(t.tips) > 0 {
		s.tree.Refold(t.tips[len(t.tips)-1].Height)
	}
	if t.after.Height > last {
		t.after = chain.Ref{}
	}
	t.page, t.tips = 0, nil
	for _, n := range s.tree.Tips() {
		if first <= n.Height && n.Height <= last && !n.Attached() && n.Beats(s.tree.BestReady().Header) && compareRefs(n.Ref(), t.after) > 0 {
			t.tips = append(t.tips, n.Ref())
		}
	}
	slices.SortFunc(t.tips, compareRefs)
	t.after = chain.Ref{Height: last + 1}
	if most := s.foldedFragments(); len(t.tips) > most {
		t.tips, t.after = t.tips[:most], t.tips[most-1]
	}
}
