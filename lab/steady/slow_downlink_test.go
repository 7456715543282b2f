package steady_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/steady"
)

// The link needs 110 s for the large block, and has over 380.
func TestTheRelayLetsANodeOnASlowDownlinkGetALargeBlock(t *testing.T) {
	s, err := scenario.Load("../../scenarios/thin/slow-downlink.yaml")
	if err != nil {
		t.Fatal(err)
	}
	run, err := sim.Run(t.Context(), s.Plan(1), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if len(run.Violations) > 0 {
		t.Errorf("violations: %v", run.Violations)
	}
}

func TestANodeWithOnePeerOnASlowDownlinkStaysAtTheTip(t *testing.T) {
	testmark.Slow(t)
	text, err := os.ReadFile("../../scenarios/thin/slow-downlink.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, rate := range []string{"16kbit", "24kbit", "32kbit"} {
		for _, udp := range []string{"blocked_udp: 0", "blocked_udp: 1"} {
			t.Run(rate+" "+udp, func(t *testing.T) {
				changed := bytes.Replace(text, []byte("24kbit"), []byte(rate), 1)
				changed = bytes.Replace(changed, []byte("blocked_udp: 1"), []byte(udp), 1)
				changed = bytes.Replace(changed, []byte("blocks: 200"), []byte("blocks: 300"), 1)
				s, err := scenario.Parse(changed)
				if err != nil {
					t.Fatal(err)
				}
				endsAtTheTip(t, s.Plan(1))
			})
		}
	}
}

// The link needs 42 s for the large block.
func TestUpkeepLetsANodeOnASlowDownlinkAmongManyPeersGetALargeBlock(t *testing.T) {
	onlyTheSlowNodeStalls(t, amongManyPeers(t).Plan(1), shortfall{meanLag: 17, worstLag: 400, refusing: 5})
}

// amongManyPeers is that scenario with some of its text replaced.
func amongManyPeers(t *testing.T, oldAndNew ...string) *scenario.Scenario {
	text, err := os.ReadFile("../../scenarios/thin/slow-downlink-many-peers.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Parse([]byte(strings.NewReplacer(oldAndNew...).Replace(string(text))))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// dialsTooFast has a node dial faster than the replies can come, so that every dial times out.
func dialsTooFast(t *testing.T) *scenario.Scenario {
	return amongManyPeers(t, "64kbit", "24kbit", "count: 20", "count: 4", "bytes: 330000", "bytes: 200")
}

// Whether one seed passes is chance, which any change of a message's size draws anew.
func TestANodeOnASlowDownlinkFindsPeersInSpiteOfItsOwnDials(t *testing.T) {
	failed := sync.OnceValues(func() (seeds []uint64, _ error) {
		s := dialsTooFast(t)
		for seed := uint64(1); seed <= 96; seed++ {
			run, err := sim.Run(t.Context(), s.Plan(seed), sim.Options{})
			if err != nil {
				return nil, err
			}
			for _, v := range run.Violations {
				if v.Promise != 5 {
					return nil, fmt.Errorf("seed %d does worse than stall: %v", seed, v)
				}
			}
			if !steady.End(run).Passed() || len(run.Violations) > 0 {
				seeds = append(seeds, seed)
			}
		}
		return seeds, nil
	})
	atMost := func(t *testing.T, most int, of uint64) {
		seeds, err := failed()
		if err != nil {
			t.Fatal(err)
		}
		seeds = slices.DeleteFunc(slices.Clone(seeds), func(seed uint64) bool { return seed > of })
		if t.Log(len(seeds), "seeds fail:", seeds); len(seeds) > most {
			t.Errorf("that is more than %d", most)
		}
	}
	t.Run("mostly", func(t *testing.T) {
		testmark.Long(t)
		atMost(t, 6, 24)
		atMost(t, 24, 96)
	})
	t.Run("always", func(t *testing.T) {
		testmark.KnownBug(t, "B380")
		atMost(t, 0, 96)
	})
}

// The same with the large block, of which it then asks for too many copies.
// It is behind in half of all draws, and by minutes in one of six. So the bound is on how many of eight those are.
func TestItsOwnDialsDoNotKeepANodeOnASlowDownlinkFromEveryPeer(t *testing.T) {
	testmark.Long(t)
	s := amongManyPeers(t, "64kbit", "24kbit", "count: 20", "count: 4", "blocks: 200", "blocks: 900")
	var behind, stuck int
	t.Run("within its bound", func(t *testing.T) {
		for take := range uint64(8) {
			verdict := takeJudgedAtTheEnd(t, s.Plan(1), take)
			if t.Log(verdict); verdict.Failures() > 1 {
				t.Error("it holds back another node")
			}
			behind += verdict.Failures()
			if verdict[0].Most > time.Minute {
				stuck++
			}
		}
		if stuck > 5 {
			t.Errorf("it was over a minute behind in %d draws", stuck)
		}
	})
	t.Run("at the tip", func(t *testing.T) {
		testmark.KnownBug(t, "B380")
		if behind > 0 {
			t.Errorf("it was behind in %d draws", behind)
		}
	})
}

// The link has 1.6 times the chain's rate.
func TestUpkeepLeavesANodeOnASlowDownlinkEnoughToCatchUp(t *testing.T) {
	onlyTheSlowNodeStalls(t, amongManyPeers(t, "64kbit", "128kbit", "blocks: 1000, bytes: 200", "blocks: 1000, bytes: 20000").Plan(1), shortfall{meanLag: 17, worstLag: 380, refusing: 5})
}

// onlyTheSlowNodeStalls expects the slow node to be behind by at most so much, and requires that it holds back no other, and breaks no other promise.
func onlyTheSlowNodeStalls(t *testing.T, plan *scenario.Plan, most shortfall) {
	testmark.Long(t)
	var verdict steady.Verdict
	t.Run("alone", func(t *testing.T) {
		if verdict = judgedAtTheEnd(t, plan); verdict.Failures() > 1 || !most.allows(verdict) {
			t.Error(verdict)
		}
	})
	t.Run("at the tip", func(t *testing.T) {
		testmark.KnownBug(t, "B380")
		if !verdict.Passed() {
			t.Error(verdict)
		}
	})
}

// judgedAtTheEnd runs a plan in which nodes may be late, and nothing worse may happen.
func judgedAtTheEnd(t *testing.T, plan *scenario.Plan) steady.Verdict {
	t.Helper()
	return takeJudgedAtTheEnd(t, plan, 0)
}

func takeJudgedAtTheEnd(t *testing.T, plan *scenario.Plan, take uint64) steady.Verdict {
	t.Helper()
	var options sim.Options
	options.Network.Take = take
	run, err := sim.Run(t.Context(), plan, options)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range run.Violations {
		if v.Promise != 5 {
			t.Errorf("seed %d does worse than stall: %v", plan.Seed, v)
		}
	}
	if len(run.Bans) > 0 {
		t.Errorf("seed %d has bans: %v", plan.Seed, run.Bans)
	}
	return steady.End(run)
}

func endsAtTheTip(t *testing.T, plan *scenario.Plan) {
	t.Helper()
	run, err := sim.Run(t.Context(), plan, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if verdict := steady.End(run); !verdict.Passed() || len(run.Violations) > 0 {
		t.Errorf("%v; violations: %v", verdict, run.Violations)
	}
}
