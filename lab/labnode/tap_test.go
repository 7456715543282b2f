package labnode

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/lab/scenario"
)

func TestOnceANodeHasArrivedEveryStepIsTimedHoweverLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &process{plan: &scenario.Plan{Scenario: new(scenario.Scenario)}}
		p.plan.Chain.Interval = 100 * time.Millisecond
		passed, key := p.timeSteps(func(core.Step, *chain.Header) {}), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		// A block of the catch-up, the first new one, one in time, one that it has overtaken, and a rival.
		for _, b := range [][2]int64{{1, 9000}, {2, 150}, {4, 200}, {3, 7900}, {4, 300}} {
			passed(core.Answerable, (&chain.Fields{Height: uint64(b[0]), TimeMs: uint64(time.Now().UnixMilli() - b[1])}).Sign(key))
		}
		if got := p.passed[string(core.Answerable)]; !slices.Equal(got, []int{150, 200, 7900}) {
			t.Error("it has timed", got)
		}
	})
}
