package steady_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
)

// The link needs 110 s for the large block, and has over 380.
func TestBugTheRelayKeepsANodeOnASlowDownlinkFromALargeBlock(t *testing.T) {
	testmark.KnownBug(t, "B266")
	s, err := scenario.Load("../../scenarios/thin/slow-downlink.yaml")
	if err != nil {
		t.Fatal(err)
	}
	run, err := sim.Run(t.Context(), s.Plan(1), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if len(run.Violations) > 0 {
		t.Errorf("violations: %v", run.Violations)
	}
}
