package steady_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
)

func TestNarrowPathsHoldBackOnlyTheNodesThatNeedThem(t *testing.T) {
	testmark.Long(t)
	for _, name := range []string{"surge-beside-shared-links", "roots-on-choked-paths", "catch-up-over-a-long-narrow-path"} {
		t.Run(name, func(t *testing.T) { meetsItsLimits(t, name, 1) })
	}
}

func TestANodeReturnsToTheTipBehindAPeerWithAnUploadLimit(t *testing.T) {
	testmark.Slow(t)
	meetsItsLimits(t, "capped-only-peer", 1)
}

// Each seed takes about 10 s of one core.
func TestNodesKeepUpWhenThePublisherDiesWithABlockHalfSent(t *testing.T) {
	testmark.Long(t)
	for seed := uint64(1); seed <= 5 && !t.Failed(); seed++ {
		meetsItsLimits(t, "torn-block", seed)
	}
}

func meetsItsLimits(t *testing.T, name string, seed uint64) {
	t.Helper()
	s, err := scenario.Load("../../scenarios/stalls/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	var options sim.Options
	options.Network.Workers = 1
	run, err := sim.Run(t.Context(), s.Plan(seed), options)
	if err != nil {
		t.Fatal(err)
	}
	if err := report.New(run, s).Err(); err != nil {
		t.Errorf("seed %d: %v", seed, err)
	}
}
