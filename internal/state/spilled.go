package state

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/tessel-network/tessel/chain"
)

const (
	// maxLoadBytes is where loading more of a spill at once stops paying. It
	// leaves the rest of a large budget to the page cache.
	maxLoadBytes = 256 << 20
	// sortingShare is about how much of a spilled window's time goes on spilling.
	sortingShare = 0.15
	// keptLogShare of the live data is how much of the old log outlasts a spilled
	// window. The window reads nearly every bucket anyway, so this is the
	// cheapest time to move the rest.
	keptLogShare = 1.0
)

// ApplySpilled applies the final blocks up to last as one window, however much
// larger than memory that is: it sorts their writes to disk by path, and then
// updates the tree a subtree at a time. Errors are as for Apply. The new head is
// durable, and until then a crash or a cancelled ctx loses the whole window.
// Any goroutine may call progress, one at a time, with a share from 0 to 1.
func (s *Store) ApplySpilled(ctx context.Context, blocks Blocks, last uint64, progress func(share float64)) error {
	err := s.moveHead(s.beginSpilling, func(v *version, _ int64) (*version, error) {
		if _, final, _ := s.current(); v.importing != nil || last > final {
			return nil, fmt.Errorf("blocks up to %d cannot be replayed before they are final and the state is whole", last)
		}
		file, err := createSpill(s.options.FS, s.options.Dir, &s.spillBytes)
		if err != nil {
			return nil, err
		}
		w := &spilledWindow{spill: file, ctx: ctx, store: s, progress: progress, loadBytes: min(s.WindowBytes()/2, maxLoadBytes)}
		next, err := w.apply(v, blocks, last)
		return next, cmp.Or(err, file.remove())
	}, 0)
	// Only a checkpoint lets go of the old tree's records.
	return cmp.Or(s.Flush(), err)
}

// spilledWindow is one call of ApplySpilled. Its memory is two loads, or three
// runs, and a few timelines with a moment for each block.
type spilledWindow struct {
	*spill
	ctx       context.Context
	store     *Store
	loadBytes int
	blocks    []Block // without their diffs

	mu       sync.Mutex
	progress func(float64)
	done     int // parts
}

func (w *spilledWindow) apply(v *version, blocks Blocks, last uint64) (*version, error) {
	stopped, err := w.fill(blocks, v.block.Height, last)
	if err != nil {
		return nil, err
	}
	for len(w.blocks) > 0 {
		next, roots, err := w.pass(v)
		if err != nil {
			return nil, err
		}
		good := 0
		for good < len(roots) && roots[good] == w.blocks[good].Root {
			good++
		}
		if good == len(roots) {
			next.name(w.blocks[good-1].Ref, false)
			w.store.noteGrowth(v, next)
			return next, stopped
		}
		stopped, w.blocks = &WrongRootError{w.blocks[good].Ref, w.blocks[good].Root, roots[good]}, w.blocks[:good]
	}
	return nil, stopped
}

// fill spills the blocks above a height. If their source fails, that is stopped,
// and the blocks before it are still good.
func (w *spilledWindow) fill(blocks Blocks, height, last uint64) (stopped, err error) {
	var sorter sorter
	var diffs []*chain.Diff
	bytes, adding := 0, func() error { return nil }
	flush := func() error {
		if err := adding(); err != nil || len(diffs) == 0 {
			return err
		}
		these, first := diffs, len(w.blocks)-len(diffs)
		diffs, bytes, adding = nil, 0, w.beside(func() error { return w.add(sorter.sort(these, first)) })
		w.progress(sortingShare * float64(len(w.blocks)) / float64(last-height))
		return nil
	}
	for b, failure := range blocks {
		if want := height + 1 + uint64(len(w.blocks)); failure == nil && (b.Ref.Height != want || want > last) {
			failure = fmt.Errorf("block %s was given to the state in place of height %d, of up to %d", b.Ref, want, last)
		}
		if stopped, err = failure, w.ctx.Err(); stopped != nil || err != nil {
			break
		}
		w.blocks, diffs = append(w.blocks, Block{Ref: b.Ref, Root: b.Root}), append(diffs, b.Diff)
		if bytes += len(b.Diff.Bytes()) + b.Diff.Len()*loadedBytesPerWrite + windowBytesPerBlock; bytes >= w.loadBytes/2 {
			if err = flush(); err != nil {
				break
			}
		}
	}
	if err == nil {
		err = flush()
	}
	return stopped, cmp.Or(adding(), err)
}

