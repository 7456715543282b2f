package statedb_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// crampedDisk has so many bytes free, which writing takes and deleting gives back.
type crampedDisk struct {
	vfs.FS
	free atomic.Int64
}

type crampedFile struct {
	vfs.File
	disk *crampedDisk
}

func (f crampedFile) Write(b []byte) (int, error) {
	if f.disk.free.Add(-int64(len(b))) < 0 {
		f.disk.free.Add(int64(len(b)))
		return 0, syscall.ENOSPC
	}
	return f.File.Write(b)
}

func (f crampedFile) WriteAt(b []byte, offset int64) (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if grown := max(offset+int64(len(b))-info.Size(), 0); f.disk.free.Add(-grown) < 0 {
		f.disk.free.Add(grown)
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(b, offset)
}

func (d *crampedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.free.Load())}, nil
}

func (d *crampedDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	d.release(name)
	file, err := d.FS.Create(name, c)
	return crampedFile{file, d}, err
}

func (d *crampedDisk) release(name string) {
	if info, err := os.Stat(name); err == nil {
		d.free.Add(info.Size())
	}
}

func (d *crampedDisk) Remove(name string) error     { d.release(name); return d.FS.Remove(name) }
func (d *crampedDisk) RemoveAll(name string) error  { d.release(name); return d.FS.RemoveAll(name) }
func (d *crampedDisk) Rename(from, to string) error { d.release(to); return d.FS.Rename(from, to) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// crampedCopy is a second directory with the files of a closed state.
func crampedCopy(t *testing.T, dir string) string {
	files, err := os.ReadDir(dir)
	must(t, err)
	twin := t.TempDir()
	for _, f := range files {
		must(t, os.Link(filepath.Join(dir, f.Name()), filepath.Join(twin, f.Name())))
	}
	return twin
}

// A node has followed the tip, and comes back with some blocks to replay and little free disk.
// That is room enough to apply them one by one, and Plan sizes its window to fit it.
func TestAWindowThatIsPlannedToFitTheDiskDoesFit(t *testing.T) {
	testmark.Long(t)
	const keys, valueBytes, writesPerBlock, freeBytes = 2_000_000, 1000, 900, 100e6
	a, all := author{Rand: rand.New(rand.NewPCG(1, 1))}, plainKeys(0, keys, 32)
	disk := &crampedDisk{FS: newMeter()}
	open := func(dir string) *statedb.Store {
		s, err := statedb.Open(statedb.Options{FS: disk, Dir: dir, Genesis: genesis.Ref, MemoryBytes: 20 << 20, Workers: 3, Inline: true})
		must(t, err)
		return s
	}
	produce := func(s *statedb.Store, keys [][]byte) (b statedb.Block) {
		b.Diff = chain.NewDiff(a.writes(keys, valueBytes))
		height := s.Head().Height + 1
		must(t, s.Produce(t.Context(), []*chain.Diff{b.Diff}, func(_ int, root chain.Hash) (chain.Ref, error) {
			b.Ref, b.Root = chain.Ref{Height: height, Hash: root}, root
			return b.Ref, nil
		}))
		return b
	}
	follow := func(s *statedb.Store, count int) (blocks []statedb.Block) {
		for range count {
			for i := range writesPerBlock {
				j := i + a.IntN(keys-i)
				all[i], all[j] = all[j], all[i]
			}
			s.Finalize(s.Head().Height)
			blocks = append(blocks, produce(s, all[:writesPerBlock]))
		}
		return blocks
	}

	disk.free.Store(1 << 50)
	dir := t.TempDir()
	s := open(dir)
	for first := 0; first < keys; first += 200_000 {
		s.Finalize(s.Head().Height + 1)
		produce(s, all[first:first+200_000])
	}
	follow(s, 250)
	must(t, s.Close())

	disk.free.Store(freeBytes)
	s = open(crampedCopy(t, dir))
	missed := follow(s, 60)
	t.Logf("%d MB of state follows the tip with %d MB free", s.Stats().LiveBytes/1e6, int(freeBytes/1e6))
	must(t, s.Close())

	disk.free.Store(freeBytes)
	for start := 1; start <= 3; start++ {
		s = open(dir)
		goal := missed[len(missed)-1].Ref.Height
		s.Finalize(goal)
		plan := s.Plan(goal)
		err := s.Apply(t.Context(), statedb.Each(missed[s.Head().Height+1-missed[0].Ref.Height:]...))
		_ = s.Close()
		t.Logf("start %d: %+v: %v", start, plan, err)
		if err == nil {
			return
		}
	}
	t.Error("the window fills the disk at every start")
}

func TestASpilledWindowOfTinyWritesStaysWithinTheBudget(t *testing.T) {
	testmark.Long(t)
	var deletions []chain.Write
	for i := 0; len(deletions) < 1000; i++ {
		key := []byte{byte(i >> 16), byte(i >> 8), byte(i)}
		if path := proof.PathOf(key); (proof.Prefix{Len: 10}).Holds(&path) {
			deletions = append(deletions, chain.Write{Key: key})
		}
	}
	replayWithinTheBudget(t, chain.NewDiff(deletions))
}

func TestOneKeyThatGetsAllTheWritingIsLoadedALittleAtATime(t *testing.T) {
	testmark.Long(t)
	// A spill of these has 36 MB, which is more than the budget.
	if peak := replayWithinTheBudget(t, chain.NewDiff([]chain.Write{{Key: []byte("busy"), Value: make([]byte, 60_000)}})); peak > 0.75 {
		t.Errorf("it took %.2f of the budget", peak)
	}
}

// replayWithinTheBudget applies a diff in many final blocks, and returns the most of the budget that this took.
func replayWithinTheBudget(t *testing.T, diff *chain.Diff) float64 {
	const budget = 32 << 20
	a, disk := author{Rand: rand.New(rand.NewPCG(1, 1))}, newMeter()
	s, err := statedb.Open(statedb.Options{FS: disk, Dir: t.TempDir(), Genesis: genesis.Ref, MemoryBytes: budget, Workers: 2, Inline: true})
	must(t, err)
	defer s.Close()
	produce := func(diffs ...*chain.Diff) {
		first := s.Head().Height + 1
		s.Finalize(first + uint64(len(diffs)) - 1)
		must(t, s.Produce(t.Context(), diffs, func(i int, root chain.Hash) (chain.Ref, error) {
			return chain.Ref{Height: first + uint64(i), Hash: root}, nil
		}))
	}
	produce(chain.NewDiff(a.writes(plainKeys(0, 600, 8), 60_000)))
	before, peak, done := liveHeap(), int64(0), atomic.Bool{}
	var sampling sync.WaitGroup
	sampling.Go(func() {
		for !done.Load() {
			peak = max(peak, liveHeap())
		}
	})
	produce(slices.Repeat([]*chain.Diff{diff}, 2500)...)
	done.Store(true)
	if sampling.Wait(); peak-before > 2*budget {
		t.Errorf("a budget of %d bytes took %d", budget, peak-before)
	}
	return float64(peak-before) / budget
}
