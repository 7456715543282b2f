package forkchoice

import "slices"

// Ancestor is the block at a height on n's chain, or nil if there is none in memory.
func (t *Tree[T]) Ancestor(n *Node[T], height uint64) *Node[T] {
	if height < n.Height && t.OnBest(n) {
		return t.BestAt(height)
	}
	if n = t.floor(n, height); n == nil || n.Height != height {
		return nil
	}
	return n
}

// floor is the highest block in memory on n's chain that is not above a height, or nil.
//
// It takes O(log² n) steps, as each node remembers its ancestor at jumpHeight once that has been
// asked for, until some chain is cut in two.
func (t *Tree[T]) floor(n *Node[T], height uint64) *Node[T] {
	if height < t.root.Height {
		return nil
	}
	for n != nil && n.Height > height {
		to := jumpHeight(n.Height)
		switch {
		case to < height || n.parent == nil || n.parent.Height <= to:
			n = n.parent
		case n.jump == nil || n.jump.gone || n.jump.Height != to || n.jumpCuts != t.cuts:
			n.jump, n.jumpCuts = t.floor(n.parent, to), t.cuts
			fallthrough
		default:
			n = n.jump
		}
	}
	return n
}

// jumpHeight clears the lowest bit that is set, as in a Fenwick tree.
func jumpHeight(height uint64) uint64 { return height & (height - 1) }

// Fork is the highest block that the chains of two attached blocks share, or
// nil if they meet below the root.
func (t *Tree[T]) Fork(a, b *Node[T]) *Node[T] {
	for a != b {
		switch {
		case a == nil || b == nil:
			return nil
		case a.Height != b.Height:
			a, b = t.floor(a, b.Height), t.floor(b, a.Height)
		case a.parent == b.parent:
			return a.parent
		default:
			to := jumpHeight(a.Height)
			if lowA, lowB := t.floor(a, to), t.floor(b, to); lowA != lowB {
				a, b = lowA, lowB
			} else {
				a, b = a.parent, b.parent
			}
		}
	}
	return a
}

// FirstUnready is the lowest block in memory on n's chain that is not ready, or n if that is. In a fragment it is the bottom.
func (t *Tree[T]) FirstUnready(n *Node[T]) *Node[T] {
	for n.parent != nil && !n.parent.ready {
		if low := t.floor(n, jumpHeight(n.Height)); low != nil && !low.ready {
			n = low
		} else {
			n = n.parent
		}
	}
	return n
}

// Path lists the blocks in memory after an ancestor, up to and including n.
func Path[T any](ancestor, n *Node[T]) (path []*Node[T]) {
	for ; n != ancestor; n = n.parent {
		path = append(path, n)
	}
	slices.Reverse(path)
	return path
}

// Stretch lists consecutive blocks after an ancestor on a tip's chain, up to a height, as far as they are in
// memory. It makes the next page due if that is folded.
func (t *Tree[T]) Stretch(ancestor, tip *Node[T], last uint64) []*Node[T] {
	path := Path(ancestor, t.floor(tip, t.NeedUpTo(ancestor.Height, last)))
	if i := slices.IndexFunc(path, (*Node[T]).Skips); i >= 0 {
		path = path[:i]
	}
	if len(path) == 0 { // even if it has been read: a header may have been lost
		t.makeDue(ancestor.Height + 1)
	}
	return path
}
