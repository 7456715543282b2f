package local

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/labnode"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/signer"
)

// TestMain makes the test program serve as the node program too.
func TestMain(m *testing.M) {
	if slices.Contains(os.Args, "node") {
		if err := labnode.Serve(os.Stdin, os.Stdout); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		os.Exit(0)
	}
	m.Run()
}

func plan(t *testing.T, text string) *scenario.Plan {
	t.Parallel()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s.Plan(1)
}

// The tests run by the clock, so they ask only for what any machine manages in
// many times the time needed, and never for an upper bound on lag.

func TestRealNodesKeepThePromisesThroughFaults(t *testing.T) {
	testmark.Slow(t)
	p := plan(t, `
warmup: 3s
blocks: 12
settle: 20s
nodes: [{count: 2}, {name: unlucky, behind: 20}]
chain: {interval: 1s, history: [{blocks: 50, bytes: 2KB}], eras: [{bytes: 8KB}], finality_lag: 10}
queries: {per_second: 5, proofs: 0.5, subscribers: 1}
events:
  - {do: power-cut, at: 2s, for: 1s, group: unlucky}
  - {do: reorg, at: 5500ms, depth: 4}
  - {do: full-disk, at: 7s, for: 2s, group: unlucky}`)
	run, err := Run(t.Context(), p, Options{Command: []string{os.Args[0], "node"}})
	if err != nil {
		t.Fatal(err)
	}
	if len(run.Violations) > 0 || run.Checked["proofs"] == 0 || run.Checked["changes"] == 0 || run.Checked["requests"] == 0 {
		t.Errorf("found %v in %v", run.Violations, run.Checked)
	}
	steps := run.Nodes[3].Steps
	if !slices.ContainsFunc(steps, func(s record.Step) bool { return s.State == record.Down }) || steps[len(steps)-1].Height < 60 {
		t.Errorf("the unlucky node did not go down and come back: %v", steps)
	}
}

func TestTwoHostsAgreeOnTheChainAndFeelTheDistance(t *testing.T) {
	testmark.Slow(t)
	p := plan(t, `
warmup: 10s
blocks: 15
settle: 8s
network: {regions: [{name: far, share: 1, rtt_ms: [200]}]}
nodes: [{count: 3}]
chain: {interval: 1s, eras: [{bytes: 2KB}]}`)
	r := report.New(onTwoHosts(t, p), p.Scenario)
	if r.Nodes != 4 || len(r.Violations) > 0 || r.TipLagMs == nil || r.TipLagMs.P50 < 100 || r.Copies.Mean < 1 {
		r.WriteTable(t.Output())
		t.Fail()
	}
}

func TestNodesFollowARealGroupOfSignersThroughTheLossOfItsLeader(t *testing.T) {
	testmark.Slow(t)
	run := onTwoHosts(t, plan(t, `
warmup: 25s
blocks: 25
settle: 0s
nodes: [{name: first, role: sequencer, signer: true}, {name: others, count: 2, signer: true}, {name: plain}]
chain: {interval: 1s, eras: [{bytes: 2KB}]}
queries: {per_second: 2, proofs: 0.5}
events: [{do: power-cut, at: 2500ms, group: first}]`))
	steps := run.Nodes[3].Steps
	i := slices.IndexFunc(run.Blocks, func(b record.Block) bool { return b.SignedAt > 4*time.Second })
	if len(run.Violations) > 0 || run.Checked["proofs"] == 0 || i < 1 || uint64(steps[len(steps)-1].Height) < run.Blocks[i].Height {
		t.Errorf("found %v in %v; block %d was the first after the loss, and a node took these steps: %v", run.Violations, run.Checked, i+1, steps)
	}
}

func TestARealGroupCarriesOnAHistoryUnwindsAndRotatesItsKey(t *testing.T) {
	testmark.Slow(t)
	p := plan(t, `
warmup: 25s
blocks: 25
settle: 0s
nodes: [{name: first, role: sequencer, signer: true}, {name: others, count: 2, signer: true}, {name: plain}]
chain: {interval: 1s, history: [{blocks: 20, bytes: 2KB}], eras: [{bytes: 2KB}]}
queries: {per_second: 2, proofs: 0.5}
events: [{do: rotate, at: -20s}, {do: reorg, at: 2500ms, depth: 2, every: 4s}]`)
	run := onTwoHosts(t, p)
	steps, heights := run.Nodes[3].Steps, map[uint64]bool{}
	replaced := slices.ContainsFunc(run.Blocks, func(b record.Block) bool {
		defer func() { heights[b.Height] = true }()
		return heights[b.Height]
	})
	if len(run.Violations) > 0 || !replaced || uint64(steps[len(steps)-1].Height) < signer.RotationOf(p).From {
		t.Errorf("found %v and %q; a block was replaced: %v; a node took these steps: %v", run.Violations, run.Warnings, replaced, steps)
	}
}

func onTwoHosts(t *testing.T, p *scenario.Plan) *record.Run {
	ip := netip.AddrFrom4([4]byte{127, 251, byte(rand.IntN(250)), byte(1 + rand.IntN(250))})
	hosts, start := []netip.AddrPort{netip.AddrPortFrom(ip, 21000), netip.AddrPortFrom(ip, 22000)}, time.Now().Add(time.Second)
	parts, errs := make([]*record.Run, 2), make([]error, 2)
	var running sync.WaitGroup
	for i := range hosts {
		running.Go(func() {
			parts[i], errs[i] = Run(t.Context(), p, Options{Command: []string{os.Args[0], "node"}, Hosts: hosts, Index: i, Start: start, CarrierMTU: 1500})
		})
	}
	running.Wait()
	if errs[0] != nil || errs[1] != nil {
		t.Fatal(errs)
	}
	run, err := record.Merge(parts)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

// The leaf can reach nobody but a node behind NAT, which has to dial it.
func TestANodeBehindNATFollowsServesAndRelays(t *testing.T) {
	testmark.Slow(t)
	p := plan(t, `
warmup: 4s
blocks: 10
settle: 15s
nodes:
  - {name: open, bootstraps: 1}
  - {name: home, nat: 1, behind: 20, bootstrap_from: {open: 1, leaf: 1}}
  - {name: leaf, behind: 20}
chain: {interval: 1s, history: [{blocks: 20, bytes: 2KB}], eras: [{bytes: 64KB}]}
events: [{do: reach, at: -4s, group: leaf, others: {group: home}}]`)
	run, err := Run(t.Context(), p, Options{Command: []string{os.Args[0], "node"}})
	if err != nil {
		t.Fatal(err)
	}
	leaf := run.Nodes[slices.IndexFunc(run.Nodes, func(n *record.Node) bool { return n.Group == "leaf" })]
	if len(run.Violations) > 0 || leaf.Steps[len(leaf.Steps)-1].Height < 30 {
		t.Errorf("found %v; the leaf took these steps: %v", run.Violations, leaf.Steps)
	}
}
