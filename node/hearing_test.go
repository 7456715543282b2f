package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/api"
)

func TestAStaleStartThatHasLostAFileWaitsForAPeerOnlyIfItKnowsOfOne(t *testing.T) {
	gone := run(t, outsideConfig(t))
	withBootstrap, alone := outsideConfig(t, gone), outsideConfig(t)
	gone.Close()
	restartDamaged := func(cfg Config) *Node {
		n := run(t, cfg)
		newOutsideChain(t, n).growTo(5)
		n.Close()
		if err := os.Remove(filepath.Join(cfg.DataDir, BlocksDir, "MANIFEST")); err != nil {
			t.Fatal(err)
		}
		return run(t, cfg)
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
