package steady_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/steady"
	"github.com/tessel-network/tessel/lab/worlds"
)

// thinCases runs scenarios that are feasible worlds of 100 to 150 s. In the last minute every node must be
// live all the time, and no block may take over 6 s. They are spread over several tests, which CI runs side by side.
func thinCases(t *testing.T, names ...string) {
	testmark.Long(t)
	// In these a node or two fail in one run of three to fifteen, and any change of policy draws that anew.
	// In crowded-site the whole site fails if it reaches the tip too late.
	sometimes := map[string]shortfall{
		"bursts":              {bug: "B40", meanLag: 2.4, worstLag: 11, refusing: 3},
		"sequencer-site-thin": {bug: "B765", meanLag: 1, worstLag: 16, refusing: 2},
		"leeches":             {bug: "B170", meanLag: 1.2, worstLag: 10, refusing: 1},
		"narrowing":           {bug: "B41", meanLag: 0.2, worstLag: 20, refusing: 1},
		"no-udp-large":        {bug: "B41", meanLag: 0.25, worstLag: 15, refusing: 1},
		"small-site":          {bug: "B39", meanLag: 0.4, worstLag: 8, refusing: 0.5},
		"crowded-site":        {bug: "B39", meanLag: 13, worstLag: 60, refusing: 65},
		"runs-on-own-links":   {bug: "B40", meanLag: 0.55, worstLag: 9, refusing: 0.5},
		"too-thin-for-chunks": {bug: "B40", meanLag: 0.9, worstLag: 15, refusing: 1.5},
		"runs-fill-downlinks": {bug: "B40", meanLag: 0.8, worstLag: 11, refusing: 0.5},
	}
	for _, name := range names {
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

func TestNodesReachTheTipAndStayThereOnThinUplinks(t *testing.T) {
	thinCases(t, "uplinks-40", "uplinks")
}

func TestNodesReachTheTipAndStayThereOnAQuickChain(t *testing.T) {
	thinCases(t, "quick")
}

func TestNodesReachTheTipAndStayThereAmongFewListeners(t *testing.T) {
	thinCases(t, "few-listeners")
}

func TestNodesReachTheTipAndStayThereAmongLeeches(t *testing.T) {
	thinCases(t, "leeches")
}

func TestNodesReachTheTipAndStayThereAfterAColdBacklog(t *testing.T) {
	thinCases(t, "cold-backlog")
}

func TestNodesReachTheTipAndStayThereInASite(t *testing.T) {
	thinCases(t, "large-site", "small-site")
}

func TestNodesReachTheTipAndStayThereInACrowdedSite(t *testing.T) {
	thinCases(t, "crowded-site")
}

// The bound above allows a site that is never live. This fails if none of three further draws is in time.
// Each takes minutes of CPU, so they run side by side.
func TestACrowdedSiteReachesTheTipInTimeInSomeDraws(t *testing.T) {
	testmark.Long(t)
	var inTime atomic.Bool
	t.Run("take", func(t *testing.T) {
		for take := uint64(1); take <= 3; take++ {
			t.Run(fmt.Sprint(take), func(t *testing.T) {
				t.Parallel()
				run := simulateTake(t, scenarioAt(t, "../../scenarios/thin/crowded-site.yaml").Plan(1), take)
				onlyStalls(t, run)
				verdict := steady.End(run)
				if t.Log(verdict); (shortfall{meanLag: 10, worstLag: 60, refusing: 25}).allows(verdict) {
					inTime.Store(true)
				}
			})
		}
	})
	if !inTime.Load() {
		t.Error("it was late in every draw")
	}
}

func TestNodesReachTheTipAndStayThereWithTheSequencerInASite(t *testing.T) {
	thinCases(t, "sequencer-site", "sequencer-site-thin")
}

func TestNodesReachTheTipAndStayThereWithoutUDP(t *testing.T) {
	thinCases(t, "no-udp", "narrowing", "no-udp-large")
}

func TestNodesReachTheTipAndStayThereInBursts(t *testing.T) {
	thinCases(t, "bursts", "thin-publisher-runs")
}

func TestNodesReachTheTipAndStayThereOnFullDownlinks(t *testing.T) {
	thinCases(t, "runs-on-own-links", "runs-fill-downlinks")
}

func TestNodesReachTheTipAndStayThereOnDownlinksTooThinForChunks(t *testing.T) {
	thinCases(t, "too-thin-for-chunks")
}

// randomWorld runs for 100 s, so its last minute begins 40 s after a cold start. A node that starts slowly may still lack its first block,
// so the worst lag is mostly the time that a start takes. The worlds are files, since the generator rejects uplinks as thin as two of them have.
func randomWorld(t *testing.T, seed uint64, allowed shortfall) {
	testmark.Long(t)
	allowed.run(t, scenarioAt(t, fmt.Sprintf("testdata/world-%d.yaml", seed)).Plan(seed))
}

func TestNodesOfWorld9171ReachTheTipAndStayThere(t *testing.T) {
	randomWorld(t, 9171, shortfall{bug: "B38", meanLag: 3, worstLag: 70, refusing: 10})
}

func TestNodesOfWorld20159ReachTheTipAndStayThere(t *testing.T) {
	randomWorld(t, 20159, shortfall{bug: "B39", meanLag: 2, worstLag: 90, refusing: 4})
}

func TestNodesOfWorld9041ReachTheTipAndStayThere(t *testing.T) {
	randomWorld(t, 9041, shortfall{bug: "B41", meanLag: 0.15, worstLag: 15, refusing: 0.5})
}

func TestNodesOfWorld9186ReachTheTipAndStayThere(t *testing.T) {
	randomWorld(t, 9186, shortfall{bug: "B200", meanLag: 0.6, worstLag: 59, refusing: 1})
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
	return simulateTake(t, plan, 0)
}

// simulateTake keeps a plan's placement, events and chain, and draws all other chances by the take.
func simulateTake(t *testing.T, plan *scenario.Plan, take uint64) *record.Run {
	t.Helper()
	var options sim.Options
	options.Network.Take = take
	options.Network.Workers = max(1, len(plan.Nodes)/30-1) // the outcome is the same, and the largest would end long after the rest
	run, err := sim.Run(t.Context(), plan, options)
	if err != nil {
		t.Fatal(err)
	}
	return run
}
