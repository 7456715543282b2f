package forkchoice

// Heaviest is the best living header, attached or not.
func (t *Tree[T]) Heaviest() *Node[T] {
	t.choose()
	return t.top
}

// Best is the best living header that is attached.
func (t *Tree[T]) Best() *Node[T] {
	t.choose()
	return t.best
}

// BestReady is the best block whose chain could be validated now.
func (t *Tree[T]) BestReady() *Node[T] {
	if t.ready != nil {
		return t.ready
	}
	t.ready = t.root
	for _, n := range t.tips {
		if n.attached && !n.ready {
			n = t.FirstUnready(n).parent
		}
		if n.ready && n.Beats(t.ready.Header) {
			t.ready = n
		}
	}
	return t.ready
}

// BestAt is the block at a height on Best's chain, or nil if there is none in memory.
func (t *Tree[T]) BestAt(height uint64) *Node[T] {
	t.choose()
	n := t.heights[height]
	for n != nil && !n.onBest {
		n = n.rival
	}
	return n
}

// BestAfter is the next block in memory on Best's chain, or nil.
func (t *Tree[T]) BestAfter(n *Node[T]) *Node[T] {
	t.choose()
	return n.nextOnBest()
}

func (n *Node[T]) nextOnBest() *Node[T] {
	c := n.child
	for c != nil && !c.onBest {
		c = c.sibling
	}
	return c
}

// OnBest reports whether a block is on Best's chain.
func (t *Tree[T]) OnBest(n *Node[T]) bool {
	t.choose()
	return n.onBest
}

// choose finds the best tips again if any has changed. Weight rises along every
// living chain, so the best block is always a tip.
func (t *Tree[T]) choose() {
	if t.top != nil {
		return
	}
	t.top, t.best = t.root, t.root
	for _, n := range t.tips {
		if n.Beats(t.top.Header) {
			t.top = n
		}
		if n.attached && n.Beats(t.best.Header) {
			t.best = n
		}
	}
	fork := t.best
	for !fork.onBest {
		fork = fork.parent
	}
	for n := fork.nextOnBest(); n != nil; n = n.nextOnBest() {
		n.onBest = false
	}
	for n := t.best; n != fork; n = n.parent {
		n.onBest = true
	}
}
