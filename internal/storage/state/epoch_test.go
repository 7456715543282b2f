package state

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAHintIsNeverBelowItsRecordsSizeNorFarAbove(t *testing.T) {
	for size := 17; size < maxRecordBytes*15/16; size++ {
		if hint := addressOf(1, size).sizeHint(); hint < size || hint > size+size/16 {
			t.Fatalf("a hint of %d for %d bytes", hint, size)
		}
	}
}

// The tiny limits begin a segment, and so an epoch, for every few records.
func TestTheLogIsCleanedAndKeptWholeWhileItsEpochsWrap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	tip := modelGenesis.grow(random, 60, 100, 0.3)
	for _, epochsLeft := range []uint64{2, 20, 50} {
		fs := vfs.NewMem()
		s := openTiny(t, fs)
		s.tree.end.Store((1<<32 - epochsLeft) << epochBits)
		for _, b := range tip.after(0) {
			s.Finalize(b.Ref.Height - 1)
			s.writer.debt.oweAgain(8 * cleanStepBytes)
			must(t, s.Apply(t.Context(), Each(b)))
			must(t, s.Close())
			s = openTiny(t, fs)
			checkHeight(t, s, tip.at(b.Ref.Height), random, modelKeys)
		}
		if floor := s.versions.head.treeFloor(); floor < 1<<32<<epochBits {
			t.Errorf("the log still begins at %x, and ends at %x", floor, s.tree.end.Load())
		}
	}
}

func TestALogThatHasUsedUpItsOffsetsStopsWithoutLookingDamaged(t *testing.T) {
	tip := modelGenesis.grow(rand.New(rand.NewPCG(1, 2)), 40, 100, 0.3)
	for _, logOf := range []func(*Store) *log{func(s *Store) *log { return s.tree }, func(s *Store) *log { return s.undo }} {
		s := openTiny(t, vfs.NewMem())
		logOf(s).end.Store(logOf(s).maxOffset() - 3<<epochBits)
		if err := s.Apply(t.Context(), Each(tip.after(0)...)); err == nil || errors.Is(err, ErrCorrupt) {
			t.Error(err)
		}
	}
}
