package blockstore

import (
	"encoding/json"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

// CheckCompatible returns ErrIncompatible if a directory holds a store of another format or chain.
// It only reads, and takes no lock. A file that it cannot read is left for Open to report.
func CheckCompatible(files vfs.FS, genesis chain.Hash, path string) error {
	s := &Store{logs: logs{dir: dir{fs: files, path: path}, files: map[segment]vfs.File{}}}
	defer s.logs.close()
	file, _ := s.logs.read(identityName)
	found, ok := decodeIdentity(file)
	if !ok {
		names, _ := files.List(path)
		votes, _, _ := s.witnesses(segmentsIn(names))
		found, ok = commonest(votes), len(votes) > 0
	}
	if !ok { // the head record may be all that is left
		c := newCopies(Options{FS: files, Dir: path, Genesis: genesis})
		own, _ := c.load()
		for _, f := range c.files {
			if own == nil && f.foreign {
				return fmt.Errorf("opening %s: %w: it belongs to another chain or version; check --genesis and --datadir", f.path, ErrIncompatible)
			}
		}
	}
	if err := found.check(genesis); ok && err != nil {
		return fmt.Errorf("opening %s: %w", path, err)
	}
	return nil
}

// CheckpointedProgress reads the progress of a store's last checkpoint, if that is sound. It takes no lock.
func CheckpointedProgress(files vfs.FS, path string) (_ Progress, ok bool) {
	d := dir{fs: files, path: path}
	file, _ := d.read(identityName)
	found, _ := decodeIdentity(file)
	d.salt = found.salt
	var m manifest
	data, err := d.readChecked(manifestName)
	ok = err == nil && json.Unmarshal(data, &m) == nil
	return m.Progress, ok
}
