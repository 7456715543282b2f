package node

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestTheStatusStaysLiveWhileAFoldedHeaderIsRead(t *testing.T) {
	testmark.Long(t)
	var slow atomic.Bool
	cfg := config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && slow.Swap(false) {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})))
	cfg.MemoryBytes, cfg.AllowStaleStart = 32<<20, true
	n := run(t, cfg)
	blocks := submitBranch(t, n, n.head(), 15_000, 1)
	await(t, "the head", func() bool { return n.head().Height == 15_000 && n.Status().State == api.Live })

	ctx, stop := context.WithCancel(t.Context())
	var polling sync.WaitGroup
	defer polling.Wait()
	defer stop()
	polling.Go(func() {
		for ctx.Err() == nil {
			asked := time.Now()
			if s := n.Status(); s.State != api.Live && time.Since(asked) < time.Second { // a longer read is a refusal
				t.Errorf("it is %s: %s", s.State, s.Reason)
				return
			}
		}
	})
	for i := 100; i < 6000; i += 1100 {
		slow.Store(true)
		must(t, n.ForceCertificate(ctx, certificateOf(blocks[i])))
		await(t, "finality", func() bool { return n.Status().Finalized == blocks[i].Ref() })
	}
}
