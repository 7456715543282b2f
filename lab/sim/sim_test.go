package sim

import (
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/simnet"
)

func simulate(t *testing.T, text string, options Options) (*record.Run, *report.Report) {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	run, err := Run(t.Context(), s.Plan(1), options)
	if err != nil {
		t.Fatal(err)
	}
	return run, report.New(run, s)
}

const eventful = `
warmup: 6s
blocks: 8
settle: 20s
queries: {per_second: 2}
chain: {history: [{blocks: 40, bytes: 1KB}], eras: [{bytes: 20KB, writes: 10}], finality_lag: 10}
nodes:
  - {count: 26, nat: 0.3}
  - {name: late, count: 2, offline: true, data: none, fsync: 100ms}
  - {role: hostile, count: 6, attack: {behaviours: [withhold, false-tip, poison-addresses]}}
events:
  - {do: start, at: 1s, group: late}
  - {do: power-cut, at: 2s, after_signing: 60ms, for: 1s, count: 8, busiest: true}
  - {do: reorg, at: 7s, depth: 3}
  - {do: partition, at: 8s, for: 3s, region: eu}
`

func TestASeedGivesOneRecordOnAnyNumberOfCores(t *testing.T) {
	testmark.Slow(t)
	for _, variant := range []string{"storage: model", "storage: real", "machines: {count: 5, cores: 2}"} {
		text := eventful + variant
		one, r := simulate(t, text, Options{Network: simnet.Options{Workers: 1}})
		many, _ := simulate(t, text, Options{Network: simnet.Options{Workers: 3}})
		if !reflect.DeepEqual(one, many) {
			t.Errorf("%s: the records differ", variant)
		}
		if err := r.Err(); err != nil || r.TipLagMs.Pairs < 100 {
			t.Errorf("%s: %v, with %d pairs", variant, err, r.TipLagMs.Pairs)
		}
	}
}

func TestReturningNodesAmongPrunedPeersReachTheTip(t *testing.T) {
	testmark.Slow(t)
	text, err := os.ReadFile("../../scenarios/returning.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if _, r := simulate(t, string(text), Options{}); r.Err() != nil {
		t.Fatal(r.Err())
	}
}

func TestWholeBlocksOnGossipSubArriveManyTimesOver(t *testing.T) {
	_, r := simulate(t, "{relay: gossipsub, warmup: 10s, blocks: 4, settle: 4s, nodes: [{count: 30}], chain: {eras: [{bytes: 100KB}]}}", Options{})
	if r.Err() != nil || r.Copies.Mean < 3 || r.Copies.Mean > 12 {
		t.Errorf("%v copies: %v", r.Copies.Mean, r.Err())
	}
}

func TestASmallerGossipSubMeshBringsFewerCopies(t *testing.T) {
	const network = "relay: gossipsub, warmup: 10s, blocks: 4, settle: 4s, nodes: [{count: 30}], chain: {eras: [{bytes: 100KB}]}"
	_, usual := simulate(t, "{"+network+"}", Options{})
	_, small := simulate(t, "{degree: 3, "+network+"}", Options{})
	if small.Err() != nil || small.Copies.Mean > 0.7*usual.Copies.Mean {
		t.Errorf("%v copies at a degree of 3, and %v at 8: %v", small.Copies.Mean, usual.Copies.Mean, small.Err())
	}
}

func TestANodeThatIsCutOffMissesBlocksButBreaksNoPromise(t *testing.T) {
	_, r := simulate(t, `
warmup: 6s
blocks: 5
settle: 40s
chain: {eras: [{kind: empty}]}
nodes: [{count: 4}, {name: alone}]
events: [{do: partition, at: -1s, group: alone}]`, Options{})
	if err := r.Err(); r.MissingPairs != 5 || len(r.Violations) > 0 || !strings.Contains(err.Error(), "missing") {
		t.Errorf("%d missing pairs, violations %v: %v", r.MissingPairs, r.Violations, err)
	}
}

// Its link needs 10 s. Forgetting blocks whose chunks were still queued at its
// parents, and then asking every peer for them, once made that 80.
func TestALinkThinnerThanABacklogsPaceIsNotSwampedForLong(t *testing.T) {
	testmark.Slow(t)
	_, r := simulate(t, `
warmup: 24s
blocks: 4
settle: 36s
nodes: [{name: thin, links: [{down: 20Mbit}]}, {count: 40, links: [{down: 100Mbit}]}]
events: [{do: reorg, at: 3s, depth: 10, length: 21}]
limits: [{metric: reorg_recovery_s, max: 35}]`, Options{})
	if err := r.Err(); err != nil {
		t.Error(err)
	}
}

// Its link carries a tenth of the chain, so it never holds a block that was signed
// after its start. It has no pairs, so none is missing.
func TestANodeThatNeverGoesLiveFailsTheRun(t *testing.T) {
	_, r := simulate(t, `
warmup: 6s
blocks: 5
chain: {history: [{blocks: 20, bytes: 100KB}], eras: [{bytes: 100KB}]}
nodes: [{count: 4, bootstraps: 3}, {name: thin, data: none, links: [{down: 40kbit}]}]`, Options{})
	if r.NeverLive != 1 || r.MissingPairs != 0 || !strings.Contains(fmt.Sprint(r.Err()), "live") {
		t.Errorf("%d never live, %d missing pairs: %v", r.NeverLive, r.MissingPairs, r.Err())
	}
}

func TestALimitsWindowCountsFromTheEndOfTheWarmUp(t *testing.T) {
	_, r := simulate(t, `
warmup: 10s
blocks: 6
chain: {eras: [{kind: empty}]}
nodes: [{count: 4}]
events: [{name: slow, do: path, at: 5s, rtt: 2s, group: sequencer}]
limits:
  - {metric: tip_lag_ms.max, max: 500, to: 5s}
  - {metric: tip_lag_ms.p50, min: 1000, from: 6s}
  - {metric: tip_lag_ms.max, max: 500, event: slow, from: -5s, to: 0s}`, Options{})
	for _, v := range r.Limits {
		if !v.Met {
			t.Error(v)
		}
	}
}

func TestARunThatPassesItsBudgetOfEventsIsCutShort(t *testing.T) {
	const text = "{warmup: 4s, blocks: 20, nodes: [{count: 4}], chain: {eras: [{kind: empty}]}}"
	whole, _ := simulate(t, text, Options{})
	cut, _ := simulate(t, text, Options{MaxEvents: whole.Events / 2})
	if whole.CutShort || !cut.CutShort || cut.End >= whole.To || cut.Events >= whole.Events {
		t.Errorf("with half of %d events the run ended at %v, after %d", whole.Events, cut.End, cut.Events)
	}
}
