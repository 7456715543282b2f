package report

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

const ms = time.Millisecond

func ref(branch byte, height int) chain.Ref {
	return chain.Ref{Height: uint64(height), Hash: chain.Hash{1, branch, byte(height)}}
}

// tenBlocks has block h signed at 2(h-1) seconds.
func tenBlocks() *record.Run {
	run := &record.Run{Scenario: "test", To: 20 * time.Second, End: 30 * time.Second}
	for h := 1; h <= 10; h++ {
		run.Blocks = append(run.Blocks, record.Block{Ref: ref(0, h), Parent: ref(0, h-1).Hash, Weight: uint64(h), SignedAt: signing(h), Bytes: 1e6})
	}
	return run
}

func signing(height int) time.Duration { return time.Duration(height-1) * 2 * time.Second }

// follower adds a node that is live from before the run, up to a height.
func follower(run *record.Run, lag time.Duration, upTo int) *record.Node {
	n := &record.Node{Index: len(run.Nodes), Group: "full", Region: "eu", DownMbit: 8}
	n.Observe(-5*time.Second, record.Live, ref(0, 0))
	for h := 1; h <= upTo; h++ {
		n.Observe(signing(h)+lag, record.Live, ref(0, h))
	}
	run.Nodes = append(run.Nodes, n)
	return n
}

func judge(t *testing.T, run *record.Run, more string) *Report {
	t.Helper()
	s, err := scenario.Parse([]byte("nodes: [{count: 5}]\n" + more))
	if err != nil {
		t.Fatal(err)
	}
	return New(run, s)
}

func near(got Figure, want float64) bool { return math.Abs(float64(got)-want) < 1e-6 }

func TestLagIsOverHonestNodesOnly(t *testing.T) {
	run := tenBlocks()
	follower(run, 100*ms, 10)
	follower(run, 300*ms, 10)
	follower(run, 900*ms, 3).Hostile = true
	r := judge(t, run, "")
	if lag := r.TipLagMs; !near(lag.P50, 100) || !near(lag.P99, 300) || lag.WorstNode != 1 || lag.Pairs != 20 || r.Err() != nil {
		t.Fatalf("got %+v and %v", lag, r.Err())
	}
}

func TestABlockThatNeverArrivesIsNullAndFailsTheRun(t *testing.T) {
	run := tenBlocks()
	follower(run, 100*ms, 8)
	r := judge(t, run, "")
	text, _ := json.Marshal(r)
	if r.MissingPairs != 2 || r.Err() == nil || !strings.Contains(string(text), `"p99":null`) || strings.Contains(string(text), "reorg_recovery_s") {
		t.Fatalf("got %s", text)
	}
}

func TestANodeThatIsSyncingAgainStillCounts(t *testing.T) {
	run := tenBlocks()
	n := follower(run, 100*ms, 4)
	n.Observe(15*time.Second, record.Syncing, ref(0, 8))
	n.Observe(19*time.Second, record.Live, ref(0, 10))
	if r := judge(t, run, ""); !near(r.TipLagMs.Max, 11_000) || r.TipLagMs.Pairs != 10 || !near(*r.LongestEclipseS, 12.9) {
		t.Fatalf("got %+v and an eclipse of %v", r.TipLagMs, r.LongestEclipseS)
	}
}

func TestARestartedNodeCountsTowardsTimeToTipUntilItIsLive(t *testing.T) {
	run := tenBlocks()
	n := follower(run, 100*ms, 2)
	n.Observe(signing(3)+50*ms, record.Down, ref(0, 2))
	n.Observe(9*time.Second, record.Syncing, ref(0, 2))
	n.Observe(16500*ms, record.Live, ref(0, 9))
	n.Observe(signing(10)+100*ms, record.Live, ref(0, 10))
	// It lacked three blocks of a second each.
	r := judge(t, run, "limits: [{metric: time_to_tip_s.max, max: 1, link_times: 2}]")
	if r.TipLagMs.Pairs != 3 || !near(r.TimeToTipS.Max, 7.5) || !near(*r.Limits[0].Max, 7) || r.Limits[0].Met {
		t.Fatalf("got %+v, %+v and %v", r.TipLagMs, r.TimeToTipS, r.Limits)
	}
}

