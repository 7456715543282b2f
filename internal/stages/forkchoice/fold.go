package forkchoice

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Heights are cut into pages. Folding a page leaves in memory only the blocks that fork choice
// depends on: those at its last height, those at which a chain begins, forks, dies or stops being
// whole, and the tips that could win. That is usually one header for each chain.
//
// Whoever wants the others calls Need, and tries again after the next event. The tree's owner
// then reads the page from disk, and gives its headers to Add within Unfold.
//
// Invariants:
//   - no link skips the last height of a page, unless that is joined to the next (join.go);
//   - whatever is added or changed in a folded page makes that page due.

// pages says which heights are folded. Page p is the heights above p*heights, up to (p+1)*heights.
type pages struct {
	pageHeights uint64
	folded      map[uint64]struct{}
	crowded     map[uint64]struct{} // the folded pages from which a tip that could win was dropped
	joined      map[uint64]struct{} // the lower pages of the joins
	passing     map[uint64]struct{} // the pages that are due only for the sake of a lower one
	due         []uint64            // to be read, in this order
	usedAt      map[uint64]uint64   // the round of the last use, for each page that has changed since it was folded
	round       uint64              // see EndRound
	pinned      [2]uint64           // see Pin
	dropped     *chain.Header       // the best living block that was dropped for losing; may be nil
}

func newPages(heights uint64) pages {
	return pages{
		pageHeights: heights, usedAt: map[uint64]uint64{},
		folded: map[uint64]struct{}{}, crowded: map[uint64]struct{}{}, joined: map[uint64]struct{}{}, passing: map[uint64]struct{}{},
	}
}

func (p *pages) number(height uint64) uint64 { return (height - 1) / p.pageHeights }

// Page is the lowest and highest heights of the page that has a height.
func (p *pages) Page(height uint64) (first, last uint64) {
	below := p.number(height) * p.pageHeights
	return below + 1, below + min(p.pageHeights, math.MaxUint64-below)
}

// Skips reports whether there are blocks between the node and Previous, which are on disk only.
func (n *Node[T]) Skips() bool { return n.parent != nil && n.parent.Height+1 < n.Height }

// SkipsOnlyWhole reports whether all such blocks, if there are any, are whole.
func (n *Node[T]) SkipsOnlyWhole() bool { return !n.foldedLack }

// Folded reports whether there may be blocks at a height that are not in memory.
func (t *Tree[T]) Folded(height uint64) bool {
	if len(t.folded) == 0 || height <= t.root.Height {
		return false
	}
	_, folded := t.folded[t.number(height)]
	return folded
}

// HasFolds reports whether any height is folded.
func (t *Tree[T]) HasFolds() bool { return len(t.folded) > 0 }

// Need reports whether all the blocks at a height are in memory. If so they stay there until
// after the next event, and if not, their page is due.
func (t *Tree[T]) Need(height uint64) bool {
	if height <= t.root.Height {
		return true
	}
	if round, ok := t.usedAt[t.number(height)]; ok && round != t.round {
		t.usedAt[t.number(height)] = t.round
	}
	folded := t.Folded(height)
	if folded {
		t.makeDue(height)
	}
	return !folded
}

// NeedUpTo is Need for the heights above one and up to another. It returns how far they are all in memory.
func (t *Tree[T]) NeedUpTo(above, last uint64) uint64 {
	for above < last && t.Need(above+1) {
		_, above = t.Page(above + 1)
	}
	return min(above, last)
}

// Pin keeps the pages of some heights from being Idle, in place of those that were pinned before.
func (t *Tree[T]) Pin(first, last uint64) { t.pinned = [2]uint64{first, last} }

func (p *pages) makeDue(height uint64) {
	delete(p.passing, p.number(height))
	if !slices.Contains(p.due, p.number(height)) {
		p.due = append(p.due, p.number(height))
	}
}

func (t *Tree[T]) changed(height uint64) {
	t.usedAt[t.number(height)] = t.round
	if t.Folded(height) {
		t.makeDue(height)
	}
}

// Due is a height of the page that should be read next, or zero if there is none.
func (t *Tree[T]) Due() uint64 {
	if len(t.due) == 0 {
		return 0
	}
	t.putJoinedFirst()
	return t.due[0]*t.pageHeights + 1
}

// Unfolding reports whether a page is due, so that the tree may not show what is missing, or which chain is best.
func (t *Tree[T]) Unfolding() bool { return len(t.due) > 0 }

// unfolded notes that all the saved headers of a page have been added.
func (t *Tree[T]) unfolded(page uint64) {
	delete(t.folded, page)
	delete(t.crowded, page)
	t.due = slices.DeleteFunc(t.due, func(p uint64) bool { return p == page })
	t.usedAt[page] = t.round
	t.version++
}

// Reconsider makes every folded page due if a block that was dropped for losing would now win.
// That takes the death of the chain that beat it.
func (t *Tree[T]) Reconsider() {
	if t.dropped != nil && !t.Unfolding() && t.dropped.Beats(t.BestReady().Header) {
		t.dropped, t.due = nil, slices.Sorted(maps.Keys(t.folded))
	}
}

// NextCrowded is the first height of a page that has, on disk only, a fragment that could win, or zero if
// none has. It is the lowest such from a height on, or else the lowest of all.
func (t *Tree[T]) NextCrowded(from uint64) uint64 {
	if len(t.crowded) == 0 {
		return 0
	}
	pages := slices.Sorted(maps.Keys(t.crowded))
	i, _ := slices.BinarySearch(pages, t.number(from))
	return pages[i%len(pages)]*t.pageHeights + 1
}

