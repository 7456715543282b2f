package steady_test

import (
	"fmt"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/worlds"
)

// Each scenario is a feasible world that runs for 100 to 150 s. In its last minute every node must be
// live all the time, and no block may take over 6 s. Each takes 10 to 150 s of one core.
func TestBugNodesReachTheTipAndStayThere(t *testing.T) {
	testmark.Long(t)
	// In these a node or two fail in one run of three to fifteen, and any change of policy draws that anew.
	// In crowded-site the whole site fails if it reaches the tip too late.
	sometimes := map[string]shortfall{
		"bursts":              {bug: "B40", meanLag: 2.6, worstLag: 16, refusing: 6.8},
		"sequencer-site-thin": {bug: "B765", meanLag: 1.5, worstLag: 25, refusing: 3},
		"leeches":             {bug: "B170", meanLag: 3, worstLag: 25, refusing: 8},
		"narrowing":           {bug: "B41", meanLag: 0.4, worstLag: 25, refusing: 1.5},
		"no-udp-large":        {bug: "B41", meanLag: 0.5, worstLag: 15, refusing: 1.5},
		"small-site":          {bug: "B39", meanLag: 0.5, worstLag: 15, refusing: 1},
		"crowded-site":        {bug: "B39", meanLag: 10, worstLag: 130, refusing: 25},
		"runs-on-own-links":   {bug: "B40", meanLag: 0.7, worstLag: 12, refusing: 1},
		"runs-fill-downlinks": {bug: "B40", meanLag: 1, worstLag: 12, refusing: 1},
		"too-thin-for-chunks": {bug: "B40", meanLag: 1.3, worstLag: 22, refusing: 3},
	}
	for _, name := range []string{"uplinks-40", "uplinks", "quick", "large-site", "small-site", "crowded-site", "sequencer-site", "bursts", "few-listeners", "no-udp", "narrowing", "no-udp-large", "leeches", "cold-backlog", "thin-publisher-runs", "runs-on-own-links", "runs-fill-downlinks", "too-thin-for-chunks", "sequencer-site-thin"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("../../scenarios/thin/" + name + ".yaml")
			if err != nil {
				t.Fatal(err)
			}
			sometimes[name].run(t, s.Plan(1))
		})
	}
}

// These random worlds run for 100 s, so their last minute begins 40 s after a cold start.
// Each takes about two minutes of one core. They are files, since the generator rejects uplinks as thin as two of them have.
func TestBugNodesOfRandomWorldsReachTheTipAndStayThere(t *testing.T) {
	testmark.Long(t)
	for _, c := range []struct {
		seed uint64
		shortfall
	}{
		// A node that starts slowly may still lack its first block, so the worst lag is mostly the time that a start takes.
		{9171, shortfall{bug: "B38", meanLag: 6, worstLag: 75, refusing: 35}},
		{20159, shortfall{bug: "B39", meanLag: 2, worstLag: 90, refusing: 4}},
		{9041, shortfall{bug: "B41", meanLag: 0.3, worstLag: 25, refusing: 0.5}},
		{9186, shortfall{bug: "B200", meanLag: 0.8, worstLag: 59, refusing: 1.3}},
	} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(fmt.Sprintf("testdata/world-%d.yaml", c.seed))
			if err != nil {
				t.Fatal(err)
			}
			c.run(t, s.Plan(c.seed))
		})
	}
}

func staysAtTheTip(t *testing.T, plan *scenario.Plan) {
	t.Helper()
	shortfall{}.run(t, plan)
}

// simulate runs a plan that must be feasible.
func simulate(t *testing.T, plan *scenario.Plan) *record.Run {
	t.Helper()
	if err := worlds.Feasible(plan); err != nil {
		t.Fatalf("the scenario asks too much: %v", err)
	}
	return simulateAny(t, plan)
}

func simulateAny(t *testing.T, plan *scenario.Plan) *record.Run {
	t.Helper()
	var options sim.Options
	options.Network.Workers = max(1, len(plan.Nodes)/30-1) // the outcome is the same, and the largest would end long after the rest
	run, err := sim.Run(t.Context(), plan, options)
	if err != nil {
		t.Fatal(err)
	}
	return run
}
