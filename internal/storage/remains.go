package storage

import (
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/proof"
)

// Remains implements State. There are none: a damaged state is emptied.
func (d *OnDisk) Remains() *state.Remains { return nil }

// ImportRemains implements State.
func (d *OnDisk) ImportRemains(chunks ...*proof.Chunk) error { return d.Import(chunks...) }

// KeepRemains implements State.
func (d *OnDisk) KeepRemains() (bool, error) { return false, nil }

// DropRemains implements State.
func (d *OnDisk) DropRemains() error { return nil }
