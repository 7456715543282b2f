package statedb

import (
	"context"
	"maps"
	"math/bits"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// Fork is the way back from the head to a final ancestor, for a state whose history does not lead there.
type Fork struct {
	Height  uint64
	Root    chain.Hash
	Written map[string]bool // the keys of all the diffs above it
}

// Undo takes a salvage of the head back to a fork. Each key that was written since gets its last value in saved, which
// are the blocks from the fork down. The others are deleted, and are missing unless the state then has the fork's root.
func (v *Salvage) Undo(ctx context.Context, fork Fork, saved Blocks) error {
	if v.next == nil {
		return errEnded
	}
	w := v.store.writer
	_, stateBytes := v.store.Work()
	return w.locked(func(*version, uint64) (err error) {
		progress := &Progress{Missing: v.Missing, Lowest: fork.Height, Highest: fork.Height}
		next, unknown, height := v.next, maps.Clone(fork.Written), fork.Height
		for b, readErr := range saved {
			if readErr != nil || b.Ref.Height != height || len(unknown) == 0 || ctx.Err() != nil {
				break // a block that is left out may have written any key
			}
			var older []byte
			for write := range b.Diff.Writes() {
				if unknown[string(write.Key)] {
					older = write.Append(older)
					delete(unknown, string(write.Key))
				}
			}
			if height--; len(older) == 0 {
				continue
			}
			if next, err = w.withEntries(next, [][]byte{older}, progress, 0); err != nil {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		var deletions []byte
		var lost []lostKey
		bucketDepth := uint8(bits.Len64(uint64(stateBytes) / uint64(w.limits.bucketBytes)))
		for _, key := range slices.Sorted(maps.Keys(unknown)) {
			path := proof.Prefix{Bits: pathOf([]byte(key)).bits(), Len: proof.MaxPrefixBits}
			deletions, lost = chain.Write{Key: []byte(key)}.Append(deletions), append(lost, lostKey{path.Bits, path.Truncate(bucketDepth)})
		}
		if next, err = w.withEntries(next, [][]byte{deletions}, progress, 0); err != nil {
			return err
		}
		if next.root.hash == fork.Root {
			progress.Missing = nil
		} else {
			progress.Missing = tidyPrefixes(slices.Concat(v.Missing, holesFor(slices.Values(lost))))
		}
		v.store.versions.movePin(v.pin, next.root)
		v.next = next
		v.Progress, _ = next.importProgress()
		return nil
	})
}
