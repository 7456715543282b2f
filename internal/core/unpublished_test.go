package core_test

import (
	"testing"
	"time"
)

func TestBlocksWhoseSegmentsWereNeverPublishedReachEveryNodeWithinASecond(t *testing.T) {
	for _, count := range []int{1, 8} {
		a := newArena(t, 1, 50_000, `
network:
  regions: [{name: here, share: 1, rtt_ms: [40]}]
  links: [{down: 100Mbit}]
nodes:
  - {name: source, role: sequencer, subnets: own}
  - {name: others, count: 8, subnets: own}
`)
		a.interval = 100 * time.Millisecond
		source, others := a.one("source"), a.group("others")
		source.start(0, onlyWith(others...))
		for i, n := range others {
			n.start(0, onlyWith(source, others[(i+1)%len(others)], others[(i+len(others)-1)%len(others)]))
		}
		a.produce(15*time.Second, source)
		for range count {
			b, _ := a.child(a.tip(), a.now(), true)
			a.blocks = append(a.blocks, b)
			source.host.Call(func() { _, _ = source.core.SubmitBlock(b) })
			a.run(time.Millisecond)
		}
		a.produce(time.Second, source)
		for _, n := range others {
			if n.behind() > 1 {
				t.Errorf("after %d such blocks, a node is %d behind", count, n.behind())
			}
		}
	}
}
