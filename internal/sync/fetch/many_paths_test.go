package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
)

// Each of thirty paths carries a fifteenth of the chain's rate, and needs 15 s for a block.
func TestSlowPathsThatTogetherSufficeKeepUpWithTheChain(t *testing.T) {
	testmark.Long(t)
	w := newThinNetwork(t, 30)
	w.n.peerUplink, w.interval, w.bytes = 100e6/8, time.Second, 600_000
	for _, p := range w.peers {
		p.host.SetLink(scenario.Link{Down: 100e6, Up: 330e3})
	}
	w.pass(3 * time.Minute)
	lag := w.pass(time.Minute)
	if t.Log(lag); lag > 35*time.Second {
		t.Errorf("it was %v behind", lag)
	}
}
