package state

import (
	"cmp"
	"context"
	"fmt"
	"sort"
	"sync"

	"github.com/tessel-network/tessel/chain"
)

const (
	// loaders lets one subtree be read while the cores work on another.
	loaders = 2
	// maxLoadBytes is where loading more of a spill at once stops paying. It
	// leaves the rest of a large budget to the page cache.
	maxLoadBytes = 256 << 20
	// sortingShare is about how much of a spilled window's time goes on spilling.
	sortingShare = 0.15
)

// ApplySpilled applies the final blocks up to last as one window, however much
// larger than memory that is: it sorts their writes to disk by path, and then
// updates the tree a subtree at a time. Errors are as for Apply. The new head is
// durable, and until then a crash or a cancelled ctx loses the whole window.
// Any goroutine may call progress, one at a time, with a share from 0 to 1.
func (s *Store) ApplySpilled(ctx context.Context, blocks Blocks, last uint64, progress func(share float64)) error {
	prepare := func() error {
		if err := s.Flush(); err != nil {
			return err
		}
		return s.writer.marker.set()
	}
	err := s.writer.moveHead(prepare, func(v *version, _ int64) (*version, error) {
		if _, final, _ := s.versions.current(); v.importing != nil || last > final {
			return nil, fmt.Errorf("blocks up to %d cannot be replayed before they are final and the state is whole", last)
		}
		file, err := createSpill(s.fs, s.dir, &s.spillBytes)
		if err != nil {
			return nil, err
		}
		w := &spilledWindow{spill: file, builder: s.writer.builder, progress: progress, loadBytes: s.memory.loadBytes(v)}
		w.ctx, w.abandon = context.WithCancelCause(ctx)
		defer w.abandon(nil)
		next, err := w.apply(v, blocks, last)
		return next, cmp.Or(err, file.remove())
	}, 0)
	// Only a checkpoint lets go of the old tree's records.
	if err := cmp.Or(s.Flush(), err); err != nil {
		return err
	}
	s.writer.cleanPostponed(ctx)
	return s.Flush()
}

// spilledWindow is one call of ApplySpilled. Its memory is two loads, or three
// runs, and a few timelines with a moment for each block.
type spilledWindow struct {
	*spill
	ctx       context.Context
	abandon   context.CancelCauseFunc
	builder   *builder
	loadBytes int
	blocks    []Block // without their diffs
	writes    int

	loaders  chan *loader // that are idle
	starting sync.Mutex   // keeps one load's tasks from mixing with the next's

	mu       sync.Mutex
	progress func(float64)
	done     int // parts
}

func (w *spilledWindow) apply(v *version, blocks Blocks, last uint64) (*version, error) {
	stopped, err := w.fill(w.builder.newUpdate(v, 0), blocks, v.block.Height, last)
	if err != nil {
		return nil, err
	}
	w.loaders = make(chan *loader, loaders)
	for range loaders {
		w.loaders <- new(loader)
	}
	next, verdict, err := w.longestValid(v)
	if err != nil {
		return nil, err
	}
	if verdict == nil {
		return next, stopped
	}
	paths, err := w.pathsOf(len(w.blocks))
	if err != nil {
		return next, err
	}
	return next, w.builder.disk.blame(cmp.Or(next, v), paths, verdict)
}

// longestValid cuts the window short before its first wrong root, if it has one.
// It returns the version after the blocks that are left, or nil if none is.
func (w *spilledWindow) longestValid(v *version) (_ *version, verdict *WrongRootError, _ error) {
	for len(w.blocks) > 0 {
		next, roots, err := w.pass(v)
		if err != nil {
			return nil, nil, err
		}
		good := 0
		for good < len(roots) && roots[good].hash == w.blocks[good].Root {
			good++
		}
		if good == len(roots) {
			next.nameFinal(w.blocks[good-1].Ref)
			w.builder.noteGrowth(v, next)
			return next, verdict, nil
		}
		verdict = &WrongRootError{w.blocks[good].Ref, w.blocks[good].Root, roots[good].hash}
		w.blocks = w.blocks[:good]
	}
	return nil, verdict, nil
}

// pathsOf returns the paths that one of the spilled blocks writes to.
func (w *spilledWindow) pathsOf(block int) (paths []chain.Hash, _ error) {
	after := sort.Search(len(w.runs), func(i int) bool { return w.runs[i].first > block })
	l := <-w.loaders
	if err := l.load(w.spill, w.runs[after-1:after], stretch{0, parts}, block+1); err != nil {
		return nil, err
	}
	for _, p := range l.places {
		if int(p.block) == block {
			paths = append(paths, p.path)
		}
	}
	return paths, nil
}

