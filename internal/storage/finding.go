package storage

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// findingName is a file in the state's directory. Mending or emptying a damaged state also removes
// what showed the damage, and how far the state had come. So both are first noted there, and stay
// until the block store has them. It holds a height and a hash.
const findingName = "damage-found"

// Finding is what the state's files showed when it was opened, before anything was mended.
type Finding struct {
	// Damaged is also set if an earlier start or a tool found that, and did not pass it on.
	Damaged bool
	// Reached is the highest block that any of them named, or zero.
	Reached chain.Ref
}

// Finding implements State.
func (d *OnDisk) Finding() Finding { return d.finding }

func (d *OnDisk) findingPath() string { return d.options.FS.PathJoin(d.options.Dir, findingName) }

func (d *OnDisk) readFinding() error {
	d.finding.Reached = state.Reached(d.options.FS, d.options.Dir)
	file, err := d.options.FS.Open(d.findingPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	d.finding.Damaged = true
	var noted chain.Ref
	if binary.Read(file, binary.BigEndian, &noted) == nil && noted.Height > d.finding.Reached.Height {
		d.finding.Reached = noted
	}
	return file.Close()
}

// saveFinding durably notes that the state is damaged.
func (d *OnDisk) saveFinding() error {
	d.finding.Damaged = true
	err := durable.Replace(d.options.FS, d.findingPath()+".new", d.findingPath(), func(file vfs.File) error {
		return errors.Join(binary.Write(file, binary.BigEndian, d.finding.Reached), file.Sync())
	})
	if err != nil {
		return err
	}
	return durable.SyncDir(d.options.FS, d.options.Dir)
}

// ForgetFinding implements State.
func (d *OnDisk) ForgetFinding() error {
	if !d.finding.Damaged {
		return nil
	}
	d.finding.Damaged = false
	if err := d.options.FS.RemoveAll(d.findingPath()); err != nil {
		return err
	}
	return durable.SyncDir(d.options.FS, d.options.Dir)
}
