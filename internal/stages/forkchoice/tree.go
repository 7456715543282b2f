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
// The root may also be provisional: a block that is not final, and is the root only to keep
// the tree small. A branch that leaves its chain further down is then a fragment, and not dead.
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
	parent *Node[T]
	rival  *Node[T] // the next at the same height
	bytes  uint64
	Notes  T

	whole, attached, ready, dead, tip bool
}

// Previous is the node's parent, or nil if that is not in the tree.
func (n *Node[T]) Previous() *Node[T] { return n.parent }

// Attached reports whether the block descends from the root.
func (n *Node[T]) Attached() bool { return n.attached }

// Ready reports whether the block is attached through whole blocks, and alive.
func (n *Node[T]) Ready() bool { return n.ready }

// Dead reports whether the block is ruled out, or has left the tree.
func (n *Node[T]) Dead() bool { return n.dead }

// ChainBytes is the payload of an attached block's chain, from an arbitrary start.
func (n *Node[T]) ChainBytes() uint64 { return n.bytes }

// BytesSince is how many more payload bytes n's chain has than another's. Both
// are attached.
func (n *Node[T]) BytesSince(other *Node[T]) int64 { return int64(n.bytes - other.bytes) }

// Tree holds the headers above a final block.
type Tree[T any] struct {
	root        *Node[T]
	provisional bool // the root is not final
	heights     map[uint64]*Node[T]
	size        int
	version     uint64
	tips        []*Node[T] // alive, with no living child
	bottoms     []*Node[T] // alive, with no parent; not the root

	line  []*Node[T] // from the root to Best, as of the last call to choose
	ready *Node[T]   // BestReady, or nil if it must be found again
	top   *Node[T]   // Heaviest, or nil if choose must run again
}

// New makes a tree of a final block alone.
func New[T any](root *chain.Header) *Tree[T] {
	t := &Tree[T]{heights: map[uint64]*Node[T]{}}
	t.Reroot(root)
	return t
}

// Root is the block that every attached one descends from.
func (t *Tree[T]) Root() *Node[T] { return t.root }

// Len counts the nodes.
func (t *Tree[T]) Len() int { return t.size }

// Version changes whenever a header is added, ruled out or removed.
func (t *Tree[T]) Version() uint64 { return t.version }

// Tips are the living nodes with no living child. The slice is the tree's.
func (t *Tree[T]) Tips() []*Node[T] { return t.tips }

// Bottoms are the lowest nodes of the living fragments. The slice is the tree's.
func (t *Tree[T]) Bottoms() []*Node[T] { return t.bottoms }

// Get finds a block, dead or alive, or returns nil.
func (t *Tree[T]) Get(block chain.Ref) *Node[T] {
	n := t.heights[block.Height]
	for n != nil && n.Hash() != block.Hash {
		n = n.rival
	}
	return n
}

// Has reports whether any block, dead or alive, is at a height.
func (t *Tree[T]) Has(height uint64) bool { return t.heights[height] != nil }

// At yields the blocks at a height. The one yielded may be removed.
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

