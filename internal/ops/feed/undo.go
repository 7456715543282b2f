package feed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

const (
	// valuesPerStep is how many values are read before other callers have a turn.
	valuesPerStep = 8
	// What a page takes, and each of its writes beside their bytes, while it is being made.
	undoPageBytes  = 1024
	undoWriteBytes = 4 * sliceBytes
	// planBytes bounds the pages that are made together. That is all keys of a few full blocks, or a few keys of thousands.
	planBytes = 4 << 20
	// A plan reserves planGrowth times what it has, so that thousands of narrow filters need not take turns.
	planGrowth = 16
	// UndoCacheBytes bounds those that are kept.
	UndoCacheBytes = 3 * planBytes
)

// undoPage is what a block overwrote of the keys that a filter selects, in its diff's order, or a
// part of that. It never changes, and stays true whichever chain the head is on.
type undoPage struct {
	restored     []api.Write
	last         bool // of its block
	payloadBytes int  // of the keys and values in restored

	block, parent *chain.Header
	lowest, fork  *chain.Header // of the removed branch when the page was made, and that one's parent
}

type pageID struct {
	filter, block chain.Hash
	start         int // how many of the block's changes come before
}

func (p *undoPage) bytes() int {
	return undoPageBytes + undoWriteBytes*len(p.restored) + p.payloadBytes
}

// undoPage finds a page in the cache, or makes it and the next ones.
func (c *Changes) undoPage(ctx context.Context, block *chain.Header, start int) (*undoPage, error) {
	id := pageID{c.filter.id, block.Hash(), start}
	defer jsonrpc.Resize(ctx, 0)
	for reserved := jsonrpc.FreeBytes; ; {
		if page, found := c.feed.undos.Get(id); found {
			return page, nil
		}
		if c.feed.chain.Status().Mode != stages.Live {
			return nil, errNoEvent
		}
		p := plan{Changes: c, reserved: reserved, open: map[string]openWrite{}}
		err := p.run(ctx, block, start)
		if err == nil {
			return p.share(id), nil
		}
		if err != errOutgrown {
			return nil, c.feed.whyNoUndo(err, block, p.fork)
		}
		reserved, p = p.reserved, plan{}
		err = jsonrpc.Reserve(ctx, reserved)
		if err != nil {
			return nil, err
		}
	}
}

// whyNoUndo explains a failure to read what a block overwrote. After errNoState, source is the block whose state was wanted.
func (f *Feed) whyNoUndo(err error, block, source *chain.Header) error {
	if !errors.Is(err, stages.ErrPruned) {
		return err
	}
	if errors.Is(err, errNoState) {
		canonical, _ := f.isCanonical(source)
		if !canonical || source.Height >= f.chain.Status().Finalized.Height {
			return errNoEvent // the state has left the fork for another reorg
		}
	}
	return fmt.Errorf("%w: a reorg removed block %s, and what it overwrote is no longer kept; resume with after", stages.ErrPruned, block.Ref())
}

var errNoState = errors.New("the state is not at hand")

func (f *Feed) values(ctx context.Context, at *chain.Header, keys [][]byte) ([][]byte, error) {
	values, err := f.chain.Values(at.Ref(), keys, jsonrpc.Idle(ctx))
	if errors.Is(err, stages.ErrPruned) {
		return nil, errors.Join(errNoState, err)
	}
	return values, err
}

// plan makes pages by one walk from a removed block down to the fork.
//
// The node keeps no state for that branch. But what a block overwrote was either written
// earlier on the branch, or is still in the state at the fork. A plan covers as many blocks as
// it may, since each plan reads the whole branch, and finality may soon pass the fork.
type plan struct {
	*Changes
	pages    []*undoPage // newest first
	bytes    int         // of those
	reserved int
	full     bool
	open     map[string]openWrite // by key

	lowest, fork *chain.Header
}

// openWrite is a change whose value has yet to be found.
type openWrite struct {
	page  *undoPage
	place int
}

