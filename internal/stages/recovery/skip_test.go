package recovery_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages/recovery"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

type sized struct {
	storage.State
	bytes int64
}

func (s sized) Work() (diffBytes, liveBytes int64) { return 0, s.bytes }

// A skip gives up the whole state, and not only the little that has been fetched.
func TestASalvageWaitsForABlockAsLongAsItsWholeStateIsWorth(t *testing.T) {
	for stateBytes, waits := range map[int64]bool{1 << 20: false, 300 << 30: true} {
		p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 9)
		p.State = sized{p.State, stateBytes}
		r := recovery.New(&p.Shared, p.Finality, p.History, p.Headers, p.Applier, p.Snapshot, p.Liveness, false)
		p.Headers.Offer(blocks.Headers()...)
		p.Finalize(blocks[8])
		p.History.SetBase(blocks[0].Header.Ref(), false)
		p.Head.Unroot()
		p.Head.Reroot(blocks[0].Header)
		imported := statedb.Progress{Missing: []proof.Prefix{{}}, Lowest: 1, Highest: 9}
		p.Snapshot.Begin(snapshot.Start{Rooted: true, Imported: imported, Damaged: true})
		for range 600 {
			r.Heard()
			r.WatchNextBlock()
			p.Pass(time.Second)
		}
		if p.Snapshot.Active() != waits {
			t.Errorf("with a state of %d bytes, whether it still waits after ten minutes is %t", stateBytes, !waits)
		}
	}
}
