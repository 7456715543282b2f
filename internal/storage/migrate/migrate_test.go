package migrate

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/migrate/internal/state6"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

func mustRun(t *testing.T, o statedb.Options) {
	t.Helper()
	damage, err := run(t.Context(), o, tiny)
	must(t, errors.Join(damage, err))
}

// watched calls a function before each write.
func watched(disk vfs.FS, before func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			return before(op)
		}
		return nil
	}))
}

func readOnly(t *testing.T, disk vfs.FS) vfs.FS {
	return watched(disk, func(op errorfs.Op) error {
		t.Errorf("it wrote to %s", op.Path)
		return syscall.EROFS
	})
}

type withoutLinks struct{ vfs.FS }

func (withoutLinks) Link(string, string) error { return syscall.EPERM }

func TestWhatTheReleaseStoredIsMigratedWhole(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		disk := diskOf(t, f.files)
		if err := Pending(readOnly(t, disk), "state"); !errors.Is(err, ErrPending) {
			t.Fatalf("before the migration, Pending gave %v", err)
		}
		must(t, CheckCompatible(readOnly(t, disk), genesis.Hash, "state"))
		mustRun(t, options(disk))
		mustRun(t, options(readOnly(t, disk)))
		f.checkMigrated(t, options(disk), 1)

		o := options(withoutLinks{diskOf(t, f.files)})
		damage, err := Run(t.Context(), o)
		must(t, errors.Join(damage, err))
		f.checkMigrated(t, o, 100)
	})
}

func TestAFinishedSnapshotIsTheStateHoweverFarItHadReplacedTheOldOne(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		files := maps.Clone(f.files)
		maps.DeleteFunc(files, func(name string, _ []byte) bool { return !strings.Contains(name, "incoming") })
		for _, spare := range [][]byte{nil, files["state/incoming/checkpoint"]} {
			if spare != nil {
				files["state/checkpoint.spare"] = spare
			}
			o := options(diskOf(t, files))
			mustRun(t, o)
			f.checkMigrated(t, o, 1)
		}
	}, "skipped")
}

func TestAStateOfAnotherChainIsRefusedAndLeftAlone(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		o := options(readOnly(t, diskOf(t, f.files)))
		o.Genesis.Hash = chain.Hash{2}
		if _, err := Run(t.Context(), o); !errors.Is(err, statedb.ErrOtherChain) {
			t.Fatal(err)
		}
	}, "life0", "skipping", "setaside")
}

type sized struct {
	vfs.FS
	free uint64
}

func (s sized) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: s.free}, nil
}

func TestTooLittleDiskIsAnErrorThatSaysHowMuchIsNeeded(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		disk := diskOf(t, f.files)
		full := watched(disk, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		})
		for _, fs := range []vfs.FS{sized{readOnly(t, disk), 1000}, full} {
			if _, err := Run(t.Context(), options(fs)); !errors.Is(err, syscall.ENOSPC) || !regexp.MustCompile(`needs (at least )?[1-9]\d* MB`).MatchString(err.Error()) {
				t.Fatal(err)
			}
		}
		mustRun(t, options(sized{disk, 1 << 30}))
		f.checkMigrated(t, options(disk), 100)
	}, "life0")
}

// interrupted cancels a migration at its n'th write, and counts its reads of old buckets.
func interrupted(t *testing.T, disk vfs.FS, n int) (reads int, _ error) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	counter := make(chan int, 1)
	counter <- 0
	counted := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".tree") {
			counter <- <-counter + 1
		}
		return nil
	}))
	_, err := run(ctx, options(watched(counted, func(errorfs.Op) error {
		if n--; n == 0 {
			cancel()
		}
		return nil
	})), tiny)
	return <-counter, err
}

func TestAnInterruptedMigrationCarriesOnUnlessTheReleaseHasRunSince(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		disk := diskOf(t, f.files)
		if _, err := interrupted(t, disk, 40); !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
		all, err := interrupted(t, diskOf(t, f.files), 0)
		must(t, err)
		resumed := disk.CrashClone(vfs.CrashCloneCfg{})
		rest, err := interrupted(t, resumed, 0)
		if must(t, err); rest >= all {
			t.Errorf("the second run took %d reads, and a whole one %d", rest, all)
		}
		f.checkMigrated(t, options(resumed), 100)

		for name := range f.files {
			must(t, disk.Remove(name))
		}
		eachFixture(t, func(t *testing.T, later *fixture) {
			writeFiles(t, disk, "", later.files)
			mustRun(t, options(disk))
			later.checkMigrated(t, options(disk), 100)
		}, "life1")
	}, "life2")
}

func TestProgressIsLoggedForEveryStep(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		var log bytes.Buffer
		o := options(diskOf(t, f.files))
		o.Log = slog.New(slog.NewTextHandler(&log, nil))
		mustRun(t, o)
		for _, want := range []string{"needs_mb=", "step=copying percent=5", `step="reading the blocks above finality" percent=`, `step="applying the blocks above finality" percent=`, "is migrated"} {
			if !strings.Contains(log.String(), want) {
				t.Errorf("the log lacks %s", want)
			}
		}
	}, "life0")
}

// If they came apart, a power cut between them would leave their prefix looking whole.
func TestBucketsBelowTheLongestPrefixAreOnePart(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		old, err := state6.Open(diskOf(t, f.files), "state")
		must(t, err)
		defer old.Close()
		var parts []state6.Part
		must(t, old.Export(t.Context(), old.Head.Height, []proof.Prefix{{Bits: 0xd7f64bf67ac7fcf7, Len: proof.MaxPrefixBits}}, func(p state6.Part) error {
			parts = append(parts, p)
			return p.Damage
		}))
		if len(parts) != 1 || chain.DiffOf(parts[0].Entries).Len() != 2 {
			t.Fatalf("the two keys came in %d parts", len(parts))
		}
	}, "twins")
}

// besideNewState is a fixture's directory that also has a state of the new format, at a height.
func (f *fixture) besideNewState(t *testing.T, height uint64) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	s, err := statedb.Open(options(disk))
	must(t, err)
	must(t, errors.Join(s.Apply(t.Context(), f.between(0, height)), s.Close()))
	writeFiles(t, disk, "", f.files)
	return disk
}

func TestAnOldStateThatHasPassedAnEarlierUpgradesReplacesItThroughAnyPowerCut(t *testing.T) {
	testmark.Slow(t)
	eachFixture(t, func(t *testing.T, f *fixture) {
		disk := f.besideNewState(t, 3)
		if err := Pending(readOnly(t, disk), "state"); !errors.Is(err, ErrPending) {
			t.Fatalf("before the migration, Pending gave %v", err)
		}
		cuts, random := []*vfs.MemFS{disk}, rand.New(rand.NewPCG(1, 1))
		mustRun(t, options(watched(disk, func(op errorfs.Op) error {
			if !strings.Contains(op.Path, workPrefix) || op.Kind == errorfs.OpRename {
				cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
			return nil
		})))
		for _, cut := range cuts {
			mustRun(t, options(cut))
			f.checkMigrated(t, options(cut), 100)
		}
	}, "life0")
}

func TestAnOldStateThatTheNewOneHasPassedIsDeleted(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		last := uint64(len(f.Blocks))
		o := options(f.besideNewState(t, last))
		must(t, Pending(o.FS, o.Dir))
		mustRun(t, o)
		if left, err := (directory{o.FS, o.Dir}).has(isOldFile); left || err != nil {
			t.Error("old files are left:", err)
		}
		s, err := statedb.Open(o)
		must(t, err)
		f.checkHeight(t, s, last)
	}, "life0")
}
