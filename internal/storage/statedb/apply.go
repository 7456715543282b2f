package statedb

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/chain"
)

// Apply applies the blocks that follow the head and checks every root. On any
// error the head is the last good block; at a *WrongRootError, its parent.
func (s *Store) Apply(ctx context.Context, blocks Blocks) error {
	return s.writer.apply(ctx, s.writer, blocks, nil)
}

// Produce is Apply for a sequencer, which has diffs and needs their roots. It
// calls seal with each root in order, to learn the block that was made of it.
func (s *Store) Produce(ctx context.Context, diffs []*chain.Diff, seal func(i int, root chain.Hash) (chain.Ref, error)) error {
	first := s.Head().Height + 1
	drafts := func(yield func(Block, error) bool) {
		for i := 0; i < len(diffs) && yield(Block{Ref: chain.Ref{Height: first + uint64(i)}, Diff: diffs[i]}, nil); i++ {
		}
	}
	return s.writer.apply(ctx, s.writer, drafts, func(b *Block, root chain.Hash) error {
		sealed, err := seal(int(b.Ref.Height-first), root)
		if err == nil && sealed.Height != b.Ref.Height {
			err = fmt.Errorf("block %s was sealed in place of height %d", sealed, b.Ref.Height)
		}
		b.Ref, b.Root = sealed, root
		return err
	})
}

// WindowBytes of final diffs are enough for one call of Apply to run at full speed.
func (s *Store) WindowBytes() int {
	return int(s.writer.budget.spareBytes(s.versions.latest().totals) / 2)
}

// sealer completes a block whose root has just been computed. It is nil for blocks that have theirs.
type sealer func(b *Block, root chain.Hash) error

func (w *writer) apply(ctx context.Context, l line, blocks Blocks, seal sealer) error {
	_, final, _ := w.versions.current()
	return w.inWindows(ctx, l, blocks, final, func(v *version, window []Block) (*version, error) {
		if v.Importing != nil {
			return nil, fmt.Errorf("block %s cannot be applied while a snapshot is being imported", window[0].Ref)
		}
		if err := checkHeights(v.Block.Height, window); err != nil {
			return nil, err
		}
		if window[0].Ref.Height > final {
			return w.applyBlock(v, &window[0], seal)
		}
		return w.applyWindow(v, window, seal)
	})
}

// inWindows gathers final blocks into windows as large as memory allows. Any other block is a window by itself.
func (w *writer) inWindows(ctx context.Context, l line, blocks Blocks, final uint64, next func(*version, []Block) (*version, error)) error {
	var window []Block
	writes, diffBytes := 0, 0
	flush := func() (err error) {
		if len(window) > 0 {
			err = l.advance(func(v *version) (*version, error) { return next(v, window) })
		}
		window, writes, diffBytes = nil, 0, 0
		return err
	}
	for b, err := range blocks {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil {
			return cmp.Or(flush(), err)
		}
		window, writes, diffBytes = append(window, b), writes+b.Diff.Len(), diffBytes+len(b.Diff.Bytes())
		if b.Ref.Height >= final || w.budget.windowIsFull(l.tip().totals, len(window), writes, diffBytes) {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return flush()
}

func checkHeights(parent uint64, window []Block) error {
	for i, b := range window {
		if want := parent + 1 + uint64(i); b.Ref.Height != want {
			return fmt.Errorf("block %s was given to the state in place of height %d", b.Ref, want)
		}
	}
	return nil
}

func sourcesOf(window []Block) [][]byte {
	sources := make([][]byte, len(window))
	for i, b := range window {
		sources[i] = b.Diff.Bytes()
	}
	return sources
}

// draft is a version with some or all of the next block's writes.
type draft struct {
	next     *version
	replaced reverseDiff
}

// write adds to a draft. A later write to a key replaces an earlier one.
func (w *writer) write(d draft, sources ...[]byte) (draft, error) {
	p := w.newPass(d.next, d.next.Block.Height+1, sources)
	p.keepUndo = true
	next, _, err := w.derive(d.next, p, w.workers.prepare(sources, false), w.overdue(d.next))
	if err != nil {
		return draft{}, err
	}
	return draft{next, d.replaced.then(p.undo())}, nil
}

// applyBlock applies a block above finality.
func (w *writer) applyBlock(v *version, b *Block, seal sealer) (_ *version, err error) {
	d, ok := w.finishSpeculation(v, b.Diff)
	if !ok || seal == nil && d.next.root.hash != b.Root {
		if d, err = w.write(draft{next: v}, b.Diff.Bytes()); err != nil {
			return nil, err
		}
	}
	next := d.next
	if seal != nil {
		if err := seal(b, next.root.hash); err != nil {
			return nil, err
		}
	}
	if next.root.hash != b.Root {
		return nil, w.blame(v, b, next.root.hash)
	}
	next.Block = b.Ref
	if next.History, err = w.extend(v, d.replaced); err != nil {
		return nil, err
	}
	return next, nil
}

// applyWindow applies final blocks in one pass, which also sweeps all that is due.
func (w *writer) applyWindow(v *version, window []Block, seal sealer) (*version, error) {
	p := w.newPass(v, window[len(window)-1].Ref.Height, sourcesOf(window))
	p.window = len(window) > 1
	next, roots, err := w.derive(v, p, w.workers.prepare(p.sources, p.window), w.due(v))
	if errors.Is(err, errCrowded) {
		half, err := w.applyWindow(v, window[:len(window)/2], seal)
		if err != nil {
			return half, err
		}
		whole, err := w.applyWindow(half, window[len(window)/2:], seal)
		return cmp.Or(whole, half), err
	}
	if err != nil {
		return nil, err
	}
	for i := range window {
		if len(roots) > 1 && int(roots[1].block) == i {
			roots = roots[1:]
		}
		b, root := &window[i], roots[0].hash
		if seal != nil {
			if err := seal(b, root); err != nil {
				return nil, err
			}
		}
		if root != b.Root {
			return w.upToWrongRoot(v, window[:i+1], root)
		}
	}
	next.Block = window[len(window)-1].Ref
	next.History = noHistory(next.Block.Height)
	return next, nil
}

func (w *writer) due(v *version) int64 {
	if v.SweepDebt < w.limits.minSweepBytes {
		return 0
	}
	return v.SweepDebt
}

// upToWrongRoot returns the parent of a window's last block, and the verdict on that block.
func (w *writer) upToWrongRoot(v *version, window []Block, computed chain.Hash) (_ *version, err error) {
	last := len(window) - 1
	if last > 0 {
		if v, err = w.applyWindow(v, window[:last], nil); err != nil {
			return v, err
		}
	}
	return v, w.blame(v, &window[last], computed)
}

// blame returns a WrongRootError only if all that a block's writes met hashes up to its parent's root.
func (d *disk) blame(parent *version, b *Block, computed chain.Hash) error {
	for write := range b.Diff.Writes() {
		r, p := d.newReader(nil), pathOf(write.Key)
		c := r.root(parent.root)
		for depth := 0; c.keys == many; depth++ {
			c = r.halvesOf(c)[p.side(depth)]
		}
		r.open(c)
		err := r.finish()
		r.release()
		if err != nil {
			return err
		}
	}
	return &WrongRootError{Block: b.Ref, Signed: b.Root, Computed: computed}
}
