package storage

import (
	"errors"
	"io/fs"

	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/util/durable"
)

const (
	// remainsDir is inside the state's directory. It holds the files of a damaged
	// state until its sound parts have been copied. Nothing depends on it, so a crash
	// may leave any part of it.
	remainsDir = "damaged"
	// salvageReserveBytes of disk, or the state's size if that is less, must be free
	// for the copy to go on. That is far more than is written between two checks, so
	// the remains are deleted before they can fill a disk that has room for one state.
	salvageReserveBytes = 1 << 30
	// Remains are kept through a replay only while one part in keepReserveShare of their size
	// is free as well. Replay sizes its windows to what is free, but grows in larger steps.
	keepReserveShare = 4
)

func (d *OnDisk) remainsPath() string { return d.options.FS.PathJoin(d.options.Dir, remainsDir) }

// noteDamage passes on an error from the store in use.
func (d *OnDisk) noteDamage(err error) error {
	d.snapshotDamaged = d.snapshotDamaged || errors.Is(err, state.ErrCorrupt)
	return err
}

// setAside keeps the files of the closed store that is about to be emptied, if they may be of use.
func (d *OnDisk) setAside() (err error) {
	d.closeRemains()
	if d.snapshotDamaged {
		err = state.SetSnapshotAside(d.options.FS, d.current().Dir, d.remainsPath())
	}
	d.snapshotDamaged = false
	if err != nil || d.incoming {
		return err
	}
	return state.SetAside(d.options.FS, d.options.Dir, d.remainsPath())
}

// Remains implements State.
func (d *OnDisk) Remains() *state.Remains {
	if d.remains == nil {
		d.remains, _ = state.OpenRemains(d.options.FS, d.remainsPath()) // if not, peers have it all
	}
	if d.remains == nil {
		return nil
	}
	d.remainsBytes = d.remains.LiveBytes()
	if !d.hasRoom(min(salvageReserveBytes, d.remainsBytes)) {
		return nil
	}
	return d.remains
}

func (d *OnDisk) hasRoom(bytes int64) bool {
	usage, err := d.options.FS.GetDiskUsage(d.options.Dir)
	return err != nil || usage.AvailBytes >= uint64(bytes)
}

// KeepRemains implements State.
func (d *OnDisk) KeepRemains() (bool, error) {
	d.closeRemains()
	if d.hasRoom(max(min(salvageReserveBytes, d.remainsBytes), d.remainsBytes/keepReserveShare)) {
		return true, nil
	}
	return false, d.DropRemains()
}

// DropRemains implements State.
func (d *OnDisk) DropRemains() error {
	d.closeRemains()
	_, err := d.options.FS.Stat(d.remainsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, importing := d.Importing(); importing {
		if err := d.Flush(); err != nil {
			return err
		}
	}
	if err := d.options.FS.RemoveAll(d.remainsPath()); err != nil {
		return err
	}
	return durable.SyncDir(d.options.FS, d.options.Dir)
}

func (d *OnDisk) closeRemains() {
	if d.remains != nil {
		_ = d.remains.Close() // it was only read
		d.remains = nil
	}
}
