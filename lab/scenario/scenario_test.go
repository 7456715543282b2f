package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"
)

func parse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestOneLineIsTheReferenceNetwork(t *testing.T) {
	p := parse(t, "nodes: [{count: 1000}]").Plan(1)
	inEU, slow := 0, 0
	for _, n := range p.Nodes[1:] {
		if n.Region == 0 {
			inEU++
		}
		if n.Link.Up == 50*Mbit {
			slow++
		}
		if len(n.Bootstraps) < 2 {
			t.Fatalf("node %d has bootstraps %v", n.Index, n.Bootstraps)
		}
	}
	if inEU != 400 || slow != 300 {
		t.Errorf("%d nodes in eu and %d on slow links, want 400 and 300", inEU, slow)
	}
	source := p.Nodes[p.Sequencer]
	if rtt := p.Network.RTT(source.Region, 0); source.Link.Up != Gbit || rtt != 90*time.Millisecond {
		t.Errorf("the sequencer has %v and is %v from eu", source.Link.Up, rtt)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"nodes: [{cuont: 3}]":                                      "cuont",
		"nodes: [{links: [{down: 50}]}]":                           "not a rate",
		"nodes: [{region: mars}]":                                  "mars",
		"nodes: [{}, {}]":                                          "another group",
		"{nodes: [{}], events: [{do: explode}]}":                   "explode",
		"{nodes: [{}], events: [{do: kill, group: x}]}":            `no group "x"`,
		"{nodes: [{}], events: [{do: reorg}]}":                     "depth",
		"{nodes: [{}], limits: [{metric: speed, max: 1}]}":         "speed",
		"{nodes: [{}], network: {regions: [{name: a, share: 1}]}}": "round trips",
		"": "needs nodes",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a mention of %q", text, err, want)
		}
	}
}

func TestTheSeedDecidesThePlan(t *testing.T) {
	s := parse(t, "{nodes: [{count: 50, nat: 0.5}], events: [{do: churn, share: 0.2}]}")
	if !reflect.DeepEqual(s.Plan(7), s.Plan(7)) || reflect.DeepEqual(s.Plan(7).Nodes, s.Plan(8).Nodes) {
		t.Error("plans must be equal exactly when their seeds are")
	}
}

func TestSybilsGetTheSubnetsThatTheyAskFor(t *testing.T) {
	p := parse(t, `
nodes:
  - {name: few, role: hostile, count: 40, subnets: 3, identities: 4}
  - {name: own, role: hostile, count: 40, subnets: own}`).Plan(1)
	subnets, addresses := map[string]map[int]bool{"few": {}, "own": {}}, map[[2]int]bool{}
	for _, n := range p.Nodes[1:] {
		subnets[n.Group.Name][n.Subnet], addresses[[2]int{n.Subnet, n.Host}] = true, true
	}
	if len(subnets["few"]) != 3 || len(subnets["own"]) != 40 || len(addresses) != 50 {
		t.Errorf("%d and %d subnets, %d addresses", len(subnets["few"]), len(subnets["own"]), len(addresses))
	}
}

func TestEventsRepeatJustAfterSigningsAndFindTheBusiest(t *testing.T) {
	p := parse(t, `
blocks: 10
nodes: [{count: 20}]
events: [{do: power-cut, at: -3s, every: 10s, after_signing: 80ms, share: 0.1, busiest: true}]`).Plan(1)
	var times []time.Duration
	for _, step := range p.Steps {
		times = append(times, step.At/time.Millisecond)
	}
	if !reflect.DeepEqual(times, []time.Duration{-1920, 8080, 18080}) {
		t.Errorf("steps at %d ms", times)
	}
	if got := p.Steps[0].Nodes(func(i int) int64 { return int64(i) }); !reflect.DeepEqual(got, []int{20, 19}) {
		t.Errorf("the busiest are %v", got)
	}
}

func TestErasRepeat(t *testing.T) {
	eras := parse(t, "{nodes: [{}], chain: {eras: [{blocks: 2, bytes: 2KB}, {blocks: 1}]}}").Chain.Eras
	for i, want := range []Bytes{2000, 2000, 1 << 20, 2000} {
		if got := SizeOf(eras, i, 0).Bytes; got != want {
			t.Errorf("block %d has %d bytes, want %d", i, got, want)
		}
	}
}

func TestEveryShippedScenarioLoads(t *testing.T) {
	paths, _ := filepath.Glob("../../scenarios/*.yaml")
	attacks, _ := filepath.Glob("../../scenarios/*/*.yaml")
	if len(paths) == 0 || len(attacks) == 0 {
		t.Fatal("no scenarios were found")
	}
	for _, path := range append(paths, attacks...) {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestTheReferencePageHasEveryKeyAndAnExampleThatLoads(t *testing.T) {
	page, err := os.ReadFile("../../docs/lab.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(page), "```yaml")
	example, _, _ = strings.Cut(example, "```")
	parse(t, example)

	words := strings.Fields(strings.Trim(fmt.Sprint(nodeActions, chainActions, Defects, Behaviours), "[]"))
	for _, v := range []any{Scenario{}, Group{}, Link{}, Attack{}, Network{}, Region{}, Chain{}, Era{}, Size{}, Queries{}, Event{}, Target{}, Limit{}} {
		for field := range reflect.TypeOf(v).Fields() {
			words = append(words, strings.TrimSuffix(field.Tag.Get("yaml"), ",inline"))
		}
	}
	for _, word := range words {
		word = strings.Trim(word, "[]")
		if !regexp.MustCompile("[`{ ]"+word+"[`,}]").Match(page) && word != "" {
			t.Errorf("the page does not mention %q", word)
		}
	}
}
