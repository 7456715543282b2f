package feed

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
)

// pauseTimeout is how long an event that has begun may pause, as for a second reorg.
// Nothing else can be sent on its connection meanwhile.
const pauseTimeout = 15 * time.Second

// Event is an event whose changes are read as they are due, from what all subscribers share. One block can
// delete gigabytes, so it holds at most a few of them, and keeps nothing from being discarded: if that happens, it fails.
type Event struct {
	api.ChangeEvent // without its Changes

	of    *Changes
	block *chain.Header
	// An undo's changes are read in pages, whose bounds subscribers must agree on in order to share them.
	pageStart, pageEnd int
	small              *undoPage // all of them, if they are few
}

// From returns the changes after so many, and whether they are the last. Unless they are, there is at least one.
// They must not be changed, nor kept during a wait. The number must not decrease from call to call.
// After an error the subscription is over.
func (e *Event) From(ctx context.Context, done int) (_ []api.Write, last bool, _ error) {
	for pausing := ctx; ; {
		changed := e.of.feed.Changed()
		writes, last, err := e.read(ctx, done)
		if !errors.Is(err, errNoEvent) {
			return writes, last, Refusal(err)
		}
		if pausing == ctx {
			var cancel context.CancelFunc
			pausing, cancel = context.WithTimeout(ctx, pauseTimeout)
			defer cancel()
		}
		if jsonrpc.Wait(pausing, changed) != nil {
			return nil, false, api.ErrNotLive.With("the undo of block %s was held up for too long; resume with after", e.block.Ref())
		}
	}
}

func (e *Event) read(ctx context.Context, done int) (_ []api.Write, last bool, _ error) {
	if e.Type == api.Apply {
		diff, err := e.of.feed.diff(ctx, e.block, false, done)
		if err != nil {
			return nil, false, err
		}
		writes := e.of.filter.match(diff, done)
		e.of.heavy = done+len(writes) > heavyWrites
		return writes, true, nil
	}
	if e.small != nil {
		return e.small.restored[done:], true, nil
	}
	for {
		if done >= e.pageEnd {
			e.pageStart = e.pageEnd
		}
		page, err := e.of.undoPage(ctx, e.block, e.pageStart)
		if err != nil {
			return nil, false, err
		}
		e.pageEnd = e.pageStart + len(page.restored)
		if done < e.pageEnd || page.last {
			return page.restored[done-e.pageStart:], page.last, nil
		}
	}
}

// gather sets Changes, for a reader that wants each event whole.
func (e *Event) gather(ctx context.Context) error {
	for last := false; !last; {
		writes, isLast, err := e.read(ctx, len(e.Changes))
		if err != nil {
			return err
		}
		if last = isLast; e.Changes == nil {
			e.Changes = slices.Clip(writes)
		} else {
			e.Changes = append(e.Changes, writes...)
		}
	}
	return nil
}
