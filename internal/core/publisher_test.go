package core_test

import (
	"os"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestAmongNineTenthsSybilsNodesStayAtTheTipAfterThePublisherRestarts(t *testing.T) {
	testmark.Long(t)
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
