package state

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/tessel-network/tessel/chain"
)

// writer lets one change at a time be made, and moves the head.
//
// Invariants: mu is held whenever the builder, the speculator, the debt or the marker
// is changed. A block becomes the head only once its root has been checked. No
// speculation outlives a move of the head. After a failure nothing more is written.
type writer struct {
	memory   memoryBudget
	versions *versions
	onMove   func() // called after each attempt to move the head, without mu

	mu         sync.Mutex
	builder    *builder
	speculator *speculator
	debt       *debt
	marker     *spillMarker
}

func newWriter(d *disk, memory memoryBudget, vs *versions, c *checkpointer, marker *spillMarker) *writer {
	b := &builder{disk: d, memory: memory, debt: &debt{limits: &d.limits}, checkpointer: c}
	head := vs.latest()
	b.growthBytes.Store(head.liveBytes / int64(head.block.Height+1))
	return &writer{memory: memory, versions: vs, builder: b, speculator: &speculator{builder: b}, debt: b.debt, marker: marker}
}

// step makes the next version of a line, and cleans so many bytes of the log on the way.
// It may return a version together with an error: that of the last good block.
type step func(v *version, cleanBytes int64) (*version, error)

// line is a chain of versions that blocks extend: the head's, or a branch's.
type line interface {
	// advance replaces the line's last version with what next makes of it.
	advance(next step, diffBytes int) error
}

func (w *writer) advance(next step, diffBytes int) error {
	return w.moveHead(w.marker.clear, next, diffBytes)
}

// moveHead is advance, with something to be done on disk beforehand.
func (w *writer) moveHead(prepare func() error, next step, diffBytes int) error {
	w.mu.Lock()
	v, _, err := w.versions.current()
	if err == nil {
		err = prepare()
	}
	if err == nil {
		v, err = next(v, w.debt.takeOverdue(diffBytes, w.memory.isCold(v)))
		if v != nil {
			w.versions.publish(v)
		}
	}
	w.speculator.drop()
	w.debt.headMoved()
	w.mu.Unlock()
	w.onMove()
	return err
}

// aside runs a step on a version other than the head.
func (w *writer) aside(v *version, next step) (*version, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, _, err := w.versions.current(); err != nil {
		return nil, err
	}
	return next(v, 0)
}

func (w *writer) speculate(attempt uint64, writes [][]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	head, final, err := w.versions.current()
	if err != nil || head.importing != nil || head.block.Height < final {
		w.speculator.drop()
		return
	}
	if err := w.speculator.add(head, attempt, writes); err != nil {
		w.speculator.drop() // if the disk is at fault, Apply will find that too
	}
}

// isBusy says whether a block is being applied, or the log cleaned.
func (w *writer) isBusy() bool {
	if !w.mu.TryLock() {
		return true
	}
	w.mu.Unlock()
	return false
}

// apply extends a line with blocks, a window at a time.
func (w *writer) apply(ctx context.Context, l line, blocks Blocks) error {
	_, final, _ := w.versions.current()
	return w.inWindows(ctx, blocks, final, func(window []Block, diffBytes int) error {
		return l.advance(func(v *version, cleanBytes int64) (*version, error) {
			return w.checked(v, window, window[0].Ref.Height > final, cleanBytes)
		}, diffBytes)
	})
}

// inWindows gathers blocks into windows as large as memory allows. None has
// blocks on both sides of the final height.
func (w *writer) inWindows(ctx context.Context, blocks Blocks, final uint64, apply func(window []Block, diffBytes int) error) error {
	var window []Block
	diffBytes, writes := 0, 0
	flush := func() (err error) {
		if len(window) > 0 {
			err = apply(window, diffBytes)
			w.cleanPostponed(ctx)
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
		w.builder.disk.workedBytes.Add(int64(gatheringShare * float64(len(b.Diff.Bytes()))))
		window = append(window, b)
		diffBytes += len(b.Diff.Bytes())
		writes += b.Diff.Len()
		head := w.versions.latest()
		undoFull := b.Ref.Height > final && w.memory.undoWindowFull(head, len(window), writes, diffBytes)
		if b.Ref.Height == final || undoFull || w.memory.windowFull(head, len(window), writes, diffBytes) {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return flush()
}

// checked returns the version after the last block of a window whose root, and
// all before it, are right.
func (w *writer) checked(v *version, window []Block, keepUndo bool, cleanBytes int64) (*version, error) {
	if v.importing != nil {
		return nil, fmt.Errorf("block %s cannot be applied while a snapshot is being imported", window[0].Ref)
	}
	diffs, err := diffsAfter(v.block.Height, window)
	if err != nil {
		return nil, err
	}
	if keepUndo && len(window) == 1 {
		if next := w.speculator.finish(v, window[0], cleanBytes); next != nil {
			return next, nil
		}
	}
	next, roots, err := w.builder.extend(v, diffs, keepUndo, cleanBytes)
	if err != nil {
		return nil, err
	}
	for i, b := range window {
		if roots[i].hash == b.Root {
			continue
		}
		verdict := &WrongRootError{b.Ref, b.Root, roots[i].hash}
		if i == 0 {
			return nil, w.builder.disk.blame(v, pathsOf(b.Diff), verdict)
		}
		parent, err := w.checked(v, window[:i], keepUndo, 0)
		if err != nil {
			return parent, err
		}
		return parent, w.builder.disk.blame(parent, pathsOf(b.Diff), verdict)
	}
	return w.builder.name(next, v, window, roots, keepUndo)
}

// diffsAfter returns the diffs of a window, whose blocks must be those that follow a height.
func diffsAfter(height uint64, window []Block) ([]*chain.Diff, error) {
	diffs := make([]*chain.Diff, len(window))
	for i, b := range window {
		if want := height + 1 + uint64(i); b.Ref.Height != want {
			return nil, fmt.Errorf("block %s was given to the state in place of height %d", b.Ref, want)
		}
		diffs[i] = b.Diff
	}
	return diffs, nil
}
