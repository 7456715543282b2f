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

const (
	// An event with more than heavyWrites counts as heavy work. It takes about ten times
	// as long to send as one with none.
	heavyWrites = 500

	// What an event and its JSON take, for each byte of the diff and for each write.
	eventBytesPerByte  = 3
	eventBytesPerWrite = 32
)

// Changes is a subscription to the writes of each block, for one goroutine.
//
// Invariants: whoever has followed its events holds the selected keys as they were at
// block at, which is final or descends from it. If undo is not empty, its next step is
// for that block.
type Changes struct {
	feed   *Feed
	filter filter
	at     *chain.Header
	// final is the newest block that this node or another has told the subscriber is final.
	final chain.Ref
	// mayBeFinal is the height at which a subscriber resumed without naming its final block, or zero.
	// Another node may have called any block up to there final, so none of them is undone.
	mayBeFinal uint64
	undo       undoPlan
	// heavy says that the last block matched many writes, so the next probably will.
	heavy    bool
	inPieces bool    // its reader uses NextInPieces
	rest     *Pieces // of the event that is being returned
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
	for {
		_ = jsonrpc.Keep(ctx, c.undo.bytes()) // the last event has been sent; shrinking never fails
		changed := c.feed.Changed()
		event, err := c.step(ctx)
		if !errors.Is(err, errNoEvent) {
			return event, Refusal(err)
		}
		if c.inPieces {
			c.dropPlan(ctx) // whoever needs memory that is held in a wait has its subscriber closed
		}
		err = jsonrpc.Wait(ctx, changed)
		if err != nil {
			return api.ChangeEvent{}, err
		}
	}
}

// NextInPieces is Next for a reader whose memory is charged for, and which must use only this.
// If it returns Pieces too, they are the rest of the event's changes, and must be read to their end first.
func (c *Changes) NextInPieces(ctx context.Context) (api.ChangeEvent, *Pieces, error) {
	c.inPieces = true
	event, err := c.Next(ctx)
	rest := c.rest
	c.rest = nil
	return event, rest, err
}

// errNoEvent means that there is nothing to tell until the feed changes again.
var errNoEvent = errors.New("no event yet")

func (c *Changes) step(ctx context.Context) (api.ChangeEvent, error) {
	status := c.feed.chain.Status()
	if status.Mode != stages.Live {
		return api.ChangeEvent{}, errNoEvent
	}
	canonical, err := c.feed.isCanonical(c.at)
	if err != nil {
		return api.ChangeEvent{}, err
	}
	if !canonical {
		return c.undoOne(ctx, status)
	}
	c.dropPlan(ctx) // if there is one, a second reorg has brought back the branch that was being undone
	return c.applyOne(ctx, status)
}

func (c *Changes) dropPlan(ctx context.Context) {
	c.undo = undoPlan{}
	_ = jsonrpc.Keep(ctx, 0) // shrinking never fails
}

func (c *Changes) applyOne(ctx context.Context, status stages.Status) (api.ChangeEvent, error) {
	height := c.at.Height + 1
	if height > status.Head.Height {
		return api.ChangeEvent{}, errNoEvent
	}
	h, err := c.feed.chain.Header(stages.Selector{Height: &height})
	if err != nil && height <= status.Finalized.Height {
		return api.ChangeEvent{}, fmt.Errorf("block %d: %w", height, err)
	}
	if err != nil || h.Parent != c.at.Hash() {
		return api.ChangeEvent{}, errNoEvent // the head has moved since the status
	}
	if c.heavy {
		err = jsonrpc.Heavy(ctx)
		if err != nil {
			return api.ChangeEvent{}, err
		}
	}
	writes, err := c.holdMatches(ctx, h)
	if err != nil {
		return api.ChangeEvent{}, err
	}
	c.at, c.heavy = h, len(writes) > heavyWrites
	return c.event(api.Apply, h, lower(status.Finalized, h), writes), nil
}

