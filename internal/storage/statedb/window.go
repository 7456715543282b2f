package statedb

import (
	"cmp"
	"context"
	"math"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// window is blocks that are applied together. Above finality that is a run; see run.go.
type window struct {
	blocks            []Block // without their diffs, once those are spilled
	writes, diffBytes int
	spill             *spill // may be nil
	spillBytes        int64  // that it is for
}

func (win *window) add(b Block) {
	win.blocks, win.writes, win.diffBytes = append(win.blocks, b), win.writes+b.Diff.Len(), win.diffBytes+len(b.Diff.Bytes())
}

// maxPartitions keeps a spill's records, and the list of them, at a useful size.
const maxPartitions = 512

// spillBytes is the most that a spill should hold. The disk must have room for it and for the whole state a second time.
func (w *writer) spillBytes(root totals) int64 {
	return min(root.extentBytes, w.budget.spillLoadBytes(root)*maxPartitions, (w.directory.freeBytes()/4*3-root.extentBytes)/2)
}

// inWindows extends a line, a window at a time. Unless ofBlocks is set it is an import, which neither spills nor has runs.
func (w *writer) inWindows(ctx context.Context, l line, blocks Blocks, final uint64, ofBlocks bool, next func(*version, *window) (*version, error)) error {
	w.measureRoom()
	var win window
	end := func(err error) error {
		if err == nil && len(win.blocks) > 0 {
			err = l.advance(func(v *version) (*version, error) { return next(v, &win) })
		}
		if win.spill == nil {
			w.workedBytes.Add(int64(win.diffBytes))
		} else {
			err = cmp.Or(err, w.directory.removeSpill(win.spill))
			if err == nil { // there was no room for two trees
				err = l.advance(w.reloaded)
			}
		}
		win = window{}
		return err
	}
	for b, err := range blocks {
		if err != nil || ctx.Err() != nil {
			return cmp.Or(end(ctx.Err()), err)
		}
		if b.Ref.Height > final && ofBlocks {
			if !w.joinsRun(&win, b, l.tip()) {
				if err := end(nil); err != nil {
					return err
				}
			}
			if w.joinsRun(&win, b, l.tip()) {
				win.add(b)
				continue
			}
		}
		coming := uint64(0)
		if ofBlocks {
			coming = final - min(final, b.Ref.Height)
		}
		if full, err := w.gather(&win, b, l.tip().totals, coming); full || err != nil || b.Ref.Height >= final {
			if err := end(err); err != nil {
				return err
			}
		}
	}
	return end(nil)
}

// reloaded is a change that brings the head's tree back into memory.
func (w *writer) reloaded(v *version) (*version, error) {
	if v.isBranch {
		return nil, nil
	}
	w.heap.collect(w.versions.roots())
	return w.loaded(v, math.MaxInt64)
}

// gather adds a block to a window. Once memory is full it spills the window, if enough final blocks are coming.
func (w *writer) gather(win *window, b Block, root totals, coming uint64) (full bool, err error) {
	win.add(b)
	if win.spill == nil {
		full := w.budget.windowIsFull(root, len(win.blocks), win.writes, win.diffBytes) || int64(win.diffBytes) > w.roomForDiffs(root)
		if !full || coming == 0 {
			return full, nil
		}
		blocks := min(int64(min(coming, math.MaxInt32))+int64(len(win.blocks)), w.budget.spillBlocks(root))
		win.spillBytes = w.spillBytes(root)
		if min(win.spillBytes, blocks*int64(win.diffBytes/len(win.blocks))) <= max(w.leastSpillBytes(root), 3*int64(win.diffBytes)) {
			return true, nil
		}
		spill, err := w.directory.newSpill(win.spillBytes, w.budget.spillLoadBytes(root))
		if err != nil {
			return false, err
		}
		win.spill = spill
	}
	for i := int(win.spill.blocks); i < len(win.blocks); i++ {
		if err := win.spill.add(win.blocks[i].Diff); err != nil {
			return false, err
		}
		win.blocks[i].Diff = nil
	}
	return int64(win.diffBytes) >= win.spillBytes || int64(len(win.blocks)) >= w.budget.spillBlocks(root), nil
}

func sourcesOf(blocks []Block) [][]byte {
	sources := make([][]byte, len(blocks))
	for i, b := range blocks {
		sources[i] = b.Diff.Bytes()
	}
	return sources
}

// passWindow applies the first blocks of a window, and sweeps all that is due. It also returns the diff of the next, if there is one.
func (w *writer) passWindow(ctx context.Context, v *version, win *window, blocks int) (next *version, roots []digest, following *chain.Diff, err error) {
	if win.spill != nil {
		next, roots, following, err = w.passSpilled(ctx, v, win.spill, blocks)
	} else {
		p := w.newPass(v, v.Block.Height+uint64(blocks), sourcesOf(win.blocks[:blocks]))
		p.window, following = blocks > 1, win.blocks[min(blocks, len(win.blocks)-1)].Diff
		p.prefetched = w.valuesToSweep(v, w.due(v))
		next, roots, err = w.derive(v, p, w.workers.prepare(p.sources, func(source, _ int) int32 { return int32(source) }), w.due(v))
	}
	if err == nil && blocks > 0 {
		next.Block = win.blocks[blocks-1].Ref
		next.History, next.hints = noHistory(next.Block.Height), nil
	}
	return next, roots, following, err
}

// due is what a window sweeps. Until the next checkpoint that is on disk twice, so it takes at most a part of the room.
func (w *writer) due(v *version) int64 {
	if v.SweepDebt < w.limits.minSweepBytes {
		return 0
	}
	return min(v.SweepDebt, max(w.freeBytes.Load()/2, w.limits.minSweepBytes))
}

// applyWindow returns the version after the last block whose root, and all before it, are right.
func (w *writer) applyWindow(ctx context.Context, v *version, win *window, seal sealer) (*version, error) {
	next, roots, _, err := w.passWindow(ctx, v, win, len(win.blocks))
	if err != nil {
		return nil, err
	}
	parentRoot := v.root.hash
	for i := range win.blocks {
		if int(nextBlock(roots)) == i {
			roots = roots[1:]
		}
		b, root := &win.blocks[i], roots[0].hash
		if seal != nil {
			if err := seal(b, root); err != nil {
				return nil, err
			}
		}
		if root != b.Root {
			if next, _, b.Diff, err = w.passWindow(ctx, v, win, i); err != nil {
				return nil, err
			}
			// That pass has hashed the tree's top again, so a hash that is wrong in memory may now fit those above it.
			if next.root.hash != parentRoot {
				return nil, wrongHash(proof.Prefix{})
			}
			return next, w.blame(next, b, root)
		}
		parentRoot, next.Block = root, b.Ref
	}
	return next, nil
}
