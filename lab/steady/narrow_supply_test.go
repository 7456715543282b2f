package steady_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/simnet"
	"github.com/tessel-network/tessel/lab/steady"
	"github.com/tessel-network/tessel/lab/worlds"
)

func scenarioAt(t *testing.T, path string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestACrowdAtItsOnlyHonestPeerDoesNotKeepANodeFromTheTip(t *testing.T) {
	testmark.Long(t)
	// With an equal share of the uplink, the node gets nearly a quarter of the chain's two minutes.
	const draws = 16
	s, first := scenarioAt(t, "testdata/crowd-at-the-only-peer.yaml"), shortfall{bug: "B1267", always: true, meanLag: 32, worstLag: 118, refusing: 34}
	var mean shortfall
	for take := range uint64(draws) {
		run := simulateTake(t, s.Plan(2), take)
		verdict := steady.End(run)
		if take == 0 {
			first.judge(t, run, verdict)
		}
		t.Run("does no worse than stall", func(t *testing.T) { onlyStalls(t, run) })
		mean.meanLag += verdict.MeanLag().Seconds() / draws
		mean.worstLag += verdict[0].Most.Seconds() / draws
		mean.refusing += 100 * verdict.RefusingShare() / draws
	}
	t.Run("on average", func(t *testing.T) {
		if t.Logf("%+v", mean); mean.meanLag > 28 || mean.worstLag > 110 || mean.refusing > 34 {
			t.Error("that is beyond its bound")
		}
	})
}

func TestANodeStaysAtTheTipOnThinPathsThatTogetherSuffice(t *testing.T) {
	late := lateSeeds(t, "testdata/every-path-thin.yaml", 4, 60*time.Second)
	t.Run("always", func(t *testing.T) {
		testmark.KnownRace(t, "B1268")
		if len(late) > 0 { // about one in five is
			t.Errorf("seeds %v are late", late)
		}
	})
}

// lateSeeds returns those of eight on which some node does not stay at the tip. There may be mostLate, and no node may be more than most behind.
func lateSeeds(t *testing.T, path string, mostLate int, most time.Duration) (late []uint64) {
	testmark.Long(t)
	t.Run("within bounds", func(t *testing.T) {
		for seed := uint64(1); seed <= 8; seed++ {
			plan := scenarioAt(t, path).Plan(seed)
			if err := worlds.Feasible(plan); err != nil {
				t.Fatalf("the scenario asks too much: %v", err)
			}
			verdict := judgedAtTheEnd(t, plan)
			if !verdict.Passed() {
				late = append(late, seed)
			}
			if t.Log(verdict); verdict[0].Most > most {
				t.Errorf("on seed %d a node was more than %v behind", seed, most)
			}
		}
		if len(late) > mostLate {
			t.Errorf("seeds %v are late", late)
		}
	})
	return late
}

func TestNodesStayAtTheTipBehindAThinPublisher(t *testing.T) {
	testmark.Long(t)
	s := scenarioAt(t, "../../scenarios/stalls/07-thin-publisher.yaml")
	s.Blocks = 256 // so that the last minute is long after the start
	shortfall{bug: "B1270", meanLag: 1.8, worstLag: 15, refusing: 1.5}.run(t, s.Plan(1))
}

func TestANodeStaysAtTheTipAsItsLinkFallsNearlyToTheLeast(t *testing.T) {
	late := lateSeeds(t, "testdata/link-falls-to-the-least.yaml", 1, 15*time.Second)
	t.Run("always", func(t *testing.T) {
		testmark.KnownRace(t, "B1271")
		if len(late) > 0 {
			t.Errorf("seeds %v are late", late)
		}
	})
}

// getsTheStateOnASlowDisk gives a new node five minutes of blocks, so far apart, to fetch a state of a few hundred keys.
func getsTheStateOnASlowDisk(t *testing.T, interval, fsync time.Duration) *record.Run {
	s := scenarioAt(t, "testdata/snapshot-on-a-slow-disk.yaml")
	s.Nodes[1].Fsync = fsync
	s.Chain.Interval, s.Blocks = interval, int(5*time.Minute/interval)
	run, err := sim.Run(t.Context(), s.Plan(1), sim.Options{Network: simnet.Options{Workers: 1}})
	if err != nil {
		t.Fatal(err)
	}
	if steps := run.Nodes[1].Steps; steps[len(steps)-1].Height == 0 {
		t.Error("the node is still at block 0")
	}
	return run
}

func TestASlowDiskBreaksNoPromiseOnQueries(t *testing.T) {
	testmark.Long(t)
	onlyStalls(t, getsTheStateOnASlowDisk(t, time.Second, 4*time.Second))
}

func TestASlowDiskGetsTheStateOfASlowChain(t *testing.T) {
	testmark.Long(t)
	getsTheStateOnASlowDisk(t, time.Second, 8*time.Second)
}

func TestASlowDiskGetsTheStateOfAFastChain(t *testing.T) {
	testmark.Long(t)
	getsTheStateOnASlowDisk(t, 100*time.Millisecond, 8*time.Second)
}

func catchesUpWithJitter(t *testing.T, jitter time.Duration) {
	s := scenarioAt(t, "testdata/catch-up-with-jitter.yaml")
	s.Network.Jitter = jitter
	for seed := range uint64(3) {
		staysAtTheTip(t, s.Plan(1+seed))
	}
}

func TestANodeCatchesUpOverANarrowPathWithoutJitter(t *testing.T) {
	testmark.Long(t)
	catchesUpWithJitter(t, 0)
}

func TestANodeCatchesUpOverANarrowPathWithJitter(t *testing.T) {
	testmark.Long(t)
	catchesUpWithJitter(t, 20*time.Millisecond)
	catchesUpWithJitter(t, 40*time.Millisecond)
}
