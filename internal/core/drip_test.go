package core_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// dripped runs a node at the tip for six minutes. Its honest peer, on 100 Mbit/s, has each block at
// once and announces it, but has no chunks, like any node that fetches in place of following.
// One liar sends a chunk of each segment, and then one more of each block every 1.5 s.
// It returns the most blocks that the node was behind, and the share of the time that it answered.
func dripped(t *testing.T, seed uint64, blockBytes int, drip bool) (worst uint64, live float64) {
	a := newArena(t, seed, blockBytes, `
network:
  regions: [{name: here, share: 1, rtt_ms: [30]}]
  links: [{down: 100Mbit}]
nodes:
  - {name: honest, role: sequencer, subnets: own}
  - {name: victim, subnets: own}
  - {name: liar, subnets: own}
`)
	honest, victim, liar := a.one("honest"), a.one("victim"), a.one("liar")
	honest.start(0, nil)
	victim.start(0, pinning(honest))
	var to *machine.Peer
	liar.hear = func(from *machine.Peer, m wire.Message) bool {
		to = from
		return m.Kind() < wire.KindAnnounce
	}
	liar.start(0, onlyWith(victim))
	a.run(2 * time.Second)
	const blocks, warmup = 180, 15
	for i := range blocks {
		b, segments := a.child(a.tip(), a.now(), true)
		a.blocks = append(a.blocks, b)
		honest.host.Call(func() { _, _ = honest.core.SubmitBlock(b) })
		push := func(s *segment.Segment, stripe int) { liar.Env.Push(to, &wire.Chunk{Chunk: s.Chunk(stripe)}, 0) }
		if drip && i >= warmup {
			liar.host.Call(func() {
				for _, s := range segments {
					push(s, 0)
				}
				for n := range 30 {
					liar.After(time.Duration(n+1)*1500*time.Millisecond, func() { push(segments[0], n+1) })
				}
			})
		}
		for range 4 {
			a.run(arenaInterval / 4)
			if i >= warmup && victim.core.Stages.Status().Mode == stages.Live {
				live += 0.25 / (blocks - warmup)
			}
		}
		if i >= warmup {
			worst = max(worst, victim.behind())
		}
	}
	if len(victim.banned) > 0 {
		t.Fatal(victim.banned)
	}
	return worst, live
}

func TestOneDripperDoesNotKeepANodeOffTheTip(t *testing.T) {
	testmark.Slow(t)
	for _, bytes := range []int{76 << 10, 400 << 10, 1000 << 10} {
		calm, _ := dripped(t, 1, bytes, false)
		worst, live := dripped(t, 1, bytes, true)
		if worst > 3 {
			t.Errorf("blocks of %d KiB: the node was up to %d blocks behind (%d without the liar), and answered queries %.0f%% of the time", bytes>>10, worst, calm, 100*live)
		}
	}
}
