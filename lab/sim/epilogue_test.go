package sim

import (
	"slices"
	"testing"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/record"
)

// Nothing becomes final in this run. The copy first starts when it is harmed.
const harmedWithoutFinality = `
storage: real
warmup: 6s
blocks: 15
settle: 20s
chain: {history: [{blocks: 10, bytes: 1KB}], eras: [{bytes: 2KB}], finality_lag: 900}
nodes: [{role: sequencer}, {name: copy, offline: true}, {name: own}]
events:
  - {do: reorg, at: 2s, depth: 2}
`

const theCopy, theOwn = 1, 2

// doubting has a node wait for finality, whatever its files say.
type doubting struct{ storage.Store }

func (d doubting) Progress() blockstore.Progress {
	p := d.Store.Progress()
	p.HighWater.Unknown = true
	return p
}

// doubtFrom does that to a node from one of its starts on.
func doubtFrom(node, start int) Options {
	return Options{Adjust: func(index int, cfg *core.Config) {
		if index != node {
			return
		}
		if start--; start <= 0 {
			cfg.Store = doubting{cfg.Store}
		}
	}}
}

func TestADamagedCopyThatEndsInTheWaitForFinalityIsExcused(t *testing.T) {
	run, r := simulate(t, harmedWithoutFinality+"  - {do: harm-files, age: 3s, at: 9s, group: copy}", doubtFrom(theCopy, 1))
	if !run.Nodes[theCopy].AwaitedFinality || r.Err() != nil {
		t.Errorf("excused: %v; %v", run.Nodes[theCopy].AwaitedFinality, r.Err())
	}
	if slices.ContainsFunc(run.Nodes[theCopy].Steps, func(s record.Step) bool { return s.At > run.End || s.State == record.Live }) {
		t.Error("the record goes on after the end")
	}
	if slices.ContainsFunc(run.Blocks, func(b record.Block) bool { return b.Invalid }) {
		t.Error("the end was judged by the certificate that came after it")
	}
}

func TestNoOtherWaitForFinalityIsExcused(t *testing.T) {
	testmark.Slow(t)
	for name, c := range map[string]struct {
		events      string
		node, start int
	}{
		"it has its proof":   {"  - {do: harm-files, age: 3s, at: 9s, group: own}", theOwn, 2},
		"nothing was harmed": {"  - {do: start, at: 9s, group: copy}", theCopy, 1},
		"the copy had answered": {"  - {do: start, at: 1s, group: copy}\n" +
			"  - {do: harm-files, age: 3s, at: 15s, group: copy}", theCopy, 2},
		"it stays behind": {"  - {do: harm-files, age: 3s, at: 9s, group: copy}\n" +
			"  - {do: path, at: 43s, rtt: 40s, group: copy}", theCopy, 1},
		"it catches up only after the end": {"  - {do: harm-files, age: 3s, at: 9s, group: copy}\n" +
			"  - {do: path, at: 39s, for: 10900ms, rtt: 21s, group: copy}", theCopy, 1},
		"it goes on waiting": {"  - {do: harm-files, age: 3s, at: 9s, group: copy}\n" +
			"  - {do: path, at: 49500ms, rtt: 20s, group: copy}", theCopy, 1},
	} {
		t.Run(name, func(t *testing.T) {
			run, r := simulate(t, harmedWithoutFinality+c.events, doubtFrom(c.node, c.start))
			if run.Nodes[c.node].AwaitedFinality || r.NotLiveAtEnd != 1 || r.Err() == nil {
				t.Errorf("excused: %v; %d not live: %v", run.Nodes[c.node].AwaitedFinality, r.NotLiveAtEnd, r.Err())
			}
		})
	}
}
