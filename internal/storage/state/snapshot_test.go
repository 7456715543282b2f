package state

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

func export(t tb, s *Store, height uint64, prefix proof.Prefix, maxBytes int) *proof.Chunk {
	v, err := s.View(height)
	must(t, err)
	defer v.Close()
	c, err := v.Export(prefix, maxBytes)
	must(t, err)
	c, err = proof.DecodeChunk(c.Encode())
	must(t, err)
	must(t, c.Verify(v.Root))
	return c
}

func TestChunksOfManyHeightsRollForwardToOneStateAcrossPowerCuts(t *testing.T) {
	testmark.Slow(t)
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		tip := modelGenesis.grow(random, 12, rapid.SampledFrom([]int{1, 10, 100}).Draw(t, "writes"), 0.3)
		server, disk := openTiny(t, vfs.NewMem()), vfs.NewCrashableMem()
		must(t, server.Apply(t.Context(), Each(tip.after(0)...)))
		client := openTiny(t, disk)
		must(t, client.Apply(t.Context(), Each(modelGenesis.child(random, 50, 0).Block)))

		progress := Progress{Missing: []proof.Prefix{{}}}
		for len(progress.Missing) > 0 {
			prefix := progress.Missing[random.IntN(len(progress.Missing))]
			for prefix.Len < 3 && random.IntN(2) == 0 {
				prefix = prefix.Child(random.IntN(2))
			}
			chunk := export(t, server, 4+random.Uint64N(6), prefix, random.IntN(3000))
			must(t, client.Import(slices.Repeat([]*proof.Chunk{chunk}, []int{1, 2, 40}[random.IntN(3)])...))
			progress, _ = client.Importing()
			if random.IntN(8) == 0 {
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				client = openTiny(t, disk)
			}
			if again, ok := client.Importing(); !ok || !slices.Equal(again.Missing, progress.Missing) {
				t.Fatalf("missing %v before the cut and %v after", progress.Missing, again.Missing)
			}
			if _, err := client.View(Latest); !errors.Is(err, ErrNotRetained) {
				t.Fatalf("a view of half a snapshot: %v", err)
			}
		}

		base := tip.at(progress.Highest + random.Uint64N(2))
		blocks, wrong := Each(base.after(progress.Lowest)...), new(WrongRootError)
		if err := client.FinishImport(t.Context(), blocks, base.Ref, base.Ref.Hash, base.Ref); !errors.As(err, &wrong) {
			t.Fatalf("finished with a wrong root: %v", err)
		}
		must(t, client.FinishImport(t.Context(), blocks, base.Ref, base.Root, base.Ref))
		client = openTiny(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		must(t, client.Apply(t.Context(), Each(tip.after(base.Ref.Height)...)))
		checkHeight(t, client, base, random, modelKeys)
		checkHeight(t, client, tip, random, modelKeys)
		if client.Oldest() != base.Ref.Height {
			t.Fatalf("oldest is %d, below the base %s", client.Oldest(), base.Ref)
		}
	})
}

func TestAnIncompleteSnapshotCannotBeFinished(t *testing.T) {
	block := modelGenesis.child(rand.New(rand.NewPCG(1, 1)), 100, 0)
	server, client := openTiny(t, vfs.NewMem()), openTiny(t, vfs.NewMem())
	must(t, server.Apply(t.Context(), Each(block.Block)))
	must(t, client.Import(export(t, server, 1, proof.Prefix{Len: 1}, proof.MaxChunkBytes)))
	if client.FinishImport(t.Context(), Each(), block.Ref, block.Root, block.Ref) == nil {
		t.Fatal("finished with half of the keys")
	}
	if client.Apply(t.Context(), Each(block.Block)) == nil {
		t.Fatal("applied a block to half of the keys")
	}
}

