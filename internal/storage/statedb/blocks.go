package statedb

import (
	"iter"

	"github.com/tessel-network/tessel/chain"
)

// Block is what the state needs of a block. The diff has passed CheckDiff.
type Block struct {
	Ref  chain.Ref
	Root chain.Hash
	Diff *chain.Diff
}

// BlockOf pairs a header with its diff.
func BlockOf(h *chain.Header, diff *chain.Diff) Block { return Block{h.Ref(), h.StateRoot, diff} }

// Blocks yields consecutive blocks, and may read them from disk as it goes.
type Blocks = iter.Seq2[Block, error]

// Each yields blocks that are already in memory.
func Each(blocks ...Block) Blocks {
	return func(yield func(Block, error) bool) {
		for _, b := range blocks {
			if !yield(b, nil) {
				return
			}
		}
	}
}

// Above leaves out the blocks up to a height.
func Above(height uint64, blocks Blocks) Blocks {
	return func(yield func(Block, error) bool) {
		for b, err := range blocks {
			if err == nil && b.Ref.Height <= height {
				continue
			}
			if !yield(b, err) {
				return
			}
		}
	}
}

// upTo ends with the block at a height, and asks for no later one if that is among them.
func upTo(height uint64, blocks Blocks) Blocks {
	return func(yield func(Block, error) bool) {
		for b, err := range blocks {
			if err == nil && b.Ref.Height > height || !yield(b, err) || b.Ref.Height == height {
				return
			}
		}
	}
}
