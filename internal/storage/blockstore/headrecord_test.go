package blockstore

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

var recordPaths = RecordPaths("data/blocks")

func commitHead(t testing.TB, s *Store, height uint64) {
	t.Helper()
	p := put(height, 0, 10)
	certificate := chain.SignCertificate(chain.Network{}, p.Header.Ref(), key)
	must(t, s.Commit(&Batch{Puts: []Put{p}, Progress: &Progress{HighWater: HighWater{Head: p.Header}, Certificate: certificate}}))
}

// disksAfterCommits is what a power cut leaves after each of some commits, the first of which is of block 1.
func disksAfterCommits(t *testing.T, count uint64) (disks []*vfs.MemFS) {
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	for i := range count {
		commitHead(t, s, i+1)
		disks = append(disks, disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	return disks
}

func without(t *testing.T, disk *vfs.MemFS, paths ...string) *vfs.MemFS {
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range paths {
		must(t, disk.RemoveAll(path))
	}
	must(t, durable.SyncDir(disk, "data"))
	return disk
}

func bytesOf(t *testing.T, disk *vfs.MemFS, path string) []byte {
	data, err := disk.UnsafeGetFileDataBuffer(path)
	must(t, err)
	return data
}

func wantRecorded(t *testing.T, s *Store, height uint64, damaged bool) {
	t.Helper()
	if p := s.Progress(); p.HighWater.Unknown || p.HighWater.Head.Height < height || p.Certificate.Block.Height < height || s.FoundDamage() != damaged {
		t.Fatalf("after block %d it has %+v; damage found: %t", height, p.HighWater, s.FoundDamage())
	}
}

// Both copies are written at once, so one power cut can garble a sector of each.
func TestSectorsThatAPowerCutGarblesAsTheyAreWrittenLeaveTheMarkKnown(t *testing.T) {
	testmark.KnownBug(t, "B5418")
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	commitHead(t, s, 1)
	written := s.copies.files[0].next
	commitHead(t, s, 2)
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range recordPaths {
		clear(bytesOf(t, disk, path)[written:][:sectorBytes/2])
	}
	wantRecorded(t, open(t, disk), 1, true)
}

func TestAfterAnyPowerCutEitherCopyAloneHasTheLastCommit(t *testing.T) {
	disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	cuts, saved := map[*vfs.MemFS]uint64{}, uint64(0)
	files := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if saved > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts[disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * rng.IntN(2), RNG: rng})] = saved
		}
		return nil
	}))
	for range 2 {
		s := open(t, files)
		for range 3 {
			commitHead(t, s, saved+1)
			saved++
		}
		must(t, s.Close())
	}
	for cut, saved := range cuts {
		wantRecorded(t, open(t, without(t, cut)), saved, false)
		for _, path := range recordPaths {
			wantRecorded(t, open(t, without(t, cut, path)), saved, true)
			wantRecorded(t, open(t, without(t, cut, path, "data/blocks")), saved, true)
		}
	}
}

func TestATornCopyIsNoDamageButAFlippedOrOlderOneIs(t *testing.T) {
	disks := disksAfterCommits(t, 4)
	for _, path := range recordPaths {
		for at := 0; at < 2*copySlotBytes; at += sectorBytes {
			torn, flipped := without(t, disks[2]), without(t, disks[2])
			copy(bytesOf(t, torn, path)[at:], bytesOf(t, disks[3], path)[at:at+sectorBytes])
			wantRecorded(t, open(t, torn), 3, false)
			bytesOf(t, flipped, path)[at+20] ^= 1
			wantRecorded(t, open(t, flipped), 3, true)
		}
		for _, lost := range [][]string{nil, {"data/blocks"}} {
			older := without(t, disks[2], lost...)
			must(t, vfs.CopyAcrossFS(disks[0], path, older, path))
			wantRecorded(t, open(t, older), 3, true)
		}
	}
}

func TestWithNoCurrentCopyTheMarkIsUnknownThroughAnyPowerCut(t *testing.T) {
	disks := disksAfterCommits(t, 3)
	older := without(t, disks[2], recordPaths[:]...)
	for _, path := range recordPaths {
		_, err := vfs.Clone(disks[0], older, path, path, vfs.CloneSync)
		must(t, err, durable.SyncDir(older, "data"))
	}
	for name, disk := range map[string]*vfs.MemFS{"lost": without(t, disks[2], recordPaths[:]...), "older": older} {
		for i, cut := range cutStarts(t, disk) {
			if p := open(t, cut).Progress(); !p.HighWater.Unknown || p.Certificate.Block.Height != 3 {
				t.Errorf("%s, cut %d: %+v", name, i, p)
			}
		}
	}
}

func TestTheLargestRecordFits(t *testing.T) {
	disk, h := vfs.NewCrashableMem(), put(1, 0, 10).Header
	last := chain.Ref{Height: math.MaxUint64}
	certificate := chain.SignCertificate(chain.Network{}, last, key)
	mark := HighWater{h, last.Height, slices.Repeat([]*chain.Header{h}, MaxPending), true, last.Height, last.Height}
	finding := Finding{CertificateConflicts, last, chain.Hash{1}, Terms{}.ID(), chain.Hash{1}, strings.Repeat("x", 250)}
	rules := RulesMark{chain.Hash{1}, chain.RecordID{Number: chain.MaxRecordNumber}}
	evidence := Evidence{Conflict: certificate, Verdicts: Verdicts{last}, Finding: finding}
	must(t, open(t, disk).Commit(&Batch{Progress: &Progress{HighWater: mark, Certificate: certificate, Evidence: evidence, Rules: rules, FinalityKey: make([]byte, 32), History: &last.Height, StateHistory: &last.Height}}))
	if p := open(t, without(t, disk, "data/blocks")).Progress(); p.Rules != rules || !p.HighWater.Equal(mark) || p.Conflict == nil || !p.Finding.Permanent() || p.Verdicts.Highest() != last {
		t.Fatalf("%+v", p)
	}
}

// BenchmarkCommitOfABlock is what the head waits for at the tip, on the real disk.
func BenchmarkCommitOfABlock(b *testing.B) {
	s, err := Open(Options{FS: vfs.Default, Dir: b.TempDir() + "/blocks"})
	must(b, err)
	for height := uint64(1); b.Loop(); height++ {
		commitHead(b, s, height)
	}
	must(b, s.Close())
}

func TestARecordAloneKeepsAnotherChainOut(t *testing.T) {
	disk := without(t, disksAfterCommits(t, 1)[0], "data/blocks", recordPaths[0])
	must(t, CheckCompatible(disk, chain.Hash{}, "data/blocks"))
	if err := CheckCompatible(disk, chain.Hash{1}, "data/blocks"); !errors.Is(err, ErrIncompatible) {
		t.Fatal(err)
	}
}

func TestACopyThatIsDeletedUnderAnOpenStoreIsReported(t *testing.T) {
	fs := vfs.NewMem()
	s, path := open(t, fs), RecordPaths("data/blocks")[0]
	must(t, fs.Remove(path), s.Commit(&Batch{Puts: []Put{put(1, 0, 10)}}))
	if _, err := fs.Stat(path); err != nil || !s.FoundDamage() {
		t.Fatalf("the loss was reported: %t; the file: %v", s.FoundDamage(), err)
	}
}
