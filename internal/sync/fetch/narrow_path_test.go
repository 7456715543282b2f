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
	catchesUpAmongSybils(t, "node", 2)
	catchesUpAmongSybils(t, "peer", 2)
}

// These seeds have taken twice the usual time.
func TestOneHonestPeerOnALongNarrowPathIsEnoughOnUnluckySeedsToo(t *testing.T) {
	testmark.Long(t)
	catchesUpAmongSybils(t, "peer", 44)
	catchesUpAmongSybils(t, "peer", 47)
}

func catchesUpAmongSybils(t *testing.T, place string, seed uint64) {
	s, err := scenario.Load("../../../scenarios/stalls/narrow-path-sybils-at-the-" + place + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	recorded, err := sim.Run(t.Context(), s.Plan(seed), sim.Options{})
	if err == nil {
		err = report.New(recorded, s).Err()
	}
	if err != nil {
		t.Errorf("at the %s, on seed %d: %v", place, seed, err)
	}
}
