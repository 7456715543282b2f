package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/migrate/internal/state6"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// converter fills a new store from an old one, from wherever an earlier run has left it.
// Its methods note damage to the old files, and return ErrCorrupt only for the new.
type converter struct {
	limits
	options statedb.Options
	store   *statedb.Store // nil if it is closed

	damage   error // the first
	treeLost bool  // some is of more than the undo log
	reported time.Time
}

// convert leaves a closed store that has been read back. If that fails it starts over once, as
// the files may have been harmed since an earlier run.
func convert(ctx context.Context, o statedb.Options, l limits, from *source) (damage, err error) {
	c := &converter{limits: l, options: o, damage: from.damage, reported: time.Now()}
	if c.store, err = statedb.Open(o); err == nil {
		err = c.fill(ctx, from)
	}
	if errors.Is(err, statedb.ErrCorrupt) {
		o.Log.Warn("the new files of the state are damaged, so the migration starts over; check the disk", "err", err)
		if err = c.startOver(); err == nil {
			err = c.fill(ctx, from)
		}
	}
	if c.store != nil {
		err = cmp.Or(err, c.store.Close())
	}
	if errors.Is(err, statedb.ErrCorrupt) { // on which a caller would empty the directory
		err = fmt.Errorf("the new files do not read back; nothing is lost, so check the disk and start again: %s", err.Error())
	}
	return c.damage, err
}

func (c *converter) startOver() (err error) {
	if c.store != nil {
		_ = c.store.Close() // its files are not wanted
		c.store = nil
	}
	if err = statedb.Reset(c.options.FS, c.options.Dir); err == nil {
		c.store, err = statedb.Open(c.options)
	}
	return err
}

func (c *converter) fill(ctx context.Context, from *source) (err error) {
	switch {
	case from.state == nil:
	case from.isWhole():
		err = c.convertWhole(ctx, from.state)
	default:
		err = c.convertImport(ctx, from.state, from.remains)
	}
	if _, incomplete := c.store.Importing(); err == nil && incomplete && (from.isWhole() || from.remains != nil) {
		err = c.store.MarkSalvaged()
	}
	if err != nil {
		return err
	}
	c.options.Log.Info("migrating the state", "step", "reading the new files back")
	if err := cmp.Or(c.store.Flush(), c.store.Scrub(ctx)); err != nil || !from.isWhole() || c.store.Oldest() <= from.state.Oldest {
		return err
	}
	// The head is not final, and a state without history below it would claim that it is.
	c.note(fmt.Errorf("%w: %w", statedb.ErrCorrupt, state6.ErrUndoLost))
	return c.store.LoseHistory(from.state.Oldest)
}

func (c *converter) convertWhole(ctx context.Context, old *state6.State) error {
	if c.store.Head().Height < old.Oldest {
		whole, err := c.copyWhole(ctx, old, old.Oldest)
		if err == nil && !whole && !c.treeLost && old.Oldest < old.Head.Height {
			if whole, err = c.copyWhole(ctx, old, old.Head.Height); err == nil && !whole {
				whole, err = c.copyWhole(ctx, old, old.Oldest) // an import must be of a final height
			}
		}
		if err != nil || !whole {
			return err
		}
	}
	return c.replay(ctx, old)
}

// copyWhole imports all that is sound at a height, and finishes the import if that has the root.
func (c *converter) copyWhole(ctx context.Context, old *state6.State, height uint64) (whole bool, _ error) {
	if p, ok := c.store.Importing(); ok && p.Lowest != height {
		if err := c.startOver(); err != nil {
			return false, err
		}
	}
	if err := c.copyParts(ctx, old, height, statedb.Progress{Lowest: height, Highest: height}); err != nil {
		return false, err
	}
	v, err := old.Version(height)
	if err != nil || len(c.missing()) > 0 {
		return false, c.note(err)
	}
	err = c.store.FinishImport(ctx, statedb.Each(), v.Block, v.Root, old.Base)
	return err == nil, c.noteWrongRoot(err)
}

// convertImport copies an unfinished snapshot, and fills its gaps from any remains.
func (c *converter) convertImport(ctx context.Context, old, remains *state6.State) error {
	if err := c.copyParts(ctx, old, old.Head.Height, *old.Importing); err != nil || remains == nil {
		return err
	}
	if remains.Importing != nil {
		return c.copyParts(ctx, remains, remains.Head.Height, *remains.Importing)
	}
	height := max(old.Importing.Lowest, remains.Oldest)
	return c.copyParts(ctx, remains, height, statedb.Progress{Lowest: height, Highest: height})
}

