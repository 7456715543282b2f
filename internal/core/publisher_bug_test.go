package core_test

import (
	"os"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// About one seed in three shows it, and any change of policy draws them anew.
func TestBugAmongNineTenthsSybilsNodesSlipFromTheTipAfterThePublisherRestarts(t *testing.T) {
	testmark.KnownRace(t, "B237")
	text, err := os.ReadFile("../../scenarios/attacks/restarted-publisher.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for seed := uint64(1); seed <= 4; seed++ {
		if err := verdictOfSeed(t, text, seed); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
