package feed

import (
	"bytes"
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
	// A step reads so many values, or until it has stepBytes. Then other callers have a turn.
	valuesPerStep = 64
	stepBytes     = 64 << 10
	// What a page takes, and each of its writes beside their bytes.
	undoPageBytes  = 256
	undoWriteBytes = 3 * sliceBytes
	// A page has at most pageWrites and pageBytes. That is a full block's undo, unless its values are large.
	pageWrites = 4096
	pageBytes  = 4 << 20
	// A page that is being made reserves pageGrowth times what it has, so that thousands of narrow filters need not take turns.
	pageGrowth = 4
	// UndoCacheBytes bounds those that are kept.
	UndoCacheBytes = 3 * pageBytes
)

// undoPage is what a block overwrote of the keys that a filter selects, in the order of their paths, or a
// part of that. It never changes, and stays true whichever chain the head is on.
type undoPage struct {
	restored     []api.Write
	last         bool // of its block
	payloadBytes int  // of the keys and values in restored
}

type pageID struct {
	filter, block chain.Hash
	start         int // how many of the block's changes come before
}

func (p *undoPage) bytes() int {
	return undoPageBytes + undoWriteBytes*len(p.restored) + p.payloadBytes
}

// isSmall says that the page is its event's own, and takes no room in the cache. Thousands of narrow filters would fight over that.
func (p *undoPage) isSmall() bool { return p.bytes() <= jsonrpc.FreeBytes/2 }

// undoPage finds a page in the cache, or makes it.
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
		d := draftPage{Changes: c, id: id, reserved: reserved}
		err := d.make(ctx, block)
		switch {
		case err == nil:
			page := d.page
			if !page.isSmall() {
				c.feed.undos.Put(id, &page)
			}
			return &page, nil
		case err == errOutgrown:
			reserved, d = d.reserved, draftPage{}
			err = jsonrpc.Reserve(ctx, reserved)
		case err == errMadeByAnother:
			err = nil
		}
		if err != nil {
			return nil, whyNoUndo(err, block)
		}
	}
}

// whyNoUndo explains a failure to read what a block overwrote.
func whyNoUndo(err error, block *chain.Header) error {
	if !errors.Is(err, stages.ErrPruned) {
		return err
	}
	return fmt.Errorf("%w: a reorg removed block %s, and what it overwrote is no longer kept; resume with after", stages.ErrPruned, block.Ref())
}

// draftPage is a page whose keys are chosen, and whose values are being read.
type draftPage struct {
	*Changes
	id       pageID
	page     undoPage
	reserved int
}

var (
	errOutgrown      = errors.New("the page must wait for memory")
	errMadeByAnother = errors.New("another subscriber has made the page")
)

func (d *draftPage) make(ctx context.Context, block *chain.Header) error {
	err := d.chooseKeys(ctx, block)
	for done := 0; err == nil && done < len(d.page.restored); {
		if err = d.yield(ctx); err != nil {
			break
		}
		var values [][]byte
		values, err = d.feed.chain.Overwritten(block.Ref(), keysOf(d.page.restored[done:], valuesPerStep), stepBytes, jsonrpc.OnDisk(ctx))
		if errors.Is(err, stages.ErrPruned) {
			return d.walk(ctx, block, done)
		}
		for _, value := range values {
			d.fill(done, value)
			done++
		}
	}
	return err
}

// chooseKeys copies them, so that the page keeps no diff in memory.
func (d *draftPage) chooseKeys(ctx context.Context, block *chain.Header) error {
	diff, err := d.feed.diff(ctx, block, true, d.id.start)
	if err != nil {
		return err
	}
	writes := d.filter.match(diff, d.id.start)
	d.page.last, writes = len(writes) <= pageWrites, writes[:min(len(writes), pageWrites)]
	for _, w := range writes {
		d.page.payloadBytes += len(w.Key)
	}
	keys := make([]byte, 0, d.page.payloadBytes)
	d.page.restored = make([]api.Write, len(writes))
	for i, w := range writes {
		keys = append(keys, w.Key...)
		d.page.restored[i].Key = slices.Clip(keys[len(keys)-len(w.Key):])
	}
	return nil
}

func keysOf(writes []api.Write, most int) [][]byte {
	keys := make([][]byte, min(len(writes), most))
	for i := range keys {
		keys[i] = writes[i].Key
	}
	return keys
}

