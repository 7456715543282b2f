package blockstore

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
)

var key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func put(height uint64, branch, bytes int) Put {
	body, diff := chain.BodyOf(fmt.Appendf(nil, "%0*d", bytes, height)), chain.DiffOf(fmt.Append(nil, height, branch))
	fields := chain.Fields{Height: height, BodyHash: body.Hash(), DiffHash: diff.Hash()}
	return Put{fields.Sign(key), Whole, body, diff}
}

func open(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(Options{FS: fs, Dir: "data/blocks", SegmentBytes: 32 << 10})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// held says which parts of a block can be read, and checks their bytes.
func held(t testing.TB, s *Store, p Put) (parts Parts) {
	t.Helper()
	entries, err := s.Entries(p.Header.Height, p.Header.Height)
	must(t, err)
	for _, e := range entries {
		if bytes.Equal(e.Header.Encode(), p.Header.Encode()) {
			parts = Header | e.Parts&Invalid
		}
	}
	if body, err := s.Body(p.Header.Ref()); err == nil && body.Hash() == p.Body.Hash() {
		parts |= Body
	} else if err == nil {
		t.Error("a wrong body")
	}
	if diff, err := s.Diff(p.Header.Ref()); err == nil && diff.Hash() == p.Diff.Hash() {
		parts |= Diff
	} else if err == nil {
		t.Error("a wrong diff")
	}
	return parts
}

// fill commits and compacts blocks, one at a time.
func fill(t testing.TB, s *Store, count, stride uint64, keep func(height uint64) Retention) (puts []Put) {
	t.Helper()
	for i := range count {
		p := put(1+i*stride, 0, 2000)
		puts = append(puts, p)
		must(t, s.Commit(&Batch{Puts: []Put{p}}), s.Compact(keep(p.Header.Height)))
	}
	return puts
}

func keepAll(uint64) Retention { return Retention{} }

func TestEverythingCommittedSurvivesAPowerCutAndALostIndex(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	rival, invalid := put(501, 1, 10), put(501, 2, 10)
	invalid.Parts = Header | Invalid
	progress := Progress{Final: []Run{{0, 501, chain.Hash{1}, chain.Hash{2}, 500}}, Certificate: chain.SignCertificate(chain.Network{}, chain.Ref{Height: 501}, key)}
	must(t, s.Commit(&Batch{Puts: []Put{rival, invalid}}), s.Commit(&Batch{Discards: []chain.Ref{rival.Header.Ref()}, Progress: &progress}))
	puts := fill(t, s, 120, 2500, keepAll) // more pages than are cached
	for _, lose := range []string{"", pageName(0), manifestName} {
		fs := fs.CrashClone(vfs.CrashCloneCfg{})
		if lose != "" {
			must(t, fs.Remove("data/blocks/"+lose))
		}
		s := open(t, fs)
		for _, p := range puts {
			if height, err := s.Find(p.Header.Hash(), nil); held(t, s, p) != Whole || height != p.Header.Height {
				t.Fatalf("without %q, block %d: %v", lose, p.Header.Height, err)
			}
		}
		progress.Recorded = s.Progress().Recorded // which the store fills in
		all, _ := s.Entries(0, math.MaxUint64)
		_, err := s.Find(rival.Header.Hash(), nil)
		if len(all) != 121 || !errors.Is(err, ErrNotFound) || held(t, s, rival) != 0 || held(t, s, invalid) != Header|Invalid || !reflect.DeepEqual(s.Progress(), progress) {
			t.Fatalf("without %q: %d entries, %+v", lose, len(all), s.Progress())
		}
	}
}

func TestATornBatchNeverKeepsItsProgressWithoutItsBlocks(t *testing.T) {
	fs, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var cuts []*vfs.MemFS
	s := open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, "2.log") && len(cuts) < 60 {
			cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 80, RNG: rng}))
		}
		return nil
	})))
	puts := []Put{put(1, 0, 9000), put(2, 0, 9000)}
	must(t, s.Commit(&Batch{Puts: puts, Progress: &Progress{Base: chain.Ref{Height: 2}}}))
	outcomes := map[bool]int{}
	for _, fs := range cuts {
		s := open(t, fs)
		progressed := s.Progress().Base.Height == 2
		outcomes[progressed]++
		if progressed && (held(t, s, puts[0]) != Whole || held(t, s, puts[1]) != Whole) {
			t.Fatal("progress outran its blocks")
		}
		if stats, _ := s.Stats(); stats.Damaged > 0 {
			t.Fatal("a torn write is reported as damage")
		}
	}
	if len(outcomes) != 2 {
		t.Fatalf("the cuts were all alike: %v", outcomes)
	}
}

