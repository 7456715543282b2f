package trunk

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
)

// link grows each run of final headers that has come down to the root, until it meets the run below. All have
// their turn: a run whose headers nobody has may be shown to conflict with the one above.
func (k *Keeper) link() {
	var walks []*walk
	runs := k.finality.Growing()
	for i, run := range runs[1:] {
		next, lowest := chain.Ref{Height: run.First - 1, Hash: run.Parent}, runs[i].Last+1
		if next.Height < lowest || next.Height > k.tree.Root().Height {
			continue
		}
		at := slices.IndexFunc(k.linking, func(w *walk) bool { return w.next == next })
		if at < 0 {
			at, k.linking = len(k.linking), append(k.linking, &walk{next: next, saved: k.saver.Barrier()})
		}
		k.linking[at].lowest = lowest
		walks = append(walks, k.linking[at])
	}
	k.linking = walks
	due := slices.IndexFunc(walks, func(w *walk) bool { return w.due(k.saver) })
	if due >= 0 && !slices.ContainsFunc(walks, func(w *walk) bool { return w.reading }) {
		k.linkPage(walks[due])
	}
}

func (k *Keeper) linkPage(w *walk) {
	s := w.step(k.window.PageHeaders())
	k.read(&w.reading, s.tip.Height-s.first+1, func() error { return s.read(k.store) }, func() {
		if !slices.Contains(k.linking, w) {
			return
		}
		w.pass(s)
		if len(s.line) > 0 {
			k.finality.DescendOver(s.line, s.rivals)
			w.saved = k.saver.Barrier()
		}
	})
}

// agreement is what is known about one trunk and finality.
type agreement struct {
	upTo       uint64 // the trunk is the final chain up to this height
	ruledOutAt uint64 // it is not at this one; zero if that is not known
	reading    bool
}

// RuledOut reports whether finality excludes the root.
func (k *Keeper) RuledOut() bool { return k.agreement.ruledOutAt > 0 }

// claimed is the highest height, up to the root's, at which the final block is known. It is zero if there is no trunk.
func (k *Keeper) claimed() uint64 {
	root := k.tree.Root().Height
	for _, run := range slices.Backward(k.finality.Runs()) {
		if k.head.HasTrunk() && run.First <= root+1 {
			return min(run.Last, root)
		}
	}
	return 0
}

// agreed is the height up to which the trunk is known to be the final chain.
func (k *Keeper) agreed() uint64 {
	if root := k.tree.Root(); root.Notes.Final() {
		return root.Height
	}
	return max(k.agreement.upTo, k.head.Final().Height)
}

// agree compares the trunk with finality, and has the finalized block follow as far as that is linked and saved.
func (k *Keeper) agree() {
	a, root := k.agreement, k.tree.Root()
	if !k.head.HasTrunk() || k.RuledOut() {
		return
	}
	if final, known := k.finality.KnownAt(root.Height); known && final == root.Hash() {
		a.upTo = root.Height // which takes no read, and so no refusal
	}
	run := k.saver.FinalRun()
	linked := min(run.Last, root.Height)
	if p := k.pursuit; p != nil && p.validating {
		linked = min(linked, p.fork.Height) // the state may have left already
	}
	switch {
	case a.reading:
	case k.claimed() > k.agreed():
		k.compare(k.claimed())
	case linked <= k.head.Final().Height || linked > k.agreed():
	case linked == root.Height:
		k.finalize(root.Header)
	default:
		var final *chain.Header
		k.read(&a.reading, 1, func() (err error) {
			final, err = storage.ReadFinalHeader(k.store, nil, run, linked)
			return err
		}, func() {
			if a == k.agreement && k.head.HasState() {
				k.finalize(final)
			}
		})
	}
}

func (k *Keeper) finalize(final *chain.Header) {
	k.head.FinalizeTrunk(final)
	k.history.NoteApplied(final.Height)
	k.loop.After(0, func() {}) // for the steps that come before this one
}

// compare finds out whether the trunk's block at a height is the final one.
func (k *Keeper) compare(height uint64) {
	a, root := k.agreement, k.tree.Root().Ref()
	final, known := k.finality.KnownAt(height)
	run, saved := storage.RunAt(k.saver.Durable().Final, height)
	if !known && !saved {
		k.saver.Barrier()
		return
	}
	var own chain.Ref
	k.read(&a.reading, 2, func() (err error) {
		if own, err = k.state.Ancestor(root, height); err != nil || known {
			return err
		}
		h, err := storage.ReadFinalHeader(k.store, nil, run, height)
		if err == nil {
			final = h.Hash()
		}
		return err
	}, func() {
		if own.Hash == final {
			a.upTo = max(a.upTo, height)
		} else {
			a.ruledOutAt = height
		}
	})
}