// Refold lets the page that has a height become Idle again, as Folding.Keep now spares less of it.
func (t *Tree[T]) Refold(height uint64) {
	if height > t.root.Height {
		t.usedAt[t.number(height)] = t.round
	}
}

// Idle lists a height of each page that is worth folding, least recently used first.
// It leaves out those that have been used in this round.
func (t *Tree[T]) Idle() (heights []uint64) {
	for page, round := range t.usedAt {
		first, last := t.Page(page*t.pageHeights + 1)
		pinned := first <= t.pinned[1] && t.pinned[0] <= last
		if round < t.round && !pinned && !slices.Contains(t.due, page) {
			heights = append(heights, first)
		}
	}
	slices.SortFunc(heights, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(t.usedAt[t.number(a)], t.usedAt[t.number(b)]), cmp.Compare(a, b))
	})
	return heights
}

// EndRound lets the pages that have been used so far become Idle.
func (t *Tree[T]) EndRound() { t.round++ }

// Folding says which blocks a fold spares.
type Folding[T any] struct {
	// Keep names the blocks that stay in any case.
	Keep func(*Node[T]) bool
	// A branch that ends in the page is dropped if Best beats it. So is one that does not attach, if more than
	// MaxFragments such could win, and it is not the heaviest. NextCrowded then names the page.
	Best         *chain.Header
	MaxFragments int
}

// Fold folds the page that has a height. Its blocks must be on disk as they are in memory.
func (t *Tree[T]) Fold(height uint64, f Folding[T]) {
	first, last := t.Page(height)
	before, heaviest, crowded := t.size, t.Heaviest(), t.winningFragments(f.Best) > f.MaxFragments
	for height := last; height >= max(first, t.root.Height+1); height-- {
		for n := range t.At(height) {
			switch {
			case f.Keep(n):
			case height == last && (n.child != nil || n.dead || !n.Beats(f.Best)):
			case n.child != nil:
				t.hide(n)
			case n.Skips() && n.parent.Height+1 < first: // its link stands for blocks of other pages too
			case f.Best.Beats(n.Header):
				if !n.dead && (t.dropped == nil || n.Beats(t.dropped)) {
					t.dropped = n.Header
				}
				t.drop(n)
			case crowded && !n.attached && n != heaviest && len(t.bottoms) > f.MaxFragments:
				if !n.dead {
					t.crowded[t.number(height)] = struct{}{}
				}
				t.drop(n)
			}
		}
	}
	delete(t.usedAt, t.number(height))
	if t.size < before {
		t.folded[t.number(height)] = struct{}{}
	}
}

// winningFragments counts the tips that do not attach, and beat a header.
func (t *Tree[T]) winningFragments(best *chain.Header) (count int) {
	for _, n := range t.tips {
		if !n.attached && n.Beats(best) {
			count++
		}
	}
	return count
}

// hide has a link skip a block, if that has one child, and is like both that and its parent.
func (t *Tree[T]) hide(n *Node[T]) {
	p, c := n.parent, n.child
	if p == nil || c.sibling != nil || p.dead != c.dead || p.whole != n.whole || c.whole != n.whole || c.ready != n.ready {
		return
	}
	bytes, lack := n.foldedBytes+uint64(n.PayloadBytes())+c.foldedBytes, n.foldedLack || !n.whole || c.foldedLack
	setParent(c, p)
	c.foldedBytes, c.foldedLack, c.jump = bytes, lack, nil
	t.unlink(n)
}

func (t *Tree[T]) drop(n *Node[T]) {
	parent := n.parent
	t.unlink(n)
	t.retip(n)
	if parent != nil {
		t.retip(parent)
	} else {
		t.bottoms = without(t.bottoms, n)
	}
	if t.ready == n {
		t.ready = nil
	}
}

// splice gives the link that skips n to n, or to the lowest of its ancestors that have come back before it.
func (t *Tree[T]) splice(n, child *Node[T]) {
	below, bytes := child.parent, child.foldedBytes
	var skipped []*Node[T]
	for ; n != nil && n.Height > below.Height; n = n.parent {
		skipped = append(skipped, n)
		bytes -= n.foldedBytes + uint64(n.PayloadBytes())
	}
	if lowest := skipped[len(skipped)-1]; lowest.parent == nil {
		t.bottoms = without(t.bottoms, lowest)
		setParent(lowest, below)
		lowest.foldedBytes, lowest.foldedLack = bytes, child.foldedLack
	}
	whole := !child.foldedLack
	setParent(child, nil)
	for _, n := range slices.Backward(skipped) {
		n.whole = n.whole || whole
		t.flow(n)
		n.onBest = n.onBest || child.onBest
	}
}

// forgetPages is for a root that moves up from one height to another.
func (p *pages) forgetPages(from, to uint64) {
	if lowest := p.number(to + 1); lowest > p.number(from+1) {
		for _, set := range []map[uint64]struct{}{p.folded, p.crowded, p.joined, p.passing} {
			maps.DeleteFunc(set, func(page uint64, _ struct{}) bool { return page < lowest })
		}
		maps.DeleteFunc(p.usedAt, func(page, _ uint64) bool { return page < lowest })
		p.due = slices.DeleteFunc(p.due, func(page uint64) bool { return page < lowest })
	}
}
