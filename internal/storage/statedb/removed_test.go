package statedb

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// wantOverwritten reads what each block above a fork overwrote, in parts of some size.
func wantOverwritten(t *testing.T, s *Store, tip *modelBlock, fork uint64, maxBytes int) {
	t.Helper()
	for b := tip; b.Ref.Height > fork; b = b.parent {
		var keys [][]byte
		for w := range b.Diff.Writes() {
			keys = append(keys, w.Key)
		}
		for len(keys) > 0 {
			values, at, err := s.Overwritten(b.Ref, keys, maxBytes, nil)
			must(t, err)
			if at != fork || len(bytes.Join(values[:len(values)-1], nil)) > maxBytes {
				t.Fatalf("at block %s it names fork %d, and has read %d values", b.Ref, at, len(values))
			}
			for i, value := range values {
				if !bytes.Equal(value, b.parent.values[string(keys[i])]) {
					t.Fatalf("before block %s it has a wrong value for %q", b.Ref, keys[i])
				}
			}
			keys = keys[len(values):]
		}
	}
}

func TestWhatRemovedBlocksOverwroteCanBeReadUntilFinalityPassesTheirFork(t *testing.T) {
	for seed, memory := range tinyMemories {
		random, s := seeded(uint64(seed)), openTiny(t, vfs.NewMem(), memory)
		apply := func(tip *modelBlock, above uint64) *modelBlock {
			must(t, s.Unwind(above))
			must(t, s.Apply(t.Context(), tip.after(above)))
			must(t, s.Flush())
			return tip
		}
		trunk := apply(genesis.grow(random, 10, 200, 0.2), 0)
		s.Finalize(10)
		first := apply(trunk.grow(random, 20, 200, 0.3), 10)
		second := apply(first.at(14).grow(random, 20, 200, 0.3), 14)
		apply(trunk.grow(random, 40, 200, 0.3), 10)
		s.Finalize(10)
		must(t, s.Flush())
		wantOverwritten(t, s, first, 14, 100)
		wantOverwritten(t, s, second, 10, math.MaxInt)

		s.Finalize(14) // so the head no longer keeps the files of the first branch
		must(t, s.Flush())
		wantOverwritten(t, s, first, 14, math.MaxInt)
		if _, _, err := s.Overwritten(second.Ref, nil, 1, nil); !errors.Is(err, ErrNotRetained) {
			t.Errorf("finality has passed the second branch's fork: %v", err)
		}
		s.Finalize(15)
		if len(s.versions.removed) > 0 {
			t.Error("a branch still keeps its files")
		}
	}
}
