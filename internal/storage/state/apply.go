package state

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"

	"github.com/tessel-network/tessel/chain"
)

const (
	// maxWindowBlocks bounds the timelines near the root, which have a moment
	// for every block.
	maxWindowBlocks = 1 << 15
	// windowWritesPerBucket keeps the first windows of a chain small. A bucket
	// is one task however many writes it gets.
	windowWritesPerBucket = 256
	windowBytesPerBlock   = 256
	// gatheringShare is about how much of a window's time goes on reading its diffs.
	gatheringShare = 0.15
)

// Work is the bytes of diffs that have been applied in memory, which rises while
// a window is under way, and the size of the live data.
func (s *Store) Work() (diffBytes, liveBytes int64) {
	head, _, _ := s.current()
	return s.workedBytes.Load(), head.liveBytes
}

// line is a chain of versions that blocks extend: the head's, or a branch's.
type line interface {
	// advance replaces the line's last version with what step makes of it. Step
	// may return a version together with an error.
	advance(step func(v *version, cleanBytes int64) (*version, error), diffBytes int) error
}

// Apply applies the blocks that follow the head and checks every root. On any
// error the head is the last good block; at a *WrongRootError, its parent.
func (s *Store) Apply(ctx context.Context, blocks Blocks) error { return s.applyTo(ctx, s, blocks) }

func (s *Store) applyTo(ctx context.Context, l line, blocks Blocks) error {
	_, final, _ := s.current()
	return s.inWindows(ctx, blocks, final, func(window []Block, diffBytes int) error {
		return l.advance(func(v *version, cleanBytes int64) (*version, error) {
			return s.checked(v, window, window[0].Ref.Height > final, cleanBytes)
		}, diffBytes)
	})
}

