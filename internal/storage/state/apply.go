package state

import (
	"context"

	"github.com/tessel-network/tessel/chain"
)

const (
	// maxWindowBlocks bounds the timelines near the root, which have a moment
	// for every block.
	maxWindowBlocks = 1 << 15
	// windowWritesPerBucket keeps the first windows of a chain small. A bucket
	// is one task however many writes it gets.
	windowWritesPerBucket = 256
	windowBytesPerBlock   = 256
	// gatheringShare is about how much of a window's time goes on reading its diffs.
	gatheringShare = 0.15
)

// Work is the bytes of diffs that have been applied in memory, which rises while
// a window is under way, and the size of the live data.
func (s *Store) Work() (diffBytes, liveBytes int64) {
	return s.workedBytes.Load(), s.versions.latest().liveBytes
}

// Apply applies the blocks that follow the head and checks every root. On any
// error the head is the last good block; at a *WrongRootError, its parent.
func (s *Store) Apply(ctx context.Context, blocks Blocks) error {
	return s.writer.apply(ctx, s.writer, blocks)
}

// Produce is Apply for a sequencer, which has diffs and needs their roots. It
// calls seal with each root in order, to learn the block that was made of it.
func (s *Store) Produce(ctx context.Context, diffs []*chain.Diff, seal func(i int, root chain.Hash) (chain.Ref, error)) error {
	head, final, _ := s.versions.current()
	drafts := func(yield func(Block, error) bool) {
		for i, diff := range diffs {
			if !yield(Block{Ref: chain.Ref{Height: head.block.Height + 1 + uint64(i)}, Diff: diff}, nil) {
				return
			}
		}
	}
	done := 0
	return s.writer.inWindows(ctx, drafts, final, func(window []Block, diffBytes int) error {
		return s.writer.advance(func(v *version, cleanBytes int64) (*version, error) {
			keepUndo := window[0].Ref.Height > final
			next, roots, err := s.writer.speculator.extendDrafts(v, diffs[done:done+len(window)], keepUndo, cleanBytes)
			if err != nil {
				return nil, err
			}
			for i, root := range roots {
				window[i].Ref, err = seal(done, root.hash)
				if err != nil {
					return nil, err
				}
				done++
			}
			return s.writer.builder.name(next, v, window, roots, keepUndo)
		}, diffBytes)
	})
}
