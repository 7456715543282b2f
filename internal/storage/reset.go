package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/storage/migrate"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// isOfState reports whether only a state puts a name in its directory.
func isOfState(name string) bool {
	return statedb.IsOwnFile(name) || migrate.IsOwnFile(name) || name == incomingDir || name == replayDir
}

// goesAtReset reports whether a name goes with the state. The directory may be a volume, with an operator's files too.
func goesAtReset(name string) bool {
	return isOfState(name) || statedb.IsByproduct(name) || migrate.IsByproduct(name)
}

// ResetState deletes a state of any format, and whatever was to replace it, and leaves an empty one. It is only for
// an operator's command, under the block store's lock. It needs no room, and after a crash a start uses no part of the old state.
func ResetState(files vfs.FS, dir string) error {
	if err := durable.MakeDir(files, dir); err != nil {
		return err
	}
	d := &OnDisk{options: statedb.Options{FS: files, Dir: dir}}
	if err := d.writeUnfit(); err != nil {
		return err
	}
	if err := cmp.Or(d.removeDiscarded(), d.removeIncoming(), d.removeReplay()); err != nil {
		return err
	}
	names, err := files.List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if err == nil && goesAtReset(name) {
			err = files.RemoveAll(d.path(name))
		}
	}
	if err == nil {
		err = statedb.Reset(files, dir)
	}
	if err != nil {
		return err
	}
	return cmp.Or(files.Remove(d.path(unfitName)), durable.SyncDir(files, dir))
}

// StateBytes is the disk that ResetState would free.
func StateBytes(files vfs.FS, dir string) (int64, error) { return bytesOf(files, dir, goesAtReset) }

func bytesOf(files vfs.FS, dir string, counts func(name string) bool) (bytes int64, _ error) {
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !counts(name) }) {
		path := files.PathJoin(dir, name)
		switch info, statErr := files.Stat(path); {
		case statErr != nil:
			err = statErr
		case info.IsDir():
			inside, insideErr := bytesOf(files, path, func(string) bool { return true })
			bytes, err = bytes+inside, cmp.Or(err, insideErr)
		default:
			bytes += info.Size()
		}
	}
	return bytes, err
}
