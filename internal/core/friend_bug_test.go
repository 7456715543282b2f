package core_test

import (
	"fmt"
	"os"
	"testing"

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
func TestBugLiarsThatChurnTheOnlyHonestPeersSlotsKeepANodeFromTheTip(t *testing.T) {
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
	if err := verdict(t, drainedFriend(2)); err != nil {
		t.Error(err)
	}
}

// Without a cure a victim is lucky in about one seed of four, so no single seed can show a cure.
func TestBugSybilsDrainTheOnlyHonestPeersUplink(t *testing.T) {
	testmark.Long(t)
	for seed := uint64(1); seed <= 8; seed++ {
		if err := verdictOfSeed(t, drainedFriend(60), seed); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
