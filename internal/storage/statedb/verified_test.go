package statedb

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/proof"
)

// server returns the chunks of a chain, with their siblings.
func server(t *testing.T, head *modelBlock) func(height uint64, prefix proof.Prefix) *proof.Chunk {
	s := openTiny(t, vfs.NewMem(), 1<<20)
	must(t, resume(t, s, head))
	return func(height uint64, prefix proof.Prefix) *proof.Chunk {
		v, err := s.View(height)
		must(t, err)
		defer v.Close()
		chunk, err := v.Export(prefix, proof.MaxChunkBytes)
		must(t, err)
		return chunk
	}
}

// The chunks are of any size and height, and overlap, so only some find an empty place for their pages.
func TestVerifiedChunksMakeTheSameStateThroughPowerCuts(t *testing.T) {
	eachSeed(t, unraced(12), func(t *testing.T, seed uint64) {
		random, fs, memory := seeded(seed), vfs.NewCrashableMem(), tinyMemories[seed%3]
		s, head := openTiny(t, fs, memory), genesis.grow(random, 4, modelKeys, 0).grow(random, 4, 20, 0.2)
		serve := server(t, head)
		for missing := []proof.Prefix{{}}; len(missing) > 0; {
			prefix, at := missing[random.IntN(len(missing))], head.at(4+random.Uint64N(5))
			for depth := uint8(1 + random.IntN(5)); prefix.Len != depth; {
				if prefix.Len > depth {
					prefix = prefix.Truncate(depth)
				} else {
					prefix = prefix.Child(random.IntN(2))
				}
			}
			chunk, err := verify(serve(at.Ref.Height, prefix), at.Root, &tiny)
			must(t, errors.Join(err, s.ImportVerified(chunk)))
			if random.IntN(4) == 0 {
				must(t, s.Flush())
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				s = openTiny(t, fs, memory)
			}
			p, _ := s.Importing()
			missing = p.Missing
		}
		must(t, s.FinishImport(t.Context(), head.after(4), head.Ref, head.Root, head.Ref))
		next := head.grow(random, 5, 50, 0.2)
		must(t, errors.Join(s.Scrub(t.Context()), compare(t, s, head), resume(t, s, next), compare(t, s, head), compare(t, s, next)))
	})
}

func TestAChunkThatIsLaidOutIsProvedAndIsNotHashedAgain(t *testing.T) {
	head := genesis.grow(seeded(1), 4, modelKeys, 0)
	chunk := server(t, head)(4, proof.Prefix{Len: 1})
	for at := 0; at < len(chunk.Entries); at += 7 {
		forged := *chunk
		forged.Entries = slices.Clone(chunk.Entries)
		forged.Entries[at] ^= 1
		if _, err := verify(&forged, head.Root, &tiny); !errors.Is(err, proof.ErrUnproved) {
			t.Fatalf("with byte %d changed: %v", at, err)
		}
	}
	verified, err := verify(chunk, head.Root, &tiny)
	must(t, err)
	s, rest := openTiny(t, vfs.NewMem(), 1<<20), head.chunk(proof.Prefix{}.Child(1))
	chunk.Entries = nil
	must(t, errors.Join(s.ImportVerified(verified), s.Import(rest), s.FinishImport(t.Context(), Each(), head.Ref, head.Root, head.Ref), compare(t, s, head)))
}
