package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/record"
)

const restartAmongLiars = `
warmup: 20s
blocks: 8
settle: 12s
chain: {eras: [{bytes: 2KB}]}
nodes:
  - {count: 6}
  - {name: herd, count: 6, nat: 0.5, blocked_udp: 0.5}
  - {role: hostile, count: 6, attack: {behaviours: [fill-slots, %s]}}
events: [%s]`

func TestRestartedNodesAreSoonLiveWhateverLiarsDoToTheirProofs(t *testing.T) {
	testmark.Slow(t)
	restart := func(t *testing.T, behaviour string) map[string]int64 {
		run, r := simulate(t, fmt.Sprintf(restartAmongLiars, behaviour, "{do: kill, at: 1s, for: 3100ms, group: herd}"), Options{})
		if err := r.Err(); err != nil || len(run.Bans) > 0 || r.TimeToTipS.Starts != 6 || r.TimeToTipS.Max > 5 {
			t.Errorf("starts took %+v, with %d bans: %v", r.TimeToTipS, len(run.Bans), err)
		}
		return run.BytesByKind
	}
	calm := restart(t, "relay")
	fewerPaths := func(bytes map[string]int64) bool { return bytes["nonce-path"] < calm["nonce-path"]*9/10 }
	for behaviour, shows := range map[string]func(map[string]int64) bool{
		"drop-nonces":  fewerPaths,
		"hold-paths":   fewerPaths,
		"pad-paths":    func(bytes map[string]int64) bool { return bytes["nonce-path"] > 2*calm["nonce-path"] },
		"churn-nonces": func(bytes map[string]int64) bool { return bytes["nonces"] > 2*calm["nonces"] },
	} {
		t.Run(behaviour, func(t *testing.T) {
			if bytes := restart(t, behaviour); !shows(bytes) {
				t.Errorf("the attack does not show in %v beside %v", bytes, calm)
			}
		})
	}
}

func TestANetworkOfLiveNodesSendsNoNonces(t *testing.T) {
	run, r := simulate(t, fmt.Sprintf(restartAmongLiars, "relay", ""), Options{})
	if bytes := run.BytesByKind["nonces"] + run.BytesByKind["nonce-path"]; bytes > 0 || r.Err() != nil || run.Checked["starts"] != 13 {
		t.Errorf("%d bytes after %d starts: %v", bytes, run.Checked["starts"], r.Err())
	}
}

func TestADamagedCopyGoesLiveWithoutWaitingForFinality(t *testing.T) {
	_, r := simulate(t, `
storage: real
warmup: 6s
blocks: 15
settle: 20s
chain: {history: [{blocks: 10, bytes: 1KB}], eras: [{bytes: 2KB}], finality_lag: 900}
nodes: [{role: sequencer}, {name: copy, offline: true}, {name: own}]
events:
  - {do: reorg, at: 2s, depth: 2}
  - {do: harm-files, age: 3s, at: 9s, group: copy}`, Options{})
	if r.Err() != nil || r.TimeToTipS == nil {
		t.Errorf("it took %v: %v", r.TimeToTipS, r.Err())
	}
}

func TestARestartTakesAtMostASecondAndTwoBlocksAtAnyPaceThoughThePublisherMoves(t *testing.T) {
	testmark.Slow(t)
	for _, interval := range []time.Duration{100 * time.Millisecond, time.Minute} {
		span := max(4*interval, 12*time.Second)
		run, r := simulate(t, fmt.Sprintf(`
warmup: %[1]v
blocks: %[2]d
settle: %[1]v
chain: {interval: %[3]v, eras: [{bytes: 2KB}]}
nodes: [{count: 5, bootstraps: 2}, {name: next}, {name: herd, count: 4, blocked_udp: 0.5}]
events:
  - {do: kill, at: 1s, for: 2s, group: herd}
  - {do: move-sequencer, at: 3s, group: next}`, span, span/interval, interval), Options{})
		if err := r.Err(); err != nil {
			t.Fatal(err)
		}
		for _, n := range run.Nodes {
			if wait := waitAtTip(run, n); n.Group == "herd" && wait > time.Second+2*interval {
				t.Errorf("with a block every %v, node %d waited at the tip for %v", interval, n.Index, wait)
			}
		}
	}
}

// waitAtTip is how long after it first had the newest block a node went live, in its last run.
func waitAtTip(run *record.Run, n *record.Node) time.Duration {
	reached, live := run.End, run.End
	for _, s := range n.Steps {
		newer := func(b record.Block) bool { return b.SignedAt <= s.At && b.Height > uint64(s.Height) }
		switch {
		case s.State == record.Down:
			reached, live = run.End, run.End
		case s.State == record.Live:
			live = min(live, s.At)
		case !slices.ContainsFunc(run.Blocks, newer):
			reached = min(reached, s.At)
		}
	}
	return max(live-reached, 0)
}
