package statedb

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// closedState has some 15 KB of entries, and five blocks above finality.
func closedState(t testing.TB) (*vfs.MemFS, *modelBlock) {
	fs, l := vfs.NewCrashableMem(), tiny
	l.minFileBytes = 1000
	s, err := open(tinyOptions(fs, 1<<20), l)
	must(t, err)
	head := genesis.grow(seeded(1), 5, modelKeys, 0).grow(seeded(2), 30, 20, 0.1)
	must(t, resume(t, s, head))
	s.Finalize(head.Ref.Height - 5)
	must(t, s.Close())
	return fs, head
}

func removeAll(t *testing.T, fs vfs.FS, paths ...string) {
	for _, path := range paths {
		must(t, fs.Remove(path))
	}
}

// bytesOfBucketsIn is what a block has under the prefixes of the buckets in one file.
func bytesOfBucketsIn(t *testing.T, fs *vfs.MemFS, name string, b *modelBlock) (size int) {
	s := openTiny(t, fs.CrashClone(vfs.CrashCloneCfg{}), 1<<20)
	for _, each := range shardsOf(nil, s.versions.latest().root, proof.Prefix{}, proof.MaxPrefixBits) {
		for i, bucket := range bucketsOf(nil, each.node, each.at) {
			w := page(each.data).wantBucket(i)
			if file, _ := s.disk.logs[extentLog].find(w.at); w.size > 0 && file.name == name {
				size += len(b.chunk(bucket.at).Entries)
			}
		}
	}
	if size == 0 || size > len(b.chunk(proof.Prefix{}).Entries)/5 {
		t.Fatalf("the file stands for %d bytes", size)
	}
	return size
}

func TestARepairGivesUpOnlyWhatIsLost(t *testing.T) {
	sound, head := closedState(t)
	extents := filesOf(t, sound, ".extents")
	for name, c := range map[string]struct {
		lost      []string
		height    uint64
		wantBytes int
	}{
		"one manifest":            {[]string{"state/manifest"}, 30, 0},
		"both manifests":          {[]string{"state/manifest", "state/manifest.spare"}, 30, 0},
		"all pages":               {filesOf(t, sound, ".pages"), 30, 0},
		"all pages and manifests": {append(filesOf(t, sound, ".pages"), "state/manifest", "state/manifest.spare"), 30, 0},
		"the mirror":              {filesOf(t, sound, ".mirror"), 30, 0},
		"all history":             {filesOf(t, sound, ".history"), 35, 0},
		"all values":              {filesOf(t, sound, ".values"), 35, 0},
		"one file of extents":     {extents[len(extents)-5:][:1], 30, bytesOfBucketsIn(t, sound, extents[len(extents)-5], head.at(30))},
	} {
		t.Run(name, func(t *testing.T) {
			fs := sound.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: seeded(1)})
			removeAll(t, fs, c.lost...)
			s := openTiny(t, fs, 1<<20)
			missing, err := repair(t, s, head, c.height, false)
			if must(t, errors.Join(err, s.Close())); missing != c.wantBytes {
				t.Errorf("%d bytes were missing", missing)
			}
			s = openTiny(t, fs, 1<<20)
			must(t, errors.Join(s.Damage(), s.Scrub(t.Context()), compare(t, s, head)))
		})
	}
}

func TestReadErrorsThatPassCostNothing(t *testing.T) {
	fs, head := closedState(t)
	failing := true
	s := openTiny(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpFileReadAt && filepath.Ext(op.Path) != "" {
			return syscall.EIO
		}
		return nil
	})), 1<<20)
	if err := s.Damage(); !errors.Is(err, ErrCorrupt) || !errors.Is(err, syscall.EIO) {
		t.Fatal("the damage is", err)
	}
	salvage, err := s.Salvage(t.Context(), head.Ref.Height, head.after(0))
	if must(t, err); len(salvage.Missing) != 1 || salvage.Missing[0] != (proof.Prefix{}) {
		t.Errorf("%v is missing", salvage.Missing)
	}
	salvage.Discard()
	failing = false
	missing, err := repair(t, s, head, s.Oldest(), false)
	if must(t, errors.Join(err, s.Damage(), compare(t, s, head))); missing > 0 {
		t.Errorf("%d bytes had to come from a peer", missing)
	}
}

