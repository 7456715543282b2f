package stages_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestBugAPowerCutWhileANewRuleDropsALongBranchIsTakenForALoss(t *testing.T) {
	n, _, _ := stopped(t, 30, 30)
	n.stop()
	n.config.Rule, n.config.RuleName = notAtHeight(5), "new"
	n.damaged = true // a new rule may lower the head
	disk := n.fs.(*vfs.MemFS)
	var cuts []*vfs.MemFS
	n.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	n.mustBoot()
	n.pass(time.Minute)
	n.wantMode(stages.Live)
	for _, n.fs = range cuts {
		n.mustBoot()
		n.pass(time.Minute)
		n.wantMode(stages.Live)
	}
}
