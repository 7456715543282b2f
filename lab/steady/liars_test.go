package steady_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/relay"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/simnet"
	"github.com/tessel-network/tessel/lab/steady"
)

// underAttack runs a scenario, and shows watch, unless it is nil, the group "victim" before each signing.
func underAttack(t *testing.T, name string, watch func(at time.Duration, victims []*core.Core)) *report.Report {
	t.Helper()
	s, err := scenario.Load("../../scenarios/attacks/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	plan, options := s.Plan(1), sim.Options{Network: simnet.Options{Workers: 1}}
	if watch != nil {
		first := slices.IndexFunc(plan.Nodes, func(n scenario.Node) bool { return n.Group.Name == "victim" })
		options.Watch = func(at time.Duration, cores []*core.Core) { watch(at, cores[first:][:s.Group("victim").Count]) }
	}
	run, err := sim.Run(t.Context(), plan, options)
	if err != nil {
		t.Fatal(err)
	}
	return report.New(run, s)
}

func TestAThinPublisherDropsRootsThatPassNothingOn(t *testing.T) {
	testmark.Long(t)
	if err := underAttack(t, "thin-roots", nil).Err(); err != nil {
		t.Error(err)
	}
}

func TestLiarsWithinASiteDoNotKeepItBehind(t *testing.T) {
	testmark.Long(t)
	const seeds = 6 // about one in four meets the scenario's limit
	s := scenarioAt(t, "../../scenarios/attacks/false-imports.yaml")
	var missed error
	t.Run("within its bound", func(t *testing.T) {
		var meanLag time.Duration
		for seed := range uint64(seeds) {
			run := simulateAny(t, s.Plan(1+seed))
			verdict := steady.End(run)
			t.Log(verdict)
			shortfall{meanLag: 3.5, worstLag: 30, refusing: 15}.bound(t, run, verdict)
			meanLag += verdict.MeanLag() / seeds
			missed = errors.Join(missed, report.New(run, s).Err())
		}
		if meanLag > 1500*time.Millisecond {
			t.Errorf("the mean lag of all seeds is %v", meanLag)
		}
	})
	t.Run("as promised", func(t *testing.T) {
		testmark.KnownBug(t, "B997")
		if missed != nil {
			t.Error(missed)
		}
	})
}

func TestAFeignedQueueDoesNotStopTheSearchForAnHonestPeer(t *testing.T) {
	testmark.Long(t)
	const from, to = 12 * time.Second, 20 * time.Second // it has no honest peer
	var before, after uint64
	underAttack(t, "feigned-crowding", func(at time.Duration, victims []*core.Core) {
		switch at {
		case from:
			before = victims[0].Peers.Counters().Dials
		case to:
			after = victims[0].Peers.Counters().Dials
		}
	})
	if dials := after - before; float64(dials) < (to - from).Seconds() {
		t.Errorf("%d dials in %v, on an idle link", dials, to-from)
	}
}

func TestARepeatedChunkDoesNotKeepNodesOutOfTheRelay(t *testing.T) {
	testmark.Long(t)
	var away, all int
	underAttack(t, "feigned-choke", func(at time.Duration, victims []*core.Core) {
		away, all = 0, len(victims)
		for _, c := range victims {
			if at > 0 && c.Propagation.(*relay.Relay).Status().Subscribed == 0 {
				away++
			}
		}
	})
	if away > 0 {
		t.Errorf("%d of %d nodes are out of the relay, 90 s after blocks came again", away, all)
	}
}
