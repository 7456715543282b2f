package stages

import (
	"errors"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/proof"
)

// OnDisk is the real State: a state.Store that can be emptied while in use.
type OnDisk struct {
	*state.Store
	options state.Options
	swap    sync.RWMutex // held by whatever may run beside Reset
	closed  bool
}

// OpenState opens the state. One that is corrupt is emptied, and the stages
// then build it again.
func OpenState(o state.Options) (*OnDisk, error) {
	d := &OnDisk{options: o, closed: true}
	store, err := state.Open(o)
	if errors.Is(err, state.ErrCorrupt) {
		return d, d.Reset()
	}
	d.Store, d.closed = store, err != nil
	return d, err
}

// Reset implements State.
func (d *OnDisk) Reset() error {
	d.swap.Lock()
	defer d.swap.Unlock()
	if !d.closed {
		d.closed = true
		_ = d.Store.Close() // whatever it could not write is about to be removed
	}
	if err := state.Reset(d.options.FS, d.options.Dir); err != nil {
		return err
	}
	store, err := state.Open(d.options)
	if err == nil {
		d.Store, d.closed = store, false
	}
	return err
}

// Close flushes and closes the state.
func (d *OnDisk) Close() error {
	d.swap.Lock()
	defer d.swap.Unlock()
	if d.closed {
		return nil
	}
	d.closed = true
	return d.Store.Close()
}

// Branch implements State.
func (d *OnDisk) Branch(height uint64) (Branch, error) {
	branch, err := d.Fork(height)
	if err != nil {
		return nil, err
	}
	return branch, nil
}

// Durable implements State.
func (d *OnDisk) Durable() chain.Ref { return d.current().Durable() }

// WindowBytes implements State.
func (d *OnDisk) WindowBytes() int { return d.current().WindowBytes() }

// Stats reports the state's sizes.
func (d *OnDisk) Stats() state.Stats { return d.current().Stats() }

func (d *OnDisk) current() *state.Store {
	d.swap.RLock()
	defer d.swap.RUnlock()
	return d.Store
}

// Read implements State.
func (d *OnDisk) Read(at chain.Ref, keys [][]byte, prove bool) (values, proofs [][]byte, err error) {
	values = make([][]byte, len(keys))
	if prove {
		proofs = make([][]byte, len(keys))
	}
	err = d.view(at, func(v *state.View) (err error) {
		for i := 0; i < len(keys) && err == nil; i++ {
			if prove {
				values[i], proofs[i], err = v.Prove(keys[i])
			} else {
				values[i], err = v.Get(keys[i])
			}
		}
		return err
	})
	return values, proofs, err
}

// Export implements State.
func (d *OnDisk) Export(at chain.Ref, prefix proof.Prefix, maxBytes int) (chunk *proof.Chunk, err error) {
	err = d.view(at, func(v *state.View) (err error) {
		chunk, err = v.Export(prefix, maxBytes)
		return err
	})
	return chunk, err
}

func (d *OnDisk) view(at chain.Ref, read func(*state.View) error) error {
	d.swap.RLock()
	defer d.swap.RUnlock()
	if d.closed {
		return state.ErrNotRetained
	}
	v, err := d.View(at.Height)
	if err != nil {
		return err
	}
	defer v.Close()
	if v.Block != at {
		return state.ErrNotRetained
	}
	return read(v)
}
