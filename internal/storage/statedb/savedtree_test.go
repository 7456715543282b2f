package statedb

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// watchedPages sees each read of the page log, and may fail it.
type watchedPages struct {
	vfs.FS
	read func(name string, offset int64, size int) error
}

type watchedFile struct {
	vfs.File
	fs   watchedPages
	name string
}

func (w watchedPages) Open(name string, o ...vfs.OpenOption) (vfs.File, error) {
	f, err := w.FS.Open(name, o...)
	return watchedFile{f, w, name}, err
}

func (w watchedPages) OpenReadWrite(name string, c vfs.DiskWriteCategory, o ...vfs.OpenOption) (vfs.File, error) {
	f, err := w.FS.OpenReadWrite(name, c, o...)
	return watchedFile{f, w, name}, err
}

func (f watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	if filepath.Ext(f.name) == suffixes[pageLog] {
		if err := f.fs.read(f.name, offset, len(b)); err != nil {
			return 0, err
		}
	}
	return f.File.ReadAt(b, offset)
}

// sixteenShards has a tree of a megabyte, and the share of memory that a node takes by default.
func sixteenShards(t *testing.T, fs vfs.FS) *Store {
	l := defaultLimits
	l.residentLevels, l.minRedoBytes, l.minFileBytes, l.minSweepBytes = 4, 32<<10, 32<<10, 64<<10
	s, err := open(tinyOptions(fs, 4<<20), l)
	must(t, err)
	return s
}

func produceFinal(t *testing.T, s *Store, workload *refchain.Workload, blocks int, shape refchain.Shape) {
	for range blocks {
		_, diff := workload.Next(shape)
		produce(t, s, diff)
		s.Finalize(s.Head().Height)
	}
}

func TestBusyKeysInOneShardDoNotLengthenThePageLog(t *testing.T) {
	testmark.Long(t)
	s, workload := sixteenShards(t, vfs.NewMem()), refchain.New(1, refchain.Reference)
	produceFinal(t, s, &workload, 100, refchain.Full)
	var busy []chain.Write
	for i := 0; len(busy) < 100; i++ {
		if key := []byte{byte(i), byte(i >> 8)}; proof.PathOf(key)[0]>>4 == 9 {
			busy = append(busy, chain.Write{Key: key})
		}
	}
	for round := range 60 {
		for block := range 20 {
			for i := range busy {
				busy[i].Value = []byte{byte(round), byte(block)}
			}
			produce(t, s, chain.NewDiff(busy))
			s.Finalize(s.Head().Height)
		}
		must(t, s.Flush())
		// The tree shrinks meanwhile, and files go whole.
		if tree, log := s.Stats().MemoryBytes, s.disk.logs[pageLog].diskBytes(); log > (2*maxLogTrees+1)*tree/2 {
			t.Fatalf("with a tree of %d bytes, the page log has %d", tree, log)
		}
	}
}

func TestTheSmallDeltasOfAQuietChainDoNotPileUp(t *testing.T) {
	testmark.Long(t)
	fs, workload := vfs.NewMem(), refchain.New(1, refchain.Reference)
	s := sixteenShards(t, fs)
	produceFinal(t, s, &workload, 100, refchain.Full)
	for range 500 {
		produceFinal(t, s, &workload, 1, refchain.Shape{Writes: 16})
		must(t, s.Flush())
	}
	tree, reads := s.Stats().MemoryBytes, int64(0)
	must(t, s.Close())
	sixteenShards(t, watchedPages{fs, func(string, int64, int) error { reads++; return nil }})
	if reads == 0 || reads > 2*tree/deltaWeight {
		t.Errorf("opening a tree of %d bytes took %d reads", tree, reads)
	}
}

func TestABadSectorInALongReadOfPagesLosesNothingAndIsReadFewTimes(t *testing.T) {
	const sectorBytes, mostTries = 512, 16 // a disk may take seconds over each
	l, fs, workload := manyPagesLimits(), vfs.NewCrashableMem(), refchain.New(1, refchain.Reference)
	s, err := open(tinyOptions(fs, 64<<20), l)
	must(t, err)
	for _, writes := range []int{4000, 4000, 50} {
		produceFinal(t, s, &workload, 1, refchain.Shape{Writes: writes})
		must(t, s.Flush())
	}
	want := s.versions.latest().root.hash
	must(t, s.Close())
	type sector struct {
		name   string
		offset int64
	}
	var sectors []sector
	openWith := func(read func(string, int64, int) error) *Store {
		s, err := open(tinyOptions(watchedPages{fs.CrashClone(vfs.CrashCloneCfg{}), read}, 64<<20), l)
		must(t, err)
		return s
	}
	openWith(func(name string, offset int64, size int) error {
		if size > 16*sectorBytes {
			sectors = append(sectors, sector{name, offset + int64(size/2)}, sector{name, offset + int64(size-1)})
		}
		return nil
	})
	if len(sectors) == 0 {
		t.Fatal("there was no long read")
	}
	for _, bad := range sectors {
		start, tries := bad.offset&^(sectorBytes-1), 0
		s := openWith(func(name string, offset int64, size int) error {
			if name != bad.name || offset >= start+sectorBytes || offset+int64(size) <= start {
				return nil
			}
			tries++
			return syscall.EIO
		})
		if head := s.versions.latest(); head.root.hash != want || head.oldest[pageLog] != noAddress || tries == 0 || tries > mostTries {
			t.Errorf("after %d tries of %v: %+v", tries, bad, s.Stats())
		}
		must(t, errors.Join(s.Damage(), s.Scrub(t.Context()), s.Close()))
	}
}
