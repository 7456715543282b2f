package steady_test

import (
	"fmt"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/steady"
	"github.com/tessel-network/tessel/lab/worlds"
)

// Each scenario is a feasible world that runs for 100 to 150 s. In its last minute every node must be
// live all the time, and no block may take over 6 s. Each takes 10 to 150 s of one core.
func TestBugNodesReachTheTipAndStayThere(t *testing.T) {
	testmark.Long(t)
	// In these a node or two fail in one run of three to fifteen, and any change of policy draws that anew.
	// In crowded-site the whole site fails if it reaches the tip too late.
	sometimes := map[string]string{"bursts": "B40", "sequencer-site-thin": "B765", "leeches": "B170", "narrowing": "B41", "no-udp-large": "B41", "small-site": "B39", "crowded-site": "B39", "runs-on-own-links": "B40", "runs-fill-downlinks": "B40", "too-thin-for-chunks": "B40"}
	for _, name := range []string{"uplinks-40", "uplinks", "quick", "large-site", "small-site", "crowded-site", "sequencer-site", "bursts", "few-listeners", "no-udp", "narrowing", "no-udp-large", "leeches", "cold-backlog", "thin-publisher-runs", "runs-on-own-links", "runs-fill-downlinks", "too-thin-for-chunks", "sequencer-site-thin"} {
		t.Run(name, func(t *testing.T) {
			if bug := sometimes[name]; bug != "" {
				testmark.KnownRace(t, bug)
			}
			t.Parallel()
			s, err := scenario.Load("../../scenarios/thin/" + name + ".yaml")
			if err != nil {
				t.Fatal(err)
			}
			staysAtTheTip(t, s.Plan(1))
		})
	}
}

// These random worlds run for 100 s, so their last minute begins 40 s after a cold start.
// Each takes about two minutes of one core. They are files, since the generator rejects uplinks as thin as two of them have.
func TestBugNodesOfRandomWorldsReachTheTipAndStayThere(t *testing.T) {
	testmark.Long(t)
	for _, c := range []struct {
		seed uint64
		bug  string
	}{{9171, "B38"}, {20159, "B39"}, {9041, "B41"}, {9186, "B200"}} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			testmark.KnownRace(t, c.bug) // each fails only by a few nodes, and not in every run
			t.Parallel()
			s, err := scenario.Load(fmt.Sprintf("testdata/world-%d.yaml", c.seed))
			if err != nil {
				t.Fatal(err)
			}
			staysAtTheTip(t, s.Plan(c.seed))
		})
	}
}

func staysAtTheTip(t *testing.T, plan *scenario.Plan) {
	t.Helper()
	if err := worlds.Feasible(plan); err != nil {
		t.Fatalf("the scenario asks too much: %v", err)
	}
	var options sim.Options
	options.Network.Workers = max(1, len(plan.Nodes)/30-1) // the outcome is the same, and the largest would end long after the rest
	run, err := sim.Run(t.Context(), plan, options)
	if err != nil {
		t.Fatal(err)
	}
	if len(run.Violations)+len(run.Bans) > 0 {
		t.Errorf("violations %v, bans %v", run.Violations, run.Bans)
	}
	if verdict := steady.End(run); verdict.Passed() {
		t.Log(verdict)
	} else {
		t.Error(verdict)
	}
}
