package state_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// crampedBugDisk has so many bytes free, which writing takes and deleting gives back.
type crampedBugDisk struct {
	vfs.FS
	free atomic.Int64
}

type crampedBugFile struct {
	vfs.File
	disk *crampedBugDisk
}

func (f crampedBugFile) Write(b []byte) (int, error) {
	if f.disk.free.Add(-int64(len(b))) < 0 {
		f.disk.free.Add(int64(len(b)))
		return 0, syscall.ENOSPC
	}
	return f.File.Write(b)
}

func (d *crampedBugDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.free.Load())}, nil
}

func (d *crampedBugDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	d.release(name)
	file, err := d.FS.Create(name, c)
	return crampedBugFile{file, d}, err
}

func (d *crampedBugDisk) release(name string) {
	if info, err := os.Stat(name); err == nil {
		d.free.Add(info.Size())
	}
}

func (d *crampedBugDisk) Remove(name string) error     { d.release(name); return d.FS.Remove(name) }
func (d *crampedBugDisk) RemoveAll(name string) error  { d.release(name); return d.FS.RemoveAll(name) }
func (d *crampedBugDisk) Rename(from, to string) error { d.release(to); return d.FS.Rename(from, to) }

func crampedBugMust(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// crampedBugCopy is a second directory with the files of a closed state.
func crampedBugCopy(t *testing.T, dir string) string {
	files, err := os.ReadDir(dir)
	crampedBugMust(t, err)
	twin := t.TempDir()
	for _, f := range files {
		crampedBugMust(t, os.Link(filepath.Join(dir, f.Name()), filepath.Join(twin, f.Name())))
	}
	return twin
}

// A node has followed the tip, and comes back with some blocks to replay and little free disk.
// That is room enough to apply them one by one, and Plan sizes its window to fit it.
func TestBugAWindowThatIsPlannedToFitTheDiskDoesFit(t *testing.T) {
	testmark.Long(t)
	const keys, valueBytes, writesPerBlock, freeBytes = 2_000_000, 1000, 900, 100e6
	a, all := author{Rand: rand.New(rand.NewPCG(1, 1))}, plainKeys(0, keys, 32)
	disk := &crampedBugDisk{FS: newMeter()}
	open := func(dir string) *state.Store {
		s, err := state.Open(state.Options{FS: disk, Dir: dir, Genesis: genesis.Ref, MemoryBytes: 20 << 20, Workers: 3, Inline: true})
		crampedBugMust(t, err)
		return s
	}
	produce := func(s *state.Store, keys [][]byte) (b state.Block) {
		b.Diff = chain.NewDiff(a.writes(keys, valueBytes))
		height := s.Head().Height + 1
		crampedBugMust(t, s.Produce(t.Context(), []*chain.Diff{b.Diff}, func(_ int, root chain.Hash) (chain.Ref, error) {
			b.Ref, b.Root = chain.Ref{Height: height, Hash: root}, root
			return b.Ref, nil
		}))
		return b
	}
	follow := func(s *state.Store, count int) (blocks []state.Block) {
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
	crampedBugMust(t, s.Close())

	disk.free.Store(freeBytes)
	s = open(crampedBugCopy(t, dir))
	missed := follow(s, 60)
	t.Logf("%d MB of state follows the tip with %d MB free", s.Stats().LiveBytes/1e6, int(freeBytes/1e6))
	crampedBugMust(t, s.Close())

	disk.free.Store(freeBytes)
	for start := 1; start <= 3; start++ {
		s = open(dir)
		goal := missed[len(missed)-1].Ref.Height
		s.Finalize(goal)
		plan := s.Plan(goal)
		window := missed[:plan.SpillBytes/int64(len(missed[0].Diff.Bytes()))]
		var err error
		if len(window) > 0 {
			err = s.ApplySpilled(t.Context(), state.Each(window...), window[len(window)-1].Ref.Height, func(float64) {})
		}
		_ = s.Close()
		t.Logf("start %d: %+v: %v", start, plan, err)
		if err == nil {
			return
		}
	}
	t.Error("the window fills the disk at every start")
}
