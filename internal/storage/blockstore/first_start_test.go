package blockstore

import (
	"math/rand/v2"
	"slices"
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
			if doubt := s.Progress().Doubt; doubt.Has(Damaged|TipLost) || s.FoundDamage() {
				t.Errorf("after cuts %d and %d the doubt is %v", i, j, doubt)
			}
			must(t, s.Close())
		}
	}
}

func TestAStampThatOutlivesTheTailAndTheLogsShowsALoss(t *testing.T) {
	stamps := StampPaths("data/blocks")
	for name, lost := range map[string][]string{
		"both stamps are left":     {"data/blocks"},
		"the first is left":        {"data/blocks", stamps[1]},
		"the second is left":       {"data/blocks", stamps[0]},
		"FORMAT is left with them": nil,
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			must(t, open(t, disk).Close())
			names, err := disk.List("data/blocks")
			must(t, err)
			for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == identityName }) {
				must(t, disk.Remove("data/blocks/"+name))
			}
			for _, path := range append(lost, TailPath("data/blocks")) {
				must(t, disk.RemoveAll(path))
			}
			for _, path := range []string{"data/blocks", "data"} {
				if d, err := disk.OpenDir(path); err == nil {
					must(t, inOrder(d.Sync, d.Close))
				}
			}
			for i, cut := range cutStarts(t, disk) {
				s := open(t, cut)
				if doubt := s.Progress().Doubt; !doubt.Has(Damaged) || !doubt.Has(Unproven) {
					t.Errorf("after cut %d the doubt is %v", i, doubt)
				}
				must(t, s.Close())
			}
		})
	}
}
