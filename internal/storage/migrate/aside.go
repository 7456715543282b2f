package migrate

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/internal/storage/migrate/internal/state6"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// setAside makes an unfinished snapshot of a damaged state that a replay was to pass, so that a checkpoint can still finish
// the repair from it. It does without if there is another snapshot, or no room, since the replay needs none.
func setAside(ctx context.Context, o statedb.Options, l limits, to directory, remains *state6.State) error {
	isOld, err := to.isOld()
	_, height, unread := statedb.HeightOf(to.fs, to.path)
	if err = cmp.Or(err, unread); err != nil || isOld || height != 0 && height != remains.Oldest {
		return err
	}
	if err = to.checkRoom((&source{state: remains}).neededBytes()); err == nil {
		o.Dir = to.path
		err = copyUnfinished(ctx, o, l, remains)
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, statedb.ErrCorrupt) {
		o.Log.Warn("the sound parts of the damaged state are not migrated, so a --checkpoint would have all of it fetched", "err", err)
		return to.fs.RemoveAll(to.path)
	}
	return err
}

func copyUnfinished(ctx context.Context, o statedb.Options, l limits, old *state6.State) error {
	store, err := statedb.Open(o)
	if err != nil {
		return err
	}
	c := &converter{limits: l, options: o, store: store, reported: time.Now()}
	err = c.copyParts(ctx, old, old.Oldest, statedb.Progress{Lowest: old.Oldest, Highest: old.Oldest})
	return cmp.Or(err, store.Close())
}