// Add inserts a signed header that is above the root and not in the tree. A
// header that breaks a rule against its parent is dead, whichever came first.
func (t *Tree[T]) Add(h *chain.Header) *Node[T] {
	n := t.insert(h)
	n.parent = t.Get(chain.Ref{Height: h.Height - 1, Hash: h.Parent})
	if n.parent != nil {
		n.dead = h.CheckParent(n.parent.Header) != nil
	} else {
		// Just above a final root, a block whose parent is not in the tree is on a branch that has lost.
		n.dead = (h.Height == t.root.Height+1 && !t.provisional) || h.CheckLimits() != nil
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

// adopt links n to the children that arrived before it.
func (t *Tree[T]) adopt(n *Node[T]) {
	for c := t.heights[n.Height+1]; c != nil; c = c.rival {
		if c.parent == nil && c.Parent == n.Hash() {
			c.parent = n
			c.dead = c.dead || c.CheckParent(n.Header) != nil
			t.bottoms = without(t.bottoms, c)
			t.flow(c)
		}
	}
	t.flow(n)
}

// SetWhole says whether a block's payload is held.
func (t *Tree[T]) SetWhole(n *Node[T], whole bool) {
	if !n.dead && n != t.root && n.whole != whole {
		n.whole = whole
		t.flow(n)
	}
}

// Kill rules out a block above the root, and its descendants.
func (t *Tree[T]) Kill(n *Node[T]) {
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

// Exclude rules out every chain that passes a final block's height through
// another block. The final block need not be in the tree. The root is never ruled out.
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

// Remove forgets a block above the root. Its children become fragments.
func (t *Tree[T]) Remove(n *Node[T]) {
	for c := range t.At(n.Height + 1) {
		if c.parent == n {
			c.parent = nil
			if !c.dead {
				t.bottoms = append(t.bottoms, c)
			}
			t.flow(c)
		}
	}
	t.Kill(n)
	t.unlink(n)
}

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
	n.parent, n.rival = nil, nil
	n.dead, n.ready = true, false
	t.size--
	t.version++
}

// Advance makes a ready block the root, and forgets all that is not above it.
func (t *Tree[T]) Advance(root *Node[T]) {
	t.Exclude(root.Ref())
	for n := root.parent; n != nil; n = n.parent {
		for rival := range t.At(n.Height) {
			if rival != n {
				t.Kill(rival)
			}
		}
	}
	t.cutBelow(root)
	t.provisional = false
}

// Slide is Advance for a block that is not final. What is left of its rivals' branches becomes fragments.
func (t *Tree[T]) Slide(root *Node[T]) {
	for _, n := range Path(t.root, root) {
		for rival := range t.At(n.Height) {
			if rival != n {
				t.Remove(rival)
			}
		}
	}
	t.cutBelow(root)
	t.provisional = true
}

// cutBelow moves the root up the best chain.
func (t *Tree[T]) cutBelow(root *Node[T]) {
	t.choose()
	t.line = t.line[root.Height-t.root.Height:]
	for height := t.root.Height; height <= root.Height; height++ {
		for n := range t.At(height) {
			if n != root {
				t.unlink(n)
			}
		}
	}
	for c := range t.At(root.Height + 1) {
		if c.parent != root {
			c.parent = nil
		}
	}
	t.root, root.parent = root, nil
}

// Reroot starts again from any final block, higher or lower. Blocks above both
// it and the old root stay. It takes time in proportion to the tree.
func (t *Tree[T]) Reroot(root *chain.Header) {
	t.RerootProvisionally(root)
	t.Advance(t.root)
}

// RerootProvisionally is Reroot for a block that is not final.
func (t *Tree[T]) RerootProvisionally(root *chain.Header) {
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
	t.root = t.insert(root)
	t.root.whole = true
	t.line, t.ready, t.top = []*Node[T]{t.root}, nil, nil
	t.provisional = true
	t.adopt(t.root)
}

// flow brings n up to date with its parent, and then its descendants with it.
func (t *Tree[T]) flow(n *Node[T]) {
	for stack := append(make([]*Node[T], 0, 4), n); len(stack) > 0; {
		n, stack = stack[len(stack)-1], stack[:len(stack)-1]
		t.inherit(n)
		for c := t.heights[n.Height+1]; c != nil; c = c.rival {
			if c.parent == n && c.lagsParent() {
				stack = append(stack, c)
			}
		}
	}
}

// lagsParent reports whether inherit would change any of the three facts.
func (n *Node[T]) lagsParent() bool {
	p := n.parent
	ready := p.ready && n.whole && !n.dead
	return (p.dead && !n.dead) || n.attached != p.attached || n.ready != ready
}

// inherit gives n its parent's facts, and drops the cached choices that this may change.
func (t *Tree[T]) inherit(n *Node[T]) {
	attached, ready := n == t.root, n == t.root
	if p := n.parent; p != nil {
		n.dead = n.dead || p.dead
		attached, ready = p.attached, p.ready && n.whole && !n.dead
		n.bytes = p.bytes + uint64(n.PayloadBytes())
		t.retip(p)
	}
	if attached != n.attached {
		t.top = nil
	}
	n.attached, n.ready = attached, ready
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
	tip := !n.dead
	for c := t.heights[n.Height+1]; c != nil && tip; c = c.rival {
		tip = c.parent != n || c.dead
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
