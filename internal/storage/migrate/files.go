package migrate

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/storage/migrate/internal/state6"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// These are inside a state's directory.
const (
	incomingDir  = "incoming"   // a snapshot that is to replace the state, in either format
	workPrefix   = "migrating-" // with the source's id: the new state, while the old files are the truth
	committedDir = "migrated"   // the new state once it is the truth, until its files have moved up
	keptDir      = "damaged-format-6"
)

// leftovers are the old store's other names. Nothing in them is needed.
var leftovers = []string{"window.spill", "spilling", "damage-found", "discarded"}

// IsOwnFile reports whether a name in a state's directory shows that there is a state to migrate.
func IsOwnFile(name string) bool {
	return state6.IsOwnFile(name) || name == state6.DamagedDir || name == committedDir
}

// IsByproduct reports whether a name in a state's directory is of an unfinished migration, or of what one has kept.
func IsByproduct(name string) bool { return strings.HasPrefix(name, workPrefix) || name == keptDir }

type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) join(name string) string   { return d.fs.PathJoin(d.path, name) }
func (d directory) sub(name string) directory { return directory{d.fs, d.join(name)} }
func (d directory) sync() error               { return durable.SyncDir(d.fs, d.path) }

func (d directory) exists() bool {
	_, err := d.fs.Stat(d.path)
	return err == nil
}

// list is in order, and empty if there is no such directory.
func (d directory) list() ([]string, error) {
	names, err := d.fs.List(d.path)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}

func (d directory) has(wanted func(name string) bool) (bool, error) {
	names, err := d.list()
	return slices.ContainsFunc(names, wanted), err
}

func isNewFile(name string) bool { return statedb.IsOwnFile(name) && !slices.Contains(leftovers, name) }

func isOldFile(name string) bool {
	original := strings.TrimSuffix(strings.TrimSuffix(name, ".new"), ".tmp") // of a draft
	return state6.IsOwnFile(original) || name == state6.DamagedDir
}

// isOld reports that a directory's state is in the old format. If an operator has gone back to the old
// release after an upgrade it has both, and its state is then the one that has come further.
func (d directory) isOld() (bool, error) {
	names, err := d.list()
	switch hasNew := slices.ContainsFunc(names, isNewFile); {
	case hasNew && slices.ContainsFunc(names, isOldFile) && !slices.Contains(names, committedDir):
		return d.oldIsAhead()
	case hasNew || err != nil:
		return false, err
	}
	for _, dir := range []directory{d, d.sub(state6.DamagedDir), d.sub(incomingDir)} {
		if found, err := dir.has(state6.IsOwnFile); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

func (d directory) oldIsAhead() (bool, error) {
	genesis, height, err := statedb.HeightOf(d.fs, d.path)
	if err != nil || height == 0 {
		return err == nil, err
	}
	old, err := openSource(d, genesis)
	if err != nil {
		return false, err
	}
	defer old.close()
	return old.state != nil && highest(old.state) > height, nil
}

// workDir names the directory for a source, and frees the room of any other, and of the leftovers.
func (d directory) workDir(id uint64) (directory, error) {
	ours := fmt.Sprintf("%s%016x", workPrefix, id)
	return d.sub(ours), d.remove(func(name string) bool {
		return strings.HasPrefix(name, workPrefix) && name != ours || slices.Contains(leftovers, name)
	})
}

func (d directory) remove(unwanted func(name string) bool) error {
	names, err := d.list()
	for _, name := range names {
		if err == nil && unwanted(name) {
			err = d.fs.RemoveAll(d.join(name))
		}
	}
	return err
}

// checkRoom fails unless a directory, which need not exist yet, can grow to a size.
func (d directory) checkRoom(bytes int64) error {
	names, err := d.list()
	for _, name := range names {
		if info, err := d.fs.Stat(d.join(name)); err == nil {
			bytes -= info.Size()
		}
	}
	if usage, unknown := d.fs.GetDiskUsage(d.fs.PathDir(d.path)); unknown == nil && int64(min(usage.AvailBytes, math.MaxInt64)) < bytes {
		return fmt.Errorf("it needs %d MB of free disk, and there are %d MB; nothing is lost, so free some space and start again: %w",
			megabytes(bytes), usage.AvailBytes/1e6, syscall.ENOSPC)
	}
	return err
}

// commit replaces the old files with a closed state. If they are to be kept, their new directory says so.
func (d directory) commit(work directory, keepOld bool) error {
	if keepOld {
		if err := durable.MakeDir(d.fs, d.join(keptDir)); err != nil {
			return err
		}
	}
	if err := cmp.Or(d.remove(isNewFile), d.sync()); err != nil { // any are of an earlier upgrade
		return err
	}
	if err := d.fs.Rename(work.path, d.join(committedDir)); err != nil {
		return err
	}
	return d.finishCommit()
}

// finishCommit does nothing unless there has been a commit. It can be cut off anywhere, and run again.
func (d directory) finishCommit() error {
	names, err := d.list()
	if !slices.Contains(names, committedDir) {
		return err
	}
	if err := d.sync(); err != nil { // the rename may be in view without being durable
		return err
	}
	if err := d.sub(committedDir).copyNames(d, statedb.IsOwnFile); err != nil {
		return err
	}
	oldDirs := []string{state6.DamagedDir}
	if old, err := d.sub(incomingDir).isOld(); err != nil {
		return err
	} else if old {
		oldDirs = append(oldDirs, incomingDir)
	}
	for _, dir := range append(oldDirs, "") {
		if slices.Contains(names, keptDir) {
			if err := d.sub(dir).copyNames(d.sub(keptDir).sub(dir), state6.IsOwnFile); err != nil {
				return err
			}
		}
	}
	err = d.remove(func(name string) bool {
		return isOldFile(name) || slices.Contains(oldDirs, name) || strings.HasPrefix(name, workPrefix)
	})
	if err != nil {
		return err
	}
	if err := d.sync(); err != nil {
		return err
	}
	if err := d.fs.RemoveAll(d.join(committedDir)); err != nil {
		return err
	}
	return d.sync()
}

// copyNames durably gives some files their names in another directory, and may take those in this one away.
func (d directory) copyNames(to directory, wanted func(name string) bool) error {
	names, err := d.list()
	if names = slices.DeleteFunc(names, func(name string) bool { return !wanted(name) }); len(names) == 0 {
		return err
	}
	if err := durable.MakeDir(d.fs, to.path); err != nil {
		return err
	}
	for _, name := range names {
		// A link comes first, as not every file system makes a rename between directories atomic. There may be no room for a copy.
		if err := d.fs.Link(d.join(name), to.join(name)); err != nil && !errors.Is(err, os.ErrExist) {
			if err := d.fs.Rename(d.join(name), to.join(name)); err != nil {
				return err
			}
		}
	}
	return errors.Join(to.sync(), durable.SyncDir(d.fs, d.fs.PathDir(to.path)))
}
