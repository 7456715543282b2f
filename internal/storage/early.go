package storage

import (
	"errors"

	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// A download may begin in incomingDir while the state at the top is still in use, so that the link does not idle while
// the node waits for a block. It is only written to. Whatever else touches that directory closes it first.

const (
	// earlyMemoryBytes is enough, since an import keeps its tree on disk.
	earlyMemoryBytes = 8 << 20
	// earlySaveChunks share their fsyncs.
	earlySaveChunks = 16
)

// early is such a download. OnDisk.dropping guards it.
type early struct {
	store  *statedb.Store // nil unless it is open
	chunks int
}

// ImportBeside implements State.
func (d *OnDisk) ImportBeside(chunk *statedb.Verified) (err error) {
	d.swap.RLock()
	defer d.swap.RUnlock()
	d.dropping.Lock()
	defer d.dropping.Unlock()
	e := &d.early
	if d.closed || d.using != topDir || d.lackingBytes(0) > 0 || (e.store == nil && d.aside.Load() != nil) {
		return ErrNoRoom
	}
	if e.store == nil {
		o := d.options
		o.Dir, o.Grant, o.MemoryBytes = d.path(incomingDir), nil, earlyMemoryBytes
		if err = d.removeIncoming(); err != nil { // which can only be empty or damaged
			return err
		}
		if e.store, err = statedb.Open(o); err != nil {
			return err
		}
	}
	if err := e.store.ImportVerified(chunk); err != nil {
		return err
	}
	d.aside.Store(asideOf(e.store))
	if e.chunks++; e.chunks%earlySaveChunks > 0 {
		return nil
	}
	return e.store.Flush()
}

// closeEarly saves and closes it. The caller holds swap, or else dropping.
func (d *OnDisk) closeEarly() error {
	store := d.early.store
	if d.early = (early{}); store == nil {
		return nil
	}
	if err := store.Close(); !errors.Is(err, statedb.ErrCorrupt) {
		return err
	}
	return nil // the next to open it meets that again
}
