package migrate

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/faultfs"
	"github.com/tessel-network/tessel/proof"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "of the harmed files")
	moreSeeds = flag.Uint64("more-seeds", 0, "for each fixture")
)

var everyLayout = []string{"life0", "skipping", "skipped", "borrowing", "replaying"}

func TestAPowerCutAtEveryWriteLosesNothing(t *testing.T) {
	testmark.Long(t)
	eachFixture(t, func(t *testing.T, f *fixture) {
		disk, random, cuts := diskOf(t, f.files), rand.New(rand.NewPCG(1, 2)), 0
		mustRun(t, options(watched(disk, func(errorfs.Op) error {
			for _, kept := range []int{0, 50, 100} { // the last is a kill
				o := options(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}))
				mustRun(t, o)
				f.checkMigrated(t, o, 100)
			}
			cuts++
			return nil
		})))
		if f.checkMigrated(t, options(disk.CrashClone(vfs.CrashCloneCfg{})), 100); cuts < 30 {
			t.Fatalf("there were only %d cuts", cuts)
		}
	}, everyLayout...)
}

func TestAPowerCutOfARealDiskAtEveryWriteLosesNothing(t *testing.T) {
	testmark.Long(t)
	eachFixture(t, func(t *testing.T, f *fixture) {
		for cut := 0; ; cut++ {
			root, writes := t.TempDir(), 0
			writeFiles(t, vfs.Default, root, f.files)
			disk, err := faultfs.New(faultfs.Options{Root: root})
			must(t, err)
			o := options(watched(disk, func(errorfs.Op) error {
				if writes++; writes > cut { // nothing reaches the disk from here on
					return syscall.EROFS
				}
				return nil
			}))
			o.Dir = root + "/state"
			_, runErr := Run(t.Context(), o)
			must(t, disk.CutPower(rand.New(rand.NewPCG(uint64(cut), 2))))
			o.FS = vfs.Default
			mustRun(t, o)
			if f.checkMigrated(t, o, 100); runErr == nil {
				return
			}
		}
	}, "life0")
}

func TestAFailedWriteOrReadIsReportedAndLosesNothing(t *testing.T) {
	testmark.Long(t)
	eachFixture(t, func(t *testing.T, f *fixture) {
		for failing := 1; ; failing++ {
			disk, counter := diskOf(t, f.files), make(chan int, 1)
			counter <- 0
			damage, err := run(t.Context(), options(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				n := <-counter
				// Most operations are reads of buckets and undo records, which are all alike.
				counts := op.Kind != errorfs.OpFileReadAt || op.Offset%16 == 0
				if counts {
					n++
				}
				if counter <- n; !counts || n != failing {
					return nil
				}
				return syscall.ENOMEM
			}))), tiny)
			if damage != nil || err != nil && !errors.Is(err, syscall.ENOMEM) {
				t.Fatalf("a failure of operation %d gave %v, and the damage %v", failing, err, damage)
			}
			mustRun(t, options(disk))
			if f.checkMigrated(t, options(disk), 100); <-counter < failing {
				return
			}
		}
	}, everyLayout...)
}

// migrateHarmed returns the new store, once it has seen that all old files are kept if there was damage.
func migrateHarmed(t *testing.T, disk vfs.FS) (s *statedb.Store, damage error) {
	t.Helper()
	before := readFiles(t, disk, "state")
	damage, err := run(t.Context(), options(disk), tiny)
	must(t, err)
	after := readFiles(t, disk, "state")
	for name, data := range before {
		if kept, ok := after[strings.Replace(name, "state", "state/"+keptDir, 1)]; damage != nil && IsOwnFile(path.Base(name)) && (!ok || !bytes.Equal(kept, data)) {
			t.Fatalf("%s is lost after %v", name, damage)
		}
	}
	s, err = statedb.Open(options(disk))
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return s, damage
}

func TestHarmedFilesNeverGiveAWrongAnswerOrAHeadThatSeemsFinal(t *testing.T) {
	testmark.Slow(t)
	eachFixture(t, func(t *testing.T, f *fixture) {
		for seed := *firstSeed; seed < *firstSeed+30+*moreSeeds; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				disk, random, vandal := diskOf(t, f.files), rand.New(rand.NewPCG(seed, 0)), faultfs.Vandal{Dirs: []string{"state"}}
				for range 1 + seed%3 {
					harm, err := vandal.Strike(disk, false, random)
					must(t, err)
					t.Log(harm.What)
				}
				s, damage := migrateHarmed(t, disk)
				switch p, importing := s.Importing(); {
				case damage == nil:
					f.checkWhole(t, s, 5)
				case s.Oldest() > f.Saved.Oldest || p.Highest > f.Saved.Oldest:
					t.Fatalf("it takes %d and %d for final, and %d is", s.Oldest(), p.Highest, f.Saved.Oldest)
				case importing:
					f.finishImport(t, s)
				default:
					f.checkHeight(t, s, s.Head().Height)
				}
			})
		}
	}, "life0", "life1", "life2", "life3", "twins", "based")
}

func flipped(files map[string][]byte, name string, at int) map[string][]byte {
	files = maps.Clone(files)
	files[name] = bytes.Clone(files[name])
	files[name][at] ^= 1
	return files
}

func TestOneSoundCopyOfEachPartOfTheCheckpointIsEnough(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		size := len(f.files["state/checkpoint"])
		for _, files := range []map[string][]byte{
			flipped(f.files, "state/checkpoint", 20),
			flipped(f.files, "state/checkpoint.spare", size-1),
			flipped(flipped(f.files, "state/checkpoint", size-1), "state/checkpoint.spare", size-1500),
		} {
			s, damage := migrateHarmed(t, diskOf(t, files))
			must(t, damage)
			f.checkWhole(t, s, 100)
		}
	}, "life2")
}