func TestFilesThatAreDeletedUnderAnOpenStoreAreWrittenAgain(t *testing.T) {
	fs, head := closedState(t)
	s, next := openTiny(t, fs, 1<<20), head.grow(seeded(3), 2, 20, 0)
	must(t, resume(t, s, next.parent))
	removeAll(t, fs, filesOf(t, fs, "")...)
	must(t, errors.Join(s.Flush(), resume(t, s, next), s.Close()))
	s = openTiny(t, fs.CrashClone(vfs.CrashCloneCfg{}), 1<<20)
	must(t, errors.Join(s.Damage(), s.Scrub(t.Context()), compare(t, s, next)))
}

func TestADamagedImportKeepsItsSoundChunks(t *testing.T) {
	fs, head := vfs.NewMem(), genesis.grow(seeded(1), 4, modelKeys, 0.1)
	s, left := openTiny(t, fs, 1<<20), proof.Prefix{}.Child(0)
	must(t, errors.Join(s.Import(head.at(3).chunk(left.Child(0)), head.chunk(left.Child(1))), s.Close()))
	flipBit(t, fs, seeded(1), ".extents")
	s = openTiny(t, fs, 1<<20)
	missing, err := repair(t, s, head, head.Ref.Height, false)
	must(t, errors.Join(err, compare(t, s, head)))
	if lost := missing - len(head.chunk(proof.Prefix{}.Child(1)).Entries); lost <= 0 || lost > 1000 {
		t.Errorf("one bit cost %d bytes", lost)
	}
}

func TestDamageIsFoundInABucketWhoseKeysAllWaitToBeDeleted(t *testing.T) {
	random, fs, l := seeded(1), vfs.NewMem(), tiny
	l.minSweepBytes = 1 << 40
	s, err := open(tinyOptions(fs, 1<<20), l)
	must(t, err)
	head := genesis.child(random, []chain.Write{{Key: keyOf(1), Value: randomBytes(random, l.extentBytes)}}).child(random, []chain.Write{{Key: keyOf(1)}})
	must(t, resume(t, s, head))
	flipBit(t, fs, random, ".extents")
	if err := s.Scrub(t.Context()); !errors.Is(err, ErrCorrupt) {
		t.Error("the scrub said", err)
	}
	_, err = repair(t, s, head.grow(random, 1, 20, 0), head.Ref.Height, false)
	must(t, err)
}

func TestALostValueIsFoundAgainThoughItsPageSplitsInTheRepair(t *testing.T) {
	random, fs, l := seeded(1), vfs.NewMem(), tiny
	l.minSweepBytes = 1 << 40
	s, err := open(tinyOptions(fs, 1<<20), l)
	must(t, err)
	head := genesis
	// The first block fills the only page, and the second waits in it.
	for _, keys := range [][][]byte{allKeys()[1:10], allKeys()[10:15]} {
		var writes []chain.Write
		for _, key := range keys {
			writes = append(writes, chain.Write{Key: key, Value: randomBytes(random, 1+100*int(head.Ref.Height))})
		}
		head = head.child(random, writes)
	}
	must(t, resume(t, s, head))
	if root := s.versions.latest().root; root.isInner() || root.waiting != 5 {
		t.Fatal("the state is not one page with five waiting keys")
	}
	flipBit(t, fs, random, ".values")
	missing, err := repair(t, s, head, head.Ref.Height, false)
	if must(t, errors.Join(err, compare(t, s, head))); missing > 0 {
		t.Errorf("%d bytes had to come from a peer", missing)
	}
}

func TestALostCopyOfStoredPagesIsWrittenAgain(t *testing.T) {
	head := genesis.grow(seeded(1), 5, modelKeys, 0)
	for _, lost := range [][2]string{{".pages", ".mirror"}, {".mirror", ".pages"}} {
		for _, importing := range []bool{false, true} {
			fs := vfs.NewMem()
			s := openTiny(t, fs, 1)
			if importing {
				must(t, s.Import(head.chunk(proof.Prefix{})))
			} else {
				must(t, resume(t, s, head))
			}
			must(t, s.Close())
			others := filesOf(t, fs, lost[1])
			removeAll(t, fs, filesOf(t, fs, lost[0])...)
			must(t, openTiny(t, fs, 1).Close())
			for _, path := range others {
				must(t, fs.RemoveAll(path))
			}
			s = openTiny(t, fs, 1)
			must(t, errors.Join(s.Mended(), s.Scrub(t.Context()), s.CompareCopies(t.Context())))
			if importing {
				must(t, finishImport(t, s, head, false))
			}
			must(t, compare(t, s, head))
		}
	}
}

