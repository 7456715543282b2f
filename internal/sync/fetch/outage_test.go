package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/simnet"
)

// Each slow peer has half the chain's rate, and the others a hundred times that. The outage begins amid their answers.
func TestAnOutageDoesNotTieANodeToASlowPeer(t *testing.T) {
	testmark.Slow(t)
	for _, slow := range []int{3, 5} {
		for blocksBefore := range 10 {
			t.Run(fmt.Sprintf("%d slow, after %d blocks", slow, blocksBefore), func(t *testing.T) {
				w := newThinNetwork(t, 6)
				w.n.peerUplink, w.interval, w.bytes = 100e6/8, 2*time.Second, 200*kb
				for _, p := range w.peers[:slow] {
					p.host.SetLink(scenario.Link{Down: 100e6, Up: 400e3})
				}
				w.pass(20 * time.Second)
				w.n.host.SetLink(scenario.Link{Down: 2e6, Up: 2e6})
				w.withheld = 0
				w.pass(time.Duration(blocksBefore) * w.interval)
				w.run(300 * time.Millisecond)

				node := []bool{true, false, false, false, false, false, false}
				peers := []bool{false, true, true, true, true, true, true}
				mendUp := w.net.AddRule(simnet.Rule{From: node, To: peers, Block: true})
				mendDown := w.net.AddRule(simnet.Rule{From: peers, To: node, Block: true})
				w.pass(24 * time.Second)
				mendUp()
				mendDown()
				w.n.host.SetLink(scenario.Link{Down: 100e6, Up: 100e6})

				mendedAt := w.net.Now()
				for w.pass(w.interval) > 2*w.interval {
					if w.net.Now()-mendedAt > 20*time.Second {
						t.Fatal("it is still behind 20 s after the outage")
					}
				}
				t.Log(w.net.Now() - mendedAt)
			})
		}
	}
}