func TestWhatARestartFindsUnsyncedIsMadeDurableBeforeItCounts(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var failing atomic.Bool
	s := open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && failing.Swap(false) {
			return syscall.EIO
		}
		return nil
	})))
	p := put(1, 0, 100)
	failing.Store(true)
	for range 2 {
		if err := s.Commit(&Batch{Puts: []Put{p}}); !errors.Is(err, syscall.EIO) {
			t.Fatalf("a commit at or after a failed fsync: %v", err)
		}
	}
	if err := s.Close(); !errors.Is(err, syscall.EIO) {
		t.Fatal("after the failed sync, Close gave", err)
	}
	if held(t, open(t, fs), p) != Whole || held(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{})), p) != Whole {
		t.Fatal("a block that one start found was gone after the next")
	}
}

func TestACommitIsOneFsyncOfTheLogAndOneOfEachCopyOfTheRecordAndEachByteIsWrittenAboutOnce(t *testing.T) {
	var synced []string
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
			synced = append(synced, op.Path)
		}
		return nil
	})))
	synced = nil
	must(t, s.Commit(&Batch{Puts: []Put{put(1, 0, 1<<20)}, Progress: &Progress{}}))
	copies := RecordPaths(s.logs.path)
	want := []string{s.logs.join(s.active.segment.name()), copies[0] + tempSuffix, copies[1] + tempSuffix} // the names that they were made with
	if stats, _ := s.Stats(); !reflect.DeepEqual(synced, want) || stats.LogBytes+stats.IndexBytes > 1<<20+4<<10 {
		t.Fatalf("fsyncs of %v, %+v", synced, stats)
	}
}

func TestPruningBoundsTheDiskEvenWithTipBlocksAmongHistory(t *testing.T) {
	s := open(t, vfs.NewMem())
	slice := Slice{Blocks: 2, Every: 50, Index: 3}
	var tips []Put
	puts := fill(t, s, 600, 1, func(height uint64) Retention {
		if height%10 == 0 {
			tips = append(tips, put(1e6+height, 0, 10))
			must(t, s.Commit(&Batch{Puts: tips[len(tips)-1:]}))
		}
		return Retention{From: height - min(height, 20), Slice: slice}
	})
	for _, p := range append(puts, tips...) {
		height := p.Header.Height
		if parts := held(t, s, p); ((height > 580 || slice.Has(height)) && parts != Whole) || (height < 530 && !slice.Has(height) && parts != Header) {
			t.Fatalf("block %d has parts %b", height, parts)
		}
	}
	if stats, _ := s.Stats(); stats.LogBytes > 200<<10 || stats.Damaged > 0 {
		t.Fatalf("%+v", stats)
	}
}

func TestReadersAreNotDisturbedByPruning(t *testing.T) {
	s, err := Open(Options{FS: vfs.Default, Dir: t.TempDir(), SegmentBytes: 8 << 10})
	must(t, err)
	defer s.Close()
	var latest atomic.Pointer[Put]
	var done atomic.Bool
	var readers sync.WaitGroup
	readers.Go(func() {
		for !done.Load() {
			if p := latest.Load(); p != nil && held(t, s, *p) != Whole {
				t.Errorf("block %d went missing as it was moved", p.Header.Height)
				return
			}
		}
	})
	fill(t, s, 40, 1, func(height uint64) Retention {
		p := put(height, 0, 2000)
		latest.Store(&p)
		return Retention{From: height + 1, Slice: Slice{Blocks: 1, Every: 1}}
	})
	done.Store(true)
	readers.Wait()
}

func TestADamagedRecordIsReportedForgottenAndCanBeSavedAgain(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	puts := fill(t, s, 3, 1, keepAll)
	data, err := fs.UnsafeGetFileDataBuffer("data/blocks/" + s.active.segment.name())
	must(t, err)
	data[len(data)/2]++
	if _, err := s.Body(puts[1].Header.Ref()); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
	if entries, _ := s.Entries(2, 2); entries[0].Parts != Header|Diff {
		t.Fatal(entries)
	}
	must(t, s.Commit(&Batch{Puts: puts[1:2]}))
	if held(t, s, puts[1]) != Whole {
		t.Fatal("not repaired")
	}
}