func TestALostCopyOfThePagesIsWrittenAgainThoughNoBlockComes(t *testing.T) {
	fs, _ := closedState(t)
	removeAll(t, fs, filesOf(t, fs, ".pages")...)
	synctest.Test(t, func(t *testing.T) {
		o := tinyOptions(fs, 1<<20)
		o.Inline = false
		s, err := open(o, tiny)
		must(t, err)
		time.Sleep(4 * scrubInterval)
		must(t, errors.Join(openTiny(t, fs.CrashClone(vfs.CrashCloneCfg{}), 1<<20).Mended(), s.Close()))
	})
}

func TestABadSectorIsDamageWhateverTheDeviceCallsIt(t *testing.T) {
	fs, head := closedState(t)
	extents := filesOf(t, fs, ".extents")
	for _, errno := range []error{syscall.ENODATA, syscall.EILSEQ, syscall.ENOLINK} {
		s := openTiny(t, errorfs.Wrap(fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Path == extents[len(extents)-5] {
				return errno
			}
			return nil
		})), 1<<20)
		if err := s.Scrub(t.Context()); !errors.Is(err, ErrCorrupt) || !errors.Is(err, syscall.EIO) {
			t.Fatal("the scrub said", err)
		}
		_, err := repair(t, s, head, s.Oldest(), false)
		must(t, errors.Join(err, compare(t, s, head)))
	}
}

// withABadRecord has a bit flipped in both copies of the record for a quarter of the state.
func withABadRecord(t *testing.T) (*Store, *modelBlock) {
	fs, head := closedState(t)
	s := openTiny(t, fs, 1<<20)
	record := s.versions.latest().redo.saved.shards[proof.Prefix{Len: tiny.residentLevels}]
	flipAt(t, fs, s, pageLog, record.At)
	flipAt(t, fs, s, mirrorLog, record.At)
	return openTiny(t, fs, 1<<20), head
}

func flipAt(t *testing.T, fs *vfs.MemFS, s *Store, kind int, address uint64) {
	file, err := s.disk.logs[kind].find(address)
	must(t, err)
	data, err := fs.UnsafeGetFileDataBuffer(file.name)
	must(t, err)
	data[address-file.start] ^= 1
}

func TestARecordThatIsBadInBothCopiesOfThePagesCostsAtMostAPage(t *testing.T) {
	s, head := withABadRecord(t)
	missing, err := repair(t, s, head, s.Oldest(), false)
	if must(t, errors.Join(err, compare(t, s, head))); missing > 2*tiny.extentBytes {
		t.Errorf("two bad bits cost %d bytes of sound entries", missing)
	}
}

func missingWithoutDiffs(t *testing.T) []proof.Prefix {
	s, _ := withABadRecord(t)
	salvage, err := s.Salvage(t.Context(), s.Oldest(), Each())
	must(t, err)
	return salvage.Missing
}

// The diffs of its waiting leaves are pruned, so nothing shows that its buckets are current.
func TestABadRecordCostsNoKeyOutsideIt(t *testing.T) {
	if missing := missingWithoutDiffs(t); len(missing) == 0 || len(Without(missing, proof.Prefix{Len: tiny.residentLevels})) > 0 {
		t.Errorf("%v is missing", missing)
	}
}

// bucketsOnDisk lists those of the head that are not empty, by page.
func bucketsOnDisk(s *Store) (pages [][]want) {
	for _, each := range shardsOf(nil, s.versions.latest().root, proof.Prefix{}, proof.MaxPrefixBits) {
		var buckets []want
		for i := range page(each.data).bucketCount() {
			if w := page(each.data).wantBucket(i); w.size > 0 {
				buckets = append(buckets, w)
			}
		}
		pages = append(pages, buckets)
	}
	return pages
}

