package stages_test

// A start that finds a loss also removes what showed it. These tests cut such starts short, and repeat them.

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// startsCutShort starts the node, and returns what a power cut or a kill would have left at each fsync.
func (n *node) startsCutShort() (cuts []*vfs.MemFS) {
	n.syncDirectories()
	disk := n.fs.(*vfs.MemFS)
	n.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			killed := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(killed))
		}
		return nil
	}))
	n.mustBoot()
	n.pass(time.Second)
	return cuts
}

func TestAStartThatIsCutShortDoesNotLoseTheRecordOfTheFormerHead(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"blocks/FORMAT", "state/manifest", "state/manifest.spare"} {
		n, tip, _ := stopped(t, 3, 8)
		n.cutPowerAndLose(lost)
		for i, disk := range n.startsCutShort() {
			n.fs = disk
			n.mustBoot()
			n.wantHead(tip)
			if n.store.Progress().HighWater.Unknown {
				t.Errorf("without %s, and after cut %d, it says: %s", lost, i, n.Status().Reason)
			}
		}
	}
}
