package blockstore

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/faultfs"
)

func tipBlock(height uint64) Put { return put(height, 0, 1500) }

// tipBatch is the commit of a block that waits to become the head.
func tipBatch(height uint64) *Batch {
	p := tipBlock(height)
	return &Batch{Puts: []Put{p}, Progress: &Progress{
		HighWater:   HighWater{Head: tipBlock(height - 1).Header, Pending: []*chain.Header{p.Header}},
		Certificate: chain.SignCertificate(chain.Network{}, p.Header.Ref(), key),
	}}
}

func wantMarked(t *testing.T, s *Store, height uint64, damaged bool) {
	t.Helper()
	p := s.Progress()
	if p.HighWater.Unknown || !p.HighWater.Names(tipBlock(height).Header.Ref()) || p.Certificate.Block.Height < height || s.FoundDamage() != damaged {
		t.Fatalf("after block %d it has %+v; damage found: %t", height, p.HighWater, s.FoundDamage())
	}
}

func asItIs(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func overwrite(t *testing.T, disk *vfs.MemFS, path string, data []byte) {
	f, err := durable.Restore(disk, path, bytes.NewReader(data), int64(len(data)))
	must(t, err)
	must(t, f.Close())
}

// everyCut lists what a power cut may leave of some files: of each, none of what is unsynced, all, or every other sector.
func everyCut(t *testing.T, disk *vfs.MemFS, paths ...string) []*vfs.MemFS {
	cuts, all := []*vfs.MemFS{without(t, disk)}, asItIs(disk)
	for _, path := range paths {
		synced, written := bytesOf(t, cuts[0], path), bytesOf(t, all, path)
		if bytes.Equal(synced, written) {
			continue
		}
		torn := append(slices.Clone(synced), make([]byte, len(written)-len(synced))...)
		for at := 0; at < len(written); at += 2 * sectorBytes {
			copy(torn[at:], written[at:min(at+sectorBytes, len(written))])
		}
		for _, cut := range cuts {
			for _, left := range [][]byte{written, torn} {
				cuts = append(cuts, without(t, cut))
				overwrite(t, cuts[len(cuts)-1], path, left)
			}
		}
	}
	return cuts
}

func TestAPowerCutAtAnyStepOfABlocksCommitIsNoDamageAndEitherCopyAloneHasTheLastHead(t *testing.T) {
	disk, saved := vfs.NewCrashableMem(), uint64(0)
	var s *Store
	check := func() {
		for _, cut := range everyCut(t, disk, s.logs.join(s.active.segment.name()), recordPaths[0], recordPaths[1]) {
			for _, path := range recordPaths {
				wantMarked(t, open(t, without(t, cut, path)), saved, true)
				wantMarked(t, open(t, without(t, cut, path, "data/blocks")), saved, true)
			}
			again := open(t, cut)
			wantMarked(t, again, saved, false)
			for _, height := range []uint64{saved, again.Progress().HighWater.Pending[0].Height} {
				if held(t, again, tipBlock(height)) != Whole {
					t.Fatalf("after block %d was saved, it lacks block %d", saved, height)
				}
			}
			wantMarked(t, open(t, without(t, cut)), saved, false) // and once more, after that recovery
		}
	}
	s = open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if saved > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			check()
		}
		return nil
	})))
	for ; saved < 4; saved++ {
		must(t, s.Commit(tipBatch(saved+1)))
	}
	check()
}

func TestTheLossOfTheLastCommitIsDamageAndDoesNotLowerTheMark(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	must(t, s.Commit(tipBatch(1)))
	log, before := s.logs.join(s.active.segment.name()), s.active.size
	must(t, s.Commit(tipBatch(2)))
	for _, size := range []uint32{before, s.active.size - 1} {
		left := without(t, disk)
		overwrite(t, left, log, bytesOf(t, left, log)[:size])
		wantMarked(t, open(t, left), 2, true)
	}
}

func TestACommitWaitsForTwoOfItsThreeFsyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fsync = 5 * time.Millisecond
		var fsyncs atomic.Int32
		s, err := Open(Options{Dir: "blocks", ParallelSyncs: true, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				fsyncs.Add(1)
				time.Sleep(fsync)
			}
			return nil
		}))})
		must(t, err)
		start, before := time.Now(), fsyncs.Load()
		if must(t, s.Commit(tipBatch(1))); time.Since(start) != 2*fsync || fsyncs.Load() != before+3 {
			t.Errorf("%d fsyncs took %s", fsyncs.Load()-before, time.Since(start))
		}
	})
}

func TestAnyOfABlocksThreeFsyncsFailsItsCommit(t *testing.T) {
	for _, name := range []string{".log", ".record0", ".record1"} {
		var failing atomic.Bool
		disk := vfs.NewCrashableMem()
		s, err := Open(Options{Dir: "data/blocks", ParallelSyncs: true, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, name) {
				return errorfs.ErrInjected
			}
			return nil
		}))})
		must(t, err, s.Commit(tipBatch(1)))
		if failing.Store(true); s.Commit(tipBatch(2)) == nil {
			t.Errorf("it passed over the failure of %s", name)
		}
		wantMarked(t, open(t, without(t, disk)), 1, false)
	}
}