// wideState has one block of many keys, in buckets and pages of the usual sizes.
func wideState(t *testing.T, keys int, l limits) (*vfs.MemFS, *Store, *modelBlock) {
	fs, random, writes := vfs.NewMem(), seeded(1), make([]chain.Write, keys)
	s, err := open(tinyOptions(fs, 64<<20), l)
	must(t, err)
	for i := range writes {
		writes[i] = chain.Write{Key: fmt.Append(nil, i), Value: randomBytes(random, 100)}
	}
	head := genesis.child(random, writes)
	must(t, resume(t, s, head))
	must(t, s.Flush())
	return fs, s, head
}

func TestABadBitCostsAtMostAGroupOfItsBucket(t *testing.T) {
	for place := range 20 {
		fs, s, head := wideState(t, 1000, defaultLimits)
		bucket := bucketsOnDisk(s)[0][1]
		flipAt(t, fs, s, extentLog, bucket.at+uint64(bucket.size*place/20))
		missing, err := repair(t, s, head, 1, false)
		if must(t, errors.Join(err, s.Scrub(t.Context()))); missing > 110*defaultLimits.groupEntries || place < 2 && missing > 0 {
			t.Errorf("a bit at %d/20 of a bucket cost %d bytes", place, missing)
		}
	}
}

func TestAFileThatIsCutShortCostsOnlyTheGroupsThatItHasLost(t *testing.T) {
	fs, s, head := wideState(t, 1000, defaultLimits)
	must(t, s.Close())
	name := filesOf(t, fs, ".extents")[0]
	data, err := fs.UnsafeGetFileDataBuffer(name)
	must(t, err)
	f, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(slices.Clone(data[:len(data)-1]))
	must(t, errors.Join(err, f.Close()))
	missing, err := repair(t, openTiny(t, fs, 1<<20), head, 1, false)
	if must(t, err); missing == 0 || missing > 110*defaultLimits.groupEntries {
		t.Errorf("one byte cost %d", missing)
	}
}

// With no allowance of holes, this is what a state of any size does beyond the first 65,536.
func TestScatteredLossesInAVeryLargeStateCostOnlyThemselves(t *testing.T) {
	testmark.Slow(t)
	l := defaultLimits
	l.manyHoles = 0
	for _, oneIn := range []int{64, 2} {
		fs, s, head := wideState(t, 50_000, l)
		random, pages, lost := seeded(2), bucketsOnDisk(s), 0
		for _, bucket := range slices.Concat(pages...) {
			if random.IntN(oneIn) == 0 {
				flipAt(t, fs, s, extentLog, bucket.at)
				flipAt(t, fs, s, extentLog, bucket.at+uint64(bucket.size)-1)
				lost += bucket.size
			}
		}
		salvage, err := s.Salvage(t.Context(), 1, Each())
		if must(t, err); len(salvage.Missing) > holesPerPage*len(pages) {
			t.Errorf("%d pages have %d holes", len(pages), len(salvage.Missing))
		}
		salvage.Discard()
		missing, err := repair(t, s, head, 1, false)
		if must(t, err); lost == 0 || missing > 2*lost {
			t.Errorf("%d bytes were lost, and %d given up", lost, missing)
		}
	}
}

func TestTheWayBackIsCheckedOnDiskThoughItsBlocksAreStillInMemory(t *testing.T) {
	fs, head := vfs.NewMem(), genesis.grow(seeded(1), 4, 50, 0.1)
	s := openTiny(t, fs, 1<<20)
	must(t, resume(t, s, head))
	must(t, errors.Join(s.Flush(), s.CheckHistory(3)))
	if len(s.versions.recent) == 0 {
		t.Fatal("no earlier version is in memory")
	}
	for _, path := range filesOf(t, fs, ".history") {
		data, err := fs.UnsafeGetFileDataBuffer(path)
		must(t, err)
		clear(data)
	}
	if err := s.CheckHistory(3); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the check gave %v, though no salvage can go back there", err)
	}
}

func TestACutIntoTheLoggedCopyOfTheManifestIsReported(t *testing.T) {
	testmark.KnownBug(t, "B3245")
	fs, _ := closedState(t)
	name := slices.Max(filesOf(t, fs, ".mirror"))
	data, err := fs.UnsafeGetFileDataBuffer(name)
	must(t, err)
	data = slices.Clone(data[:len(data)-1])
	f, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(data)
	must(t, errors.Join(err, f.Close()))
	if s := openTiny(t, fs, 1<<20); s.Mended() == nil && s.Damage() == nil {
		t.Error("nothing is reported")
	}
}
