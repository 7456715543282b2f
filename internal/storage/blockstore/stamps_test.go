package blockstore

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func commitTip(t *testing.T, s *Store, height uint64) {
	t.Helper()
	p := put(height, 0, 10)
	must(t, s.Commit(&Batch{Puts: []Put{p}, Progress: &Progress{Tip: p.Header}}))
}

func isProven(s *Store) bool { return !s.Progress().Doubt.Has(Unproven) }

// On the real file system, and as fast as that goes.
func TestNoWayOfPuttingFilesBackPassesForTheLatest(t *testing.T) {
	copyFile := func(from, to string) error {
		data, err := os.ReadFile(from)
		if err != nil {
			return err
		}
		info, err := os.Stat(from)
		if err != nil {
			return err
		}
		return inOrder(func() error { return os.WriteFile(to, data, 0o600) }, func() error { return os.Chtimes(to, info.ModTime(), info.ModTime()) })
	}
	for name, way := range map[string]struct{ keep, putBack func(from, to string) error }{
		"untouched":              {copyFile, nil},
		"copied with its times":  {copyFile, copyFile},
		"copied and moved back":  {copyFile, os.Rename},
		"linked and copied back": {os.Link, copyFile},
	} {
		for later := range uint64(3) { // the two stamps take turns
			dir, backup := t.TempDir(), t.TempDir()
			o := Options{FS: vfs.Default, Dir: filepath.Join(dir, "blocks")}
			s, err := Open(o)
			must(t, err)
			commitTip(t, s, 1)
			stamps := StampPaths("blocks")
			files := append(stamps[:], TailPath("blocks"))
			for _, file := range files {
				must(t, way.keep(filepath.Join(dir, file), filepath.Join(backup, file)))
			}
			for i := range later {
				commitTip(t, s, 2+i)
			}
			must(t, s.release(), os.RemoveAll(o.Dir))
			for _, file := range files {
				if way.putBack != nil {
					must(t, way.putBack(filepath.Join(backup, file), filepath.Join(dir, file)))
				}
			}
			s, err = Open(o)
			must(t, err)
			isLatest := s.Progress().Tip.Height == 1+later
			if (isProven(s) && !isLatest) || (way.putBack == nil && !isProven(s)) {
				t.Errorf("%s after %d commits: the tip is %d, and the doubt %b", name, later, s.Progress().Tip.Height, s.Progress().Doubt)
			}
			must(t, s.Close())
		}
	}
}

func TestEveryPowerCutLeavesAProvenTipInTheTailAndNoEarlierOne(t *testing.T) {
	disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	cuts, saved := map[*vfs.MemFS]uint64{}, uint64(0)
	s := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if saved > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts[disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * rng.IntN(2), RNG: rng})] = saved
		}
		return nil
	})))
	var earlier []*vfs.MemFS
	for height := uint64(1); height <= 5; height++ {
		commitTip(t, s, height)
		saved, earlier = height, append(earlier, disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	for cut, saved := range cuts {
		if s := open(t, cut.CrashClone(vfs.CrashCloneCfg{})); !isProven(s) {
			t.Fatalf("after block %d a sound disk has the doubt %b", saved, s.Progress().Doubt)
		}
		must(t, cut.RemoveAll("data/blocks"))
		for _, older := range append(slices.Clone(earlier[:saved-1]), nil) {
			fs := cut.CrashClone(vfs.CrashCloneCfg{})
			must(t, fs.RemoveAll("data/blocks"))
			if older != nil {
				must(t, vfs.CopyAcrossFS(older, TailPath("data/blocks"), fs, TailPath("data/blocks")))
			}
			if s := open(t, fs); isProven(s) != (older == nil) || (older == nil && s.Progress().Tip.Height < saved) {
				t.Fatalf("after block %d the tip is %d, and the doubt %b", saved, s.Progress().Tip.Height, s.Progress().Doubt)
			}
		}
	}
}

// No file system in memory shows this: a power cut keeps a change time only after a full fsync.
func TestAStampIsSyncedWithItsTimesBeforeTheCommitReturns(t *testing.T) {
	var last errorfs.Op
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			last = op
		}
		return nil
	})))
	commitTip(t, s, 1)
	if stamps := StampPaths("data/blocks"); last.Kind != errorfs.OpFileSync || !slices.Contains(stamps[:], last.Path) {
		t.Fatalf("a commit ends with %v", last)
	}
}

// poorClock dates files by a function of their true times.
type poorClock struct {
	vfs.FS
	date func(time.Time) time.Time
}

type poorlyDatedFile struct {
	vfs.File
	clock poorClock
}

type poorlyDated struct {
	vfs.FileInfo
	clock poorClock
}

func (i poorlyDated) ModTime() time.Time { return i.clock.date(i.FileInfo.ModTime()) }

func (c poorClock) Stat(name string) (vfs.FileInfo, error) {
	info, err := c.FS.Stat(name)
	return poorlyDated{info, c}, err
}

func (c poorClock) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(name, category, options...)
	return poorlyDatedFile{file, c}, err
}

func (f poorlyDatedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return poorlyDated{info, f.clock}, err
}

func TestAPoorClockProvesNoOlderCopy(t *testing.T) {
	for name, date := range map[string]func(time.Time) time.Time{
		"ticks":         func(at time.Time) time.Time { return at.Truncate(4 * time.Millisecond).Add(1) },
		"whole seconds": func(at time.Time) time.Time { return at.Truncate(time.Second) },
		"stopped":       func(time.Time) time.Time { return time.Unix(1, 1) },
	} {
		disk := vfs.NewCrashableMem()
		s := open(t, poorClock{disk, date})
		commitTip(t, s, 1)
		commitTip(t, s, 2)
		older := disk.CrashClone(vfs.CrashCloneCfg{})
		commitTip(t, s, 3)
		must(t, s.release(), disk.RemoveAll("data"))
		_, err := vfs.Clone(older, disk, "data", "data")
		must(t, err)
		if isProven(open(t, poorClock{disk, date})) {
			t.Errorf("%s: an older copy is proven", name)
		}
	}
}

func TestAClockWhoseTicksAreSometimesRoundStillProvesTheLatest(t *testing.T) {
	disk := poorClock{vfs.NewMem(), func(at time.Time) time.Time { return at.Truncate(5 * time.Millisecond) }}
	s := open(t, disk)
	for height := uint64(1); height <= 20; height++ {
		commitTip(t, s, height)
		must(t, s.release())
		if s = open(t, disk); !isProven(s) {
			t.Fatalf("block %d is not proven", height)
		}
	}
}
