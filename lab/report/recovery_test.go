package report

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/lab/record"
)

// The chain is 4 Mbit/s. From 1 s to 11 s the node has 2 Mbit/s, which could carry
// 2.5 blocks, and gains two. It then lacks three, with 4 Mbit/s to spare: 6 s.
func TestANodeOnASlowLinkIsHeldToWhatTheLinkAllows(t *testing.T) {
	const s = time.Second
	run := tenBlocks()
	n := follower(run, 100*ms, 1)
	n.NoteLink(1*s, 8, 2)
	n.NoteLink(11*s, 8, 8)
	n.Observe(9*s, record.Syncing, ref(0, 3))
	n.Observe(19*s, record.Live, ref(0, 10))
	r := judge(t, run, `
limits:
  - {metric: link_use.mean, min: 0.7, from: 1s, to: 11s}
  - {metric: recovery_s, max: 1, link_times: 1, spare_link: true, from: 11s}`)
	use, recovery := r.Limits[0], r.Limits[1]
	if !near(*use.Measured, 0.8) || !near(*recovery.Measured, 8) || !near(*recovery.Max, 7) || recovery.Met {
		t.Errorf("got %v", r.Limits)
	}
}

func TestALimitCanBeAMultipleOfTheCalmBeforeIt(t *testing.T) {
	run := tenBlocks()
	follower(run, 100*ms, 10).Steps[8].At += 25 * ms // block 8, signed at 14 s
	r := judge(t, run, `
limits:
  - {metric: tip_lag_ms.p99, max: 0, calm_times: 1.2, from: 10s}
  - {metric: tip_lag_ms.p99, max: 0, calm_times: 1.3, from: 10s}
  - {metric: tip_lag_ms.p99, max: 1000, calm_times: 1.3}`)
	if r.Limits[0].Met || !r.Limits[1].Met || r.Limits[2].Met {
		t.Errorf("got %v", r.Limits)
	}
}