// fill spills the blocks above a height. If reading one fails, that error is returned
// as stopped, and the blocks before it can still be applied.
func (w *spilledWindow) fill(u *update, blocks Blocks, height, last uint64) (stopped, err error) {
	var sorter sorter
	var diffs []*chain.Diff
	bytes, adding := 0, settled(outcome{}, nil)
	flush := func() error {
		if _, err := adding(); err != nil || len(diffs) == 0 {
			return err
		}
		these, first := diffs, len(w.blocks)-len(diffs)
		diffs = nil
		bytes = 0
		adding = u.later(func() (outcome, error) { return outcome{}, w.add(sorter.sort(these, first)) })
		w.progress(sortingShare * float64(len(w.blocks)) / float64(last-height))
		return nil
	}
	for b, failure := range blocks {
		if want := height + 1 + uint64(len(w.blocks)); failure == nil && (b.Ref.Height != want || want > last) {
			failure = fmt.Errorf("block %s was given to the state in place of height %d, of up to %d", b.Ref, want, last)
		}
		stopped, err = failure, context.Cause(w.ctx)
		if stopped != nil || err != nil {
			break
		}
		w.blocks, diffs = append(w.blocks, Block{Ref: b.Ref, Root: b.Root}), append(diffs, b.Diff)
		w.writes += b.Diff.Len()
		bytes += len(b.Diff.Bytes()) + b.Diff.Len()*loadedBytesPerWrite + windowBytesPerBlock
		if bytes >= w.loadBytes/2 {
			if err = flush(); err != nil {
				break
			}
		}
	}
	if err == nil {
		err = flush()
	}
	_, lastErr := adding()
	return stopped, cmp.Or(lastErr, err)
}

// pass makes the version after the window's blocks, and the root after each.
func (w *spilledWindow) pass(v *version) (*version, []hashedMoment, error) {
	u := w.builder.newUpdate(v, w.writes)
	u.readAheadIfDense(v, w.writes)
	diffBytes := w.size.Load()
	u.clean(v, w.builder.affordable(w.builder.debt.takeInAdvance(v, diffBytes), diffBytes))
	w.done = 0
	out, err := w.subtree(u, []ref{v.root}, position{})()
	if err != nil {
		return nil, nil, err
	}
	return w.builder.successor(v, u, out.refs[0]), rootsOf(out.history, len(w.blocks)), nil
}

// subtree is update.subtree for one whose writes may not fit in memory.
func (w *spilledWindow) subtree(u *update, refs []ref, at position) promise {
	isBucket := len(refs) == 1 && !refs[0].isPage
	if isBucket || at.depth == partBits || fitting(w.runs, stretchOf(at), w.loadBytes) == len(w.runs) {
		l := <-w.loaders
		return u.later(func() (outcome, error) {
			defer func() { w.loaders <- l }()
			out, err := w.inTurns(u, l, refs, at)
			if err != nil {
				w.abandon(err)
			}
			return out, err
		})
	}
	refs, inner, err := u.unfold(refs, at)
	if err != nil {
		w.abandon(err)
		return settled(outcome{}, err)
	}
	leftRefs, rightRefs := halves(inner, at.depth)
	left := w.subtree(u, leftRefs, at.child(0))
	return u.both(refs, at, left, w.subtree(u, rightRefs, at.child(1)))
}

// inTurns updates a subtree with as many runs at a time as fit in memory. That
// is all of them, unless a few keys get a large share of the writing.
func (w *spilledWindow) inTurns(u *update, l *loader, refs []ref, at position) (outcome, error) {
	whole, part := outcome{refs: refs}, stretchOf(at)
	for runs := w.runs; len(runs) > 0 && runs[0].first < len(w.blocks); {
		n := fitting(runs, part, w.loadBytes)
		if err := context.Cause(w.ctx); err != nil {
			return outcome{}, err
		}
		if err := l.load(w.spill, runs[:n], part, len(w.blocks)); err != nil {
			return outcome{}, err
		}
		out, err := w.start(u, l, whole.refs, at)()
		if err != nil {
			return outcome{}, err
		}
		if whole.history != nil {
			out = whole.followedBy(out)
		}
		whole, runs = out, runs[n:]
		if err := w.builder.checkpointer.writeBackTree(); err != nil {
			return outcome{}, err
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.done += part.to - part.from
	w.progress(sortingShare + (1-sortingShare)*float64(w.done)/parts)
	return whole, nil
}

// start begins the part of an update that a loader holds the writes of.
func (w *spilledWindow) start(u *update, l *loader, refs []ref, at position) promise {
	w.starting.Lock()
	defer w.starting.Unlock()
	part := *u
	part.window = &l.window
	part.sizeTasks(len(l.handles))
	return part.subtree(refs, at, l.handles)
}
