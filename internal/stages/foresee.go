package stages

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
)

const (
	// maxPasses bounds the work on one block before it is whole. Each pass goes
	// through the top of the tree again.
	maxPasses = 4
	// passWrites is what that costs, in writes, as measured on full blocks.
	passWrites = 250
)

// foresight is the work on the next block while the rest of it is on the way. No
// reader sees that work and nothing is saved, until the whole block has come and
// passed the same checks as any other.
type foresight struct {
	node    *node
	waiting []chain.Excerpt
	bytes   int // of all excerpts taken
	applied int // of those, the bytes that the state has been given
	passes  int
}

// Foresee takes excerpts of the diff of a block that is expected to be whole
// soon. They must not change afterwards, nor overlap earlier ones. It is only a
// hint: the block must still be offered, and false excerpts cost only time.
func (s *Stages) Foresee(h *chain.Header, excerpts []chain.Excerpt) {
	f, n := &s.foresight, s.tree.Get(h.Ref())
	if s.stopped() || n == nil || !s.expects(n) {
		return
	}
	if f.node != n {
		if f.node != nil && f.node.Height < n.Height && s.expects(f.node) {
			return
		}
		*f = foresight{node: n}
	}
	for _, e := range excerpts {
		if size := len(e.Bytes); size > 0 && f.bytes+size <= min(int(n.DiffLen), chain.MaxPayloadBytes) && f.passes < maxPasses {
			f.waiting, f.bytes = append(f.waiting, e), f.bytes+size
		}
	}
	s.react()
}

// expects reports whether a block is near the state's, and yet to come.
func (s *Stages) expects(n *node) bool {
	return n.Height > s.at.Height && n.Height <= s.at.Height+tipBlocks && !n.Dead() && !n.Notes.held.Has(blockstore.Payload)
}

// applyForeseen starts on the excerpts that wait, and reports whether it did.
func (s *Stages) applyForeseen() bool {
	f := &s.foresight
	if f.node != nil && !s.expects(f.node) {
		*f = foresight{}
	}
	if len(f.waiting) == 0 || f.node.Previous() != s.at {
		return false
	}
	block, excerpts := f.node.Ref(), f.waiting
	cost := machine.Cost{StateWrites: (f.bytes-f.applied)/usualWriteBytes + passWrites}
	f.waiting, f.applied, f.passes = nil, f.bytes, f.passes+1
	s.applier.busy = true
	s.do(machine.Apply, cost, func() { s.state.Foresee(block, excerpts) }, func() { s.applier.busy = false })
	return true
}

// unforeseen is about how many of a block's writes are left to apply.
func (f *foresight) unforeseen(n *node, writes int) int {
	if f.node != n || f.applied == 0 {
		return writes
	}
	return writes*(int(n.DiffLen)-f.applied)/int(n.DiffLen) + passWrites
}
