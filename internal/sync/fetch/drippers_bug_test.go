package fetch_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
)

// A case of TestOneAndAHalfTimesTheChainsRateKeepsANodeAtTheTip, on more seeds. About one in
// fifteen fails, and any change of policy draws them anew.
func TestBugDrippersKeepAThinNodeBehindForOverAMinuteAndAHalf(t *testing.T) {
	testmark.KnownRace(t, "B240")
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
	for _, seed := range []uint64{117, 215, 238, 244, 23, 6, 40, 47, 53, 55, 96} {
		recorded, err := sim.Run(t.Context(), s.Plan(seed), sim.Options{})
		if err == nil {
			err = report.New(recorded, s).Err()
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
