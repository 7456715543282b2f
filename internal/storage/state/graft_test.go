package state

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// graftAll takes what is sound of the remains at a block, in parts of any size and order, with power cuts between.
func graftAll(t *testing.T, fs *vfs.MemFS, at *modelBlock, random *rand.Rand) (s *Store, grafted int) {
	header := new(chain.Header)
	header.Height, header.StateRoot = at.Ref.Height, at.Root
	for cuts := 0; ; cuts++ {
		s = openTiny(t, fs)
		remains, err := OpenRemains(fs, "aside")
		must(t, err)
		if random.IntN(2) == 0 {
			mendFrom(remains, at, 0)
		}
		p, importing := s.Importing()
		if !importing {
			p.Missing = []proof.Prefix{{}}
		}
		for untried := p.Missing; cuts > 1 || random.IntN(10) > 0; {
			if len(untried) == 0 {
				return s, grafted
			}
			i := random.IntN(len(untried))
			prefix, before := untried[i], s.Stats().LiveBytes-int64(s.tree.end.Load())
			untried = slices.Delete(untried, i, i+1)
			if c := remains.soundChunk(header, prefix); c != nil && int(prefix.Len) > random.IntN(5) {
				must(t, s.Graft(remains, c))
				if s.Stats().LiveBytes-int64(s.tree.end.Load()) > before {
					grafted++
				}
			} else if prefix.Len < 9 {
				untried = append(untried, prefix.Child(0), prefix.Child(1))
			}
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
	}
}

func TestAStateThatSharesTheFilesOfADamagedOneIsLikeAnyOther(t *testing.T) {
	testmark.Slow(t)
	total := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 3))
		at := modelGenesis.grow(random, 10, 1+random.IntN(300), random.Float64())
		lost, fs := at.grow(random, random.IntN(4), 1+random.IntN(30), random.Float64()), vfs.NewCrashableMem()
		old, err := open(Options{FS: fs, Dir: "state", Genesis: modelGenesis.Ref, Workers: 1, Inline: true, MemoryBytes: 4 << 10 << random.IntN(12)}, tiny)
		must(t, err)
		old.Finalize(random.Uint64N(11))
		for _, b := range lost.after(0) {
			must(t, old.Apply(t.Context(), Each(b)))
		}
		must(t, old.Close())
		must(t, SetAside(fs, "state", "aside"))
		must(t, Reset(fs, "state"))
		names, _ := fs.List("aside")
		for _, name := range slices.Sorted(slices.Values(names)) {
			if data, _ := fs.UnsafeGetFileDataBuffer("aside/" + name); strings.HasSuffix(name, treeSuffix) && random.IntN(8) == 0 {
				data[random.IntN(len(data))] ^= 1
			}
		}

		s, grafted := graftAll(t, fs, at, random)
		total += grafted
		tip, server := at.grow(random, 20, 60, random.Float64()), openTiny(t, vfs.NewMem())
		must(t, server.Apply(t.Context(), Each(at.after(0)...)))
		importParts(t, s, server, random, at.Ref.Height, 1<<20)
		must(t, s.fs.RemoveAll("aside"))
		must(t, s.FinishImport(t.Context(), Each(), at.Ref, at.Root, at.Ref))
		checkTotals(t, s)
		for _, b := range tip.after(at.Ref.Height) {
			must(t, s.Apply(t.Context(), Each(b)))
		}
		must(t, s.Close())
		s = openTiny(t, s.fs)
		for b := tip; b != at.parent; b = b.parent {
			checkHeight(t, s, b, random, 20)
		}
		must(t, s.Unwind(at.Ref.Height))
		checkHeight(t, s, at, random, modelKeys)
		must(t, s.Scrub(t.Context()))
	}
	if total < 100 {
		t.Errorf("only %d chunks added more to the state than they wrote", total)
	}
}

func TestABucketThatLaterBlocksWroteToIsTakenOverWithASmallPatch(t *testing.T) {
	fs := vfs.NewMem()
	o := Options{FS: fs, Dir: "state", Workers: 1, Inline: true}
	old, err := Open(o)
	must(t, err)
	produce(t, old, puts(0, 5000, func(int) []byte { return make([]byte, 300) }))
	header := new(chain.Header)
	header.Height, header.StateRoot = 1, old.versions.latest().root.hash
	produce(t, old, puts(0, 300, func(int) []byte { return []byte{1} }))
	must(t, errors.Join(old.Close(), SetAside(fs, "state", "aside"), Reset(fs, "state")))

	s, err := Open(o)
	must(t, err)
	remains, err := OpenRemains(fs, "aside")
	must(t, err)
	for part := range uint64(4) {
		must(t, s.Graft(remains, remains.soundChunk(header, proof.Prefix{Bits: part << 62, Len: 2})))
	}
	must(t, s.FinishImport(t.Context(), Each(), chain.Ref{Height: 1}, header.StateRoot, chain.Ref{}))
	written := int64(0)
	for _, r := range s.tree.between(old.tree.end.Load(), math.MaxUint64) {
		written += int64(r.size)
	}
	if written > remains.LiveBytes()/4 {
		t.Errorf("it wrote %d bytes, for a state of %d", written, remains.LiveBytes())
	}
}

// checkTotals holds the counts that pace cleaning and size the memory to the tree.
func checkTotals(t *testing.T, s *Store) {
	v := s.versions.latest()
	rest := growth{v.buckets, v.liveBytes}
	must(t, (&update{disk: s.disk}).drop([]ref{v.root}, &rest, new(scratch)))
	if rest != (growth{}) {
		t.Fatalf("the totals are off by %+v", rest)
	}
}

func TestChunksFromPeersCauseNoCleaningWhileTheRemainsHoldTheSameFiles(t *testing.T) {
	fs, l := vfs.NewMem(), defaultLimits
	l.spareBytes = 0
	o := Options{FS: fs, Dir: "state", Workers: 1, Inline: true}
	old, err := open(o, l)
	must(t, err)
	header := new(chain.Header)
	header.Height, header.StateRoot = 1, produce(t, old, puts(0, 20000, func(int) []byte { return make([]byte, 500) }))
	must(t, errors.Join(old.Close(), SetAside(fs, "state", "aside"), Reset(fs, "state")))

	s, err := open(o, l)
	must(t, err)
	remains, err := s.OpenRemains("aside")
	must(t, err)
	part := func(i uint64) *proof.Chunk { return remains.soundChunk(header, proof.Prefix{Bits: i << 60, Len: 4}) }
	for i := range uint64(4) {
		must(t, s.Graft(remains, part(i)))
	}
	floor := s.versions.latest().treeFloor()
	must(t, s.Import(part(4), part(5)))
	if s.versions.latest().treeFloor() != floor {
		t.Error("it has moved records out of a file that it cannot free")
	}
	rest := []*proof.Chunk{part(6), part(7)}
	must(t, remains.Close())
	must(t, s.Import(rest...))
	if s.versions.latest().treeFloor() == floor {
		t.Error("it does not clean once the remains have gone")
	}
}
