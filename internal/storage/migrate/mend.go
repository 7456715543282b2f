package migrate

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// Mend supplies what a state lacks because it was damaged when it was migrated, as far as the old files that were kept
// and the saved blocks show it. So a node that has pruned its first blocks often needs no peer, as under the old release.
// It does nothing to any other state. Saved yields the blocks from one down, and may leave any out.
func Mend(ctx context.Context, o statedb.Options, store *statedb.Store, saved func(head chain.Ref) statedb.Blocks) error {
	p, _ := store.Importing()
	kept := directory{o.FS, o.Dir}.sub(keptDir)
	if !p.Salvaged || len(p.Missing) == 0 || p.Lowest != p.Highest || !kept.exists() {
		return nil
	}
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	from, err := openSource(kept, o.Genesis.Hash)
	if err != nil {
		o.Log.Warn("the old files of the damaged state cannot help to repair it", "err", err)
		return nil
	}
	defer from.close()
	if !from.isWhole() || from.state.Oldest != p.Lowest {
		return nil
	}
	o.Log.Info("looking for the lost parts of the state in its old files and the saved blocks", "dir", kept.path)
	c := &converter{limits: defaultLimits, options: o, store: store, reported: time.Now()}
	for more := true; more && err == nil; {
		missing := c.missing()
		if more, err = from.state.Mend(ctx, missing, saved(from.state.Head)); err == nil {
			err = c.copyParts(ctx, from.state, p.Lowest, statedb.Progress{Lowest: p.Lowest, Highest: p.Highest})
		}
		if err == nil {
			err = store.MarkSalvaged() // none of those chunks is of a later block
		}
		more = more && !slices.Equal(missing, c.missing())
	}
	if errors.Is(err, statedb.ErrCorrupt) { // the store's Damage reports that
		return nil
	}
	return err
}
