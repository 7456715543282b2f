package recovery

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// ReadProgress reads the saved progress, fits it to the configuration, and says whether
// it must be saved before the node builds on it. A checkpoint that was mistyped can be
// replaced for as long as nothing has been built on it.
func ReadProgress(store storage.Store, st storage.State, genesis chain.Hash, checkpoint chain.Ref, slice blockstore.Slice) (p blockstore.Progress, unsaved bool, err error) {
	saved := store.Progress()
	p = saved
	p.Final = slices.Clone(p.Final)
	_, importing := st.Importing()
	if st.Head().Height > 0 && !importing {
		p = undoSkip(p)
	}
	blank := st.Head().Height == 0 && !importing && p.Base == chain.Ref{} && !hasFirstBlock(store)
	changed := saved.Checkpoint != checkpoint
	switch {
	case len(p.Final) == 0, blank && changed && p.Final[0].First == p.Final[0].Last:
		first := blockstore.Run{Hash: genesis}
		if blank && checkpoint.Height > 0 {
			first = blockstore.Run{First: checkpoint.Height, Last: checkpoint.Height, Hash: checkpoint.Hash}
			unsaved = true
		}
		above := slices.DeleteFunc(p.Final[min(1, len(p.Final)):], func(r blockstore.Run) bool { return r.First <= first.Last })
		p.Final = append([]blockstore.Run{first}, above...)
	case changed:
		p.Final = append(p.Final[:1], slices.DeleteFunc(p.Final[1:], func(r blockstore.Run) bool {
			return r.Last == saved.Checkpoint.Height && r.Hash == saved.Checkpoint.Hash
		})...)
	}
	p.Checkpoint = checkpoint
	if p.Kept.From <= 1 {
		p.Kept.Slice = slice // once anything is pruned, it is too late to choose another
	}
	if changed && len(p.Earlier) < len(saved.Earlier) {
		// Nothing linked the old checkpoint to this chain, so its snapshot may be of another.
		err = st.DropIncoming()
	}
	return p, unsaved, err
}

// hasFirstBlock reports whether a replay from genesis has begun. After a crash, the
// state alone may not show that.
func hasFirstBlock(store storage.Store) bool {
	entries, _ := store.Entries(1, 1) // recovery will meet any error again
	return slices.ContainsFunc(entries, func(e blockstore.Entry) bool { return e.Parts.Has(blockstore.Whole) })
}

// undoSkip takes progress back to before a skip that did not reach its base.
func undoSkip(p blockstore.Progress) blockstore.Progress {
	if len(p.Earlier) == 0 || p.Base.Height >= p.Final[0].First {
		return p
	}
	i := slices.IndexFunc(p.Earlier, func(r blockstore.Run) bool { return r.Last >= p.Applied })
	if i >= 0 {
		p.Earlier, p.Final = p.Earlier[:i], slices.Concat(p.Earlier[i:], p.Final)
	}
	return p
}