func TestRollingForwardCarriesOnFromWhereAPowerCutLeftIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	tip := modelGenesis.grow(random, 40, 100, 0.3)
	server, disk := openTiny(t, vfs.NewMem()), vfs.NewCrashableMem()
	must(t, server.Apply(t.Context(), Each(tip.after(0)...)))
	client := openTiny(t, disk)
	must(t, client.Import(export(t, server, 1, proof.Prefix{}.Child(0), proof.MaxChunkBytes)))
	must(t, client.Import(export(t, server, 25, proof.Prefix{}.Child(1), proof.MaxChunkBytes)))

	// Each start gets through three blocks.
	for lowest := uint64(1); lowest < tip.Ref.Height; lowest += 3 {
		if p, _ := client.Importing(); p.Lowest != lowest || p.Highest != max(lowest, 25) {
			t.Fatalf("the snapshot is at %+v, after it had been rolled forward to %d", p, lowest)
		}
		blocks := failingAfter(tip.after(lowest)[:3], io.ErrUnexpectedEOF)
		if err := client.FinishImport(t.Context(), blocks, tip.Ref, tip.Root, tip.Ref); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatal(err)
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		client = openTiny(t, disk)
		if _, err := client.View(Latest); !errors.Is(err, ErrNotRetained) {
			t.Fatalf("a view of a snapshot whose root has not been checked: %v", err)
		}
	}
	must(t, client.FinishImport(t.Context(), Each(), tip.Ref, tip.Root, tip.Ref))
	checkHeight(t, client, tip, random, modelKeys)
}

func TestEachWindowOfRollingForwardIsDurableBeforeTheNext(t *testing.T) {
	tip := modelGenesis.grow(rand.New(rand.NewPCG(1, 1)), 10, 100, 0.3)
	server, disk := openTiny(t, vfs.NewMem()), vfs.NewCrashableMem()
	must(t, server.Apply(t.Context(), Each(tip.after(0)...)))
	client, err := open(Options{FS: disk, Dir: "state", Genesis: modelGenesis.Ref}, tiny)
	must(t, err)
	client.upkeep.stop() // which would save it too, but only some time later
	must(t, client.Import(export(t, server, 1, proof.Prefix{}, proof.MaxChunkBytes)))
	_ = client.FinishImport(t.Context(), failingAfter(tip.after(1)[:3], io.ErrUnexpectedEOF), tip.Ref, tip.Root, tip.Ref)
	if p, _ := openTiny(t, disk.CrashClone(vfs.CrashCloneCfg{})).Importing(); p.Lowest != 4 {
		t.Fatalf("the snapshot is at %+v", p)
	}
}

// A server in a crowd cuts chunks to fit a reserve. These two keys took a few minutes to find.
func TestBugKeysWhosePathsShareEveryPrefixAreExportedHoweverSmallAChunkIsWanted(t *testing.T) {
	const sharedBits = 0xd7f64bf67ac7fcf7
	state := map[string][]byte{"other": {1}}
	writes := []chain.Write{{Key: []byte("other"), Value: []byte{1}}}
	for _, key := range []string{"\x1b\x9a\x38\xbc\x8d\x70\x5c\x3b", "\xd8\x2f\xbb\xc5\x1c\xd4\x16\xd9"} {
		state[key] = make([]byte, chain.MaxValueBytes)
		writes = append(writes, chain.Write{Key: []byte(key), Value: state[key]})
	}
	block := Block{Ref: chain.Ref{Height: 1, Hash: chain.Hash{2}}, Diff: chain.NewDiff(writes), Root: proof.Root(state)}
	server, client := openTiny(t, vfs.NewMem()), openTiny(t, vfs.NewMem())
	must(t, server.Apply(t.Context(), Each(block)))
	if c := export(t, server, 1, proof.Prefix{Bits: sharedBits, Len: proof.MaxPrefixBits}, 100_000); len(c.Entries) < 2*chain.MaxValueBytes {
		t.Errorf("their chunk has %d bytes", len(c.Entries))
	}
	for progress := (Progress{Missing: []proof.Prefix{{}}}); len(progress.Missing) > 0; progress, _ = client.Importing() {
		must(t, client.Import(export(t, server, 1, progress.Missing[0], 100_000)))
	}
	must(t, client.FinishImport(t.Context(), Each(), block.Ref, block.Root, block.Ref))
}
