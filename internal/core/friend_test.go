package core_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
)

// verdict simulates a scenario, and returns its broken promises and missed limits.
func verdict(t *testing.T, text []byte) error { return verdictOfSeed(t, text, 1) }

func verdictOfSeed(t *testing.T, text []byte, seed uint64) error {
	s, err := scenario.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	recorded, err := sim.Run(t.Context(), s.Plan(seed), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return report.New(recorded, s).Err()
}

// The liars say that they are starved too, and so queue for the same seats as the victims.
func TestLiarsThatChurnTheOnlyHonestPeersSlotsDoNotKeepANodeFromTheTip(t *testing.T) {
	testmark.Long(t)
	text, err := os.ReadFile("../../scenarios/attacks/besieged-friend.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if err := verdict(t, text); err != nil {
		t.Error(err)
	}
}

// drainedFriend is a small form of scenarios/attacks/drained-friend.yaml. The victim's only
// honest peer has an uplink of ten times the chain's rate.
func drainedFriend(liars int) []byte {
	return fmt.Appendf(nil, `
warmup: 10s
blocks: 60
chain: {eras: [{bytes: 100KB, writes: 10}]}
nodes:
  - {name: sequencer, role: sequencer, links: [{down: 1Gbit}]}
  - {name: honest, count: 2, bootstraps: 1, links: [{down: 100Mbit}]}
  - {name: friend, links: [{down: 4Mbit}]}
  - {name: victim, offline: true, links: [{down: 100Mbit}], bootstrap_from: {friend: 1, liars: 2}}
  - name: liars
    role: hostile
    count: %d
    subnets: own
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, poison-addresses, drip, rotate-identity]
      rate: 16kbit
      victims: {group: victim}
events:
  - {do: partition, at: -10s, group: victim, others: {group: honest}}
  - {do: partition, at: -10s, group: victim, others: {group: sequencer}}
  - {name: start, do: start, at: 0s, group: victim}
limits:
  - {metric: tip_lag_ms.max, max: 6000, group: victim, event: start, from: 60s}
`, liars)
}

func TestAFriendThatFewSybilsDrainKeepsANodeAtTheTip(t *testing.T) {
	testmark.Slow(t)
	if err := verdict(t, drainedFriend(2)); err != nil {
		t.Error(err)
	}
}

// Without a cure a victim is lucky in about one seed of four, so no single seed can show a cure.
func TestSybilsDoNotDrainTheOnlyHonestPeersUplink(t *testing.T) {
	testmark.Long(t)
	for seed := uint64(1); seed <= 8; seed++ {
		if err := verdictOfSeed(t, drainedFriend(60), seed); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// The leeches keep their identities, and together want twice what the friend's uplink carries.
// An equal share of that is about a third of the chain's rate.
func TestANodeKeepsAdvancingWhileLeechesThatStayFillItsOnlyPeersUplink(t *testing.T) {
	testmark.Long(t)
	s, err := scenario.Parse([]byte(`
warmup: 10s
blocks: 60
chain: {eras: [{bytes: 100KB, writes: 10}]}
nodes:
  - {name: sequencer, role: sequencer, links: [{down: 1Gbit}]}
  - {name: honest, count: 2, bootstraps: 1, links: [{down: 100Mbit}]}
  - {name: friend, links: [{down: 4Mbit}]}
  - {name: victim, offline: true, links: [{down: 100Mbit}], bootstrap_from: {friend: 1}}
  - name: leeches
    role: hostile
    count: 40
    subnets: own
    links: [{down: 1Gbit}]
    attack: {behaviours: [fill-slots, leech, starve], stripes: 16, victims: {group: friend}}
events:
  - {do: partition, at: -10s, group: victim, others: {group: honest}}
  - {do: partition, at: -10s, group: victim, others: {group: sequencer}}
  - {do: partition, at: -10s, group: victim, others: {group: leeches}}
  - {name: start, do: start, at: 0s, group: victim}
`))
	if err != nil {
		t.Fatal(err)
	}
	const victim, blocksInSpan = 4, 15
	var heights []uint64
	watch := func(at time.Duration, cores []*core.Core) {
		if at > 0 && cores[victim] != nil {
			heights = append(heights, cores[victim].Stages.Head().Height)
		}
	}
	if _, err := sim.Run(t.Context(), s.Plan(1), sim.Options{Watch: watch}); err != nil || len(heights) < 3*blocksInSpan {
		t.Fatal(err, heights)
	}
	for i, height := range heights[blocksInSpan:] {
		if height < heights[i]+blocksInSpan/5 {
			t.Fatalf("its head went %v", heights)
		}
	}
}

func TestLiarsThatFeignASharedLinkDoNotKeepAFriendFromAnswering(t *testing.T) {
	testmark.Long(t)
	text, err := os.ReadFile("../../scenarios/attacks/misled-friend.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for seed := uint64(1); seed <= 3; seed++ {
		if err := verdictOfSeed(t, text, seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestLiarsThatFeignAQueueDoNotHaltTheSequencersUplink(t *testing.T) {
	testmark.Long(t)
	for seed := uint64(1); seed <= 3; seed++ {
		err := verdictOfSeed(t, []byte(`
blocks: 10
nodes:
  - {name: honest, count: 6, nat: 0.5}
  - {name: sybils, role: hostile, count: 23, links: [{down: 1Gbit}], attack: {behaviours: [fill-slots, poison-addresses, feign-queue]}}
`), seed)
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
