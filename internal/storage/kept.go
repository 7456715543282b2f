package storage

import (
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// KeepIfRoom implements State.
func (d *OnDisk) KeepIfRoom() (lackingBytes int64, _ error) {
	needed := d.Stats().DiskBytes
	if a := d.aside.Load(); a != nil {
		needed -= a.diskBytes
	}
	if usage, err := d.options.FS.GetDiskUsage(d.options.Dir); err == nil && usage.AvailBytes < uint64(max(needed, 0)) {
		return needed - int64(usage.AvailBytes), nil
	}
	d.swap.Lock()
	defer d.swap.Unlock()
	return 0, d.use(true)
}

// TakeBack implements State.
func (d *OnDisk) TakeBack() error {
	d.swap.Lock()
	defer d.swap.Unlock()
	return d.use(false)
}

// use goes over to the incoming state, or back to the old one. The caller holds swap.
func (d *OnDisk) use(incoming bool) error {
	if d.incoming == incoming {
		return nil
	}
	if incoming {
		d.aside.Store(nil)
	} else {
		d.aside.Store(asideOf(d.Store()))
	}
	d.closed = true
	if err := d.Store().Close(); err != nil && !errors.Is(err, statedb.ErrCorrupt) {
		return err
	}
	d.incoming = incoming
	err := d.open()
	switch {
	case !errors.Is(err, statedb.ErrCorrupt):
		return err
	case incoming:
		d.report(incomingDamaged, err)
		return d.reset()
	}
	return fmt.Errorf("the state that was kept no longer opens, and has been left as it is: %v; start the node again", err)
}
