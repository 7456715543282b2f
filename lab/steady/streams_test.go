package steady_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
)

// Each takes about 10 s of one core.
func TestNodesWithoutUDPStayAtTheTipOfAHeavyChain(t *testing.T) {
	testmark.Long(t)
	for _, name := range []string{"far-streams", "far-streams-large", "far-streams-runs", "no-udp-heavy"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			staysAtTheTip(t, thin(t, name))
		})
	}
}

func thin(t *testing.T, name string) *scenario.Plan {
	t.Helper()
	s, err := scenario.Load("../../scenarios/thin/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s.Plan(1)
}

// A node is seconds late before it leaves the relay, and what was on its way is then of no use.
func TestNodesWithoutUDPStayAtTheTipWhenTheirDownlinksNarrow(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	shortfall{bug: "B41", meanLag: 0.2, worstLag: 9, refusing: 0.5}.run(t, thin(t, "no-udp-downlink"))
}

// Reports and acknowledgements for the chain would take about half of what is left.
func TestNodesStayAtTheTipWhileTheirUplinksAreSqueezed(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	shortfall{bug: "B782", always: true, meanLag: 0.25, worstLag: 21, refusing: 1.5}.run(t, thin(t, "squeezed"))
}

// A few far streams cannot carry a run.
func TestNodesWithoutUDPStayAtTheTipInRunsOfLargeBlocks(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	shortfall{bug: "B41", meanLag: 0.6, worstLag: 14, refusing: 2.5}.run(t, thin(t, "no-udp-runs"))
}