// fill gives a change its value, which it keeps, unless that change has been left to a later page.
// It leaves the last changes to one until the rest fit. The first always does.
func (d *draftPage) fill(place int, value []byte) {
	p := &d.page
	if place >= len(p.restored) {
		return
	}
	p.restored[place].Value, p.payloadBytes = api.OrNull(value), p.payloadBytes+len(value)
	for p.bytes() > pageBytes {
		end := len(p.restored) - 1
		p.payloadBytes -= len(valueOf(p.restored[end])) // the room for its key stays
		p.restored, p.last, p.payloadBytes = slices.Delete(p.restored, end, end+1), false, p.payloadBytes+undoWriteBytes
	}
}

func valueOf(w api.Write) []byte {
	if w.Value == nil {
		return nil
	}
	return *w.Value
}

// yield lets other callers have their turn, once there is memory for the page. If that takes a wait, the page must be dropped first.
func (d *draftPage) yield(ctx context.Context) error {
	if d.page.isSmall() {
		return jsonrpc.Yield(ctx)
	}
	if _, found := d.feed.undos.Get(d.id); found {
		return errMadeByAnother
	}
	if d.page.bytes() > d.reserved {
		d.reserved = min(pageGrowth*d.page.bytes(), pageBytes)
		if !jsonrpc.Resize(ctx, d.reserved) {
			return errOutgrown
		}
	}
	return jsonrpc.Yield(ctx)
}

// walk finds the values from some place on without the state's history of the block, which a repair of the state loses. What
// a block overwrote was either written earlier on its branch, or is still in the state at the fork. Each page costs a pass over the whole branch.
func (d *draftPage) walk(ctx context.Context, block *chain.Header, from int) error {
	open := map[string]int{}
	for place := from; place < len(d.page.restored); place++ {
		open[string(d.page.restored[place].Key)] = place
	}
	for len(open) > 0 {
		parent, err := d.feed.parent(block)
		if err != nil {
			return err
		}
		canonical, err := d.feed.isCanonical(parent)
		if err != nil {
			return err
		}
		if canonical {
			return d.fillFromFork(ctx, parent, open)
		}
		writes, err := d.writtenBy(ctx, parent)
		if err != nil {
			return err
		}
		for _, w := range writes {
			if place, found := open[string(w.Key)]; found {
				delete(open, string(w.Key))
				d.fill(place, bytes.Clone(valueOf(w)))
			}
		}
		if block, err = parent, d.yield(ctx); err != nil {
			return err
		}
	}
	return nil
}

// ownWrites, as a page's start, names what its block wrote in place of what it overwrote.
const ownWrites = -1

// writtenBy returns the writes of a block that the filter selects, which must not be kept during a wait.
// If they are few the cache gets a copy, since the walk from each later block comes by.
func (d *draftPage) writtenBy(ctx context.Context, block *chain.Header) ([]api.Write, error) {
	id := pageID{d.filter.id, block.Hash(), ownWrites}
	if page, found := d.feed.undos.Get(id); found {
		return page.restored, nil
	}
	diff, err := d.feed.diff(ctx, block, true, d.id.start)
	if err != nil {
		return nil, err
	}
	page := &undoPage{restored: d.filter.match(diff, 0)}
	for _, w := range page.restored {
		page.payloadBytes += len(w.Key) + len(valueOf(w))
	}
	if page.isSmall() {
		page.restored = slices.Clone(page.restored)
		for i, w := range page.restored {
			page.restored[i] = api.Write{Key: bytes.Clone(w.Key), Value: api.OrNull(bytes.Clone(valueOf(w)))}
		}
		d.feed.undos.Put(id, page)
	}
	return page.restored, nil
}

func (d *draftPage) fillFromFork(ctx context.Context, fork *chain.Header, open map[string]int) error {
	for place := 0; place < len(d.page.restored); place++ {
		key := d.page.restored[place].Key
		if _, found := open[string(key)]; !found {
			continue
		}
		values, err := d.feed.chain.Values(fork.Ref(), [][]byte{key}, jsonrpc.Idle(ctx))
		if errors.Is(err, stages.ErrPruned) {
			if canonical, _ := d.feed.isCanonical(fork); !canonical || fork.Height >= d.feed.chain.Status().Finalized.Height {
				return errNoEvent // the state has left the fork for another reorg
			}
		}
		if err == nil {
			d.fill(place, values[0])
			err = d.yield(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
