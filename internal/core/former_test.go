package core_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// formerRun moves the sequencer to another node, after one block whose time is ahead by skew. Ten
// minutes follow, and it counts how often the former publisher is without the block of 2 s before.
func formerRun(t *testing.T, skew time.Duration) (late int) {
	a := newArena(t, 1, 20<<10, `
nodes:
  - {name: former, role: sequencer, subnets: own}
  - {name: honest, count: 11, subnets: own}
`)
	former, honest := a.one("former"), a.group("honest")
	a.history(5)
	for _, n := range a.nodes {
		n.start(5, func(cfg *core.Config) { cfg.Peers.Bootstraps = []wire.Address{honest[0].host.Address()} })
	}
	a.produce(20*time.Second, former)
	b, segments := a.child(a.tip(), a.now().Add(skew), true)
	a.blocks = append(a.blocks, b)
	former.host.Call(func() {
		for _, s := range segments {
			_ = former.core.SubmitSegment(s)
		}
		_, _ = former.core.SubmitBlock(b)
	})
	a.run(2 * time.Second)
	a.produce(20*time.Second, honest[1])
	for range 300 {
		a.produce(2*time.Second, honest[1])
		if former.behind() > 0 {
			late++
		}
	}
	return late
}

// A publisher resigns only on seeing a segment with a later time than its own last. Until then it
// subscribes to nothing, so a clock that was an hour ahead keeps it off the tip for an hour.
func TestAFormerPublisherReturnsToTheTipAfterItsSignersClockWasAhead(t *testing.T) {
	testmark.Slow(t)
	if late := formerRun(t, 0); late > 15 {
		t.Fatalf("with a right clock it was late for %d blocks of 300", late)
	}
	if late := formerRun(t, time.Hour); late > 15 {
		t.Errorf("it was over 2 s late for %d blocks of 300", late)
	}
}
