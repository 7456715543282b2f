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
			if doubt := s.Progress().Doubt; doubt&^Unproven != 0 || s.FoundDamage() {
				t.Errorf("cut after %d operations, keeping %d%% of what was not synced: doubt %v", last, unsyncedPercent, doubt)
			}
			must(t, s.Close())
		}
	}
}
