package report

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/lab/record"
)

// The last block is signed at 18 s, and the run ends at 30 s.
func TestOnlyANodeThatCouldBeLiveAtTheEndMustBe(t *testing.T) {
	const s = time.Second
	restart := func(n *record.Node, at time.Duration) {
		n.Steps = append(n.Steps[:1], record.Step{At: -s, State: record.Down}, record.Step{At: at, State: record.Syncing})
	}
	for name, c := range map[string]struct {
		change       func(*record.Node)
		never, atEnd int
	}{
		"live":                      {func(*record.Node) {}, 0, 0},
		"syncing again":             {func(n *record.Node) { n.Observe(25*s, record.Syncing, ref(0, 10)) }, 0, 1},
		"halted":                    {func(n *record.Node) { n.Observe(25*s, record.Halted, ref(0, 10)) }, 0, 1},
		"down":                      {func(n *record.Node) { n.Observe(25*s, record.Down, ref(0, 10)) }, 0, 0},
		"paused":                    {func(n *record.Node) { n.Observe(25*s, record.Paused, ref(0, 10)) }, 0, 0},
		"restarted in time":         {func(n *record.Node) { restart(n, 17*s) }, 1, 1},
		"restarted after the block": {func(n *record.Node) { restart(n, 19*s) }, 0, 0},
		"cut off":                   {func(n *record.Node) { restart(n, 0); n.NoteCutOff(0, true) }, 0, 0},
		"rejoined in time":          {func(n *record.Node) { restart(n, 0); n.NoteCutOff(0, true); n.NoteCutOff(17*s, false) }, 1, 1},
		"rejoined too late":         {func(n *record.Node) { restart(n, 0); n.NoteCutOff(0, true); n.NoteCutOff(19*s, false) }, 0, 0},
	} {
		run := tenBlocks()
		c.change(follower(run, 100*ms, 10))
		r := judge(t, run, "")
		if r.NeverLive != c.never || r.NotLiveAtEnd != c.atEnd || (r.Err() != nil) != (c.atEnd > 0) {
			t.Errorf("%s: %d never live and %d not at the end, want %d and %d: %v", name, r.NeverLive, r.NotLiveAtEnd, c.never, c.atEnd, r.Err())
		}
	}
}

func TestALiveNodeThatKeepsPaceButNeverReachesTheTipFailsTheRun(t *testing.T) {
	for lag, want := range map[time.Duration]int{time.Second: 0, 4 * time.Second: 0, 5500 * ms: 1} {
		run := &record.Run{Scenario: "test", To: 60 * time.Second, End: 100 * time.Second}
		for h := 1; h <= 50; h++ {
			run.Blocks = append(run.Blocks, record.Block{Ref: ref(0, h), Parent: ref(0, h-1).Hash, Weight: uint64(h), SignedAt: signing(h), Bytes: 1e6})
		}
		follower(run, lag, 48)
		if r := judge(t, run, ""); r.NeverAtTip != want || (r.Err() != nil) != (want > 0) {
			t.Errorf("with each block %v late, %d nodes were never at the tip, want %d: %v", lag, r.NeverAtTip, want, r.Err())
		}
	}
}
