package storage

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/proof"
)

// incomingDir is inside the state's directory. It holds a snapshot that is to
// replace the state, and only one of the two is open at a time. A snapshot that
// is complete there has been checked, so the replacement is simply done again
// until the directory is gone.
const incomingDir = "incoming"

// discardedDir is the name under which incomingDir is deleted, as a part of it would look damaged.
const discardedDir = "discarded"

const incomingDamaged = "an unfinished snapshot of the state is damaged, and its sound parts will be copied if it is needed; check the disk"

func (d *OnDisk) incomingPath() string { return d.options.FS.PathJoin(d.options.Dir, incomingDir) }

// current is the options of the store in use.
func (d *OnDisk) current() statedb.Options {
	o := d.options
	if d.incoming {
		o.Dir = d.incomingPath()
	}
	return o
}

// KeepAside implements State. An empty state is not worth keeping, and stays in use.
func (d *OnDisk) KeepAside() error {
	d.swap.Lock()
	defer d.swap.Unlock()
	if d.incoming || d.Head().Height == 0 {
		return nil
	}
	d.closed = true
	if err := d.Store().Close(); err != nil && !errors.Is(err, statedb.ErrCorrupt) {
		return err
	}
	d.incoming = true
	err := d.open()
	if errors.Is(err, statedb.ErrCorrupt) {
		d.report(incomingDamaged, err)
		return d.reset()
	}
	return err
}

// DropIncoming implements State.
func (d *OnDisk) DropIncoming() error {
	d.swap.RLock()
	defer d.swap.RUnlock()
	if d.incoming {
		return nil
	}
	return d.removeIncoming()
}

// CheckIncoming reads all of the snapshot that a skip has left beside the state, if there is one.
// It returns statedb.ErrCorrupt if that is damaged.
func (d *OnDisk) CheckIncoming(ctx context.Context) error {
	if exists, err := d.hasIncoming(); !exists || d.incoming {
		return err
	}
	o := d.options
	o.Dir = d.incomingPath()
	store, err := statedb.Open(o)
	if err != nil {
		return err
	}
	return errors.Join(store.Scrub(ctx), store.Close())
}

// IncomingMendedAtOpen is MendedAtOpen for that snapshot.
func (d *OnDisk) IncomingMendedAtOpen() error { return d.incomingMended }

// ResetIncoming empties that snapshot once it has been found damaged. Its sound parts will be copied if it is needed.
func (d *OnDisk) ResetIncoming() error {
	if exists, err := d.hasIncoming(); !exists || d.incoming {
		return err
	}
	return statedb.Reset(d.options.FS, d.incomingPath())
}

// Import implements State. The last chunk is durable when it returns, so that a
// restart after the base has been chosen can finish without any peer.
func (d *OnDisk) Import(chunks ...*proof.Chunk) error {
	if err := d.Store().Import(chunks...); err != nil {
		return err
	}
	if p, _ := d.Importing(); len(p.Missing) > 0 {
		return nil
	}
	return d.Flush()
}

// SaveImport implements State.
func (d *OnDisk) SaveImport() error {
	d.swap.RLock()
	defer d.swap.RUnlock()
	if _, importing := d.Importing(); d.closed || !importing {
		return nil
	}
	return d.Flush()
}

// FinishImport implements State.
func (d *OnDisk) FinishImport(ctx context.Context, blocks statedb.Blocks, end chain.Ref, root chain.Hash, base chain.Ref) error {
	if err := d.Store().FinishImport(ctx, blocks, end, root, base); err != nil || !d.incoming {
		return err
	}
	d.swap.Lock()
	defer d.swap.Unlock()
	d.closed = true
	if err := d.Store().Close(); err != nil {
		return err
	}
	if err := d.promote(); err != nil {
		return err
	}
	d.incoming = false
	return d.open()
}

// resumePromotion finishes a replacement that a crash has cut short.
func (d *OnDisk) resumePromotion() error {
	if err := d.removeDiscarded(); err != nil {
		return err
	}
	if exists, err := d.hasIncoming(); !exists {
		return err
	}
	o := d.options
	o.Dir = d.incomingPath()
	store, err := statedb.Open(o)
	if errors.Is(err, statedb.ErrCorrupt) {
		d.report(incomingDamaged, err)
		return nil // KeepAside sets it aside, or DropIncoming deletes it
	} else if err != nil {
		return err
	}
	complete := store.Head().Height > 0
	if err := store.Close(); err != nil || !complete {
		return err
	}
	return d.promote()
}

// promote makes the incoming state's files the state's. Neither may be open.
func (d *OnDisk) promote() error {
	files, dir := d.options.FS, d.options.Dir
	old, err := files.List(dir)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(slices.Values(old)) {
		if path := files.PathJoin(dir, name); !isDir(files, path) {
			err = errors.Join(err, files.Remove(path))
		}
	}
	names, listErr := files.List(d.incomingPath())
	if err = errors.Join(err, listErr); err != nil {
		return err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if err := durable.LinkOrCopy(files, files.PathJoin(d.incomingPath(), name), files.PathJoin(dir, name)); err != nil {
			return err
		}
	}
	if err := durable.SyncDir(files, dir); err != nil {
		return err
	}
	return d.removeIncoming()
}

func isDir(files vfs.FS, path string) bool {
	info, err := files.Stat(path)
	return err == nil && info.IsDir()
}

func (d *OnDisk) hasIncoming() (bool, error) {
	_, err := d.options.FS.Stat(d.incomingPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// removeIncoming deletes the directory. A crash leaves all of it or none.
func (d *OnDisk) removeIncoming() error {
	if exists, err := d.hasIncoming(); !exists {
		return err
	}
	if err := d.removeDiscarded(); err != nil {
		return err
	}
	if err := d.options.FS.Rename(d.incomingPath(), d.discardedPath()); err != nil {
		return err
	}
	if err := durable.SyncDir(d.options.FS, d.options.Dir); err != nil {
		return err
	}
	return d.removeDiscarded()
}

func (d *OnDisk) discardedPath() string { return d.options.FS.PathJoin(d.options.Dir, discardedDir) }

func (d *OnDisk) removeDiscarded() error {
	if _, err := d.options.FS.Stat(d.discardedPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := d.options.FS.RemoveAll(d.discardedPath()); err != nil {
		return err
	}
	return durable.SyncDir(d.options.FS, d.options.Dir)
}
