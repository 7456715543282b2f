package state

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The node that copies them may have a far smaller budget than the one that saved them.
func TestTheRemainsOfAStateAreReadWithoutLoadingItsPages(t *testing.T) {
	testmark.Long(t)
	const keys, keysPerBlock = 600_000, 5000
	l := defaultLimits
	l.bucketEntries = tiny.bucketEntries
	dir := t.TempDir()
	s, err := open(Options{FS: vfs.Default, Dir: dir, MemoryBytes: 1 << 30, Inline: true}, l)
	must(t, err)
	s.Finalize(keys / keysPerBlock)
	for first := 0; first < keys; first += keysPerBlock {
		produce(t, s, puts(first, keysPerBlock, func(int) []byte { return []byte{1} }))
	}
	must(t, s.Close())
	root, pageBytes := s.versions.head.root.hash, s.Stats().MemoryBytes

	before := heapBytes()
	remains, err := OpenRemains(vfs.Default, dir)
	must(t, err)
	defer remains.Close()
	for missing := []proof.Prefix{{}}; len(missing) > 0; {
		c, err := remains.Export(Latest, missing[0])
		must(t, err)
		must(t, c.Verify(root))
		missing = append(missing[0].Without(c.Prefix), missing[1:]...)
	}
	held := heapBytes() - before
	t.Logf("the remains hold %d bytes, where the pages took %d", held, pageBytes)
	if held > pageBytes/8 {
		t.Fail()
	}
	runtime.KeepAlive(s)
}

// importParts gives a client the parts that it lacks, up to a count, each as of any block from a height on.
func importParts(t *testing.T, client, server *Store, random *rand.Rand, lowest uint64, count int) {
	for range count {
		p, importing := client.Importing()
		if !importing {
			p.Missing = []proof.Prefix{{}}
		}
		if len(p.Missing) == 0 {
			return
		}
		height := lowest + random.Uint64N(server.Head().Height-lowest+1)
		must(t, client.Import(export(t, server, height, p.Missing[random.IntN(len(p.Missing))], random.IntN(3000))))
	}
}

// copySnapshot imports what is sound of an unfinished snapshot, as package snapshot does.
func copySnapshot(t *testing.T, client *Store, remains *Remains) {
	p, _ := remains.Snapshot()
	lowest := new(chain.Header)
	lowest.Height = p.Lowest
	for untried := []proof.Prefix{{}}; len(untried) > 0; untried = untried[1:] {
		prefix := untried[0]
		if slices.ContainsFunc(p.Missing, func(m proof.Prefix) bool { return m.Covers(prefix) }) {
			continue
		}
		c, partial := remains.soundChunk(lowest, prefix), slices.ContainsFunc(p.Missing, prefix.Covers)
		if c != nil && !partial {
			must(t, client.Import(c, &proof.Chunk{Height: p.Highest, Prefix: c.Prefix}))
		} else if prefix.Len < 8 {
			untried = append(untried, prefix.Child(0), prefix.Child(1))
		}
	}
}

// The power is cut at writes drawn from all of a snapshot and its rolling forward. Each disk is then either
// opened with another budget, or damaged and copied. Only the last root would show a wrong value.
func TestASnapshotThatIsCutOffOrDamagedAtAnyStepStillLeadsToTheRoot(t *testing.T) {
	const cutsPerSeed = 40
	for seed := range testmark.Seeds(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		tip := modelGenesis.grow(random, 30, 60, random.Float64())
		server, disk := openTiny(t, vfs.NewMem()), vfs.NewCrashableMem()
		must(t, server.Apply(t.Context(), Each(tip.after(0)...)))
		finish := func(client *Store) {
			importParts(t, client, server, random, 10, math.MaxInt)
			must(t, client.FinishImport(t.Context(), Each(tip.after(0)...), tip.Ref, tip.Root, tip.Ref))
		}
		var cuts []*vfs.MemFS
		client := openTiny(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
			}
			return nil
		})))
		importParts(t, client, server, random, 1, 5)
		finish(client)
		for _, i := range random.Perm(len(cuts))[:min(len(cuts), cutsPerSeed)] {
			fs := cuts[i]
			must(t, SetSnapshotAside(fs, "state", "aside"))
			names, _ := fs.List("aside")
			if slices.Sort(names); len(names) > 0 && random.IntN(2) == 0 {
				must(t, Reset(fs, "state"))
				path := "aside/" + names[max(len(names)-1-random.IntN(3), 0)] // the checkpoint, or a late segment
				data := readFile(t, fs, path)
				data[random.IntN(len(data))] ^= 1
				writeFile(t, fs, path, data)
			}
			again, err := open(Options{FS: fs, Dir: "state", Genesis: modelGenesis.Ref, Workers: 1, Inline: true, MemoryBytes: 1 << random.IntN(16)}, tiny)
			must(t, err)
			if _, importing := again.Importing(); !importing && again.Head() != tip.Ref {
				if remains, err := OpenRemains(fs, "aside"); err == nil {
					copySnapshot(t, again, remains)
				}
			}
			if again.Head() != tip.Ref {
				finish(again)
			}
			checkHeight(t, again, tip, random, modelKeys)
			must(t, again.Scrub(t.Context()))
		}
	}
}

// exportAll checks each sixteenth of the remains at a block, and counts those that cannot be read.
func exportAll(t *testing.T, remains *Remains, at *modelBlock) (lost int) {
	for part := range uint64(16) {
		c, err := remains.Export(at.Ref.Height, proof.Prefix{Bits: part << 60, Len: 4})
		if err != nil {
			lost++
			continue
		}
		must(t, c.Verify(at.Root))
	}
	return lost
}

func TestRemainsGiveEveryRetainedHeightOrNothingWhateverBefallsTheirSavedPages(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 1))
		tip, fs := modelGenesis.grow(random, 12, 1+random.IntN(300), random.Float64()), vfs.NewMem()
		s, err := open(Options{FS: fs, Dir: "state", Genesis: modelGenesis.Ref, Workers: 1, Inline: true, MemoryBytes: 4 << 10 << random.IntN(12)}, tiny)
		must(t, err)
		must(t, s.Apply(t.Context(), Each(tip.after(0)...)))
		must(t, s.Close())
		const path = "state/" + checkpointName
		sound := readFile(t, fs, path)
		flipped, zeroed := slices.Clone(sound), slices.Clone(sound)
		flipped[random.IntN(len(sound))] ^= 1
		from := random.IntN(len(sound))
		clear(zeroed[from:min(from+4096, len(sound))])
		for i, data := range [][]byte{sound, append(slices.Clone(sound), sound...), flipped, zeroed, sound[:from]} {
			harmless := i < 2
			writeFile(t, fs, path, data)
			remains, err := OpenRemains(fs, "state")
			if err != nil && !harmless {
				continue
			}
			must(t, err)
			for b := tip; b != nil; b = b.parent {
				if lost := exportAll(t, remains, b); lost > 0 && harmless {
					t.Errorf("seed %d: %d parts are lost at height %d", seed, lost, b.Ref.Height)
				}
			}
			must(t, remains.Close())
		}
	}
}
