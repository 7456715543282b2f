package state

import (
	"math/bits"
	"sync/atomic"

	"github.com/tessel-network/tessel/chain"
)

// builder makes new versions of old ones, and tells the debt and the checkpointer
// what that wrote. It only appends to the logs and publishes nothing, so its caller may
// throw any result away. The caller holds the writer's lock.
type builder struct {
	disk         *disk
	memory       memoryBudget
	debt         *debt
	checkpointer *checkpointer

	// growthBytes is what each block of the last window of final ones added to the
	// live data. Any goroutine may read it.
	growthBytes atomic.Int64
}

// name gives a version that extend has made the ref of its last block, and indexes the
// undo of the others. A sequencer knows those refs only after extend has given it the roots.
func (b *builder) name(v, parent *version, blocks []Block, roots []hashedMoment, keptUndo bool) (*version, error) {
	last := blocks[len(blocks)-1].Ref
	if !keptUndo {
		v.nameFinal(last)
		b.noteGrowth(parent, v)
	} else if err := v.indexWithin(b.disk.undo, blocks, roots); err != nil {
		return nil, err
	}
	v.block = last
	return v, nil
}

func (v *version) nameFinal(block chain.Ref) { v.block, v.oldest = block, block.Height }

// extend applies diffs to a version, and returns the root after each.
func (b *builder) extend(v *version, diffs []*chain.Diff, keepUndo bool, cleanBytes int64) (_ *version, _ []hashedMoment, err error) {
	indexed := *v
	if keepUndo {
		indexed.back, err = v.writeIndex(b.disk.undo, nil)
		if err != nil {
			return nil, nil, err
		}
	}
	raw, counts := make([][]byte, len(diffs)), make([]int, len(diffs))
	for i, d := range diffs {
		raw[i], counts[i] = d.Bytes(), d.Len()
	}
	return b.pass(&indexed, raw, counts, keepUndo, cleanBytes)
}

// pass is extend for encoded writes, once any undo index entry has been written.
func (b *builder) pass(v *version, diffs [][]byte, counts []int, keepUndo bool, cleanBytes int64) (*version, []hashedMoment, error) {
	window, handles := newWindow(diffs, counts, b.disk.workers)
	u := b.newUpdate(v, len(handles)+int(cleanBytes/movedBytesPerWrite))
	u.window, u.keepUndo = window, keepUndo
	u.height += uint64(len(diffs))
	diffBytes := int64(window.bytes)
	u.clean(v, b.affordable(cleanBytes, diffBytes))
	u.writeBytes = (1 - gatheringShare) * float64(u.window.bytes) / float64(max(len(handles), 1))
	u.readAheadIfDense(v, len(handles))
	if u.cleansInAdvance() {
		u.clean(v, b.affordable(b.debt.takeInAdvance(v, diffBytes), diffBytes))
	}
	return b.derive(v, u, handles)
}

// newUpdate prepares an update of a version that copies as many pages as so many writes do.
func (b *builder) newUpdate(v *version, writes int) *update {
	return &update{disk: b.disk, window: new(window), totals: new(totals), writes: writes, height: v.block.Height,
		resident: b.memory.residencyAfter(v, writes), cold: b.memory.isCold(v)}
}

// sweep prepares the update to read about so many bytes of a tree, besides what
// it writes to.
func (u *update) sweep(treeBytes, bytes int64) {
	if bytes > maxTaskBytes {
		u.sweepDepth = bits.Len64(uint64(treeBytes / maxTaskBytes))
	}
}

// derive runs an update, and returns a copy of the version with the new tree.
func (b *builder) derive(v *version, u *update, handles []handle) (*version, []hashedMoment, error) {
	before, undoBefore := b.disk.tree.end.Load(), b.disk.undo.end.Load()
	root, roots, err := u.run(v.root, handles)
	if err != nil {
		return nil, nil, err
	}
	next := b.successor(v, u, root)
	written := int64(next.treeEnd - before)
	if (len(handles) > 0 && !u.cleansInAdvance()) || u.rewindTo != nil {
		b.debt.owe(next, written-u.movedBytes.Load())
	}
	b.checkpointer.noteWork(written+int64(next.undoEnd-undoBefore), len(roots))
	return next, roots, nil
}

// successor is a copy of a version with the tree that an update has made.
func (b *builder) successor(v *version, u *update, root ref) *version {
	next := *v
	next.root = root
	next.treeEnd = b.disk.tree.end.Load()
	next.undoEnd = b.disk.undo.end.Load()
	next.unpublishedWrites += u.writes
	next.buckets += u.buckets.Load()
	next.liveBytes += u.liveBytes.Load()
	return &next
}

// rewound undoes the blocks above a height.
func (b *builder) rewound(v *version, height uint64) (*version, error) {
	then, mark, err := v.ancestor(b.disk.undo, height)
	if err != nil {
		return nil, err
	}
	undoBytes := int64(v.undoEnd - mark.from)
	u := b.newUpdate(v, int(undoBytes/undoneBytesPerWrite))
	u.rewindFrom, u.rewindTo, u.height = &v.root, &mark, height
	// Undoing a write reads a bucket, which is many times its undo record.
	u.sweep(max(v.liveBytes, undoBytes), 16*undoBytes)
	next, _, err := b.derive(v, u, nil)
	if err != nil {
		return nil, err
	}
	if next.root.hash != then.root.hash {
		return nil, corrupt("undoing to block %s gives root %s, not %s", then.block, next.root.hash, then.root.hash)
	}
	next.block, next.back = then.block, then.back
	return next, nil
}

// cleaned returns a version with the same contents, which no longer needs so many of
// the oldest bytes of the log. It uses one core.
func (b *builder) cleaned(v *version, bytes int) (*version, error) {
	u := b.newUpdate(v, bytes/movedBytesPerWrite)
	u.alone = true
	u.clean(v, int64(bytes))
	next, _, err := b.derive(v, u, nil)
	return next, err
}

func (b *builder) noteGrowth(before, after *version) {
	b.growthBytes.Store((after.liveBytes - before.liveBytes) / int64(after.block.Height-before.block.Height))
}
