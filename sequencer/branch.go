package sequencer

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/seal"
)

// submitWindow is how many blocks of a long branch are on their way to the node at once.
const submitWindow = 8

// submitBranch hands over so many consecutive blocks, and says how many of the first the node has taken.
//
// A few go in order and in segments, which spread fastest. Of more, all but the last go whole and
// overlap, so that the node saves several with one fsync. See journal/group-member.md.
func submitBranch(count int, submit func(i int, whole bool) error) (taken int, _ error) {
	if count > submitWindow {
		saved := make([]bool, count)
		window, failed := errgroup.WithContext(context.Background())
		window.SetLimit(submitWindow)
		for i := 0; i < count-1 && failed.Err() == nil; i++ {
			window.Go(func() error {
				err := submit(i, true)
				saved[i] = err == nil
				return err
			})
		}
		_ = window.Wait() // a block that failed is tried again below, now after its parent
		taken = slices.Index(saved, false)
	}
	for ; taken < count; taken++ {
		if err := submit(taken, false); err != nil {
			return taken, err
		}
	}
	return count, nil
}

// submitSealed hands the node a committed block in segments. If a stream, which may be nil, has sent those ahead, that takes only the header.
// A node that lacks one, perhaps because it has restarted, gets them all again.
func (s *Sequencer) submitSealed(ctx context.Context, block seal.Sealed, ahead *stream) error {
	if err := ahead.wait(ctx); err != nil {
		return err
	}
	if ahead != nil {
		if ahead.submitted && s.cfg.Node.SubmitHeader(ctx, block.Header) == nil {
			return nil
		} else if ahead.segments != nil {
			block.Segments = ahead.segments
		}
	}
	return block.SubmitTo(ctx, s.cfg.Node)
}