func TestAnOrphanedOrBulkBlockHasNoLagButTheReorgIsTimed(t *testing.T) {
	run := tenBlocks()
	for h, parent := 9, ref(0, 8); h <= 11; h, parent = h+1, ref(1, h) {
		run.Blocks = append(run.Blocks, record.Block{Ref: ref(1, h), Parent: parent.Hash, Weight: uint64(h), SignedAt: 19 * time.Second, Bulk: true})
	}
	follower(run, 100*ms, 9).Observe(22*time.Second, record.Live, ref(1, 11))
	if r := judge(t, run, ""); r.TipLagMs.Pairs != 8 || r.MissingPairs != 0 || !near(*r.ReorgRecoveryS, 3) {
		t.Fatalf("got %+v and %v", r.TipLagMs, r.ReorgRecoveryS)
	}
}

func TestCopiesLeaveOutTheWarmUpAndTheSequencersNode(t *testing.T) {
	run := tenBlocks()
	follower(run, 100*ms, 10).Counts = []record.Count{{At: -time.Second}, {In: 5e6}, {At: run.To, In: 17e6}, {At: run.End, In: 99e6}}
	publisher := follower(run, 10*ms, 10)
	publisher.Sequencer, publisher.Counts = true, []record.Count{{}, {At: run.To, Out: 60e6}}
	if r := judge(t, run, ""); !near(r.Copies.Mean, 1.2) || !near(*r.SequencerUploadCopies, 6) {
		t.Fatalf("got %+v and %v", r.Copies, r.SequencerUploadCopies)
	}
}

func TestALimitAppliesToItsWindow(t *testing.T) {
	run := tenBlocks()
	follower(run, 100*ms, 10).Steps[6].At += time.Second // block 6, signed at 10 s
	run.Marks = []record.Mark{{At: 9 * time.Second, Name: "kill"}}
	r := judge(t, run, `
events: [{do: kill, at: 9s, count: 1}]
limits:
  - {metric: tip_lag_ms.max, max: 500, event: kill, to: 2s}
  - {metric: tip_lag_ms.max, max: 500, event: kill, to: 2s, outside: true}
  - {metric: answered_share, min: 0.5}`)
	if r.Limits[0].Met || !r.Limits[1].Met || r.Limits[2].Met {
		t.Fatalf("got %v", r.Limits)
	}
}

func TestThePageHasItsPlotsAndNeedsNothingElse(t *testing.T) {
	run := tenBlocks()
	follower(run, 100*ms, 10)
	follower(run, 300*ms, 9)
	late := &record.Node{Index: 2, Progress: []record.Progress{{At: time.Second}, {At: 5 * time.Second, Headers: 3, Head: 2}}}
	late.Observe(time.Second, record.Syncing, ref(0, 0))
	run.Nodes, run.Marks = append(run.Nodes, late), []record.Mark{{At: time.Second, Name: "start"}}
	run.BytesByKind, run.Hosts = map[string]int64{"chunk": 5e6}, []record.Host{{Cores: 2, CPU: []float32{0.9, 0.8}}}
	dir := t.TempDir()
	if err := judge(t, run, "").WriteFiles(filepath.Join(dir, "r.json")); err != nil {
		t.Fatal(err)
	}
	page, _ := os.ReadFile(filepath.Join(dir, "r.html"))
	if n := strings.Count(string(page), "<svg"); n != 7 || strings.Contains(string(page), "src=") || !strings.Contains(string(page), "short of CPU") {
		t.Fatalf("the page has %d plots and %d bytes", n, len(page))
	}
}

func TestAComparisonNamesEachRunAndNeedsBlocks(t *testing.T) {
	quick, slow := tenBlocks(), tenBlocks()
	follower(quick, 100*ms, 10)
	follower(slow, 900*ms, 7)
	svg, err := Compare("lag", []string{"hare", "tortoise"}, []*record.Run{quick, slow})
	if err != nil || !strings.Contains(string(svg), "hare") || !strings.Contains(string(svg), "tortoise") {
		t.Errorf("a run is missing from the plot: %v", err)
	}
	if _, err := Compare("lag", []string{"empty"}, []*record.Run{tenBlocks()}); err == nil {
		t.Error("plotted a run with no nodes")
	}
}
