package swarm

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/sim"
)

// The newcomer has 1 Mbit/s and an fsync of 200 ms, and must follow a reorg at block 0.
// It needs about as long as the run lasts, so any change of policy draws anew whether it is in time.
func TestANodeWithASlowDiskAndAThinLinkCatchesUpInTime(t *testing.T) {
	testmark.KnownRace(t, "B1325")
	if _, err := RunStreamed(t.Context(), 33000488, sim.Options{}); err != nil {
		t.Errorf("tessel-lab swarm --stream --seed 33000488 --seeds 1: %v", err)
	}
}

func TestANodeWithASlowDiskAndAThinLinkCatchesUpWithinAMinuteMore(t *testing.T) {
	testmark.Long(t)
	const seed = 33000488
	settle := fmt.Sprintf("settle: %ds", healingTime+deepestReorgTime+60)
	text := regexp.MustCompile(`settle: \d+s`).ReplaceAllString(StreamedScenario(seed), settle)
	if _, err := run(t.Context(), text, seed, sim.Options{}); err != nil {
		t.Error(err)
	}
}
