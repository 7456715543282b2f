package storage

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/proof"
)

const (
	// remainsDir is inside the directory of the state, or of an incoming one. It holds its files,
	// if they were damaged, until their sound parts have been copied. Nothing depends on it once it
	// is being deleted, so a crash may leave any part of it.
	remainsDir = state.RemainsDir
	// salvageReserveBytes of disk, or the state's size if that is less, must be free
	// for a salvage to go on. That is several times what is written between two checks, so
	// the remains are deleted before they can fill a disk that has room for one state.
	salvageReserveBytes = 64 << 20
	// The remains are copied, which takes their contents out of files that have failed, if copyRoom
	// times their size is free. Otherwise the new state shares their files.
	copyRoom = 2
	// Remains are kept through a replay only while keepReserveBytes, or their size if that is less, and
	// one part in keepReserveShare of it are free. Replay sizes its windows to what is free, but grows in larger steps.
	keepReserveBytes = 1 << 30
	keepReserveShare = 4
)

// remainsPaths lists where there may be remains for the store in use, the best first.
func (d *OnDisk) remainsPaths() []string {
	paths := []string{d.options.FS.PathJoin(d.options.Dir, remainsDir)}
	if d.incoming {
		paths = append(paths, d.options.FS.PathJoin(d.incomingPath(), remainsDir))
	}
	return paths
}

// noteDamage passes on an error from the store in use.
func (d *OnDisk) noteDamage(err error) error {
	d.snapshotDamaged = d.snapshotDamaged || errors.Is(err, statedb.ErrCorrupt)
	return err
}

// setAside keeps the files of the closed store that is about to be emptied, if they may be of use.
func (d *OnDisk) setAside() (err error) {
	d.closeRemains()
	files, dir := d.options.FS, d.current().Dir
	aside := files.PathJoin(dir, remainsDir)
	// It may have been lost since the start. If the disk is too full to mend it, less is kept.
	if _, err := d.mendCheckpoint(dir); errors.Is(err, syscall.EIO) {
		return err
	}
	if d.snapshotDamaged {
		err = state.SetSnapshotAside(files, dir, aside)
	}
	d.snapshotDamaged = false
	if err != nil {
		return err
	}
	return state.SetAside(files, dir, aside)
}

// Remains implements State.
func (d *OnDisk) Remains() *state.Remains {
	for _, path := range d.remainsPaths() {
		if d.remains == nil {
			d.remains, _ = d.Store().OpenRemains(path) // if not, peers have it all
		}
	}
	if d.remains == nil {
		return nil
	}
	d.remainsBytes = d.remains.LiveBytes()
	if d.remainsCrowd() {
		return nil
	}
	return d.remains
}

// remainsCrowd reports that the disk has too little room to import any more beside the remains.
func (d *OnDisk) remainsCrowd() bool { return !d.hasRoom(min(salvageReserveBytes, d.remainsBytes)) }

// ImportRemains implements State.
func (d *OnDisk) ImportRemains(chunks ...*proof.Chunk) error {
	if d.remains == nil || d.hasRoom(copyRoom*d.remainsBytes+salvageReserveBytes) {
		return d.Import(chunks...)
	}
	return d.imported(d.Store().Graft(d.remains, chunks...))
}

func (d *OnDisk) hasRoom(bytes int64) bool {
	usage, err := d.options.FS.GetDiskUsage(d.options.Dir)
	return err != nil || usage.AvailBytes >= uint64(bytes)
}

// KeepRemains implements State.
func (d *OnDisk) KeepRemains() (bool, error) {
	d.closeRemains()
	if d.hasRoom(max(min(keepReserveBytes, d.remainsBytes), d.remainsBytes/keepReserveShare)) {
		return true, nil
	}
	return false, d.DropRemains()
}

// makingRoom has any remains give way before each block of a roll forward, as they do in a replay.
func (d *OnDisk) makingRoom(blocks statedb.Blocks) statedb.Blocks {
	return func(yield func(statedb.Block, error) bool) {
		kept := d.remainsBytes > 0
		for b, err := range blocks {
			if kept && err == nil {
				kept, err = d.KeepRemains()
			}
			if !yield(b, err) {
				return
			}
		}
	}
}

// DropRemains implements State.
func (d *OnDisk) DropRemains() error {
	d.closeRemains()
	for _, path := range d.remainsPaths() {
		if err := d.removeRemains(path); err != nil {
			return err
		}
	}
	return nil
}

func (d *OnDisk) removeRemains(path string) error {
	_, err := d.options.FS.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, importing := d.Importing(); importing {
		if err := errors.Join(d.Store().TakeBorrowed(), d.Flush()); err != nil {
			return err
		}
	}
	if err := d.options.FS.RemoveAll(path); err != nil {
		return err
	}
	return durable.SyncDir(d.options.FS, d.options.FS.PathDir(path))
}

func (d *OnDisk) closeRemains() {
	if d.remains != nil {
		_ = d.remains.Close() // it was only read
		d.remains = nil
	}
}
