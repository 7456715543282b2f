package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// Blocks come up to 2.7 s late, and would come at once over TCP.
func TestAPolicerALittleAboveTheChainsRateIsLeft(t *testing.T) {
	testmark.KnownBug(t, "B5605")
	r, run := onRoute(t, 8, Config{})
	r.cfg.Lacking = func(d time.Duration) bool { return d <= 2700*time.Millisecond }
	run(10*time.Minute, route{udp: 500_000, tcp: 2_000_000, loss: 0.1})
	if r.overTCP() == 0 {
		t.Error("after ten minutes no peer is on TCP")
	}
}
