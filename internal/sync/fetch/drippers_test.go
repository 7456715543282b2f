package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/steady"
)

func amongDrippers(t *testing.T) *scenario.Scenario {
	s, err := scenario.Parse([]byte(`
warmup: 20s
blocks: 90
chain: {stream: true, segment_min_bytes: 1KB, segment_deadline: false, eras: [{bytes: 166KB, writes: 10}]}
nodes:
  - {count: 5, bootstraps: 3}
  - {name: thin, count: 2, links: [{down: 1Mbit}]}
  - {role: hostile, count: 6, attack: {behaviours: [drip]}}
limits: [{metric: tip_lag_ms.max, max: 6000, group: thin, from: 80s}]`))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// A case of TestOneAndAHalfTimesTheChainsRateKeepsANodeAtTheTip, on more seeds. About one in
// fifteen fails, and any change of policy draws them anew.
func TestDrippersKeepNoThinNodeBehindForAMinuteAndAHalf(t *testing.T) {
	testmark.Long(t)
	s := amongDrippers(t)
	var late []error
	t.Run("mostly", func(t *testing.T) {
		for _, seed := range []uint64{117, 215, 238, 244, 23, 6, 40, 47, 53, 55, 96, 1067, 1070} {
			recorded, err := sim.Run(t.Context(), s.Plan(seed), sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			if worst := steady.Judge(recorded, 80*time.Second, recorded.End)[0].Most; worst > 45*time.Second || len(recorded.Violations) > 0 {
				t.Errorf("seed %d: a node was %v behind; violations: %v", seed, worst, recorded.Violations)
			}
			if err := report.New(recorded, s).Err(); err != nil {
				late = append(late, fmt.Errorf("seed %d: %w", seed, err))
			}
		}
		if len(late) > 3 {
			t.Errorf("too many seeds fail: %v", late)
		}
	})
	t.Run("always", func(t *testing.T) {
		testmark.KnownRace(t, "B240")
		if len(late) > 0 {
			t.Error(late)
		}
	})
}

// About one seed in ten shows it, and any change of policy draws them anew.
func TestAThinLinkThatIdlesAmongDrippersIsNotTakenForOneThatPolicesUDP(t *testing.T) {
	testmark.KnownRace(t, "B4074")
	for _, seed := range []uint64{5001, 5008} {
		distrusted := false
		watch := func(_ time.Duration, cores []*core.Core) {
			for _, c := range cores {
				distrusted = distrusted || (c != nil && c.Peers.Status().DistrustsUDP)
			}
		}
		if _, err := sim.Run(t.Context(), amongDrippers(t).Plan(seed), sim.Options{Watch: watch}); err != nil || distrusted {
			t.Errorf("seed %d: a node distrusted UDP: %v; error: %v", seed, distrusted, err)
		}
	}
}
