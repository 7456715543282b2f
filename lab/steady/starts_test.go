package steady_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/worlds"
)

// Any change of policy draws anew which nodes are late, so it asks of all what a random world does. It takes 30 s of one core.
func TestNodesOfARandomWorldWithThinUplinksGoLiveAndKeepUp(t *testing.T) {
	s, err := scenario.Load("testdata/world-5518215-small.yaml")
	if err != nil {
		t.Fatal(err)
	}
	plan := s.Plan(5518215)
	if err := worlds.Feasible(plan); err != nil {
		t.Fatalf("the scenario asks too much: %v", err)
	}
	testmark.KnownBug(t, "B1323")
	var options sim.Options
	options.Network.Workers = 1
	run, err := sim.Run(t.Context(), plan, options)
	if err != nil {
		t.Fatal(err)
	}
	if stalls := report.New(run, s).Stalls; stalls.Count() > 0 {
		t.Error(stalls)
	}
}
