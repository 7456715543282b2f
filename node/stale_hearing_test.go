package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// The files are copied onto themselves, which leaves the node without proof of its former head.
func TestAStaleStartThatHasLostAFileWaitsForAPeerOnlyIfItKnowsOfOne(t *testing.T) {
	gone := run(t, outsideConfig(t))
	withBootstrap, alone := outsideConfig(t, gone), outsideConfig(t)
	gone.Close()
	restartDamaged := func(cfg Config) *Node {
		n := run(t, cfg)
		chain := newOutsideChain(t, n)
		chain.growTo(5)
		n.Close()
		blocks := filepath.Join(cfg.DataDir, BlocksDir)
		err := os.Remove(filepath.Join(blocks, "MANIFEST"))
		for _, path := range blockstore.StampPaths(blocks) {
			data, readErr := os.ReadFile(path)
			err = errors.Join(err, readErr, os.WriteFile(path, data, 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
		n = run(t, cfg)
		await(t, "the wait for a new block", func() bool { return strings.Contains(n.Status().Reason, "record of its former head") })
		chain.source = n
		chain.submitUpTo(6)
		chain.finalize(6)
		return n
	}
	n := restartDamaged(alone)
	await(t, "the node that knows nobody", func() bool { return n.Status().State == api.Live })

	n = restartDamaged(withBootstrap)
	await(t, "a verdict", func() bool {
		s := n.Status()
		if s.State == api.Live {
			t.Fatal("it is live, and has heard no peer")
		}
		return strings.Contains(s.Reason, "listening to its peers")
	})
}
