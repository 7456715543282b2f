package steady_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/steady"
)

// It takes about 15 s of one core.
func TestNodesThatAreShortOfCPUFollowAReorgInTime(t *testing.T) {
	testmark.Long(t)
	s := scenarioAt(t, "../../scenarios/stalls/reorg-short-of-cpu.yaml")
	run := simulateAny(t, s.Plan(1))
	t.Run("by the end", func(t *testing.T) {
		for _, v := range run.Violations {
			if !strings.Contains(v.What, "still refuses queries") {
				t.Error(v)
			}
		}
		if r := report.New(run, s); r.MissingPairs > 0 {
			t.Error(r.Err())
		}
	})
	t.Run("within 10 s", func(t *testing.T) {
		testmark.KnownBug(t, "B5604")
		if err := report.New(run, s).Err(); err != nil {
			t.Error(err)
		}
	})
}

func TestANewNodeOnAThinLinkGetsTheState(t *testing.T) {
	arrives := func(t *testing.T, rate scenario.Rate, within time.Duration) {
		s := scenarioAt(t, "../../scenarios/stalls/snapshot-on-a-thin-link.yaml")
		link := &s.Nodes[len(s.Nodes)-1].Links[0]
		link.Down, link.Up = rate, rate
		run := simulateAny(t, s.Plan(1))
		onlyStalls(t, run)
		for _, step := range run.Nodes[len(run.Nodes)-1].Steps {
			if step.State == record.Live && step.At <= within {
				t.Log("it was live after", step.At)
				return
			}
		}
		t.Errorf("it was not live after %v, with a state of %d bytes", within, run.StateBytes)
	}
	t.Run("at 1 Mbit", func(t *testing.T) {
		testmark.Long(t)
		arrives(t, scenario.Mbit, 2*time.Minute)
	})
	t.Run("at 120 kbit", func(t *testing.T) {
		testmark.KnownRace(t, "B5607")
		arrives(t, 120*scenario.Kbit, 400*time.Second)
	})
}

// One seed of four showed it, and any change of policy draws them anew. It takes a minute of one core.
func TestANodeThatHasCaughtUpFromOneHonestPeerComesAllTheWayToTheTip(t *testing.T) {
	testmark.Long(t)
	s := scenarioAt(t, "../../scenarios/one-honest-peer.yaml")
	run := simulateAny(t, s.Plan(41001))
	t.Run("within its bound", func(t *testing.T) {
		verdict := steady.End(run)
		t.Log(verdict)
		shortfall{meanLag: 2, worstLag: 45, refusing: 5}.bound(t, run, verdict)
	})
	t.Run("as promised", func(t *testing.T) {
		testmark.KnownRace(t, "B5606")
		if err := report.New(run, s).Err(); err != nil {
			t.Error(err)
		}
	})
}
