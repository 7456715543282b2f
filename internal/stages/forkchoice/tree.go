// Package forkchoice decides which chain a node should be on. It is a tree of
// signed headers above a final root, with no I/O and no clock.
//
// Headers arrive in any order, so the tree also holds fragments that do not
// attach yet. Three facts flow from parent to child:
//
//   - attached: the block descends from the root;
//   - ready: it is attached, and it and every block between are whole, so that
//     the chain could be validated now;
//   - dead: it is invalid or excluded by finality, or descends from such a
//     block. This is never undone.
//
// Of the blocks that are not dead, the heavier wins, then the lower hash. Only a
// ready chain can take the head, so withholding the payload of a heavier one
// costs a node nothing but the asking.
//
// A tree that grows too large is folded: one link then stands for a stretch of headers that
// are on disk only. The three facts flow over such a link as over any other; see fold.go.
package forkchoice

import (
	"iter"
	"maps"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Node is a header in the tree, with its owner's notes.
type Node[T any] struct {
	*chain.Header
	parent         *Node[T] // the nearest ancestor that is in memory
	child, sibling *Node[T] // the list of nodes that have one parent
	rival          *Node[T] // the next at the same height
	jump           *Node[T] // see floor
	bytes          uint64
	foldedBytes    uint64 // the payload of the blocks between parent and this one
	Notes          T

	jumpCuts   uint32 // Tree.cuts when jump was set
	foldedLack bool   // one of the blocks between parent and this one is not whole

	whole, attached, ready, dead, tip, onBest, gone bool
}

// Previous is the node's nearest ancestor in memory, or nil. That is its parent unless Skips.
func (n *Node[T]) Previous() *Node[T] { return n.parent }

// Children yields the nodes whose Previous is n. The one yielded may be removed.
func (n *Node[T]) Children() iter.Seq[*Node[T]] {
	return func(yield func(*Node[T]) bool) {
		for c := n.child; c != nil; {
			next := c.sibling
			if !yield(c) {
				return
			}
			c = next
		}
	}
}

// Attached reports whether the block descends from the root.
func (n *Node[T]) Attached() bool { return n.attached }

// Ready reports whether the block is attached through whole blocks, and alive.
func (n *Node[T]) Ready() bool { return n.ready }

// Dead reports whether the block is ruled out, or has left the tree other than by folding.
func (n *Node[T]) Dead() bool { return n.dead }

// ChainBytes is the payload of an attached block's chain, from an arbitrary start.
func (n *Node[T]) ChainBytes() uint64 { return n.bytes }

// BytesSince is how many more payload bytes n's chain has than another's. Both
// are attached.
func (n *Node[T]) BytesSince(other *Node[T]) int64 { return int64(n.bytes - other.bytes) }

// Tree holds the headers above a final block.
type Tree[T any] struct {
	root    *Node[T]
	heights map[uint64]*Node[T]
	size    int
	version uint64
	cuts    uint32     // counts the calls of Detach
	tips    []*Node[T] // alive, with no living child
	bottoms []*Node[T] // alive, with no parent; not the root
	pages

	ready     *Node[T] // BestReady, or nil if it must be found again
	top, best *Node[T] // Heaviest and Best; top is nil if choose must run again
}

// New makes a tree of a final block alone, which is folded in pages of so many heights.
func New[T any](root *chain.Header, pageHeights uint64) *Tree[T] {
	t := &Tree[T]{heights: map[uint64]*Node[T]{}, pages: newPages(pageHeights)}
	t.Reroot(root)
	return t
}

// Root is the block that every attached one descends from.
func (t *Tree[T]) Root() *Node[T] { return t.root }

// Len counts the nodes in memory.
func (t *Tree[T]) Len() int { return t.size }

// Version changes whenever a header is added, ruled out or removed.
func (t *Tree[T]) Version() uint64 { return t.version }

// Tips are the living nodes with no living child. The slice is the tree's.
func (t *Tree[T]) Tips() []*Node[T] { return t.tips }

// Bottoms are the lowest nodes of the living fragments. The slice is the tree's.
func (t *Tree[T]) Bottoms() []*Node[T] { return t.bottoms }

// Get finds a block in memory, dead or alive, or returns nil.
func (t *Tree[T]) Get(block chain.Ref) *Node[T] {
	n := t.heights[block.Height]
	for n != nil && n.Hash() != block.Hash {
		n = n.rival
	}
	return n
}

// Has reports whether any block, dead or alive, is at a height, or may be folded there.
func (t *Tree[T]) Has(height uint64) bool { return t.heights[height] != nil || t.Folded(height) }

// At yields the blocks in memory at a height. The one yielded may be removed.
func (t *Tree[T]) At(height uint64) iter.Seq[*Node[T]] {
	return func(yield func(*Node[T]) bool) {
		for n := t.heights[height]; n != nil; {
			next := n.rival
			if !yield(n) {
				return
			}
			n = next
		}
	}
}

// Add inserts a signed header that is above the root and not in memory. A
// header that breaks a rule against its parent is dead, whichever came first.
func (t *Tree[T]) Add(h *chain.Header) *Node[T] {
	n := t.insert(h)
	t.changed(h.Height)
	t.Need(h.Height + 1) // a child may be on disk
	if parent := t.Get(h.ParentRef()); parent != nil {
		n.dead = h.CheckParent(parent.Header) != nil
		setParent(n, parent)
	} else {
		// Just above the root, a block whose parent is not in the tree is on a branch that has lost.
		n.dead = h.Height == t.root.Height+1 || h.CheckLimits() != nil
		if !n.dead {
			t.bottoms = append(t.bottoms, n)
		}
	}
	t.adopt(n)
	return n
}

func (t *Tree[T]) insert(h *chain.Header) *Node[T] {
	n := &Node[T]{Header: h, rival: t.heights[h.Height]}
	t.heights[h.Height] = n
	t.size++
	t.version++
	return n
}

// setParent moves n to the children of another node, which may be nil, with nothing folded between them.
func setParent[T any](n, parent *Node[T]) {
	if n.parent != nil {
		link := &n.parent.child
		for *link != n {
			link = &(*link).sibling
		}
		*link = n.sibling
	}
	n.parent, n.sibling, n.foldedBytes, n.foldedLack = parent, nil, 0, false
	if parent != nil {
		n.sibling, parent.child = parent.child, n
	}
}

// adopt links n to the children that were in memory before it.
func (t *Tree[T]) adopt(n *Node[T]) {
	t.inherit(n)
	for c := t.heights[n.Height+1]; c != nil; c = c.rival {
		if c.Parent != n.Hash() {
			continue
		}
		if c.parent != nil {
			t.splice(n, c)
		} else {
			t.bottoms = without(t.bottoms, c)
		}
		setParent(c, n)
		c.dead = c.dead || c.CheckParent(n.Header) != nil
		t.flow(c)
	}
}

// SetWhole says whether a block's payload is held.
func (t *Tree[T]) SetWhole(n *Node[T], whole bool) {
	if !n.dead && !n.gone && n != t.root && n.whole != whole {
		n.whole = whole
		t.changed(n.Height)
		t.Need(n.Height + 1) // the next block to fetch, or to apply
		t.flow(n)
	}
}

// Kill rules out a block above the root, and its descendants.
func (t *Tree[T]) Kill(n *Node[T]) {
	if !n.dead && !n.gone {
		t.changed(n.Height)
		t.kill(n)
	}
}

func (t *Tree[T]) kill(n *Node[T]) {
	if n.dead {
		return
	}
	t.version++
	n.dead = true
	if n.parent == nil {
		t.bottoms = without(t.bottoms, n)
	}
	t.flow(n)
}

// Exclude rules out every chain that passes a final block's height through another block,
// unless that height is folded. The final block need not be in the tree. The root is never ruled out.
func (t *Tree[T]) Exclude(final chain.Ref) {
	for n := range t.At(final.Height) {
		if n.Hash() != final.Hash && n != t.root {
			t.Kill(n)
		}
	}
	for n := range t.At(final.Height + 1) {
		if n.Parent != final.Hash && n != t.root {
			t.Kill(n)
		}
	}
}

// Detach makes a block the bottom of a fragment.
func (t *Tree[T]) Detach(n *Node[T]) {
	parent := n.parent
	setParent(n, nil)
	if !n.dead {
		t.bottoms = append(t.bottoms, n)
	}
	t.version++
	t.cuts++
	t.retip(parent)
	t.flow(n)
}

// Remove forgets a block above the root. Its children become fragments.
func (t *Tree[T]) Remove(n *Node[T]) {
	for c := range n.Children() {
		t.Detach(c)
	}
	t.kill(n)
	t.unlink(n)
	if first, last := t.Page(n.Height); n.Height == first && t.heights[first] == nil && t.heights[last] == nil { // all of history passes through in this way
		delete(t.usedAt, t.number(first))
	}
}

// unlink takes a node out of memory, once it has no child and is neither a tip nor a bottom.
func (t *Tree[T]) unlink(n *Node[T]) {
	if first := t.heights[n.Height]; first != n {
		for first.rival != n {
			first = first.rival
		}
		first.rival = n.rival
	} else if n.rival != nil {
		t.heights[n.Height] = n.rival
	} else {
		delete(t.heights, n.Height)
	}
	setParent(n, nil)
	n.rival, n.jump = nil, nil
	n.gone, n.ready, n.onBest = true, false, false
	t.size--
	t.version++
}

// Advance makes a ready block the root, and forgets all that is not above it.
func (t *Tree[T]) Advance(root *Node[T]) {
	t.Exclude(root.Ref())
	final := root
	for height := root.Height; height > t.root.Height; height-- {
		for n := range t.At(height) {
			if n != final {
				t.kill(n)
			}
		}
		if final.Height == height {
			for sibling := range final.parent.Children() { // its link may skip the new root's height
				if sibling != final {
					t.kill(sibling)
				}
			}
			final = final.parent
		}
	}
	t.choose()
	for height := t.root.Height; height <= root.Height; height++ {
		for n := range t.At(height) {
			if n == root {
				continue
			}
			for c := range n.Children() {
				setParent(c, nil)
			}
			n.dead = true
			t.unlink(n)
		}
	}
	t.forgetPages(t.root.Height, root.Height)
	t.root = root
}

// Reroot starts again from any final block, higher or lower. Blocks above both
// it and the old root stay. It takes time in proportion to the tree.
func (t *Tree[T]) Reroot(root *chain.Header) {
	limit := root.Height
	if t.root != nil {
		limit = max(limit, t.root.Height)
	}
	t.root = nil
	for _, height := range slices.Sorted(maps.Keys(t.heights)) {
		if height > limit {
			break
		}
		for n := range t.At(height) {
			t.Remove(n)
		}
	}
	t.forgetPages(0, limit)
	t.root = t.insert(root)
	t.root.whole, t.root.onBest = true, true
	t.ready, t.top = nil, nil
	t.adopt(t.root)
	t.Need(limit + 1) // where links may have been cut
	t.Exclude(root.Ref())
}

// flow brings n up to date with its parent, and then its descendants with it.
func (t *Tree[T]) flow(n *Node[T]) {
	for stack := append(make([]*Node[T], 0, 4), n); len(stack) > 0; {
		n, stack = stack[len(stack)-1], stack[:len(stack)-1]
		t.inherit(n)
		for c := n.child; c != nil; c = c.sibling {
			if (n.dead && !c.dead) || c.attached != n.attached || c.ready != c.followsReady() {
				stack = append(stack, c)
			}
		}
	}
}

func (n *Node[T]) followsReady() bool { return n.parent.ready && n.whole && !n.foldedLack && !n.dead }

// inherit gives n its parent's facts, and drops the cached choices that this may change.
func (t *Tree[T]) inherit(n *Node[T]) {
	attached, ready := n == t.root, n == t.root
	if p := n.parent; p != nil {
		n.dead = n.dead || p.dead
		attached, ready = p.attached, n.followsReady()
		n.bytes = p.bytes + n.foldedBytes + uint64(n.PayloadBytes())
		t.retip(p)
	}
	if attached != n.attached {
		t.top = nil
	}
	n.attached, n.ready, n.onBest = attached, ready, n.onBest && attached
	t.retip(n)
	switch {
	case t.ready == n && !ready:
		t.ready = nil
	case t.ready != nil && ready && n.Beats(t.ready.Header):
		t.ready = n
	}
}

// retip adds n to the tips or removes it, by whether it is alive and has no living child.
func (t *Tree[T]) retip(n *Node[T]) {
	tip := !n.dead && !n.gone
	for c := n.child; c != nil && tip; c = c.sibling {
		tip = c.dead
	}
	if tip == n.tip {
		return
	}
	n.tip, t.top = tip, nil
	if tip {
		t.tips = append(t.tips, n)
	} else {
		t.tips = without(t.tips, n)
	}
}

// without searches from the end, where a growing chain keeps its last node.
func without[T any](nodes []*Node[T], n *Node[T]) []*Node[T] {
	for i := len(nodes) - 1; i >= 0; i-- {
		if nodes[i] == n {
			return slices.Delete(nodes, i, i+1)
		}
	}
	return nodes
}
