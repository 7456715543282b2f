package statedb

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A leaf has only the low 47 bits of its value's address. The other logs have 64, which no disk will reach.
func TestALogThatHasUsedUpItsOffsetsGoesOnWithoutLookingDamaged(t *testing.T) {
	head := genesis.grow(seeded(1), 40, 100, 0.3)
	for _, limit := range []uint64{1 << 32, 1 << (64 - sizeBits), 1 << 56} {
		fs := vfs.NewMem()
		m := &manifest{Format: format}
		for i := range m.Ends {
			m.Ends[i] = limit - 5000
		}
		must(t, errors.Join(fs.MkdirAll("state", 0o755), m.encode(), directory{fs, "state"}.writeManifests(m, false)))
		for height := uint64(4); height <= head.Ref.Height; height += 4 {
			s := openTiny(t, fs, 1<<20)
			must(t, resume(t, s, head.at(height)))
			must(t, errors.Join(s.Scrub(t.Context()), compare(t, s, head.at(height)), compare(t, s, head.at(2)), s.Damage(), s.Close()))
			if ends := s.disk.ends(); height == head.Ref.Height && slices.Min(ends[:]) <= limit {
				t.Fatalf("the logs end at %x, not all beyond %x", ends, limit)
			}
		}
	}
}
