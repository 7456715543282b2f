package node

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestANodeTellsOnlyItsSignerOfAPeerThatItHadBeforeARestart(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	cfg, callerCfg := config(vfs.NewMem()), config(vfs.NewMem())
	cfg.RPC, cfg.Submit = "127.0.0.1:0", "127.0.0.1:0"
	n := run(t, cfg)
	callerCfg.Pinned, callerCfg.Hidden = n.Addresses()[:1], true // so it leaves no address
	caller := run(t, callerCfg)
	want := []chain.Hash{caller.Status().Neighbours.Self}
	await(t, "the caller to be heard", func() bool { return slices.Equal(n.Status().Neighbours.Heard, want) })
	caller.Close()
	n.Close()

	n = run(t, cfg)
	for url, tells := range map[string]bool{n.SubmitURL(): true, n.RPCURL(): false} {
		c := client.New(url)
		defer c.Close()
		status, err := c.Status(t.Context())
		must(t, err)
		if near := status.Neighbours; (near != nil) != tells || (tells && (!slices.Equal(near.Known, want) || len(near.Heard) > 0 || near.Proved)) {
			t.Errorf("it names %+v; this is the signer's port: %t", near, tells)
		}
	}
}

func TestANodeTellsOnlyItsSignerOfALighterBranchUntilFinalityRulesItOut(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.RPC, cfg.Submit = "127.0.0.1:0", "127.0.0.1:0"
	n := run(t, cfg)
	fork := extend(t, n)
	next := extend(t, n)
	extend(t, n)
	submitBranch(t, n, n.head(), 1, 10)
	lighter := submitBranch(t, n, fork, 2, 2)
	n.Close()

	n = run(t, cfg)
	held := []api.Branch{{Fork: fork.Ref(), First: lighter[0].Ref(), Tip: lighter[1].Ref()}}
	for url, want := range map[string][]api.Branch{n.SubmitURL(): held, n.RPCURL(): nil} {
		c := client.New(url)
		defer c.Close()
		if status, err := c.Status(t.Context()); err != nil || !slices.Equal(status.Branches, want) {
			t.Errorf("it names %v, and not %v: %v", status.Branches, want, err)
		}
	}
	must(t, n.ForceCertificate(t.Context(), certificateOf(next)))
	if left := n.Status().Branches; len(left) > 0 {
		t.Error("it still names", left)
	}
}

func TestANodeSaysThatABranchIsDatedBeforeItsBestHeader(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	fork := extend(t, n)
	left := submitBranch(t, n, fork, 1, 1)[0]
	for best := fork; best == fork || best.TimeMs <= left.TimeMs; {
		best = submitBranch(t, n, best, 1, 2)[0]
	}
	want := []api.Branch{{Fork: fork.Ref(), First: left.Ref(), Tip: left.Ref(), Older: true}}
	if named := n.Status().Branches; !slices.Equal(named, want) {
		t.Errorf("it names %v, and not %v", named, want)
	}
}
