package storage

import (
	"encoding/json"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// findingName is a file in the state's directory. Mending or emptying a damaged state also removes
// what showed the damage, and how far the state had come. So both are first noted there, and stay
// until the block store has them. It holds a note, in JSON. One that cannot be read shows damage.
const findingName = "damage-found"

// Finding is what the state's files showed when it was opened, before anything was mended.
type Finding struct {
	// Damaged is also set if an earlier start or a tool found that, and did not pass it on.
	Damaged bool
	// Reached lists the blocks above block 0 that any of them named.
	Reached []chain.Ref
	// Noted says that the files may no longer show this. Damaged implies it.
	Noted bool
	// Absent says that the directory was missing or empty, which no crash leaves once a state has been opened in it.
	Absent bool
}

// note is a Finding on disk.
type note struct {
	Reached []chain.Ref
	Sound   bool
}

// Union is a list of blocks with those of another added, each once. It changes neither.
func Union(blocks, more []chain.Ref) []chain.Ref {
	for _, block := range more {
		if !slices.Contains(blocks, block) {
			blocks = append(slices.Clip(blocks), block)
		}
	}
	return blocks
}

// Finding implements State.
func (d *OnDisk) Finding() Finding { return d.finding }

func (d *OnDisk) findingPath() string { return d.options.FS.PathJoin(d.options.Dir, findingName) }

func (d *OnDisk) readFinding() error {
	names, err := d.options.FS.List(d.options.Dir)
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" }) // of a new volume
	d.finding.Absent = errors.Is(err, fs.ErrNotExist) || (err == nil && len(names) == 0)
	d.finding.Reached = Union(nil, state.Reached(d.options.FS, d.options.Dir))
	file, err := d.options.FS.Open(d.findingPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var noted note
	if json.NewDecoder(file).Decode(&noted) != nil {
		noted = note{}
	}
	d.finding.Reached = Union(d.finding.Reached, noted.Reached)
	d.finding.Noted, d.finding.Damaged = true, !noted.Sound
	return file.Close()
}

// saveFinding durably notes how far the state had come, and whether it is damaged.
func (d *OnDisk) saveFinding(damaged bool) error {
	d.finding.Noted, d.finding.Damaged = true, d.finding.Damaged || damaged
	err := durable.Replace(d.options.FS, d.findingPath()+".new", d.findingPath(), func(file vfs.File) error {
		return errors.Join(json.NewEncoder(file).Encode(note{d.finding.Reached, !d.finding.Damaged}), file.Sync())
	})
	if err != nil {
		return err
	}
	return durable.SyncDir(d.options.FS, d.options.Dir)
}

// ForgetFinding implements State.
func (d *OnDisk) ForgetFinding() error {
	if !d.finding.Noted {
		return nil
	}
	d.finding.Noted, d.finding.Damaged = false, false
	if err := d.options.FS.RemoveAll(d.findingPath()); err != nil {
		return err
	}
	return durable.SyncDir(d.options.FS, d.options.Dir)
}
