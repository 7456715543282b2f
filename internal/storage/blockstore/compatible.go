package blockstore

import (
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
