package stage

import (
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// cursor is the progress of the headers, bodies or diffs stage: the highest block of
// the best chain up to which that part is saved throughout.
type cursor struct {
	part blockstore.Parts
	at   *Node // nil is the root
}

// unwind takes the cursor back to the best chain. The branch that it leaves stays
// saved, so nothing is fetched again if the reorg flips back.
func (c *cursor) unwind(tree *Tree) {
	for c.at != nil && !tree.OnBest(c.at) {
		c.at = c.at.Previous()
	}
	if c.at == nil {
		c.at = tree.Root()
	}
}

// advance brings the cursor up to date, and returns its block.
func (c *cursor) advance(tree *Tree) *Node {
	c.unwind(tree)
	for {
		next := tree.BestAfter(c.at)
		if next == nil || !next.Notes.Saved().Has(c.part) || (c.part != blockstore.Header && !next.SkipsOnlyWhole()) {
			return c.at
		}
		c.at = next
	}
}

// Headers is the block of the best chain up to which all headers are saved.
func (s *Saver) Headers() *Node { return s.headers.advance(s.tree) }

// Bodies is the same for bodies.
func (s *Saver) Bodies() *Node { return s.bodies.advance(s.tree) }

// Diffs is the same for diffs.
func (s *Saver) Diffs() *Node { return s.diffs.advance(s.tree) }

// Whole is the same for whole blocks.
func (s *Saver) Whole() *Node {
	bodies, diffs := s.Bodies(), s.Diffs()
	if bodies.Height < diffs.Height {
		return bodies
	}
	return diffs
}

// WholeHeight is the height of Whole.
func (s *Saver) WholeHeight() uint64 { return s.Whole().Height }

// WholeInMemory is WholeHeight, or less if a header up to there is folded.
func (s *Saver) WholeInMemory() uint64 {
	height, whole := s.tree.Root().Height, s.WholeHeight()
	for height < whole && !s.tree.Folded(height+1) {
		_, height = s.tree.Page(height + 1)
	}
	return min(height, whole)
}

// Lose notes that a block's body or diff is no longer on disk, and reports whether it
// had been saved. Even an applied block is needed again after a reorg or a rebuild.
func (s *Saver) Lose(n *Node, parts blockstore.Parts) bool {
	s.bodies.at, s.diffs.at = nil, nil
	return n.Notes.Lose(parts)
}

// DetachedHeight is how far saved headers go on above the final ones, while those are
// on disk only and so leave the rest unattached in the tree. Otherwise it is zero.
func (s *Saver) DetachedHeight() uint64 { return s.detachedHeight }

// FindDetachedHeaders finds DetachedHeight again. Every commit does so.
func (s *Saver) FindDetachedHeaders() {
	final := s.FinalRun()
	s.detachedHeight = 0
	if s.tree.Best().Height > final.Last {
		return
	}
	var best *Node
	for _, tip := range s.tree.Tips() {
		n, top := tip, tip.Height
		for ; n != nil && n.Height > final.Last+1; n = n.Previous() {
			if !n.Notes.Saved().Has(blockstore.Header) {
				top = n.Height - 1
			}
		}
		followsFinal := n != nil && n.Parent == final.Hash && n.Notes.Saved().Has(blockstore.Header)
		if followsFinal && (best == nil || tip.Beats(best.Header)) {
			best, s.detachedHeight = tip, top
		}
	}
}
