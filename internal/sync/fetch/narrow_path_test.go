package fetch_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
)

func TestOneHonestPeerOnALongNarrowPathIsEnoughAmongSybils(t *testing.T) {
	testmark.Long(t)
	for _, place := range []string{"node", "peer"} {
		s, err := scenario.Load("../../../scenarios/stalls/narrow-path-sybils-at-the-" + place + ".yaml")
		if err != nil {
			t.Fatal(err)
		}
		recorded, err := sim.Run(t.Context(), s.Plan(2), sim.Options{})
		if err == nil {
			err = report.New(recorded, s).Err()
		}
		if err != nil {
			t.Errorf("at the %s: %v", place, err)
		}
	}
}