func (c *converter) missing() []proof.Prefix {
	if p, ok := c.store.Importing(); ok {
		return p.Missing
	}
	return []proof.Prefix{{}}
}

// copyParts imports what the store lacks and an old state has at a height, which is described as an import.
func (c *converter) copyParts(ctx context.Context, old *state6.State, height uint64, has statedb.Progress) error {
	var chunks []*proof.Chunk
	var bytes, imports int
	importChunks := func() error {
		if len(chunks) == 0 {
			return nil
		}
		// An empty chunk has the import rolled forward as far as any part may be.
		err := c.store.Import(append(chunks, &proof.Chunk{Height: has.Highest, Prefix: chunks[0].Prefix})...)
		if chunks, bytes, imports = nil, 0, imports+1; err == nil && imports%c.importsASave == 0 {
			err = c.store.Flush()
		}
		return err
	}
	err := old.Export(ctx, height, statedb.Without(c.missing(), has.Missing...), func(part state6.Part) error {
		if c.report("copying", shareBefore(part.Prefix)); part.Damage != nil {
			return c.note(part.Damage)
		}
		chunks = appendJoined(chunks, &proof.Chunk{Height: has.Lowest, Prefix: part.Prefix, Entries: part.Entries})
		if bytes += len(part.Entries) + 1; bytes < c.importBytes {
			return nil
		}
		return importChunks()
	})
	if err != nil {
		return err
	}
	return importChunks()
}

// appendJoined makes one chunk of two siblings.
func appendJoined(chunks []*proof.Chunk, c *proof.Chunk) []*proof.Chunk {
	for ; len(chunks) > 0 && c.Prefix.Len > 0; chunks = chunks[:len(chunks)-1] {
		left, parent := chunks[len(chunks)-1], c.Prefix.Truncate(c.Prefix.Len-1)
		if left.Prefix != parent.Child(0) || len(left.Entries)+len(c.Entries) > proof.MaxChunkBytes {
			break
		}
		left.Prefix, left.Entries, c = parent, append(left.Entries, c.Entries...), left
	}
	return append(chunks, c)
}

// replay applies the old state's blocks above the store's head. At damage it leaves them to the caller's saved blocks.
func (c *converter) replay(ctx context.Context, old *state6.State) (err error) {
	if c.store.Head().Height == old.Head.Height {
		return nil
	}
	versions, err := old.Versions(c.store.Head().Height)
	if err != nil {
		return c.note(err)
	}
	diffs, err := newSorter(directory{c.options.FS, c.options.Dir}, c.sortBytes)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, diffs.remove()) }()
	err = old.Changes(ctx, versions, diffs.add, func(at proof.Prefix) { c.report("reading the blocks above finality", shareBefore(at)) })
	if err != nil {
		return c.note(err)
	}
	return c.noteWrongRoot(c.store.Apply(ctx, func(yield func(statedb.Block, error) bool) {
		for i, v := range versions[1:] {
			c.report("applying the blocks above finality", float64(i)/float64(len(versions)))
			writes, err := diffs.take(v.Block.Height)
			if !yield(statedb.Block{Ref: v.Block, Root: v.Root, Diff: chain.DiffOf(writes)}, err) {
				return
			}
		}
	}))
}

// note takes an error from the old state, and returns it unless it is damage.
func (c *converter) note(err error) error {
	if !errors.Is(err, statedb.ErrCorrupt) {
		return err
	}
	c.damage, c.treeLost = cmp.Or(c.damage, err), c.treeLost || !errors.Is(err, state6.ErrUndoLost)
	return nil
}

// noteWrongRoot takes an error from the new store. Every bucket had its hash at the head, so a wrong root comes from the undo log.
func (c *converter) noteWrongRoot(err error) error {
	if wrong, ok := errors.AsType[*statedb.WrongRootError](err); ok {
		return c.note(fmt.Errorf("%w: block %s does not have its root; %w", statedb.ErrCorrupt, wrong.Block, state6.ErrUndoLost))
	}
	return err
}

func shareBefore(p proof.Prefix) float64 { return float64(p.Bits) / math.MaxUint64 }

func (c *converter) report(step string, share float64) {
	if time.Since(c.reported) >= c.reportEvery {
		c.reported = time.Now()
		c.options.Log.Info("migrating the state", "step", step, "percent", int(100*share))
	}
}
