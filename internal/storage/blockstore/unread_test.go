package blockstore

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/outage"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// failingReads fails those from one count up to another, of the files whose paths contain any of some texts.
func failingReads(fs vfs.FS, seen *int, from, to int, texts ...string) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileRead && op.Kind != errorfs.OpFileReadAt {
			return nil
		}
		for _, text := range texts {
			if strings.Contains(op.Path, text) {
				*seen++
				if from < *seen && *seen <= to {
					return syscall.EIO
				}
				break
			}
		}
		return nil
	}))
}

// readAndPrune does what a node does, and stops at the first error. All blocks are in the slice.
func readAndPrune(fs vfs.FS, puts []Put) error {
	s, err := Open(Options{FS: fs, Dir: "data/blocks", SegmentBytes: 4 << 10})
	if err != nil {
		return err
	}
	defer s.Close()
	for _, p := range puts {
		_, entriesErr := s.Entries(p.Header.Height, p.Header.Height)
		_, bodyErr := s.Body(p.Header.Ref())
		for _, err := range []error{entriesErr, bodyErr} {
			if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrNotFound) {
				return err
			}
		}
	}
	return s.Compact(Retention{From: math.MaxUint64, Slice: Slice{Blocks: 1, Every: 1}})
}

func TestReadErrorsThatBeginAndEndAtAnyReadLoseNoBlock(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	sound := vfs.NewCrashableMem()
	s, err := Open(Options{FS: sound, Dir: "data/blocks", SegmentBytes: 4 << 10})
	must(t, err)
	puts := fill(t, s, 9, pageHeights/4, keepAll)
	disks := map[string]*vfs.MemFS{"killed": killed(sound), "without a manifest": killed(sound)}
	must(t, disks["without a manifest"].Remove("data/blocks/"+manifestName), s.Close())
	disks["closed"] = sound
	for name, disk := range disks {
		for _, files := range [][]string{{""}, {".log"}, {".log", ".page"}, {".log", identityName}, {".log", manifestName}} {
			t.Run(fmt.Sprint(name, files), func(t *testing.T) {
				t.Parallel()
				reads := 0
				must(t, readAndPrune(failingReads(killed(disk), &reads, 0, 0, files...), puts))
				for from := range reads {
					for _, count := range []int{[]int{2, 1, 3, 12}[from%4], math.MaxInt32} {
						fs := killed(disk)
						err := readAndPrune(failingReads(fs, new(int), from, from+count, files...), puts)
						if err != nil && !errors.Is(err, outage.Err) && !errors.Is(err, syscall.EIO) {
							t.Fatal(err)
						}
						s := open(t, fs)
						for _, p := range puts {
							if held(t, s, p) != Whole {
								t.Fatalf("%d errors after read %d have cost block %d", count, from, p.Header.Height)
							}
						}
						must(t, s.Close())
					}
				}
			})
		}
	}
}

func TestAStartThatCannotReadWhoseTheStoreIsWritesNothing(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	fill(t, s, 40, 1, keepAll)
	must(t, s.Close())
	for _, files := range [][]string{{""}, {"blocks/"}, {".log", identityName}} {
		watched := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemoveAll {
				t.Errorf("%q: it changed %s", files, op.Path)
			}
			return nil
		}))
		_, err := Open(Options{FS: failingReads(watched, new(int), 0, math.MaxInt, files...), Dir: "data/blocks"})
		if !errors.Is(err, outage.Err) && !errors.Is(err, syscall.EIO) {
			t.Fatalf("%q: %v", files, err)
		}
	}
}

func TestARecordThatCannotBeReadIsMissingOnlyUntilItCan(t *testing.T) {
	fs, seen := vfs.NewMem(), -1<<20
	s := open(t, failingReads(fs, &seen, 0, 1<<20, ".log"))
	p := fill(t, s, 1, 1, keepAll)[0]
	seen = 0
	held(t, s, p) // each record is reported only once
	if parts := held(t, s, p); parts != 0 || len(s.TakeLost()) != 1 || s.damaged.Load() != 3 {
		t.Fatalf("it has %v, after %d reports", parts, s.damaged.Load())
	}
	seen = 1 << 20
	if entries, err := s.Entries(1, 1); len(entries) != 1 || entries[0].Parts != Whole {
		t.Fatal(entries, err)
	}
}

func TestCertificatesThatCouldNotBeReadAreThereAtTheNextStart(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, failingReads(fs, new(int), 0, math.MaxInt, ".certificates"))
	must(t, s.Commit(&Batch{}), s.SetUncompared(5, []*chain.Certificate{chain.SignCertificate(chain.Network{}, chain.Ref{Height: 5}, key)}))
	if list, err := s.Uncompared(5); len(list) > 0 || err != nil || !s.FoundDamage() {
		t.Fatal(list, err)
	}
	must(t, s.Close())
	if list, err := open(t, fs).Uncompared(5); len(list) != 1 {
		t.Fatal(list, err)
	}
}

// The latest progress is at the end of the newest log and in the head record, and a start writes a newer one.
func TestAStartThatCanReadNeitherCopyOfTheProgressGivesUpNoCertificate(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	fill(t, s, 40, 1, keepAll)
	p := s.Progress()
	p.Certificate = chain.SignCertificate(chain.Network{}, chain.Ref{Height: 30}, key)
	must(t, s.Commit(&Batch{Progress: &p}))
	log, end := s.active.segment.name(), int64(s.active.size)
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	must(t, s.Close())
	bad := badSectors{fs, map[string]int64{log: end - 1, "blocks.record0": 0, "blocks.record1": 0}}
	if s, err := Open(Options{FS: bad, Dir: "data/blocks"}); err == nil {
		must(t, s.Close())
	} else if !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	delete(bad.at, log) // and the record stays unreadable
	if open(t, bad).Progress().Certificate == nil {
		t.Fatal("the certificate is lost")
	}
}

// badSectors fails every read that takes in one byte of each of some files, and gives what lies before its sector.
type badSectors struct {
	vfs.FS
	at map[string]int64
}

type badSectorFile struct {
	vfs.File
	sector, offset int64
}

func (b badSectors) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.Open(name, options...)
	if at, bad := b.at[b.PathBase(name)]; bad && err == nil {
		file = &badSectorFile{File: file, sector: at &^ (sectorBytes - 1)}
	}
	return file, err
}

func (f *badSectorFile) ReadAt(into []byte, offset int64) (int, error) {
	if offset >= f.sector+sectorBytes || offset+int64(len(into)) <= f.sector {
		return f.File.ReadAt(into, offset)
	}
	n, _ := f.File.ReadAt(into[:max(0, f.sector-offset)], offset)
	return n, syscall.EIO
}

func (f *badSectorFile) Read(into []byte) (int, error) {
	n, err := f.ReadAt(into, f.offset)
	f.offset += int64(n)
	return n, err
}
