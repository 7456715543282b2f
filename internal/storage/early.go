package storage

import (
	"errors"

	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// A download may begin in incomingDir while the state at the top is still in use, so that the link does not idle while
// the node waits for a block. It is only written to. Whatever else touches that directory closes it first.

// earlyMemoryBytes is enough, since an import keeps its tree on disk.
const earlyMemoryBytes = 8 << 20

// ImportBeside implements State.
func (d *OnDisk) ImportBeside(chunk *statedb.Verified) (err error) {
	d.swap.RLock()
	defer d.swap.RUnlock()
	d.dropping.Lock()
	defer d.dropping.Unlock()
	if d.closed || d.using != topDir || d.lackingBytes(0) > 0 {
		return ErrNoRoom
	}
	if d.early == nil {
		o := d.options
		o.Dir, o.Grant, o.MemoryBytes = d.path(incomingDir), nil, earlyMemoryBytes
		if d.aside.Load() == nil {
			if err = d.removeIncoming(); err != nil { // which can only be empty or damaged
				return err
			}
		}
		if d.early, err = statedb.Open(o); err != nil {
			return err
		}
	}
	if err := d.early.ImportVerified(chunk); err != nil {
		return err
	}
	d.aside.Store(asideOf(d.early))
	return nil
}

// saveEarly makes its chunks durable. The caller holds swap for reading.
func (d *OnDisk) saveEarly() error {
	d.dropping.Lock()
	defer d.dropping.Unlock()
	if d.early == nil {
		return nil
	}
	return unlessCorrupt(d.early.Flush())
}

// closeEarly saves and closes it. The caller holds swap, or else dropping.
func (d *OnDisk) closeEarly() error {
	store := d.early
	if d.early = nil; store == nil {
		return nil
	}
	return unlessCorrupt(store.Close())
}

// unlessCorrupt drops the damage of a store that is not to stay in use. The next to open it meets that again.
func unlessCorrupt(err error) error {
	if errors.Is(err, statedb.ErrCorrupt) {
		return nil
	}
	return err
}
