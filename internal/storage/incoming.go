package storage

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// incomingDir is inside the state's directory. It holds a snapshot that is to
// replace the state, and only one of the two is open at a time. A snapshot that
// is complete there has been checked, so the replacement is simply done again
// until the directory is gone.
const incomingDir = "incoming"

// discardedDir is the name under which incomingDir is deleted or filled, as a part of it would look damaged.
const discardedDir = "discarded"

const incomingDamaged = "an unfinished snapshot of the state is damaged, and will be repaired if it is needed; check the disk"

func (d *OnDisk) incomingPath() string { return d.options.FS.PathJoin(d.options.Dir, incomingDir) }

// current is the options of the store in use.
func (d *OnDisk) current() statedb.Options {
	o := d.options
	if d.incoming {
		o.Dir = d.incomingPath()
	}
	return o
}

// KeepAside implements State. An empty state is not worth keeping, and stays in use unless a snapshot has been set aside.
func (d *OnDisk) KeepAside() error {
	d.swap.Lock()
	defer d.swap.Unlock()
	_, importing := d.Importing()
	if d.incoming || importing || (d.Head().Height == 0 && d.aside.Load() == nil) {
		return nil
	}
	return d.use(true)
}

// aside describes the incoming state while it is not in use.
type aside struct {
	statedb.Progress
	diskBytes int64
}

func asideOf(store *statedb.Store) *aside {
	if p, importing := store.Importing(); importing {
		return &aside{p, store.Stats().DiskBytes}
	}
	return nil
}

// Aside implements State.
func (d *OnDisk) Aside() (statedb.Progress, bool) {
	if a := d.aside.Load(); a != nil {
		return a.Progress, true
	}
	return statedb.Progress{}, false
}

// SetAside implements State. A crash may leave the import in both places.
func (d *OnDisk) SetAside() error {
	if err := d.CommitSalvage(); err != nil {
		return err
	}
	d.swap.Lock()
	defer d.swap.Unlock()
	kept := asideOf(d.Store())
	d.closed = true
	if err := d.Store().Close(); err != nil {
		return err
	}
	if !d.incoming {
		files := d.options.FS
		err := cmp.Or(d.removeIncoming(), d.removeDiscarded(), durable.MakeDir(files, d.discardedPath()))
		if err == nil {
			err = d.linkFiles(d.options.Dir, d.discardedPath())
		}
		if err == nil {
			err = cmp.Or(files.Rename(d.discardedPath(), d.incomingPath()), durable.SyncDir(files, d.options.Dir))
		} else if errors.Is(err, syscall.ENOSPC) { // without hard links there is no room for it
			kept, err = nil, d.removeDiscarded()
		}
		if err != nil {
			return err
		}
	}
	d.incoming = false
	d.aside.Store(kept)
	return d.reset()
}

// A snapshot stays aside only while asideReserveBytes, or its size if that is less, and one part in
// asideReserveShare of it are free. Replay sizes its windows to what is free, but grows in larger steps.
const (
	asideReserveBytes = 1 << 30
	asideReserveShare = 4
)

// makeRoom deletes a snapshot that is not in use, if the disk is short of room.
func (d *OnDisk) makeRoom() error {
	a := d.aside.Load()
	if a == nil {
		return nil
	}
	usage, err := d.options.FS.GetDiskUsage(d.options.Dir)
	if err != nil || usage.AvailBytes >= uint64(max(min(asideReserveBytes, a.diskBytes), a.diskBytes/asideReserveShare)) {
		return nil
	}
	return d.DropIncoming()
}

// DropIncoming implements State.
func (d *OnDisk) DropIncoming() error {
	d.swap.RLock()
	defer d.swap.RUnlock()
	d.dropping.Lock()
	defer d.dropping.Unlock()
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
	return errors.Join(store.Damage(), store.Scrub(ctx), store.CompareCopies(ctx), store.Close())
}

// IncomingMendedAtOpen is the damage to that snapshot that a second copy has made up for, or nil.
func (d *OnDisk) IncomingMendedAtOpen() error { return d.incomingMended }

// SalvageIncoming gives up the damaged parts of that snapshot. After a read error it leaves that to the node.
func (d *OnDisk) SalvageIncoming(ctx context.Context) error {
	if exists, err := d.hasIncoming(); !exists || d.incoming {
		return err
	}
	o := d.options
	o.Dir = d.incomingPath()
	store, err := statedb.Open(o)
	switch corrupt := errors.Is(err, statedb.ErrCorrupt); {
	case corrupt && d.MetReadError():
		return nil
	case corrupt:
		return d.removeIncoming()
	case err != nil:
		return err
	}
	salvage, err := store.Salvage(ctx, 0, statedb.Each())
	if err == nil && d.MetReadError() {
		salvage.Discard()
	} else if err == nil {
		err = salvage.Commit()
	}
	d.aside.Store(asideOf(store))
	return errors.Join(err, store.Close())
}

// Import implements State. The last chunk is durable when it returns, so that a
// restart after the base has been chosen can finish without any peer.
func (d *OnDisk) Import(chunk *statedb.Verified) error {
	if err := d.CommitSalvage(); err != nil {
		return err
	}
	if err := d.Store().ImportVerified(chunk); err != nil {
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
	if err := d.CommitSalvage(); err != nil {
		return err
	}
	if err := d.Store().FinishImport(ctx, blocks, end, root, base); err != nil {
		return err
	}
	return d.takeOverIncoming()
}

// FinishImportBelow implements State.
func (d *OnDisk) FinishImportBelow(ctx context.Context, blocks, saved statedb.Blocks, end statedb.Block, base chain.Ref) (bool, error) {
	if finished, err := d.Store().FinishImportBelow(ctx, blocks, saved, end, base); err != nil || !finished {
		return false, err
	}
	return true, d.takeOverIncoming()
}

// takeOverIncoming makes a finished import the state, if it was made beside that.
func (d *OnDisk) takeOverIncoming() error {
	if !d.incoming {
		return nil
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
		return nil // KeepAside empties it, or DropIncoming deletes it
	} else if err != nil {
		return err
	}
	if err := store.Damage(); err != nil {
		d.report(incomingDamaged, err)
	}
	d.incomingMended = store.Mended()
	d.aside.Store(asideOf(store))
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
	if err != nil {
		return err
	}
	if err := d.linkFiles(d.incomingPath(), dir); err != nil {
		return err
	}
	return d.removeIncoming()
}

// linkFiles durably gives the files of a closed state second names in another directory.
func (d *OnDisk) linkFiles(from, to string) error {
	files := d.options.FS
	names, err := files.List(from)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !statedb.IsOwnFile(name) {
			continue
		}
		if err := durable.LinkOrCopy(files, files.PathJoin(from, name), files.PathJoin(to, name)); err != nil {
			return err
		}
	}
	return durable.SyncDir(files, to)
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
	d.aside.Store(nil)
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
