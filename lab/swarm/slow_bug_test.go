package swarm

import (
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/sim"
)

// The newcomer has 1 Mbit/s and an fsync of 200 ms, and must follow a reorg at block 0.
func TestBugASlowDiskKeepsANodeOnAThinLinkFromCatchingUpInTime(t *testing.T) {
	testmark.Long(t)
	if _, err := RunStreamed(t.Context(), 33000488, sim.Options{}); err != nil {
		t.Errorf("tessel-lab swarm --stream --seed 33000488 --seeds 1: %v", err)
	}
}
