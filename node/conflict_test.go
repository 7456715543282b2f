package node

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestAConflictOfCertificatesReachesNodesBeyondTheOneThatMeetsIt(t *testing.T) {
	testmark.Slow(t)
	for _, height := range []int{1, 3} {
		t.Run(fmt.Sprint("finality is at block ", height), func(t *testing.T) {
			t.Parallel()
			onlyWith := func(fs vfs.FS, peer *Node) *Node {
				cfg := config(fs)
				cfg.Pinned, cfg.Hidden = peer.Addresses()[:1], true
				return run(t, cfg)
			}
			disk := vfs.NewMem()
			island := run(t, config(disk))
			must(t, island.ForceCertificate(t.Context(), certificateOf(submitBranch(t, island, island.head(), 1, 5)[0])))
			island.Close()

			near := run(t, config(vfs.NewMem()))
			for range height - 1 {
				extend(t, near)
			}
			final := extend(t, near)
			must(t, near.ForceCertificate(t.Context(), certificateOf(final)))
			far := onlyWith(vfs.NewMem(), near)
			await(t, "finality", func() bool { return far.Status().Finalized == final.Ref() })

			for name, n := range map[string]*Node{"returning": onlyWith(disk, near), "near": near, "far": far} {
				await(t, "the "+name+" node to halt", func() bool { return n.Status().State == api.Halted })
			}
		})
	}
}
