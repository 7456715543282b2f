package fetch_test

import (
	"fmt"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
)

// These are the scenarios and limits of thin_test.go, which runs only seed 1.
func TestPromiseFiveHoldsOnThinLinksForOtherSeedsToo(t *testing.T) {
	testmark.Long(t)
	const drippers = `
warmup: 20s
blocks: 90
chain: {%s}
nodes: [{count: 5, bootstraps: 3}, {name: thin, count: 2, links: [{down: %s}]}, {role: hostile, count: 6, attack: {behaviours: [drip]}}]
limits: [{metric: tip_lag_ms.max, max: 6000, group: thin, from: 80s}]`
	const outage = `
warmup: 20s
blocks: 90
nodes:
  - {name: thin, count: 19, bootstraps: 3, links: [{down: 10Mbit}]}
  - {role: sequencer, links: [{down: 20Mbit}]}
events: [{do: partition, at: 2s, for: 20s, group: sequencer}]`
	for _, c := range []struct {
		name, text string
		seed       uint64
	}{
		{"a thin network after its publisher was cut off", outage, 8803},
		{"tiny segments among drippers", fmt.Sprintf(drippers, "stream: true, segment_min_bytes: 1KB, segment_deadline: false, eras: [{bytes: 166KB, writes: 10}]", "1Mbit"), 8806},
		{"full blocks among drippers", fmt.Sprintf(drippers, "eras: [{bytes: 1MiB, writes: 10}]", "6.3Mbit"), 8806},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse([]byte(c.text))
			if err != nil {
				t.Fatal(err)
			}
			recorded, err := sim.Run(t.Context(), s.Plan(c.seed), sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			if err := report.New(recorded, s).Err(); err != nil {
				t.Error(err)
			}
		})
	}
}
