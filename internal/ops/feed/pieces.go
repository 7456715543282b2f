package feed

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

const (
	// A piece takes on no more once it has pieceBytes. Its last step may add as much again.
	valuesPerPieceStep = 4
	pieceBytes         = valuesPerPieceStep * (chain.MaxKeyBytes + chain.MaxValueBytes)
	pieceMemoryBytes   = 2 * pieceBytes * eventBytesPerByte
	// pieceTimeout is how long an event that has begun may pause, as for a second reorg.
	// Nothing else can be sent on its connection meanwhile.
	pieceTimeout = 15 * time.Second
)

// Pieces is the changes of one undo, read as they are due. One block can delete gigabytes,
// so it holds no values, and keeps nothing from being discarded: if that happens, it fails.
//
// Invariant: source is an ancestor of block, and no block between them wrote a key that is still due.
type Pieces struct {
	feed          *Feed
	block, source *chain.Header
	due           []bool // for each of block's writes
	left          int    // of those
	place         int    // below which no key that is due is in source's diff
}

func (c *Changes) piecesOf(ctx context.Context, block, parent *chain.Header) (*Pieces, error) {
	// A write takes more than a byte of its diff.
	err := jsonrpc.Keep(ctx, pieceMemoryBytes+int(block.DiffLen))
	if err != nil {
		return nil, err
	}
	diff, err := c.feed.diffs.get(c.feed.chain, block)
	if err != nil {
		return nil, err
	}
	p := &Pieces{feed: c.feed, block: block, source: parent, due: make([]bool, len(diff.writes))}
	_ = jsonrpc.Keep(ctx, p.bytes()) // shrinking never fails
	for i, w := range diff.writes {
		if c.filter.selects(w.Key) {
			p.due[i] = true
			p.left++
		}
	}
	return p, nil
}

// bytes is the memory that it needs while it makes a piece.
func (p *Pieces) bytes() int { return pieceMemoryBytes + len(p.due) }

// Done reports whether every change has been given.
func (p *Pieces) Done() bool { return p.left == 0 }

// Next gives at least one more change. After an error the event cannot be finished, and the subscription is over.
func (p *Pieces) Next(ctx context.Context) ([]api.Write, error) {
	err := jsonrpc.GiveWay(ctx, len(p.due))
	if err != nil {
		return nil, err
	}
	pausing, cancel := context.WithTimeout(ctx, pieceTimeout)
	defer cancel()
	for {
		changed := p.feed.Changed()
		piece, err := p.read(ctx)
		err = p.feed.whyNoUndo(err, p.block, p.source)
		if !errors.Is(err, errNoEvent) {
			return piece, Refusal(err)
		}
		_ = jsonrpc.Keep(ctx, len(p.due)) // shrinking never fails
		if jsonrpc.Wait(pausing, changed) != nil {
			return nil, api.ErrNotLive.With("the undo of block %s was held up for too long; resume with after", p.block.Ref())
		}
		err = jsonrpc.Keep(ctx, p.bytes())
		if err != nil {
			return nil, err
		}
	}
}

// piece is changes that are being gathered.
type piece struct {
	writes []api.Write
	bytes  int
}

// read loses nothing if it fails. It returns what it has, and the next call meets the failure.
func (p *Pieces) read(ctx context.Context) ([]api.Write, error) {
	var into piece
	for !p.Done() && into.bytes < pieceBytes {
		err := p.step(&into)
		if err == nil {
			err = jsonrpc.Yield(ctx)
		}
		if err != nil && len(into.writes) == 0 {
			return nil, err
		}
		if err != nil {
			break
		}
	}
	return into.writes, nil
}

// step looks at the source anew each time, as a second reorg may take it off the head's chain.
func (p *Pieces) step(into *piece) error {
	if p.feed.chain.Status().Mode != stages.Live {
		return errNoEvent
	}
	own, err := p.feed.diffs.get(p.feed.chain, p.block)
	if err != nil {
		return err
	}
	canonical, err := p.feed.isCanonical(p.source)
	if err != nil {
		return err
	}
	if canonical {
		return p.takeFromState(own, into)
	}
	return p.takeFromDiff(own, into)
}

func (p *Pieces) takeFromState(own *indexedDiff, into *piece) error {
	var places []int
	var keys [][]byte
	// A key that is not in the source's diff is in its state all the same, so this wraps around.
	for i := p.place; len(keys) < min(p.left, valuesPerPieceStep); i++ {
		place := i % len(p.due)
		if p.due[place] {
			places, keys = append(places, place), append(keys, own.writes[place].Key)
		}
	}
	values, err := p.feed.values(p.source, keys)
	if err != nil {
		return err
	}
	for i, place := range places {
		p.give(into, place, keys[i], values[i])
	}
	for p.place < len(p.due) && !p.due[p.place] {
		p.place++
	}
	return nil
}

func (p *Pieces) takeFromDiff(own *indexedDiff, into *piece) error {
	older, err := p.feed.diffs.get(p.feed.chain, p.source)
	if err != nil {
		return err
	}
	for ; p.place < len(p.due); p.place++ {
		if into.bytes >= pieceBytes {
			return nil
		}
		key := own.writes[p.place].Key
		if !p.due[p.place] || !older.written.has(bitOf(key)) {
			continue
		}
		if from, found := older.from(key); found {
			p.give(into, p.place, key, bytes.Clone(valueOf(older.writes[from[0].place].Value)))
		}
	}
	parent, err := p.feed.chain.Parent(p.source)
	if err == nil {
		p.source, p.place = parent, 0
	}
	return err
}

func (p *Pieces) give(into *piece, place int, key, value []byte) {
	p.due[place] = false
	p.left--
	into.writes = append(into.writes, api.Write{Key: bytes.Clone(key), Value: api.OrNull(value)})
	into.bytes += len(key) + len(value) + sliceBytes
}
