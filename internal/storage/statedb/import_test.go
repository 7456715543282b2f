package statedb

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// thenFailing yields some blocks, and then an error.
func thenFailing(blocks Blocks, err error) Blocks {
	return func(yield func(Block, error) bool) {
		for b := range blocks {
			if !yield(b, nil) {
				return
			}
		}
		yield(Block{}, err)
	}
}

func TestASnapshotCannotBeFinishedOrBuiltOnUntilItHasEveryPartAndTheRoot(t *testing.T) {
	b, s := genesis.grow(seeded(1), 1, modelKeys, 0), openTiny(t, vfs.NewMem(), 1)
	must(t, s.Import(b.chunk(proof.Prefix{}.Child(0))))
	if s.FinishImport(t.Context(), Each(), b.Ref, b.Root, b.Ref) == nil || s.Apply(t.Context(), Each(b.Block)) == nil {
		t.Fatal("it has finished, or applied a block, with half of the keys")
	}
	must(t, s.Import(b.chunk(proof.Prefix{}.Child(1))))
	if _, ok := errors.AsType[*WrongRootError](s.FinishImport(t.Context(), Each(), b.Ref, b.Ref.Hash, b.Ref)); !ok {
		t.Fatal("it has finished with a wrong root")
	}
	must(t, errors.Join(s.FinishImport(t.Context(), Each(), b.Ref, b.Root, b.Ref), compare(t, s, b)))
}

func TestRollingForwardCarriesOnFromWhereAPowerCutLeftIt(t *testing.T) {
	head, fs := genesis.grow(seeded(1), 40, 100, 0.3), vfs.NewCrashableMem()
	s := openTiny(t, fs, 24<<10)
	must(t, s.Import(head.at(1).chunk(proof.Prefix{}.Child(0)), head.at(25).chunk(proof.Prefix{}.Child(1))))
	for lowest := uint64(1); lowest < head.Ref.Height; lowest += 3 { // each start gets through three blocks
		if p, _ := s.Importing(); p.Lowest != lowest || p.Highest != max(lowest, 25) {
			t.Fatalf("the snapshot is at %+v, after it had been rolled forward to %d", p, lowest)
		}
		blocks := thenFailing(head.at(lowest+3).after(lowest), io.ErrUnexpectedEOF)
		if err := s.FinishImport(t.Context(), blocks, head.Ref, head.Root, head.Ref); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatal(err)
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		s = openTiny(t, fs, 24<<10)
		if _, err := s.View(Latest); !errors.Is(err, ErrNotRetained) {
			t.Fatalf("a view of a snapshot whose root has not been checked: %v", err)
		}
	}
	must(t, errors.Join(s.FinishImport(t.Context(), Each(), head.Ref, head.Root, head.Ref), compare(t, s, head)))
}

// A server in a crowd cuts chunks to fit a reserve. These two keys took a few minutes to find.
func TestKeysWhosePathsShareEveryPrefixAreExportedHoweverSmallAChunkIsWanted(t *testing.T) {
	large := make([]byte, chain.MaxValueBytes)
	b := genesis.child(seeded(1), []chain.Write{
		{Key: []byte("other"), Value: []byte{1}},
		{Key: []byte("\x1b\x9a\x38\xbc\x8d\x70\x5c\x3b"), Value: large}, {Key: []byte("\xd8\x2f\xbb\xc5\x1c\xd4\x16\xd9"), Value: large},
	})
	server, client := openTiny(t, vfs.NewMem(), 1), openTiny(t, vfs.NewMem(), 1)
	must(t, resume(t, server, b))
	v, err := server.View(1)
	must(t, err)
	defer v.Close()
	chunks, err := exportAll(t, v, 100_000)
	must(t, errors.Join(err, client.Import(chunks...), client.FinishImport(t.Context(), Each(), b.Ref, b.Root, b.Ref)))
}
