package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

// An event with more than heavyWrites counts as heavy work. It takes about ten times
// as long to send as one with none.
const heavyWrites = 500

// Changes is a subscription to the writes of each block, for one goroutine.
//
// Invariant: whoever has followed its events holds the selected keys as they were at
// block at, which is final or descends from it.
type Changes struct {
	feed   *Feed
	filter filter
	at     *chain.Header
	// final is the newest block that this node or another has told the subscriber is final.
	final chain.Ref
	// mayBeFinal is the height at which a subscriber resumed without naming its final block, or zero.
	// Another node may have called any block up to there final, so none of them is undone.
	mayBeFinal uint64
	// lowest is nil, or at or an ancestor of it that has been seen off the head's chain. The search for a fork goes on from there.
	lowest *chain.Header
	// heavy says that the last block matched many writes, so the next probably will.
	heavy bool
}

// Changes subscribes from the first of some blocks that is on the head's chain and
// retained, or with none, from the head. Final is the newest block that the subscriber
// knows to be final, or zero.
func (f *Feed) Changes(ctx context.Context, selected api.Filter, final chain.Ref, after []chain.Hash) (*Changes, error) {
	checked, err := newFilter(selected)
	if err != nil {
		return nil, err
	}
	unnamed := final == chain.Ref{}
	if unnamed {
		if genesis, err := f.chain.Header(stages.Selector{Height: &final.Height}); err == nil {
			final = genesis.Ref()
		} else if !errors.Is(err, stages.ErrPruned) { // as on a chain that begins higher
			return nil, Refusal(err)
		}
	}
	at, err := f.resumePoint(ctx, final, after)
	if err != nil {
		return nil, Refusal(err)
	}
	c := &Changes{feed: f, filter: checked, at: at, final: final}
	if unnamed && len(after) > 0 {
		c.mayBeFinal = at.Height
	}
	return c, nil
}

// isCanonical reports whether a block is on the head's chain.
func (f *Feed) isCanonical(h *chain.Header) (bool, error) {
	final := f.chain.Status().Finalized // first: a height that becomes final later may be above the head meanwhile
	there, err := f.chain.Header(stages.Selector{Height: &h.Height})
	switch {
	case err == nil:
		return there.Hash() == h.Hash(), nil
	case !errors.Is(err, stages.ErrUnknown) || h.Height <= final.Height:
		return false, err
	case h.Height > f.chain.Status().Head.Height:
		return false, nil
	}
	return false, errNoEvent // the head has just moved, or the header there is being fetched again
}

// FilterBytes is the memory that the subscription holds from its start.
func (c *Changes) FilterBytes() int { return c.filter.bytes() }

// Next waits for the next event, whose slices must not be changed. After an error
// that is not ctx's, the caller should subscribe again from the blocks that it has.
func (c *Changes) Next(ctx context.Context) (api.ChangeEvent, error) {
	event, err := c.await(ctx, c.stepWhole)
	if err != nil {
		return api.ChangeEvent{}, err
	}
	return event.ChangeEvent, nil
}

// NextInPieces is Next for a reader that must hold no memory.
func (c *Changes) NextInPieces(ctx context.Context) (*Event, error) { return c.await(ctx, c.step) }

func (c *Changes) await(ctx context.Context, step func(context.Context) (*Event, error)) (*Event, error) {
	for {
		changed := c.feed.Changed()
		event, err := step(ctx)
		if !errors.Is(err, errNoEvent) {
			return event, Refusal(err)
		}
		err = jsonrpc.Wait(ctx, changed)
		if err != nil {
			return nil, err
		}
	}
}

// stepWhole stays where it was unless it has all of the event.
func (c *Changes) stepWhole(ctx context.Context) (*Event, error) {
	at, final := c.at, c.final
	event, err := c.step(ctx)
	if err == nil {
		err = event.gather(ctx)
	}
	if err != nil {
		c.at, c.final, c.lowest = at, final, nil
	}
	return event, err
}

// errNoEvent means that there is nothing to tell until the feed changes again.
var errNoEvent = errors.New("no event yet")

func (c *Changes) step(ctx context.Context) (*Event, error) {
	status := c.feed.chain.Status()
	if status.Mode != stages.Live {
		return nil, errNoEvent
	}
	canonical, err := c.feed.isCanonical(c.at)
	if err != nil {
		return nil, err
	}
	if !canonical {
		return c.undoOne(ctx, status)
	}
	return c.applyOne(ctx, status)
}

