package payloads

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

const (
	// maxCached bounds the blocks that are kept in memory to be applied next, so
	// that the tip never waits for a write and a read.
	maxCached = 2 * (stage.TipBlocks + 1)
	// checkBytes is about a millisecond of checking: enough to be worth a job.
	checkBytes = 1 << 20
)

// wholeBlock is a block whose payload is in memory.
type wholeBlock struct {
	node  *stage.Node
	block *chain.Block
}

// cacheOrCheck takes a block that has just arrived whole. One that is due soon stays
// in memory. Any other is checked now, in parallel, so that replay need read
// back only its diff.
func (s *Stage) cacheOrCheck(n *stage.Node, b *chain.Block) {
	if n.Height <= s.head.Applied().Height+stage.TipBlocks+1 {
		if len(s.cached) == maxCached {
			s.cached = slices.Delete(s.cached, 0, 1)
		}
		s.cached = append(s.cached, wholeBlock{n, b})
	} else if !n.Notes.Checked() && !n.Notes.Checking() {
		n.Notes.BeginCheck()
		s.unchecked = append(s.unchecked, wholeBlock{n, b})
	}
}

// Cached returns a block if it is in memory, saved or not, and otherwise nil.
func (s *Stage) Cached(n *stage.Node) *chain.Block {
	for _, c := range s.cached {
		if c.node == n {
			return c.block
		}
	}
	return nil
}

// TrimCache drops the blocks up to the head that can be read from disk, or are dead.
func (s *Stage) TrimCache() {
	s.cached = slices.DeleteFunc(s.cached, func(c wholeBlock) bool {
		return c.node.Height <= s.head.Height() && (c.node.Dead() || c.node.Notes.Saved().Has(blockstore.Whole))
	})
}

// StartChecks hands the blocks that wait to be checked to the cores.
func (s *Stage) StartChecks() {
	const blockBytes = 512 // what a block costs beyond its payload
	for rest := s.unchecked; len(rest) > 0; {
		count, bytes := 0, 0
		for ; count < len(rest) && bytes < checkBytes; count++ {
			bytes += blockBytes + rest[count].node.PayloadBytes()
		}
		s.startCheck(slices.Clone(rest[:count]), bytes)
		rest = rest[count:]
	}
	s.unchecked = nil
}

func (s *Stage) startCheck(blocks []wholeBlock, bytes int) {
	s.saver.Reserve(bytes)
	errs := make([]error, len(blocks))
	s.loop.Do(machine.Compute, machine.Cost{}, func() {
		for i, b := range blocks {
			errs[i] = s.check(b.block)
		}
	}, func() {
		s.saver.Release(bytes)
		for i, b := range blocks {
			b.node.Notes.EndCheck(errs[i] == nil)
			if errs[i] != nil {
				s.headers.Reject(b.node, errs[i])
			}
		}
	})
}

// Reject remembers that a block has broken a rule when it was applied.
func (s *Stage) Reject(n *stage.Node, why error) { s.headers.Reject(n, why) }
