package monitor

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/stages"
)

func TestTheBlocksOfAReorgDoNotCountAsLag(t *testing.T) {
	timeline, now := NewTimeline(prometheus.NewRegistry()), time.Now()
	block := func(height uint64, age time.Duration) *chain.Header {
		return (&chain.Fields{Height: height, TimeMs: unixMs(now.Add(-age))}).Sign(make(ed25519.PrivateKey, ed25519.PrivateKeySize))
	}
	timeline.HeadChanged(stages.HeadChange{Head: block(1, 9*time.Second)}, stages.Live)
	usual, early, late := block(2, 8*time.Second), block(2, 7*time.Second), block(3, 6*time.Second)
	timeline.Passed(core.Answerable, usual)
	timeline.Passed(core.Answerable, early)
	timeline.HeadChanged(stages.HeadChange{Head: late, Removed: []*chain.Header{usual}, Added: []*chain.Header{early, late}}, stages.Live)
	timeline.Passed(core.Answerable, late)
	timeline.Passed(core.Answerable, block(4, 0))
	if lag := timeline.lag(core.Answerable, now.Add(-lagWindow)); lag.Blocks != 2 {
		t.Errorf("the lag is over %d blocks", lag.Blocks)
	}
}
