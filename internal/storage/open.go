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

// What each release stored, and the one place that takes it up. Later releases have all that is not listed, and
// e2e/releases has the files of each. Only the first two rows have a version on disk; the others are known by their content.
//
//	up to     stored                                                 taken up by
//	d759740e  state/ in format 6                                     package migrate
//	d759740e  a tail file, and a progress with no version            blockstore/migrate.go
//	3a3940b7  a moved chain that begins at height 0                  finality.Plan.dropOrigin
//	3a3940b7  a salvage that is not marked as one                    recovery's replaceUntilFinal
//	3a3940b7  a manifest with no samples of its files                statedb/derivedsamples.go
//	3a3940b7  no record of --state-history                           offline.Data.stateHistory
//	28fb20fa  no record of --history                                 node/retention.go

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