func (p *plan) run(ctx context.Context, block *chain.Header, start int) error {
	for canonical := false; !canonical; block, start = p.fork, 0 {
		parent, err := p.feed.chain.Parent(block)
		if err == nil {
			err = p.visit(block, parent, start)
		}
		if err == nil {
			err = p.yield(ctx)
		}
		if err == nil {
			canonical, err = p.feed.isCanonical(parent)
		}
		if err != nil {
			return err
		}
		p.lowest, p.fork = block, parent
	}
	for i := 0; i < len(p.pages); i++ { // which may become fewer
		err := p.fillFromFork(ctx, p.pages[i])
		if err != nil {
			return err
		}
	}
	return nil
}

var errOutgrown = errors.New("the plan must wait for memory")

// yield lets other callers have their turn, once there is memory for the plan. If that takes a wait, the plan must be dropped first.
func (p *plan) yield(ctx context.Context) error {
	if p.bytes > p.reserved {
		p.reserved = min(planGrowth*p.bytes, planBytes)
		if !jsonrpc.Resize(ctx, p.reserved) {
			return errOutgrown
		}
	}
	return jsonrpc.Yield(ctx)
}

// visit gives a block's writes to the newer pages that overwrote them, and adds its own page if there is room.
func (p *plan) visit(block, parent *chain.Header, start int) error {
	if p.full && len(p.open) == 0 {
		return nil
	}
	writes, err := p.matches(block)
	if err != nil {
		return err
	}
	for _, w := range writes {
		if w.Value == nil {
			p.fill(w.Key, nil)
		} else {
			p.fill(w.Key, *w.Value)
		}
	}
	if p.full {
		return nil
	}
	page := &undoPage{block: block, parent: parent, last: true, restored: []api.Write{}}
	p.pages, p.bytes = append(p.pages, page), p.bytes+undoPageBytes
	p.trim()
	for i := start; i < len(writes) && !p.full; i++ {
		key := bytes.Clone(writes[i].Key)
		p.open[string(key)] = openWrite{page, len(page.restored)}
		page.restored = append(page.restored, api.Write{Key: key})
		page.payloadBytes += len(key)
		p.bytes += undoWriteBytes + len(key)
		p.trim()
	}
	return nil
}

func (p *plan) fillFromFork(ctx context.Context, page *undoPage) error {
	for place := 0; place < len(page.restored); {
		var keys [][]byte
		for ; place < len(page.restored) && len(keys) < valuesPerStep; place++ {
			if key := page.restored[place].Key; p.open[string(key)] == (openWrite{page, place}) {
				keys = append(keys, key)
			}
		}
		if len(keys) == 0 {
			break
		}
		values, err := p.feed.values(ctx, p.fork, keys)
		if err != nil {
			return err
		}
		for i, key := range keys {
			p.fill(key, values[i])
		}
		err = p.yield(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

// fill gives a key's open change its value, if there is such a change.
func (p *plan) fill(key, value []byte) {
	w, found := p.open[string(key)]
	if !found {
		return
	}
	delete(p.open, string(key))
	w.page.restored[w.place].Value = api.OrNull(bytes.Clone(value))
	w.page.payloadBytes += len(value)
	p.bytes += len(value)
	p.trim()
}

// trim leaves the changes that are due last to a later plan, until the rest fit. The first always does.
func (p *plan) trim() {
	for p.bytes > planBytes {
		page := p.pages[len(p.pages)-1]
		p.full, page.last = true, false
		p.bytes -= page.bytes()
		if place := len(page.restored) - 1; place >= 0 {
			w := page.restored[place]
			if p.open[string(w.Key)] == (openWrite{page, place}) {
				delete(p.open, string(w.Key))
			}
			page.restored = slices.Delete(page.restored, place, place+1)
			page.payloadBytes -= len(w.Key) + len(*cmp.Or(w.Value, new(chain.Bytes)))
		}
		if len(page.restored) > 0 {
			p.bytes += page.bytes()
		} else {
			p.pages = p.pages[:len(p.pages)-1]
		}
	}
}

// share puts the pages in the cache, and returns the first.
func (p *plan) share(first pageID) *undoPage {
	for i, page := range slices.Backward(p.pages) {
		page.lowest, page.fork, page.restored = p.lowest, p.fork, slices.Clone(page.restored) // without the room of what was trimmed
		if i > 0 {
			p.feed.undos.Put(pageID{p.filter.id, page.block.Hash(), 0}, page)
		}
	}
	p.feed.undos.Put(first, p.pages[0])
	return p.pages[0]
}
