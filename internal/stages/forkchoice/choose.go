package forkchoice

// Heaviest is the best living header, attached or not.
func (t *Tree[T]) Heaviest() *Node[T] {
	t.choose()
	return t.top
}

// Best is the best living header that is attached.
func (t *Tree[T]) Best() *Node[T] {
	t.choose()
	return t.line[len(t.line)-1]
}

// BestReady is the best block whose chain could be validated now.
func (t *Tree[T]) BestReady() *Node[T] {
	if t.ready != nil {
		return t.ready
	}
	t.ready = t.root
	for _, n := range t.tips {
		for n.attached && !n.ready {
			n = n.parent
		}
		if n.ready && n.Beats(t.ready.Header) {
			t.ready = n
		}
	}
	return t.ready
}

// BestAt is the block at a height on Best's chain, or nil.
func (t *Tree[T]) BestAt(height uint64) *Node[T] {
	t.choose()
	return t.lineAt(height)
}

// OnBest reports whether a block is on Best's chain.
func (t *Tree[T]) OnBest(n *Node[T]) bool { return t.BestAt(n.Height) == n }

// Ancestor is the block at a height on n's chain, or nil.
func (t *Tree[T]) Ancestor(n *Node[T], height uint64) *Node[T] {
	if height > n.Height {
		return nil
	}
	for ; n != nil && n.Height > height; n = n.parent {
		if t.OnBest(n) {
			return t.lineAt(height)
		}
	}
	return n
}

// Fork is the highest block that the chains of two attached blocks share, or
// nil if they meet below the root.
func (t *Tree[T]) Fork(a, b *Node[T]) *Node[T] {
	height := min(a.Height, b.Height)
	a, b = t.Ancestor(a, height), t.Ancestor(b, height)
	for a != b {
		if a == nil || b == nil {
			return nil
		}
		a, b = a.parent, b.parent
	}
	return a
}

// Path lists the blocks after an ancestor, up to and including n.
func Path[T any](ancestor, n *Node[T]) []*Node[T] {
	path := make([]*Node[T], n.Height-ancestor.Height)
	for i := len(path) - 1; i >= 0; i-- {
		path[i], n = n, n.parent
	}
	return path
}

func (t *Tree[T]) lineAt(height uint64) *Node[T] {
	if i := height - t.root.Height; height >= t.root.Height && i < uint64(len(t.line)) {
		return t.line[i]
	}
	return nil
}

// choose finds the best tips again if any has changed. Weight rises along every
// living chain, so the best block is always a tip.
func (t *Tree[T]) choose() {
	if t.top != nil {
		return
	}
	best := t.root
	t.top = t.root
	for _, n := range t.tips {
		if n.Beats(t.top.Header) {
			t.top = n
		}
		if n.attached && n.Beats(best.Header) {
			best = n
		}
	}
	fork := best
	for t.lineAt(fork.Height) != fork {
		fork = fork.parent
	}
	t.line = append(t.line[:fork.Height-t.root.Height+1], Path(fork, best)...)
}