// holdMatches is matches, with the memory for their event. It holds none while it waits for
// that, or a few subscribers would each have a part, and all wait for the rest.
func (c *Changes) holdMatches(ctx context.Context, h *chain.Header) ([]api.Write, error) {
	forDiff := eventBytesPerByte * int(h.DiffLen)
	if err := jsonrpc.Hold(ctx, forDiff); err != nil {
		return nil, err
	}
	writes, err := c.matches(h)
	forWrites := eventBytesPerWrite * len(writes)
	if err != nil || jsonrpc.TryHold(ctx, forWrites) {
		return writes, err
	}
	jsonrpc.Release(ctx, forDiff)
	if err := jsonrpc.Hold(ctx, forDiff+forWrites); err != nil {
		return nil, err
	}
	return c.matches(h)
}

func (c *Changes) undoOne(ctx context.Context, status stages.Status) (api.ChangeEvent, error) {
	err := c.checkFinal()
	if err != nil {
		return api.ChangeEvent{}, err
	}
	if len(c.undo.steps) == 0 {
		c.undo, err = c.planUndo(ctx)
		if err != nil {
			c.dropPlan(ctx)
		}
		if errors.Is(err, errNoRoom) {
			return c.undoInPieces(ctx, status)
		}
		if err != nil {
			return api.ChangeEvent{}, err
		}
	}
	// A later reorg may have gone deeper than the plan, and finality with it.
	final, err := c.newestFinal(ctx, status, c.undo.fork)
	if err != nil {
		c.dropPlan(ctx)
		return api.ChangeEvent{}, err
	}
	step := c.undo.pop()
	c.at = step.parent
	return c.event(api.Undo, step.block, final, step.restored), nil
}

// undoInPieces takes back one block without a plan. The event has the first piece, which is often all.
func (c *Changes) undoInPieces(ctx context.Context, status stages.Status) (_ api.ChangeEvent, err error) {
	block := c.at
	var source *chain.Header
	defer func() {
		if err != nil {
			c.dropPlan(ctx)
			err = c.feed.whyNoUndo(err, block, source)
		}
	}()
	parent, err := c.feed.chain.Parent(block)
	if err != nil {
		return api.ChangeEvent{}, err
	}
	pieces, err := c.piecesOf(ctx, block, parent)
	if err != nil {
		return api.ChangeEvent{}, err
	}
	first, err := pieces.read(ctx)
	source = pieces.source
	if err != nil {
		return api.ChangeEvent{}, err
	}
	// The wait for memory may have been long enough for a second reorg.
	canonical, err := c.feed.isCanonical(block)
	if canonical || err != nil {
		return api.ChangeEvent{}, cmp.Or(err, errNoEvent)
	}
	final, err := c.newestFinal(ctx, status, source)
	if err != nil {
		return api.ChangeEvent{}, err
	}
	if !pieces.Done() {
		c.rest = pieces
	}
	c.at = parent
	return c.event(api.Undo, block, final, first), nil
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

// newestFinal is the newest final block at or below an ancestor of the block that is being undone.
func (c *Changes) newestFinal(ctx context.Context, status stages.Status, fork *chain.Header) (*chain.Header, error) {
	for {
		if fork.Height < c.final.Height {
			return nil, errNoEvent // the head has moved since checkFinal
		}
		canonical, err := c.feed.isCanonical(fork)
		if canonical || err != nil {
			return lower(status.Finalized, fork), err
		}
		fork, err = c.feed.chain.Parent(fork)
		if err == nil {
			err = jsonrpc.Yield(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (c *Changes) matches(h *chain.Header) ([]api.Write, error) {
	diff, err := c.feed.diffs.get(c.feed.chain, h)
	if err != nil {
		return nil, fmt.Errorf("the diff of block %s: %w", h.Ref(), err)
	}
	return c.filter.match(diff), nil
}

func lower(a, b *chain.Header) *chain.Header {
	if a.Height < b.Height {
		return a
	}
	return b
}

// event also notes what the subscriber is told is final.
func (c *Changes) event(kind api.ChangeType, block, final *chain.Header, writes []api.Write) api.ChangeEvent {
	if final.Height > c.final.Height {
		c.final = final.Ref()
	}
	return api.ChangeEvent{Type: kind, Height: block.Height, Hash: block.Hash(), Parent: block.Parent, Finalized: c.final, Changes: writes}
}
