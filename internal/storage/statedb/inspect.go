package statedb

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

// CheckCompatible returns ErrFormat or ErrOtherChain if Open would refuse a directory's manifest for that.
// It only reads. A file that is damaged or cannot be read is left for Open to report.
func CheckCompatible(fs vfs.FS, genesis chain.Hash, dir string) error {
	names, _ := fs.List(dir) // with none, no manifest can be read either
	slices.Sort(names)
	_, _, _, err := directory{fs, dir}.chooseManifest(genesis, names)
	if errors.Is(err, ErrFormat) || errors.Is(err, ErrOtherChain) {
		return err
	}
	return nil
}

// CheckChain returns ErrOtherChain if a manifest in some directories names another genesis, and none names this one.
func CheckChain(fs vfs.FS, genesis chain.Hash, dirs ...string) (other error) {
	for _, dir := range dirs {
		for _, m := range (directory{fs, dir}).soundManifests() {
			if m.Genesis == genesis {
				return nil
			} else if m.Genesis != (chain.Hash{}) {
				other = fmt.Errorf("%s: %w", dir, ErrOtherChain)
			}
		}
	}
	return other
}

// Reached lists the blocks that the copies of the manifest name, whatever else is damaged.
// The lower may be on the heavier branch.
func Reached(fs vfs.FS, dir string) (blocks []chain.Ref) {
	for _, m := range (directory{fs, dir}).soundManifests() {
		if m.Importing == nil && len(m.tree) > 0 && m.Block.Hash != m.Genesis {
			blocks = append(blocks, m.Block)
		}
	}
	return blocks
}

// HeightOf says how far the state in a directory has come, as its head or as an import, and on which chain.
// The height is zero if the state is empty, or both manifests are lost. It only reads.
func HeightOf(fs vfs.FS, dir string) (genesis chain.Hash, height uint64, unread error) {
	for _, name := range manifestNames {
		switch m, err := (directory{fs, dir}).readManifest(name); {
		case err == nil && m.Importing != nil:
			return m.Genesis, m.Importing.Lowest, nil
		case err == nil:
			return m.Genesis, m.Block.Height, nil
		case errors.Is(err, syscall.EIO): // that may pass, and so is no ErrCorrupt here
			unread = fmt.Errorf("%s cannot be read: %w", fs.PathJoin(dir, name), syscall.EIO)
		case !errors.Is(err, ErrCorrupt):
			unread = err
		}
	}
	return genesis, 0, unread
}

func (d directory) soundManifests() (sound []*manifest) {
	for _, name := range manifestNames {
		if m, err := d.readManifest(name); err == nil {
			sound = append(sound, m)
		}
	}
	return sound
}
