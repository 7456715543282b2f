package blockstore

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestACrashInTheFirstStartIsNotTakenForDamage(t *testing.T) {
	for last := 0; ; last++ {
		disk, ops := vfs.NewCrashableMem(), 0
		dying := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if ops++; ops > last {
				return errorfs.ErrInjected
			}
			return nil
		}))
		if s, err := Open(Options{FS: dying, Dir: "data/blocks"}); err == nil {
			_ = s.Close() // the disk has died
			return
		}
		for _, unsyncedPercent := range []int{0, 100} {
			s := open(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 2))}))
			if s.Progress().HighWater.Unknown || s.FoundDamage() {
				t.Errorf("cut after %d operations, keeping %d%% of what was not synced, it finds a loss", last, unsyncedPercent)
			}
			must(t, s.Close())
		}
	}
}

// cutStarts lists what a start can leave on a disk if it is killed, or loses power, before some fsync or at its end.
func cutStarts(t *testing.T, from *vfs.MemFS) (cuts []*vfs.MemFS) {
	asItIs := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))}
	disk := from.CrashClone(asItIs)
	cut := func() { cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(asItIs)) }
	s, err := Open(Options{Dir: "data/blocks", FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			cut()
		}
		return nil
	}))})
	must(t, err)
	cut()
	opened := len(cuts)
	must(t, s.Close())
	return cuts[:opened]
}

func TestNoTwoCrashesInTheFirstStartsAreTakenForDamage(t *testing.T) {
	t.Parallel()
	for i, first := range cutStarts(t, vfs.NewCrashableMem()) {
		for j, second := range cutStarts(t, first) {
			s := open(t, second)
			if s.Progress().HighWater.Unknown || s.FoundDamage() {
				t.Errorf("after cuts %d and %d it finds a loss", i, j)
			}
			must(t, s.Close())
		}
	}
}
