package worlds

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
)

func generate(t *testing.T, seed uint64) *World {
	t.Helper()
	w, err := Generate(seed)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// Scores of different commits can be compared only if this holds.
func TestTheWorldsNeverChange(t *testing.T) {
	const want = "5206df26a45c28a7"
	digest := sha256.New()
	for seed := range uint64(40) {
		digest.Write([]byte(generate(t, seed).Text))
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)[:8]); got != want {
		t.Errorf("the first 40 worlds have the digest %s, want %s", got, want)
	}
}

// The chain of the base is 10 Mbit/s.
func TestEachRuleOfFeasibilityRejectsAWorldByItself(t *testing.T) {
	const base = `
chain: {interval: 100ms, eras: [{bytes: 125KB}]}
network: {regions: [{name: a, share: 1, rtt_ms: [10, 10]}, {name: b, share: 1, rtt_ms: [10], bottleneck: 50Mbit}]}
nodes:
  - {role: sequencer, region: a, links: [{down: 40Mbit}]}
  - {name: open, count: 10, region: a, cores: 2, links: [{down: 20Mbit, up: 30Mbit}]}
  - {name: closed, count: 10, region: a, nat: 1, links: [{down: 21Mbit, up: 19Mbit}]}
  - {name: site, count: 10, region: b, links: [{down: 22Mbit, up: 20Mbit}]}
events:
  - {do: cross-traffic, at: 3s, for: 1s, count: 1, group: open, direction: down, rate: 5Mbit}`
	for _, c := range []struct{ old, new, want string }{
		{"", "", ""},
		{"rate: 5Mbit", "rate: 6Mbit", "downlink"},
		{"down: 40Mbit", "down: 39Mbit", "sequencer"},
		{"bottleneck: 50Mbit", "bottleneck: 49Mbit", "too narrow"},
		{"up: 19Mbit", "up: 5Mbit", "the uplinks are"},
		{"count: 10, region: a, nat: 1", "count: 40, region: a, nat: 1", "the uplinks are"},
		{"up: 20Mbit", "up: 14Mbit", "one side"},
		{"125KB", "750KB", "cores"},
		{"events:", "  - {name: thin, count: 1, region: a, links: [{down: 20Mbit, up: 400kbit}]}\nevents:", ""},
		{"events:", "  - {name: thin, count: 1, region: a, links: [{down: 20Mbit, up: 399kbit}]}\nevents:", "the uplink of node"},
		{"40Mbit}]}", "1Gbit}]}\n  - {name: thin, count: 8, region: a, links: [{down: 20Mbit, up: 1Mbit}]}", ""},
		{"40Mbit}]}", "1Gbit}]}\n  - {name: thin, count: 9, region: a, links: [{down: 20Mbit, up: 1Mbit}]}", "the uplinks are"},
	} {
		s, err := scenario.Parse([]byte(strings.Replace(base, c.old, c.new, 1)))
		if err != nil {
			t.Fatal(err)
		}
		err = feasible(s.Plan(1), generatedMargins(10*scenario.Mbit))
		if (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("with %q: got %v, want %q", c.new, err, c.want)
		}
	}
}

func TestSevenInTenMustBeCloseAndNineNearAndNoneMayFail(t *testing.T) {
	for _, c := range []struct {
		others []Grade
		met    bool
	}{{[]Grade{Near, Near, Within}, true}, {[]Grade{Near, Near, Near, Near}, false}, {[]Grade{Within, Within}, false}, {[]Grade{Failed}, false}} {
		scores := make([]Score, 10)
		for i := range scores {
			scores[i] = Score{Grade: Close, P99Ms: 1, LimitMs: 1}
			if i < len(c.others) {
				scores[i].Grade = c.others[i]
			}
		}
		if got := Summarise(scores); got.Met != c.met {
			t.Errorf("with %v: %v", c.others, got)
		}
	}
}

// The world is cut down, to run in a moment.
func TestAWorldIsScoredAndTheScoreSurvivesItsFile(t *testing.T) {
	w := generate(t, 6)
	w.Plan.Scale(20)
	w.Plan.Warmup, w.Plan.Blocks, w.Plan.Settle = 6*time.Second, 4, 2*time.Second
	w.Plan = w.Plan.Scenario.Plan(6)
	s, err := w.Run(t.Context())
	if err != nil || s.Crash != "" {
		t.Fatal(err, s.Crash)
	}
	if s.FloorP99Ms <= 0 || s.P99Ms <= s.FloorP99Ms || math.Abs(float64(1.15*s.ParP99Ms+75-s.LimitMs)) > 1e-6 {
		t.Errorf("got %+v", s)
	}
	s.P99Ms = report.Figure(math.Inf(1))
	text, _ := json.Marshal(s)
	var again Score
	if err := json.Unmarshal(text, &again); err != nil || again.P99Ms != s.P99Ms {
		t.Errorf("%s was read as %+v: %v", text, again, err)
	}
	if svg, err := Plot([]Score{again}); err != nil || !bytes.Contains(svg, []byte("never")) {
		t.Errorf("the plot has no place for an infinite lag: %v", err)
	}
}

func TestEachKindOfStrainIsNamed(t *testing.T) {
	for seed, want := range map[uint64]string{6610300: "", 6610307: "overload", 6610309: "source", 6610314: "site", 6610447: "tcp,trickle"} {
		if got := generate(t, seed).Strain(); got != want {
			t.Errorf("world %d has the strain %q, want %q", seed, got, want)
		}
	}
}
