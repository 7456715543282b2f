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
)

func (d *OnDisk) remainsPath() string { return d.options.FS.PathJoin(d.options.Dir, remainsDir) }

// Remains implements State.
func (d *OnDisk) Remains() *state.Remains {
	if d.remains == nil {
		d.remains, _ = state.OpenRemains(d.options.FS, d.remainsPath()) // if not, peers have it all
	}
	if d.remains == nil {
		return nil
	}
	usage, err := d.options.FS.GetDiskUsage(d.options.Dir)
	if err == nil && usage.AvailBytes < uint64(min(salvageReserveBytes, d.remains.LiveBytes())) {
		return nil
	}
	return d.remains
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
