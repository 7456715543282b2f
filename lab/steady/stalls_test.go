package steady_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/steady"
)

// onceStalled runs random worlds in small, each of which once stalled. They are judged by promise 5 from 40 s after
// their cold start, and not by their limits on speed. Each takes 10 to 60 s of one core. Numbers 07 and 12 have tests of their own.
func onceStalled(t *testing.T, cases map[string]shortfall) {
	testmark.Long(t)
	for name, allowed := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := simulateAny(t, scenarioAt(t, "../../scenarios/stalls/"+name+".yaml").Plan(1))
			allowed.judge(t, run, steady.Judge(run, 40*time.Second, run.End))
		})
	}
}

func TestNodesStayAtTheTipInWorldsThatOnceStalled(t *testing.T) {
	onceStalled(t, map[string]shortfall{
		"01-site-inbound":         {},
		"02-runs-on-thin-uplinks": {},
		"03-run-on-own-downlink":  {bug: "B40", meanLag: 0.6, worstLag: 10, refusing: 0.5},
		"04-no-udp":               {bug: "B41", meanLag: 0.25, worstLag: 10, refusing: 0.5},
		"05-squeezed-uplink":      {bug: "B782", always: true, meanLag: 0.2, worstLag: 17, refusing: 1.5},
	})
}

func TestNodesStayAtTheTipInMoreWorldsThatOnceStalled(t *testing.T) {
	onceStalled(t, map[string]shortfall{
		"06-false-site":          {bug: "B38", meanLag: 0.3, worstLag: 12, refusing: 1},
		"08-clump-refusal":       {},
		"09-unfair-run":          {meanLag: 1.2, worstLag: 18, refusing: 8.5}, // its links allow no lag under 6 s
		"10-site-outbound":       {bug: "B765", meanLag: 1.2, worstLag: 18, refusing: 2},
		"11-pull-storm-over-tcp": {},
	})
}

func TestNodesKeepUpWhenAStandbyInheritsWholeBlocks(t *testing.T) {
	testmark.Long(t)
	s := scenarioAt(t, "../../scenarios/stalls/inherited-blocks.yaml")
	t.Run("within its bound if they are handed over whole", func(t *testing.T) {
		run := simulateAny(t, s.Plan(1))
		shortfall{}.judge(t, run, steady.Judge(run, run.From, run.End))
	})
	t.Run("within its limit if their segments are signed again", func(t *testing.T) {
		s.Chain.SignsAgain = true
		if err := report.New(simulateAny(t, s.Plan(1)), s).Err(); err != nil {
			t.Error(err)
		}
	})
}

func TestNoBlockIsHeldUpWhenAGroupLosesItsLeaderAndThenTheNext(t *testing.T) {
	testmark.Long(t)
	for name, stream := range map[string]bool{"whole": false, "streamed": true} {
		t.Run(name, func(t *testing.T) {
			s := scenarioAt(t, "../../scenarios/group-failover.yaml")
			s.Chain.Stream = stream
			run := simulateAny(t, s.Plan(1))
			if err := report.New(run, s).Err(); err != nil || len(run.Blocks) < s.Blocks/2 {
				t.Errorf("%d blocks were committed: %v", len(run.Blocks), err)
			}
		})
	}
}

func TestAStreamedBlockOutlastsTwoLostLeadersOnOtherSeeds(t *testing.T) {
	testmark.Long(t)
	s := scenarioAt(t, "../../scenarios/group-failover.yaml")
	s.Chain.Stream = true
	var worst float64
	t.Run("within 4 s", func(t *testing.T) {
		for _, seed := range []uint64{6, 7} {
			worst = max(worst, float64(report.New(simulateAny(t, s.Plan(seed)), s).TipLagMs.Max))
		}
		if worst > 4000 {
			t.Errorf("the worst pair took %.0f ms", worst)
		}
	})
	t.Run("within 2.5 s", func(t *testing.T) {
		testmark.KnownRace(t, "B3971")
		if worst > 2500 {
			t.Errorf("the worst pair took %.0f ms", worst)
		}
	})
}

// Seed 1 must pass. About one draw in twelve fails, so the bound on the others is on how many do.
func TestANetworkGoesLiveBehindAThinPublisherOfTinyBlocks(t *testing.T) {
	testmark.Long(t)
	s := scenarioAt(t, "../../scenarios/stalls/12-tiny-blocks.yaml")
	var failed []uint64
	t.Run("on two seeds of five", func(t *testing.T) {
		for seed, passed := uint64(1), 0; passed < 2; seed++ {
			run := simulateAny(t, s.Plan(seed))
			onlyStalls(t, run)
			if steady.Judge(run, 40*time.Second, run.End).Passed() {
				passed++
			} else if failed = append(failed, seed); seed == 1 || len(failed) > 3 {
				t.Fatalf("seeds %v fail", failed)
			}
		}
	})
	t.Run("as promised", func(t *testing.T) {
		testmark.KnownRace(t, "B1501")
		if len(failed) > 0 {
			t.Errorf("seeds %v fail", failed)
		}
	})
}

// oneFullBlock has a publisher with an uplink send a block of 8 Mbit.
func oneFullBlock(t *testing.T, uplink scenario.Rate) (*record.Run, steady.Verdict) {
	t.Helper()
	s := scenarioAt(t, "../../scenarios/stalls/one-full-block.yaml")
	s.Nodes[0].Links[0].Up = uplink
	run := simulateAny(t, s.Plan(1))
	return run, steady.Judge(run, run.From, run.End)
}

// sendsAFullBlockOnce leaves that publisher no time to send its block twice.
func sendsAFullBlockOnce(t *testing.T, uplink scenario.Rate) {
	t.Helper()
	run, verdict := oneFullBlock(t, uplink)
	onlyStalls(t, run)
	once := time.Second * time.Duration(8*scenario.Mbit) / time.Duration(uplink)
	if verdict[0].Most > 2*once {
		t.Errorf("%v; one copy takes %v", verdict, once)
	}
}

func TestAThinPublisherSendsAFullBlockOnce(t *testing.T) {
	testmark.Slow(t)
	sendsAFullBlockOnce(t, scenario.Mbit)
}

func TestAVeryThinPublisherSendsAFullBlockOnce(t *testing.T) {
	testmark.KnownBug(t, "B1880")
	sendsAFullBlockOnce(t, 350*scenario.Kbit)
}

func TestAVeryThinPublisherSendsAFullBlockWithinItsBound(t *testing.T) {
	testmark.Long(t)
	run, verdict := oneFullBlock(t, 350*scenario.Kbit)
	shortfall{meanLag: 25, worstLag: 75, refusing: 58}.bound(t, run, verdict)
}

// About half of all seeds showed B3760. Each takes about 12 s of one core.
func TestARegionThatOnceSawAQueueKeepsUpWhenTheSequencerMoves(t *testing.T) {
	testmark.Long(t)
	const seeds = 10
	s := scenarioAt(t, "../../scenarios/stalls/region-taken-for-a-site.yaml")
	for seed := range uint64(seeds) {
		run := simulate(t, s.Plan(1+seed))
		shortfall{}.judge(t, run, steady.Judge(run, run.From, run.End))
	}
}
