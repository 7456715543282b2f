package storage

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/proof"
)

// incomingDir is inside the state's directory. It holds a snapshot that is to
// replace the state, and only one of the two is in use at a time. A snapshot that
// is complete there has been checked, so the replacement is simply done again
// until the directory is gone.
const incomingDir = "incoming"

// discardedDir is the name under which a replacement is deleted, as a part of it would look damaged.
const discardedDir = "discarded"

const incomingDamaged = "an unfinished snapshot of the state is damaged, and will be repaired if it is needed; check the disk"

// current is the options of the store in use.
func (d *OnDisk) current() statedb.Options {
	o := d.options
	o.Dir = d.path(d.using)
	return o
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

// ShareWithout is how much of a state lies outside some prefixes, from 0 to 1.
func ShareWithout(missing []proof.Prefix) float64 {
	share := 1.0
	for _, p := range missing {
		share -= math.Ldexp(1, -int(min(p.Len, 63)))
	}
	return max(share, 0)
}

// Aside implements State.
func (d *OnDisk) Aside() (statedb.Progress, bool) {
	if a := d.aside.Load(); a != nil {
		return a.Progress, true
	}
	if k := d.kept.Load(); k != nil && k.imported != nil && d.ReplayBegun() {
		return *k.imported, true
	}
	return statedb.Progress{}, false
}

// A snapshot stays aside only while asideReserveBytes, or its size if that is less, and one part in
// asideReserveShare of it are free. Replay sizes its windows to what is free, but grows in larger steps.
const (
	asideReserveBytes = 1 << 30
	asideReserveShare = 4
)

// dropDownloadIfCramped deletes a download that is not in use, if the disk is short of room.
func (d *OnDisk) dropDownloadIfCramped() error {
	a := d.aside.Load()
	if a == nil || a.Salvaged {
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
	return d.dropUnused()
}

// dropUnused deletes the unfinished replacements that are not in use. The caller holds swap.
func (d *OnDisk) dropUnused() error {
	d.dropping.Lock()
	defer d.dropping.Unlock()
	old, kept := d.Kept()
	if !kept {
		old = d.Head()
	}
	if _, height, _ := statedb.HeightOf(d.options.FS, d.path(replayDir)); d.using != replayDir && height <= old.Height { // or else it is the better state
		if err := d.removeReplay(); err != nil {
			return err
		}
	}
	if d.using == incomingDir {
		return nil
	}
	return d.removeIncoming()
}

// CheckIncoming reads all of the snapshot that a skip has left beside the state, if there is one.
// It returns statedb.ErrCorrupt if that is damaged.
func (d *OnDisk) CheckIncoming(ctx context.Context) error {
	if exists, err := d.has(incomingDir); !exists || d.using == incomingDir {
		return err
	}
	o := d.options
	o.Dir = d.path(incomingDir)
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
	if exists, err := d.has(incomingDir); !exists || d.using == incomingDir {
		return err
	}
	o := d.options
	o.Dir = d.path(incomingDir)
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
	if err := d.checkRoom(); err != nil {
		return err
	}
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

// RestartImport implements State.
func (d *OnDisk) RestartImport(height uint64) error { return d.Store().RestartImport(height) }

// ResumeImport implements State.
func (d *OnDisk) ResumeImport(attempt int) error { return d.Store().ResumeImport(attempt) }

// SaveImport implements State.
func (d *OnDisk) SaveImport() error {
	d.swap.RLock()
	defer d.swap.RUnlock()
	if _, importing := d.Importing(); d.closed || !importing {
		return d.saveEarly()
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
	if d.using != incomingDir {
		return nil
	}
	d.swap.Lock()
	defer d.swap.Unlock()
	return d.takeOver()
}

// resumePromotion finishes a replacement that a crash has cut short.
func (d *OnDisk) resumePromotion() error {
	if err := d.removeDiscarded(); err != nil {
		return err
	}
	if exists, err := d.has(incomingDir); !exists {
		return err
	}
	o := d.options
	o.Dir = d.path(incomingDir)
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
	if err := d.removeReplay(); err != nil {
		return err
	}
	old, err := files.List(dir)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(slices.Values(old)) {
		if path := files.PathJoin(dir, name); (goesAtReset(name) || name == unfitName) && !isDir(files, path) {
			err = errors.Join(err, files.Remove(path))
		}
	}
	if err != nil {
		return err
	}
	if err := durable.LinkFiles(files, d.path(incomingDir), dir, statedb.IsOwnFile); err != nil {
		return err
	}
	return d.removeIncoming()
}

func isDir(files vfs.FS, path string) bool {
	info, err := files.Stat(path)
	return err == nil && info.IsDir()
}

func (d *OnDisk) removeIncoming() error {
	d.aside.Store(nil)
	return cmp.Or(d.closeEarly(), d.remove(incomingDir))
}

func (d *OnDisk) removeReplay() error {
	d.replaying.Store(false)
	return d.remove(replayDir)
}

func (d *OnDisk) remove(dir string) error {
	return durable.RemoveDir(d.options.FS, d.path(dir), d.path(discardedDir))
}

func (d *OnDisk) removeDiscarded() error {
	return durable.RemoveAll(d.options.FS, d.path(discardedDir))
}
