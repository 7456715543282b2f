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
		t.Run(name, func(t *testing.T) {
			s, err := scenario.Load("../../scenarios/stalls/" + name + ".yaml")
			if err != nil {
				t.Fatal(err)
			}
			var options sim.Options
			options.Network.Workers = 1
			run, err := sim.Run(t.Context(), s.Plan(1), options)
			if err != nil {
				t.Fatal(err)
			}
			if err := report.New(run, s).Err(); err != nil {
				t.Error(err)
			}
		})
	}
}
