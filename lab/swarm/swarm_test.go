package swarm

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
)

func TestEverySeedIsAValidScenario(t *testing.T) {
	for seed := range testmark.Seeds(1000) {
		if _, err := scenario.Parse([]byte(Scenario(seed))); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if _, err := scenario.Parse([]byte(StreamedScenario(seed))); err != nil {
			t.Fatalf("seed %d, streamed: %v", seed, err)
		}
	}
}

// A few seeds run here, a few hundred in .ci/run, and any number with tessel-lab swarm.
func TestNoPromiseBreaksAndASeedReplays(t *testing.T) {
	for seed := uint64(1); seed <= testmark.Seeds(8); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, err := Run(t.Context(), seed, sim.Options{})
			if err != nil {
				t.Fatalf("tessel-lab swarm --seed %d: %v", seed, err)
			}
			if again, _ := Run(t.Context(), seed, sim.Options{}); !reflect.DeepEqual(first.BytesByKind, again.BytesByKind) {
				t.Errorf("the replay differs: %v, and then %v", first.BytesByKind, again.BytesByKind)
			}
		})
	}
}

func TestNoPromiseBreaksWhileAFaultySequencerStreams(t *testing.T) {
	testmark.Slow(t)
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := RunStreamed(t.Context(), seed, sim.Options{}); err != nil {
				t.Fatalf("tessel-lab swarm --stream --seed %d: %v", seed, err)
			}
		})
	}
}

// In this seed a follower loses a part of its state and the log of its first 300 blocks.
func TestARollForwardFetchesARunOfLostBlocksTogether(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	if _, err := Run(t.Context(), 173, sim.Options{}); err != nil {
		t.Errorf("tessel-lab swarm --seed 173: %v", err)
	}
}