// beside does some work on another goroutine, if the store may have any, and
// returns the means to wait for it.
func (w *spilledWindow) beside(work func() error) (wait func() error) {
	var wg sync.WaitGroup
	var err error
	if w.store.workers > 1 {
		wg.Go(func() { err = work() })
	} else {
		err = work()
	}
	return func() error { wg.Wait(); return err }
}

// pass makes the version after the window's blocks, and the root after each.
func (w *spilledWindow) pass(v *version) (*version, []chain.Hash, error) {
	s, u := w.store, w.store.newUpdate(v)
	u.clean(v, int64(v.treeEnd-v.treeFloor())-int64(keptLogShare*float64(v.liveBytes))-s.limits.spareBytes)
	u.allowGoroutines()
	u.dense = w.size.Load() > int64(minSpillShare*float64(v.liveBytes))
	w.done, s.debtBytes = 0, 0
	out, err := w.subtree(u, new(loader), []ref{v.root}, position{})
	if err != nil {
		return nil, nil, err
	}
	return s.successor(v, u, out.refs[0]), rootsOf(out.history, len(w.blocks)), nil
}

// subtree is update.subtree for one whose writes may not fit in memory.
func (w *spilledWindow) subtree(u *update, l *loader, refs []ref, at position) (_ outcome, err error) {
	isBucket := len(refs) == 1 && !refs[0].isPage
	if isBucket || at.depth == partBits || fitting(w.runs, stretchOf(at), w.loadBytes) == len(w.runs) {
		return w.inTurns(u, l, refs, at)
	}
	inner := refs
	if len(refs) == 1 {
		if inner, err = refs[0].open(u.tree, new(scratch)); err != nil {
			return outcome{}, err
		}
	}
	leftRefs, rightRefs := halves(inner, at.depth)
	var left, right outcome
	other := func() (err error) {
		right, err = w.subtree(u, l, rightRefs, at.child(1))
		return err
	}
	if at.depth == 0 {
		// With the two halves of the tree under way at once, the cores work on
		// one while the other loads, or merges its last long timelines.
		other = w.beside(func() (err error) {
			right, err = w.subtree(u, new(loader), rightRefs, at.child(1))
			return err
		})
	}
	if left, err = w.subtree(u, l, leftRefs, at.child(0)); err == nil || at.depth == 0 {
		err = worse(err, other())
	}
	if err != nil {
		return outcome{}, err
	}
	return u.parent(refs, inner, at, left, right, 0)
}

// inTurns updates a subtree with as many runs at a time as fit in memory. That
// is all of them, unless a few keys get a large share of the writing.
func (w *spilledWindow) inTurns(u *update, l *loader, refs []ref, at position) (outcome, error) {
	whole, part := outcome{refs: refs}, stretchOf(at)
	for runs := w.runs; len(runs) > 0 && runs[0].first < len(w.blocks); {
		n := fitting(runs, part, w.loadBytes)
		if err := cmp.Or(w.ctx.Err(), l.load(w.spill, runs[:n], part, len(w.blocks))); err != nil {
			return outcome{}, err
		}
		out, err := u.with(&l.window, whole.refs, at, l.handles)
		if err != nil {
			return outcome{}, err
		}
		if whole.history != nil {
			out.history = append(whole.history, out.history[1:]...)
		}
		if whole, runs = out, runs[n:]; w.store.saving.TryLock() {
			err = u.tree.writeBack()
			w.store.saving.Unlock()
		}
		if err != nil {
			w.store.fail(err)
			return outcome{}, err
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.done += part.to - part.from
	w.progress(sortingShare + (1-sortingShare)*float64(w.done)/parts)
	return whole, nil
}

// with does the part of an update that lies in one subtree, given a window with
// the writes to it.
func (u *update) with(w *window, refs []ref, at position, handles []handle) (outcome, error) {
	part := *u
	part.window = w
	part.sizeTasks(len(handles))
	return part.subtree(refs, at, handles)
}