// The store that loses its power is left blocked, as its process would be ended.
func TestPowerCutsAmidParallelFsyncsOnARealDiskLoseNothing(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for round := range 20 {
		root := t.TempDir()
		disk, err := faultfs.New(faultfs.Options{Root: root, SyncDelay: 200 * time.Microsecond})
		must(t, err)
		s, err := Open(Options{FS: disk, Dir: root + "/data/blocks", ParallelSyncs: true})
		must(t, err, s.Commit(tipBatch(1)))
		var saved atomic.Uint64
		saved.Store(1)
		go func() {
			for s.Commit(tipBatch(saved.Load()+1)) == nil {
				saved.Add(1)
			}
		}()
		time.Sleep(time.Duration(rng.IntN(5000)) * time.Microsecond)
		must(t, disk.CutPower(rng))
		left := vfs.NewMem()
		_, err = vfs.Clone(vfs.Default, left, root+"/data", "data")
		must(t, err)
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			again := open(t, left)
			if wantMarked(t, again, saved.Load(), false); held(t, again, tipBlock(saved.Load())) != Whole {
				t.Errorf("block %d is lost", saved.Load())
			}
		})
	}
}

func TestAClosedStoreLeavesTheCopiesOfTheReleaseAndNoOtherPassesForThose(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	must(t, s.Commit(tipBatch(1)))
	record, err := json.Marshal(s.Progress().record(s.logs.salt, place{segment: s.active.segment, offset: s.active.size}))
	must(t, err)
	released, cutShort := without(t, disk), without(t, disk)
	for _, path := range recordPaths {
		overwrite(t, released, path, s.copies.encode(fmt.Appendf(nil, "tessel-head-record 1 chain %s\n%s", chain.Hash{}, record), 0))
		overwrite(t, cutShort, path, bytesOf(t, disk, path)[:copySlotBytes])
	}
	must(t, s.Close())
	if path := recordPaths[0]; !bytes.Equal(bytesOf(t, disk, path), bytesOf(t, released, path)) {
		t.Error("the release could not read what is left")
	}
	for _, cut := range cutStarts(t, released) {
		wantMarked(t, open(t, cut), 1, false)
	}
	if again := open(t, cutShort); !again.FoundDamage() || !again.Progress().HighWater.Unknown {
		t.Errorf("a copy that was cut short passed: %+v", again.Progress().HighWater)
	}
}

func TestAPowerCutAtAnyStepOfACleanStopOrOfTheNextStartIsNoDamageAndEitherCopyAloneHasTheLastHead(t *testing.T) {
	testmark.Slow(t)
	for last := uint64(1); last <= 2; last++ { // which end in different slots
		disk, stopping := vfs.NewCrashableMem(), false
		var cuts []*vfs.MemFS
		s := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if stopping && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				cuts = append(cuts, without(t, disk), without(t, asItIs(disk)))
			}
			return nil
		})))
		for height := range last {
			must(t, s.Commit(tipBatch(height+1)))
		}
		stopping = true
		must(t, s.Close())
		for _, stop := range append(cuts, without(t, disk)) {
			for _, cut := range cutStarts(t, stop) {
				for _, path := range recordPaths {
					wantMarked(t, open(t, without(t, cut, path, "data/blocks")), last, true)
				}
				wantMarked(t, open(t, cut), last, false)
			}
		}
	}
}

func TestNoHarmToTheSlotsOfBothCopiesPassesAnOlderHeadOffAsTheLast(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	for height := range uint64(3) {
		must(t, s.Commit(tipBatch(height+1)))
	}
	sound := bytesOf(t, disk, recordPaths[0])
	older, newer := sound[:copySlotBytes], sound[copySlotBytes:]
	harms := [][]byte{nil, older, newer, slices.Concat(newer, older), slices.Concat(older, older), slices.Concat(newer, newer)}
	for at := 0; at < len(sound); at += sectorBytes {
		flipped, zeroed := slices.Clone(sound), slices.Clone(sound)
		flipped[at+at/sectorBytes*33] ^= 1
		clear(zeroed[at:][:sectorBytes])
		harms = append(harms, flipped, zeroed)
	}
	for i, harmed := range harms {
		one := without(t, disk, "data/blocks")
		overwrite(t, one, recordPaths[i%2], harmed)
		both := without(t, one)
		overwrite(t, both, recordPaths[1-i%2], harmed)
		wantMarked(t, open(t, one), 3, true)
		if again := open(t, both); !again.FoundDamage() || !again.Progress().HighWater.Unknown {
			t.Errorf("harm %d to both copies leaves %+v", i, again.Progress().HighWater)
		}
	}
}
