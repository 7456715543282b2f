package steady_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/steady"
	"github.com/tessel-network/tessel/lab/worlds"
)

// Any change of policy draws anew which nodes are late, so it asks of all what a random world does. It takes 30 s of one core.
func TestNodesOfARandomWorldWithThinUplinksGoLiveAndKeepUp(t *testing.T) {
	testmark.Long(t)
	s := scenarioAt(t, "testdata/world-5518215-small.yaml")
	run := simulate(t, s.Plan(5518215))
	t.Run("within its bound", func(t *testing.T) {
		verdict := steady.End(run)
		t.Log(verdict)
		shortfall{meanLag: 2.5, worstLag: 45, refusing: 10}.bound(t, run, verdict)
	})
	t.Run("as promised", func(t *testing.T) {
		testmark.KnownBug(t, "B1323")
		if stalls := report.New(run, s).Stalls; stalls.Count() > 0 {
			t.Error(stalls)
		}
	})
}

// Some of its nodes have no UDP, and downlinks of under twice the chain's rate. It takes a minute of one core.
func TestNodesWithoutUDPGoLiveOnDownlinksThatTheChainNearlyFills(t *testing.T) {
	testmark.Long(t)
	world, err := worlds.Generate(6100002)
	if err != nil {
		t.Fatal(err)
	}
	s := world.Plan.Scenario
	s.Scale(50)
	shortfall{bug: "B1323", meanLag: 1.2, worstLag: 60, refusing: 6}.run(t, s.Plan(6100002))
}

// The whole site asks for the same large blocks before it sees its link. It takes about 30 s of one core.
func TestASiteThatStartsIntoLargeBlocksReachesTheTip(t *testing.T) {
	testmark.Long(t)
	run := simulateAny(t, scenarioAt(t, "../../scenarios/stalls/site-starts-into-large-blocks.yaml").Plan(1))
	shortfall{}.judge(t, run, steady.Judge(run, time.Minute, run.End))
}

func TestNodesWithoutUDPFindEnoughPathsForAHeavyChain(t *testing.T) {
	testmark.Long(t)
	run := simulateAny(t, scenarioAt(t, "../../scenarios/stalls/few-streams-for-a-heavy-chain.yaml").Plan(1))
	shortfall{}.judge(t, run, steady.Judge(run, 90*time.Second, run.End))
}

// Each run of large blocks takes the mean uplink 8 s, and comes every 24. It takes a minute of one core.
func TestANetworkOfThinUplinksClearsEachRunOfLargeBlocksInTime(t *testing.T) {
	testmark.Long(t)
	world, err := worlds.Generate(9930022)
	if err != nil {
		t.Fatal(err)
	}
	run := simulate(t, world.Plan)
	t.Run("within its bound", func(t *testing.T) {
		verdict := steady.End(run)
		t.Log(verdict)
		shortfall{meanLag: 15, worstLag: 45, refusing: 70}.bound(t, run, verdict)
	})
	t.Run("as promised", func(t *testing.T) {
		testmark.KnownBug(t, "B4280")
		if stalls := report.New(run, world.Plan.Scenario).Stalls; stalls.Count() > 0 {
			t.Error(stalls)
		}
	})
}

// Its site's link has room for five and a half copies of the chain. It takes a minute of one core.
func TestASiteOfTenNodesStaysAtTheTipOfLargeBlocks(t *testing.T) {
	testmark.Long(t)
	world, err := worlds.Generate(7340000)
	if err != nil {
		t.Fatal(err)
	}
	run := simulate(t, world.Plan)
	onlyStalls(t, run)
	t.Run("as promised", func(t *testing.T) {
		testmark.KnownRace(t, "B4281")
		shortfall{}.judge(t, run, steady.End(run))
	})
}
