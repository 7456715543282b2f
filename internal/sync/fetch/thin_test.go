package fetch_test

import (
	"fmt"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
)

// Promise 5, with whole nodes. Each chain takes two thirds of the thin link. A node that is
// over 6 s behind refuses queries. The measured time holds a minute and more.
func TestOneAndAHalfTimesTheChainsRateKeepsANodeAtTheTip(t *testing.T) {
	testmark.Slow(t)
	const tiny = "stream: true, segment_min_bytes: 1KB, segment_deadline: false, "
	const drippers = "{role: hostile, count: 6, attack: {behaviours: [drip]}}"
	for name, c := range map[string]struct{ chain, link, more string }{
		"tiny segments":                {tiny + "eras: [{bytes: 166KB, writes: 10}]", "1Mbit", ""},
		"tiny segments among drippers": {tiny + "eras: [{bytes: 166KB, writes: 10}]", "1Mbit", drippers},
		"full blocks among drippers":   {"eras: [{bytes: 1MiB, writes: 10}]", "6.3Mbit", drippers},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse(fmt.Appendf(nil, `
warmup: 20s
blocks: 90
chain: {%s}
nodes: [{count: 5, bootstraps: 3}, {name: thin, count: 2, links: [{down: %s}]}, %s]
limits: [{metric: tip_lag_ms.max, max: 6000, group: thin, from: 80s}]`, c.chain, c.link, c.more))
			if err != nil {
				t.Fatal(err)
			}
			recorded, err := sim.Run(t.Context(), s.Plan(1), sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			if err := report.New(recorded, s).Err(); err != nil {
				t.Error(err)
			}
		})
	}
}

// Whole blocks take half a minute to cross this network, so fetching alone never ends its backlog.
func TestAThinNetworkReachesTheTipAgainAfterItsThinPublisherWasCutOff(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	s, err := scenario.Parse([]byte(`
warmup: 20s
blocks: 90
nodes:
  - {name: thin, count: 19, bootstraps: 3, links: [{down: 10Mbit}]}
  - {role: sequencer, links: [{down: 20Mbit}]}
events: [{do: partition, at: 2s, for: 20s, group: sequencer}]`))
	if err != nil {
		t.Fatal(err)
	}
	recorded, err := sim.Run(t.Context(), s.Plan(1), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if err := report.New(recorded, s).Err(); err != nil {
		t.Error(err)
	}
}
