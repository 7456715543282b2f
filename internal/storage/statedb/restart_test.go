package statedb

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// importPart imports the leftmost chunk of a prefix, as a node would, from a server that has a block.
func importPart(t *testing.T, s, server *Store, b *modelBlock, prefix proof.Prefix, maxBytes int) {
	t.Helper()
	v, err := server.View(b.Ref.Height)
	must(t, err)
	defer v.Close()
	chunk, err := v.Export(prefix, maxBytes)
	must(t, err)
	verified, err := verify(chunk, b.Root, &s.disk.limits)
	must(t, err)
	must(t, s.ImportVerified(verified))
}

// somePart is one of some prefixes, or a part of that.
func somePart(random *rand.Rand, prefixes []proof.Prefix) proof.Prefix {
	p := prefixes[random.IntN(len(prefixes))]
	for range random.IntN(3) {
		p = p.Child(random.IntN(2))
	}
	return p
}

func TestAnImportEndsRightHoweverItIsRestartedResumedAndCut(t *testing.T) {
	for seed := range uint64(12) {
		random, fs := seeded(seed), vfs.NewCrashableMem()
		head := genesis.grow(random, 40, modelKeys/4, 0.4)
		server, s := openTiny(t, vfs.NewMem(), 16<<20), openTiny(t, fs, tinyMemories[seed%3])
		must(t, resume(t, server, head))
		height := uint64(5)
		importPart(t, s, server, head.at(height), proof.Prefix{}, 1000)
		for p, _ := s.Importing(); len(p.Missing) > 0 || height < 35; p, _ = s.Importing() {
			switch n := random.IntN(20); {
			case height < 35 && (n == 0 || len(p.Missing) == 0):
				height += 3
				must(t, s.RestartImport(height))
			case n == 1 && len(p.Former) > 0:
				must(t, s.ResumeImport(random.IntN(len(p.Former))))
			case n == 2:
				must(t, s.Flush())
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				s = openTiny(t, fs, tinyMemories[seed%3])
				if now, _ := s.Importing(); !slices.Equal(now.Missing, p.Missing) || len(now.Former) != len(p.Former) {
					t.Fatalf("seed %d: it had %+v, and has %+v after a power cut", seed, p, now)
				}
			default:
				importPart(t, s, server, head.at(height+random.Uint64N(3)), somePart(random, p.Missing), 100<<random.IntN(9))
			}
		}
		p, _ := s.Importing()
		must(t, errors.Join(s.FinishImport(t.Context(), head.after(p.Lowest), head.Ref, head.Root, head.Ref), compare(t, s, head), s.Scrub(t.Context())))
	}
}

func TestARestartedImportNeedsNoRoomForASecondState(t *testing.T) {
	const depth = 6
	random := seeded(1)
	writes := make([]chain.Write, 4000)
	for i := range writes {
		writes[i] = chain.Write{Key: randomBytes(random, 32), Value: randomBytes(random, 100)}
	}
	b := genesis.child(random, writes)
	server, s := openTiny(t, vfs.NewMem(), 16<<20), openTiny(t, diskWithRoom{vfs.NewMem(), new(int64)}, 16<<20)
	must(t, resume(t, server, b))
	extents := s.disk.logs[extentLog]
	for attempt := range 2 {
		for _, i := range random.Perm(1 << depth) { // so the oldest part is not the first to be replaced
			importPart(t, s, server, b, proof.Prefix{Bits: uint64(i) << (64 - depth), Len: depth}, proof.MaxChunkBytes)
			must(t, s.Flush())
			if _, live := s.Work(); attempt > 0 && int64(extents.end.Load()-extents.start()) > live*5/4 {
				t.Fatalf("%d bytes of state take %d of the disk", live, extents.end.Load()-extents.start())
			}
		}
		if attempt == 0 {
			must(t, s.RestartImport(1))
		}
	}
	must(t, s.FinishImport(t.Context(), Each(), b.Ref, b.Root, b.Ref))
}
