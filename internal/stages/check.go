package stages

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/state"
)

const (
	// maxWarm bounds the blocks that are kept in memory to be applied next, so
	// that the tip never waits for a write and a read.
	maxWarm = 2 * (tipBlocks + 1)
	// checkBytes is about a millisecond of checking: enough to be worth a job.
	checkBytes = 1 << 20
	// usualWriteBytes is for the cost of a block whose body has not been seen.
	usualWriteBytes = 128
)

// loose is a block whose payload is in memory.
type loose struct {
	node  *node
	block *chain.Block
}

// prepare takes a block that has just arrived whole. One that is due soon stays
// in memory. Any other is checked now, in parallel, so that replay need read
// back only its diff.
func (s *Stages) prepare(n *node, b *chain.Block) {
	a := &s.applier
	if n.Height <= s.at.Height+tipBlocks+1 {
		if len(a.warm) == maxWarm {
			a.warm = slices.Delete(a.warm, 0, 1)
		}
		a.warm = append(a.warm, loose{n, b})
	} else if !n.Notes.checked && !n.Notes.checking {
		n.Notes.checking = true
		a.unchecked = append(a.unchecked, loose{n, b})
	}
}

func (s *Stages) warm(n *node) *chain.Block {
	for _, l := range s.applier.warm {
		if l.node == n {
			return l.block
		}
	}
	return nil
}

// startChecks hands the blocks that wait to be checked to the cores.
func (s *Stages) startChecks() {
	const blockBytes = 512 // what a block costs beyond its payload
	for rest := s.applier.unchecked; len(rest) > 0; {
		count, bytes := 0, 0
		for ; count < len(rest) && bytes < checkBytes; count++ {
			bytes += blockBytes + rest[count].node.PayloadBytes()
		}
		s.startCheck(slices.Clone(rest[:count]), bytes)
		rest = rest[count:]
	}
	s.applier.unchecked = nil
}

func (s *Stages) startCheck(blocks []loose, bytes int) {
	s.applier.checkingBytes += bytes
	errs := make([]error, len(blocks))
	s.do(machine.Compute, machine.Cost{}, func() {
		for i, l := range blocks {
			errs[i] = check(l.block, s.config.Rule)
		}
	}, func() {
		s.applier.checkingBytes -= bytes
		for i, l := range blocks {
			if l.node.Notes.checking, l.node.Notes.checked = false, errs[i] == nil; errs[i] != nil {
				s.reject(l.node, errs[i])
			}
		}
	})
}

// check applies every rule that needs no state to a block whose bytes are the
// signed ones.
func check(b *chain.Block, rule chain.Rule) error {
	if err := b.Check(); err != nil || rule == nil {
		return err
	}
	if err := rule.Check(b); err != nil {
		return fmt.Errorf("%w: %v", chain.ErrInvalid, err)
	}
	return nil
}

// invalidBlock is a signed block that has failed check.
type invalidBlock struct {
	block chain.Ref
	error
}

// source prepares a path for the state. The blocks that it yields are checked,
// and read from disk only as they are needed.
func (s *Stages) source(path []*node) (state.Blocks, machine.Cost) {
	type item struct {
		header  *chain.Header
		warm    *chain.Block
		checked bool
	}
	items := make([]item, len(path))
	var cost machine.Cost
	for i, n := range path {
		items[i] = item{n.Header, s.warm(n), n.Notes.checked}
		cost.StateWrites += s.speculator.writesLeft(n.Header, cmp.Or(int(n.Notes.writes), int(n.DiffLen)/usualWriteBytes))
		if items[i].warm == nil {
			cost.ReadBytes += int(n.DiffLen)
		}
	}
	return state.ReadInOrder(len(items), s.config.Readers, func(i int) (state.Block, error) {
		diff, err := s.checkedDiff(items[i].header, items[i].warm, items[i].checked)
		return state.BlockOf(items[i].header, diff), err
	}), cost
}

// checkedDiff runs in a job.
func (s *Stages) checkedDiff(h *chain.Header, b *chain.Block, checked bool) (_ *chain.Diff, err error) {
	if b == nil {
		parts := blockstore.Payload
		if checked {
			parts = blockstore.Diff
		}
		if b, err = readBlock(s.store, h, parts); err != nil {
			return nil, err
		}
	}
	if !checked {
		if err := check(b, s.config.Rule); err != nil {
			return nil, &invalidBlock{h.Ref(), err}
		}
	}
	return b.Diff, nil
}