func TestAForeignCheckpointLosesToTheSoundOne(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		eachFixture(t, func(t *testing.T, other *fixture) {
			for _, name := range []string{"state/checkpoint", "state/checkpoint.spare"} {
				files := maps.Clone(f.files)
				files[name] = other.files[name]
				s, damage := migrateHarmed(t, diskOf(t, files))
				must(t, damage)
				f.checkWhole(t, s, 100)
			}
		}, "empty", "life2")
	}, "life0")
}

func TestABadBitCostsOnlyWhatIsUnderIt(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		var losses []float64
		try := func(files map[string][]byte) {
			if s, damage := migrateHarmed(t, diskOf(t, files)); damage != nil && s.Head() == genesis {
				losses = append(losses, f.finishImport(t, s))
			}
		}
		for name, data := range f.files {
			if strings.HasSuffix(name, ".tree") {
				try(flipped(f.files, name, len(data)/2))
			}
		}
		size := len(f.files["state/checkpoint"])
		try(flipped(flipped(f.files, "state/checkpoint", size-1500), "state/checkpoint.spare", size-1500))
		if len(losses) < 2 || slices.Max(losses) > 1.0/16 {
			t.Fatalf("it lost %v of the state", losses)
		}
	}, "life2")
}

// The released store worked out such a bucket alone, on a node that had pruned its first blocks.
func TestAMigratedStateNeedsNoPeerForALostBucketThatItsSavedDiffsHave(t *testing.T) {
	testmark.Slow(t)
	eachFixture(t, func(t *testing.T, f *fixture) {
		var fromDiffs, withRecords, lost int
		for _, name := range slices.Sorted(maps.Keys(f.files)) {
			for at := 0; strings.HasSuffix(name, ".tree") && at < len(f.files[name]); at += 500 {
				disk, pruned := diskOf(t, flipped(f.files, name, at)), []uint64{1, f.Saved.Oldest - 3}[at/500%2]
				s, _ := migrateHarmed(t, disk)
				p, _ := s.Importing()
				if len(p.Missing) == 0 {
					continue
				}
				unsaved := f.values(pruned)
				for b := range f.between(pruned, p.Highest) {
					for w := range b.Diff.Writes() {
						delete(unsaved, string(w.Key))
					}
				}
				maps.DeleteFunc(unsaved, func(key string, value []byte) bool {
					return value == nil || !slices.ContainsFunc(p.Missing, func(lost proof.Prefix) bool { return lost.Holds(new(proof.PathOf([]byte(key)))) })
				})
				must(t, Mend(t.Context(), options(disk), s, func(head chain.Ref) statedb.Blocks {
					return func(yield func(statedb.Block, error) bool) {
						for height := head.Height; height > pruned && yield(f.block(height), nil); height-- {
						}
					}
				}))
				switch after, _ := s.Importing(); {
				case len(after.Missing) > 0 && len(unsaved) == 0:
					t.Errorf("it lacks %v, though the saved diffs have every key there", after.Missing)
				case !after.Salvaged:
					t.Error("it can no longer take chunks of a later block")
				case len(after.Missing) > 0:
					lost++
				case len(unsaved) > 0:
					withRecords++
				default:
					fromDiffs++
				}
				f.finishImport(t, s)
			}
		}
		if t.Logf("the diffs mended %d, older records %d more, and %d need a peer", fromDiffs, withRecords, lost); fromDiffs == 0 || withRecords == 0 {
			t.Fail()
		}
	}, "life2")
}

func TestAStateWithoutItsUndoKeepsItsHeadAndCanBeSalvagedThere(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		files := maps.Clone(f.files)
		maps.DeleteFunc(files, func(name string, _ []byte) bool { return strings.HasSuffix(name, ".undo") })
		s, damage := migrateHarmed(t, diskOf(t, files))
		if _, err := s.View(f.Saved.Oldest); damage == nil || s.Oldest() != f.Saved.Oldest || !errors.Is(err, statedb.ErrCorrupt) {
			t.Fatalf("after %v it is read from %d, with %v", damage, s.Oldest(), err)
		}
		f.checkHeight(t, s, f.Saved.Head)
		salvage, err := s.Salvage(t.Context(), f.Saved.Head, statedb.Each())
		must(t, err)
		if must(t, salvage.Commit()); f.finishImport(t, s) > 0 {
			t.Fatal("some of the head was lost")
		}
	}, "life0", "based")
}

func TestNothingIsGivenUpForACheckpointThatCannotBeRead(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		_, err := Run(t.Context(), options(errorfs.Wrap(readOnly(t, diskOf(t, f.files)), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			return nil
		}))))
		if !errors.Is(err, syscall.EIO) || errors.Is(err, statedb.ErrCorrupt) {
			t.Fatal(err)
		}
	}, "life0")
}

func TestNewFilesThatAreHarmedBetweenTwoRunsAreWrittenAgain(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		disk := diskOf(t, f.files)
		_, _ = run(t.Context(), options(watched(disk, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename && path.Dir(op.Path) == "state" {
				return syscall.EROFS
			}
			return nil
		})), tiny)
		harmed := map[string][]byte{}
		for name, data := range readFiles(t, disk, "state") {
			if strings.HasSuffix(name, ".extents") || strings.HasSuffix(name, ".values") {
				harmed[name] = make([]byte, len(data))
			}
		}
		if writeFiles(t, disk, "", harmed); len(harmed) == 0 {
			t.Fatal("there are no new files")
		}
		mustRun(t, options(disk))
		f.checkMigrated(t, options(disk), 100)
	}, "life0")
}