func (c *Changes) applyOne(ctx context.Context, status stages.Status) (*Event, error) {
	height := c.at.Height + 1
	if height > status.Head.Height {
		return nil, errNoEvent
	}
	h, err := c.feed.chain.Header(stages.Selector{Height: &height})
	if err != nil && height <= status.Finalized.Height {
		return nil, fmt.Errorf("block %d: %w", height, err)
	}
	if err != nil || h.Parent != c.at.Hash() {
		return nil, errNoEvent // the head has moved since the status
	}
	if c.heavy {
		err = jsonrpc.Heavy(ctx)
		if err != nil {
			return nil, err
		}
	}
	if height < status.Head.Height {
		jsonrpc.AnotherFollows(ctx)
	}
	c.at, c.lowest = h, nil
	return c.event(api.Apply, h, lower(status.Finalized, h)), nil
}

func (c *Changes) undoOne(ctx context.Context, status stages.Status) (*Event, error) {
	err := c.checkFinal()
	if err != nil {
		return nil, err
	}
	block := c.at
	page, err := c.undoPage(ctx, block, 0) // so that the event pauses or fails before it has begun
	if err != nil {
		return nil, err
	}
	if !page.isSmall() || !page.last {
		page = nil // it must not be kept during a wait
	}
	parent, err := c.feed.parent(block)
	if err != nil {
		return nil, whyNoUndo(err, block)
	}
	fork, err := c.fork(ctx)
	if err != nil {
		return nil, whyNoUndo(err, block)
	}
	// The waits may have been long enough for a second reorg.
	canonical, err := c.feed.isCanonical(block)
	if canonical || err != nil || fork.Height < c.final.Height {
		return nil, cmp.Or(err, errNoEvent)
	}
	c.feed.chain.KeepFork(fork.Height)
	jsonrpc.AnotherFollows(ctx)
	c.at = parent
	event := c.event(api.Undo, block, lower(status.Finalized, fork))
	event.small = page
	return event, nil
}

// checkFinal fails unless the head's chain has the subscriber's final block. A node that
// lacks the certificate may leave that block for a while, and the subscriber stays behind.
func (c *Changes) checkFinal() error {
	if c.at.Height <= c.mayBeFinal {
		return fmt.Errorf("%w: a reorg removed block %s, which this node does not undo, as the subscriber did not say which block is final; resume with after and finalized",
			stages.ErrPruned, c.at.Ref())
	}
	finalized := c.feed.chain.Status().Finalized
	held, err := c.feed.holds(c.final)
	switch {
	case held || err != nil:
		return err
	case finalized.Height < c.final.Height:
		return errNoEvent
	}
	return fmt.Errorf("%w: block %s is final for the subscriber, but this node's final block, %s, rules it out", stages.ErrPruned, c.final, finalized.Ref())
}

// diff returns a block's diff, which must not be kept during a wait. Those near the head are for all who keep up, and wait for no other.
// Done is how many of the event's changes have been sent.
func (f *Feed) diff(ctx context.Context, h *chain.Header, byPath bool, done int) (*indexedDiff, error) {
	id := diffID{h.Hash(), byPath}
	diff, found := f.diffs.cache.Get(id)
	if found {
		return diff, nil
	}
	read := func() (*indexedDiff, error) {
		diff, err := f.chain.Diff(h)
		if err != nil {
			return nil, fmt.Errorf("the diff of block %s: %w", h.Ref(), err)
		}
		return index(diff, byPath), nil
	}
	if !byPath && h.Height+nearHead > f.chain.Status().Head.Height {
		return f.diffs.cache.Load(id, read)
	}
	if done > 0 {
		return f.diffs.await(ctx, id, pieceWeight, read)
	}
	return f.diffs.await(ctx, id, 1, read)
}

func lower(a, b *chain.Header) *chain.Header {
	if a.Height < b.Height {
		return a
	}
	return b
}

// event also notes what the subscriber is told is final.
func (c *Changes) event(kind api.ChangeType, block, final *chain.Header) *Event {
	if final.Height > c.final.Height {
		c.final = final.Ref()
	}
	return &Event{of: c, block: block, ChangeEvent: api.ChangeEvent{Type: kind, Height: block.Height, Hash: block.Hash(), Parent: block.Parent, Finalized: c.final}}
}
