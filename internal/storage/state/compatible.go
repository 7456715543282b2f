package state

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

// CheckCompatible returns ErrFormat or ErrOtherChain if a directory holds a state of another format or chain.
// It only reads. A file that is damaged or cannot be read is left for Open to report.
func CheckCompatible(fs vfs.FS, genesis chain.Hash, dir string) error {
	var sound []checkedFile
	for _, name := range []string{checkpointName, spareName} {
		r, c, err := openCheckpointFile(fs, fs.PathJoin(dir, name))
		if errors.Is(err, ErrFormat) {
			return err
		} else if err == nil {
			_ = r.file.Close() // it was only read
			sound = append(sound, checkedFile{checkpoint: c, path: r.path})
		}
	}
	if len(sound) == 2 && sound[0].genesis != sound[1].genesis {
		sound[0], _ = bestFirst(fs, dir, sound[0], sound[1]) // as MendCheckpoint will choose
	}
	if len(sound) > 0 && sound[0].genesis != genesis && sound[0].genesis != (chain.Hash{}) {
		return fmt.Errorf("%s: %w", dir, ErrOtherChain)
	}
	return nil
}
