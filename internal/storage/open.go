package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/migrate"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// Open opens a block store and its state. Any migration of the state comes first, under the store's lock. So until
// that has succeeded the directory is as its release left it, and that release can still run on it.
func Open(ctx context.Context, blocks blockstore.Options, state statedb.Options) (*blockstore.Store, *OnDisk, error) {
	var damage error
	locked := blocks.Locked
	blocks.Locked = func() (err error) {
		if locked != nil {
			err = locked()
		}
		if err == nil {
			damage, err = migrateState(ctx, state)
		}
		return err
	}
	store, err := OpenStore(blocks, state.Dir)
	if err != nil {
		return nil, nil, err
	}
	tree, err := openMigrated(state, damage)
	if err != nil {
		return nil, nil, errors.Join(err, store.Close())
	}
	if p := store.Progress(); p.Kept.From > 1 || p.Base.Height > 0 { // an archive builds what is lost from its blocks alone
		saved := func(head chain.Ref) statedb.Blocks { return diffsBelow(store, p, head) }
		if err := migrate.Mend(ctx, tree.options, tree.Store(), saved); err != nil {
			return nil, nil, errors.Join(fmt.Errorf("repairing the migrated state: %w", err), tree.Close(), store.Close())
		}
	}
	return store, tree, nil
}

// Rehearse opens a block store and its state on an Overlay, for a check that may refuse them.
// A state that has yet to be migrated is shown as an empty one.
func Rehearse(blocks blockstore.Options, state statedb.Options, check func(Store, State) error) error {
	pending := migrate.Pending(state.FS, state.Dir)
	blocks.FS, blocks.Log = Overlay(blocks.FS, blocks.Dir, state.Dir), nil
	if state.FS, state.Log = blocks.FS, nil; pending != nil {
		state.FS = vfs.NewMem()
	}
	store, tree, err := Open(context.Background(), blocks, state)
	if err != nil {
		return err
	}
	defer store.Close() // nothing that either writes is kept
	defer tree.Close()
	return check(store, tree)
}
