package adversary_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/simnet"
)

func TestAHeadKeepsMovingOnAPathThatIsSlowerThanTheChain(t *testing.T) {
	s, err := scenario.Parse([]byte(`
warmup: 6s
blocks: 40
chain: {history: [{blocks: 40, bytes: 256KiB}], eras: [{bytes: 256KiB}]}
nodes:
  - {role: sequencer, name: friend, bootstraps: 1}
  - {name: victim, offline: true, behind: 40}
  - {role: hostile, count: 4, attack: {behaviours: [fill-slots, false-tip, announce-withhold]}}
events:
  - {do: path, at: -6s, group: victim, others: {group: friend}, rate: 800kbit}
  - {do: start, at: 0s, group: victim}`))
	if err != nil {
		t.Fatal(err)
	}
	var height uint64
	watch := func(_ time.Duration, cores []*core.Core) {
		if victim := cores[1]; victim != nil {
			height = victim.Stages.Head().Height
		}
	}
	if _, err := sim.Run(t.Context(), s.Plan(1), sim.Options{Network: simnet.Options{Workers: 1}, Watch: watch}); err != nil {
		t.Fatal(err)
	}
	if height < 16 { // the path carries 32
		t.Errorf("the head is at %d", height)
	}
}