func TestABodyCannotPoseAsARecordAfterDamage(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	victim, carrier := put(1, 0, 10), put(2, 0, 10)
	forged := record{kind: kindInvalid, height: 1, id: idOf(victim.Header.Hash())}
	must(t, s.Commit(&Batch{Puts: []Put{victim}}))
	frame := s.active.size
	forged.place = place{segment: s.active.segment, offset: frame + uint32(frameBytes)}
	carrier.Parts, carrier.Body = Body, chain.BodyOf(new(logs).appendFrame(nil, &forged)) // right in all but the salt
	must(t, s.Commit(&Batch{Puts: []Put{carrier}}), s.Commit(&Batch{Puts: []Put{put(3, 0, 10)}}))
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	data, _ := fs.UnsafeGetFileDataBuffer("data/blocks/" + s.active.segment.name())
	data[frame]++
	if s := open(t, fs); held(t, s, victim) != Whole || held(t, s, put(3, 0, 10)) != Whole {
		t.Fatal(held(t, s, victim))
	}
}

func TestADirectoryInUseOrOfAnotherChainOrFormatIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	refused := func(o Options, want string) {
		t.Helper()
		o.FS, o.Dir = fs, "data/blocks"
		if _, err := Open(o); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want %q", err, want)
		}
	}
	s := open(t, fs)
	refused(Options{}, "locked")
	must(t, s.Close())
	refused(Options{Genesis: chain.Hash{1}}, "another chain")
	must(t, open(t, fs).Close())
	line := fmt.Appendf(nil, identityLine, Format+1, chain.Hash{}, 0)
	must(t, s.logs.replace(identityName, fmt.Appendf(line, " sum %08x\n", checksum(line))))
	refused(Options{}, fmt.Sprint("format ", Format+1))
}

// FuzzRecovery opens a store whose last segment has been overwritten in part.
func FuzzRecovery(f *testing.F) {
	fs := vfs.NewCrashableMem()
	s := open(f, fs)
	puts := fill(f, s, 4, 1, keepAll)
	f.Add(uint16(0), make([]byte, 5000))
	f.Add(uint16(2400), []byte("x"))
	f.Fuzz(func(t *testing.T, offset uint16, junk []byte) {
		fs := fs.CrashClone(vfs.CrashCloneCfg{})
		data, _ := fs.UnsafeGetFileDataBuffer("data/blocks/" + s.active.segment.name())
		start := int(offset) % len(data)
		end := start + copy(data[start:], junk)
		reopened := open(t, fs)
		for _, p := range puts {
			slot, _ := s.index.slot(p.Header.Height, idOf(p.Header.Hash()))
			untouched := int(slot.places[kindDiff].end()) <= start || int(slot.places[kindHeader].offset) >= end
			if held(t, reopened, p) != Whole && untouched {
				t.Fatalf("damage elsewhere lost block %d", p.Header.Height)
			}
		}
	})
}

func TestCloseReturnsAnEarlierFailureToWrite(t *testing.T) {
	failing := false
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	})))
	failing = true
	_ = s.Commit(&Batch{Puts: []Put{put(1, 0, 10)}}) // as a node that is stopping would
	failing = false
	if err := s.Close(); !errors.Is(err, syscall.EIO) {
		t.Fatal("Close gave", err)
	}
}

func TestASecondWithoutAFreeDescriptorOnlyDelaysTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var until time.Time
		s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if !slices.Contains([]errorfs.OpKind{errorfs.OpOpen, errorfs.OpCreate, errorfs.OpOpenDir, errorfs.OpList}, op.Kind) || until.IsZero() {
				return nil
			}
			if time.Now().Before(until) {
				return syscall.EMFILE
			}
			until = time.Now().Add(time.Second) // so that every call meets it
			return nil
		})))
		until = time.Now().Add(time.Second)
		if puts := fill(t, s, 20, 1, keepAll); held(t, s, puts[0]) != Whole || s.FoundDamage() {
			t.Error("a block is missing, or the shortage was taken for damage")
		}
		must(t, s.Close())
	})
}
