package node

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// onlyWith runs a node that has one peer.
func onlyWith(t *testing.T, fs vfs.FS, peer *Node) *Node {
	cfg := config(fs)
	cfg.Pinned, cfg.Hidden = peer.Addresses()[:1], true
	return run(t, cfg)
}

func TestAConflictOfCertificatesReachesNodesBeyondTheOneThatMeetsIt(t *testing.T) {
	testmark.Slow(t)
	for _, height := range []int{1, 3} {
		t.Run(fmt.Sprint("finality is at block ", height), func(t *testing.T) {
			t.Parallel()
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
			far := onlyWith(t, vfs.NewMem(), near)
			await(t, "finality", func() bool { return far.Status().Finalized == final.Ref() })

			for name, n := range map[string]*Node{"returning": onlyWith(t, disk, near), "near": near, "far": far} {
				await(t, "the "+name+" node to halt", func() bool { return n.Status().State == api.Halted })
			}
		})
	}
}

func TestAConflictThatShowsOnlyOnceHeadersAreLinkedIsSpreadToo(t *testing.T) {
	testmark.Slow(t)
	high := run(t, config(vfs.NewMem()))
	final := submitBranch(t, high, high.head(), 3, 4)[2]
	must(t, high.ForceCertificate(t.Context(), certificateOf(final)))
	farDisk := vfs.NewMem()
	far := onlyWith(t, farDisk, high)
	await(t, "finality", func() bool { return far.Status().Finalized == final.Ref() })
	far.Close()
	nearDisk := vfs.NewMem()
	near := onlyWith(t, nearDisk, high)
	await(t, "finality", func() bool { return near.Status().Finalized == final.Ref() })
	near.Close()
	high.Close()

	low := run(t, config(vfs.NewMem()))
	dead := submitBranch(t, low, low.head(), 1, 5)[0]
	must(t, low.ForceCertificate(t.Context(), certificateOf(dead)))
	cfg := config(vfs.NewMem())
	cfg.Pinned = low.Addresses()[:1]
	bridge := run(t, cfg)
	await(t, "the lower certificate", func() bool { return bridge.Status().Finalized == dead.Ref() })
	low.Close()

	// The far node can then hear of the lower certificate only from the bridge.
	near = onlyWith(t, nearDisk, bridge)
	await(t, "the bridge to halt", func() bool { return bridge.Status().State == api.Halted })
	near.Close()
	far = onlyWith(t, farDisk, bridge)
	await(t, "the far node to halt", func() bool { return far.Status().State == api.Halted })
}

func TestAHaltedNodeSparesAPeerThatHasRecoveredFromACheckpointAtOrAboveTheConflict(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	disk := vfs.NewMem()
	island, halted := run(t, config(disk)), run(t, config(vfs.NewMem()))
	fork := sealChild(t, island.head(), 1)
	must(t, fork.SubmitTo(t.Context(), island))
	must(t, fork.SubmitTo(t.Context(), halted))
	rival := submitBranch(t, island, fork.Header, 1, 5)[0]
	must(t, island.ForceCertificate(t.Context(), certificateOf(rival)))
	island.Close()
	branch := submitBranch(t, halted, fork.Header, 3, 4)
	must(t, halted.ForceCertificate(t.Context(), certificateOf(branch[0])))
	onlyWith(t, disk, halted)
	await(t, "the halt", func() bool { return halted.Status().State == api.Halted })

	var recovered []*Node
	for _, checkpoint := range append(branch[:2:2], rival) { // the halted node's own certificate contradicts the last
		cfg := config(vfs.NewMem())
		cfg.Pinned, cfg.Hidden, cfg.Checkpoint = halted.Addresses()[:1], true, new(checkpoint.Ref())
		recovered = append(recovered, run(t, cfg))
	}
	for range 3 { // each needs a later round of sending than the last
		fromGenesis := onlyWith(t, vfs.NewMem(), halted)
		await(t, "a node without a checkpoint to halt", func() bool { return fromGenesis.Status().State == api.Halted })
	}
	for _, n := range recovered {
		if status := n.Status(); status.State == api.Halted {
			t.Error(status.Reason)
		}
	}
}
