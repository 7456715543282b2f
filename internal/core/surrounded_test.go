package core_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// surroundedRun starts a node that cannot be dialled, with one hostile bootstrap and one honest one, which is
// down for the first half minute. The Sybils are ordinary nodes that talk only to each other and to it.
// It returns how long the node took to reach the honest network, or the whole half hour.
func surroundedRun(t *testing.T, seed uint64, publishes bool) (time.Duration, *arena) {
	a := newArena(t, seed, 100, `
nodes:
  - {name: victim, role: sequencer, subnets: own, nat: 1}
  - {name: honest, count: 6, subnets: own}
  - {name: sybils, count: 16, subnets: own}
`)
	victim, honest, sybils := a.one("victim"), a.group("honest"), a.group("sybils")
	from := func(bootstraps ...*player) func(*core.Config) {
		return func(cfg *core.Config) {
			cfg.Peers.Bootstraps = []wire.Address{}
			for _, b := range bootstraps {
				cfg.Peers.Bootstraps = append(cfg.Peers.Bootstraps, b.host.Address())
			}
		}
	}
	a.history(5)
	for _, n := range sybils {
		n.start(5, from(sybils[0]))
	}
	a.run(20 * time.Second)
	victim.start(5, from(sybils[0], honest[0]))
	publisher := victim
	if !publishes {
		publisher = nil
	}
	a.produce(30*time.Second, publisher)
	for _, n := range honest {
		n.start(5, from(honest[0]))
	}
	if !publishes {
		publisher = honest[1]
		for _, b := range a.blocks[6:] {
			publisher.host.Call(func() { _, _ = publisher.core.SubmitBlock(b) })
		}
	}
	began := a.now()
	for a.now().Sub(began) < 30*time.Minute && (victim.behind() > 0 || honest[2].behind() > 0) {
		a.produce(2*time.Second, publisher)
	}
	return a.now().Sub(began), a
}

// A node leaves an eclipse because its tip goes stale. The tip of the sequencer's own node never does, so
// it never looks for other peers nor goes back to its bootstraps, and the whole network waits for it.
func TestASurroundedPublisherLooksForTheNetwork(t *testing.T) {
	testmark.Slow(t)
	if took, _ := surroundedRun(t, 1, false); took > 2*time.Minute {
		t.Fatalf("an ordinary node in its place took %v", took)
	}
	if took, a := surroundedRun(t, 1, true); took > 5*time.Minute {
		t.Errorf("%v after its honest bootstrap came back, the sequencer's node is at block %d, and the honest network at %d",
			took, a.one("victim").height(), a.group("honest")[2].height())
	}
}
