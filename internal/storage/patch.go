package storage

import "github.com/tessel-network/tessel/internal/storage/statedb"

// Patchable implements State.
func (d *OnDisk) Patchable() (patchable, news bool) { return d.Store().Patchable() }

// Patch implements State.
func (d *OnDisk) Patch(from statedb.Supply) (statedb.Patched, error) {
	return d.Store().Patch(from)
}