// inWindows gathers blocks into windows as large as memory allows. None has
// blocks on both sides of the final height.
func (s *Store) inWindows(ctx context.Context, blocks Blocks, final uint64, apply func(window []Block, diffBytes int) error) error {
	var window []Block
	diffBytes, writes := 0, 0
	flush := func() (err error) {
		if len(window) > 0 {
			err = apply(window, diffBytes)
		}
		window, diffBytes, writes = nil, 0, 0
		return err
	}
	for b, err := range blocks {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil {
			return cmp.Or(flush(), err)
		}
		s.workedBytes.Add(int64(gatheringShare * float64(len(b.Diff.Bytes()))))
		window, diffBytes, writes = append(window, b), diffBytes+len(b.Diff.Bytes()), writes+b.Diff.Len()
		if b.Ref.Height == final || (b.Ref.Height > final && s.undoWindowFull(len(window), writes)) || s.windowFull(len(window), writes, diffBytes) {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return flush()
}

func (s *Store) windowFull(blocks, writes, diffBytes int) bool {
	head, _, _ := s.current()
	return blocks >= maxWindowBlocks || int64(writes) >= (head.buckets+16)*windowWritesPerBucket ||
		diffBytes+writes*windowBytesPerWrite+blocks*windowBytesPerBlock >= s.WindowBytes()*3/2
}

// undoWindowFull ends a window above finality before it would push pages out of
// memory, since the tip is near and will need them.
func (s *Store) undoWindowFull(blocks, writes int) bool {
	head, _, _ := s.current()
	return blocks >= maxUndoBlocks || !s.fewWrites(head, 2*writes)
}

// checked returns the version after the last block of a window whose root, and
// all before it, are right.
func (s *Store) checked(v *version, window []Block, keepUndo bool, cleanBytes int64) (*version, error) {
	if v.importing != nil {
		return nil, fmt.Errorf("block %s cannot be applied while a snapshot is being imported", window[0].Ref)
	}
	diffs := make([]*chain.Diff, len(window))
	for i, b := range window {
		if want := v.block.Height + 1 + uint64(i); b.Ref.Height != want {
			return nil, fmt.Errorf("block %s was given to the state in place of height %d", b.Ref, want)
		}
		diffs[i] = b.Diff
	}
	if keepUndo && len(window) == 1 {
		if next := s.finishSpeculation(v, window[0], cleanBytes); next != nil {
			return next, nil
		}
	}
	next, roots, err := s.extend(v, diffs, keepUndo, cleanBytes)
	if err != nil {
		return nil, err
	}
	for i, b := range window {
		if roots[i].hash == b.Root {
			continue
		}
		verdict := &WrongRootError{b.Ref, b.Root, roots[i].hash}
		if i == 0 {
			return nil, s.blame(v, pathsOf(b.Diff), verdict)
		}
		parent, err := s.checked(v, window[:i], keepUndo, 0)
		if err != nil {
			return parent, err
		}
		return parent, s.blame(parent, pathsOf(b.Diff), verdict)
	}
	return s.name(next, v, window, roots, keepUndo)
}

// name completes a version that extend has made of its parent, once the blocks are known.
func (s *Store) name(v, parent *version, blocks []Block, roots []hashedMoment, keptUndo bool) (*version, error) {
	last := blocks[len(blocks)-1].Ref
	if !keptUndo {
		v.nameFinal(last)
		s.noteGrowth(parent, v)
	} else if err := v.plantWithin(s.undo, blocks, roots); err != nil {
		return nil, err
	}
	v.block = last
	return v, nil
}

func (v *version) nameFinal(block chain.Ref) { v.block, v.oldest = block, block.Height }

// extend applies diffs to a version, and returns the root after each.
func (s *Store) extend(v *version, diffs []*chain.Diff, keepUndo bool, cleanBytes int64) (_ *version, _ []hashedMoment, err error) {
	planted := *v
	if keepUndo {
		if planted.back, err = v.plant(s.undo, nil); err != nil {
			return nil, nil, err
		}
	}
	raw, counts := make([][]byte, len(diffs)), make([]int, len(diffs))
	for i, d := range diffs {
		raw[i], counts[i] = d.Bytes(), d.Len()
	}
	return s.pass(&planted, raw, counts, keepUndo, cleanBytes)
}

// pass is extend for encoded writes, once any undo index entry has been planted.
func (s *Store) pass(v *version, diffs [][]byte, counts []int, keepUndo bool, cleanBytes int64) (*version, []hashedMoment, error) {
	window, handles := newWindow(diffs, counts, s.workers)
	u := s.newUpdate(v, len(handles)+int(cleanBytes/movedBytesPerWrite))
	u.window, u.keepUndo = window, keepUndo
	u.clean(v, cleanBytes)
	u.writeBytes = (1 - gatheringShare) * float64(u.window.bytes) / float64(max(len(handles), 1))
	u.readAheadIfDense(v, len(handles))
	if u.cleansInAdvance() {
		s.cleanInAdvance(u, v, int64(u.window.bytes))
	}
	return s.derive(v, u, handles)
}

// newUpdate prepares an update of a version that copies as many pages as so many writes do.
func (s *Store) newUpdate(v *version, writes int) *update {
	return &update{disk: &s.disk, window: new(window), totals: new(totals), writes: writes, resident: s.residencyAfter(v, writes), cold: s.isCold(v)}
}

// sweep prepares the update to read about so many bytes of a tree, besides what
// it writes to.
func (u *update) sweep(treeBytes, bytes int64) {
	if bytes > maxTaskBytes {
		u.sweepDepth = bits.Len64(uint64(treeBytes / maxTaskBytes))
	}
}

// derive runs an update, and returns a copy of the version with the new tree.
func (s *Store) derive(v *version, u *update, handles []handle) (*version, []hashedMoment, error) {
	before, undoBefore := s.tree.end.Load(), s.undo.end.Load()
	root, roots, err := u.run(v.root, handles)
	if err != nil {
		return nil, nil, err
	}
	next := s.successor(v, u, root)
	written := int64(next.treeEnd - before)
	if (len(handles) > 0 && !u.cleansInAdvance()) || u.rewindTo != nil {
		s.owe(next, written-u.movedBytes.Load())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsavedBytes += written + int64(next.undoEnd-undoBefore) + int64(len(roots))*blockWorkBytes
	return next, roots, nil
}

// successor is a copy of a version with the tree that an update has made.
func (s *Store) successor(v *version, u *update, root ref) *version {
	next := *v
	next.root, next.treeEnd, next.undoEnd = root, s.tree.end.Load(), s.undo.end.Load()
	next.unpublishedWrites += u.writes
	next.buckets += u.buckets.Load()
	next.liveBytes += u.liveBytes.Load()
	return &next
}

// Produce is Apply for a sequencer, which has diffs and needs their roots. It
// calls seal with each root in order, to learn the block that was made of it.
func (s *Store) Produce(ctx context.Context, diffs []*chain.Diff, seal func(i int, root chain.Hash) (chain.Ref, error)) error {
	head, final, _ := s.current()
	drafts := func(yield func(Block, error) bool) {
		for i, diff := range diffs {
			if !yield(Block{Ref: chain.Ref{Height: head.block.Height + 1 + uint64(i)}, Diff: diff}, nil) {
				return
			}
		}
	}
	done := 0
	return s.inWindows(ctx, drafts, final, func(window []Block, diffBytes int) error {
		return s.advance(func(v *version, cleanBytes int64) (*version, error) {
			keepUndo := window[0].Ref.Height > final
			next, roots, err := s.extendDrafts(v, diffs[done:done+len(window)], keepUndo, cleanBytes)
			for i := 0; err == nil && i < len(roots); i, done = i+1, done+1 {
				window[i].Ref, err = seal(done, roots[i].hash)
			}
			if err != nil {
				return nil, err
			}
			return s.name(next, v, window, roots, keepUndo)
		}, diffBytes)
	})
}

func (s *Store) advance(step func(*version, int64) (*version, error), diffBytes int) error {
	return s.moveHead(s.endSpilling, step, diffBytes)
}

// moveHead is advance, with something to be done on disk beforehand.
func (s *Store) moveHead(prepare func() error, step func(*version, int64) (*version, error), diffBytes int) error {
	s.writing.Lock()
	v, _, err := s.current()
	if err == nil {
		err = prepare()
	}
	if err == nil {
		v, err = step(v, s.overdueBytes(v, diffBytes))
		if v != nil {
			s.publish(v)
		}
	}
	s.dropSpeculation()
	s.carriedBytes = s.debtBytes
	s.writing.Unlock()
	s.keepUp()
	return err
}
