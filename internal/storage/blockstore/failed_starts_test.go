package blockstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The first start fails once it has written FORMAT. The second fails at each operation in turn, as on a disk that is still full.
func TestTwoFailedFirstStartsAreNotTakenForDamage(t *testing.T) {
	for last := 0; ; last++ {
		disk, ops := vfs.NewMem(), 0
		opensUnless := func(fails func() bool) bool {
			s, err := Open(Options{Dir: "data/blocks", FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				if fails() {
					return errorfs.ErrInjected
				}
				return nil
			}))})
			if err == nil {
				_ = s.Close() // the disk may fail by now
			}
			return err == nil
		}
		opensUnless(func() bool { _, err := disk.Stat("data/blocks/" + identityName); return err == nil })
		if opensUnless(func() bool { ops++; return ops > last }) {
			return
		}
		s := open(t, disk)
		if s.Progress().HighWater.Unknown || s.FoundDamage() {
			t.Errorf("the second start was cut after %d operations, and the third finds damage", last)
		}
		must(t, s.Close())
	}
}
