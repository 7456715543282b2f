package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/util/hugepages"
	"github.com/tessel-network/tessel/internal/util/version"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/simnet"
)

type runCommand struct {
	planFlags
	Backend string `enum:"sim,local" default:"sim" help:"What runs the nodes: ${enum}."`
	Report  string `placeholder:"FILE.json" help:"Write the report here, and a page of plots beside it."`
	Record  string `placeholder:"FILE" help:"Write the raw record here."`
	Diffs   string `type:"existingfile" placeholder:"FILE.jsonl.gz" help:"Read the diffs of recorded blocks from here."`

	logFlags `group:"Simulator"`
	Workers  int    `group:"Simulator" help:"Cores to use; all by default. The outcome is the same."`
	Take     uint64 `group:"Simulator" help:"Keep the seed's placement, events and chain, but draw all other chances anew."`
	Profile  string `group:"Simulator" placeholder:"FILE" help:"Write a CPU profile."`

	realFlags
}

// planFlags name an experiment.
type planFlags struct {
	Scenario string `arg:"" type:"existingfile" help:"The scenario's YAML file."`
	Seed     uint64 `default:"1" help:"Decides placement, events and the chain."`

	Nodes  int           `group:"Variations" help:"Scale the large groups to about so many nodes in all."`
	Blocks int           `group:"Variations" help:"Measure so many blocks."`
	Warmup time.Duration `group:"Variations" help:"Warm up for so long."`
	Relay  string        `group:"Variations" enum:",tessel,gossipsub" default:"" help:"Spread blocks with tessel or gossipsub."`
	Degree int           `group:"Variations" help:"Give GossipSub's mesh this degree."`
	// Stream took the p99 of 4,000 simulated nodes from 353 ms to 171 (at dd8decb). It is off so
	// that the scenario decides. Turn it on to compare the two. See journal/streaming.md; the
	// figures are in README.md.
	Stream bool `group:"Variations" help:"Have the sequencer stream its blocks."`

	RoundTrips string        `group:"Variations" type:"existingfile" placeholder:"FILE.csv" help:"Place the nodes evenly on this matrix of round trips."`
	Machines   string        `group:"Variations" placeholder:"COUNTxCORES" help:"In the simulator, have the nodes share the cores of so many machines."`
	StateWrite time.Duration `group:"Variations" help:"In the simulator, charge so much for applying a write."`
}

// plan names a varied scenario after its variations, so that its report cannot
// pass for the original's.
func (f *planFlags) plan() (*scenario.Plan, error) {
	s, err := scenario.Load(f.Scenario)
	if err != nil {
		return nil, err
	}
	vary := func(flag string, value any) { s.Name += fmt.Sprintf(" --%s %v", flag, value) }
	if f.Nodes > 0 {
		s.Scale(f.Nodes)
		vary("nodes", f.Nodes)
	}
	if f.Blocks > 0 {
		s.Blocks = f.Blocks
		vary("blocks", f.Blocks)
	}
	if f.Warmup > 0 {
		for i := range s.Events {
			if e := &s.Events[i]; e.At == -s.Warmup || e.At < -f.Warmup {
				e.At = -f.Warmup
			}
		}
		s.Warmup = f.Warmup
		vary("warmup", f.Warmup)
	}
	if f.Relay != "" {
		s.Relay = scenario.Relay(f.Relay)
		vary("relay", f.Relay)
	}
	if f.Degree > 0 {
		s.Degree = f.Degree
		vary("degree", f.Degree)
	}
	if f.Stream {
		s.Chain.Stream = true
		s.Name += " --stream"
	}
	if f.RoundTrips != "" {
		if err := s.UseRoundTrips(f.RoundTrips); err != nil {
			return nil, err
		}
		vary("round-trips", filepath.Base(f.RoundTrips))
	}
	if f.Machines != "" {
		if _, err := fmt.Sscanf(f.Machines, "%dx%d", &s.Machines.Count, &s.Machines.Cores); err != nil {
			return nil, fmt.Errorf("--machines is %q, not like 125x8", f.Machines)
		}
		vary("machines", f.Machines)
	}
	if f.StateWrite > 0 {
		s.StateWrite = f.StateWrite
		vary("state-write", f.StateWrite)
	}
	if err := s.Complete(); err != nil {
		return nil, err
	}
	return s.Plan(f.Seed), nil
}

type logFlags struct {
	Log []int `placeholder:"NODE" help:"Print the debug logs of these nodes; --log=-1 is all."`
}

func (f *logFlags) handler(node int) slog.Handler {
	if !slices.Contains(f.Log, node) && !slices.Contains(f.Log, -1) {
		return nil
	}
	return slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})
}

func (c *runCommand) Run(ctx context.Context, out io.Writer) error {
	plan, err := c.plan()
	if err != nil {
		return err
	}
	plan.Chain.Diffs = cmp.Or(c.Diffs, plan.Chain.Diffs)
	if err := plan.Chain.LoadDiffs(); err != nil {
		return err
	}
	backend := c.simulate
	if c.Backend == "local" {
		backend = c.runReal
	}
	run, err := backend(ctx, plan)
	if err != nil {
		return err
	}
	run.Commit = version.String()
	if c.Record != "" {
		if err := run.Write(c.Record); err != nil || len(c.Hosts) > 1 {
			return err // one host's share cannot be judged alone
		}
	}
	return judge(run, plan.Scenario, c.Report, out)
}

// judge prints a record's report, writes it if there is a path, and says why
// the run failed.
func judge(run *record.Run, s *scenario.Scenario, path string, out io.Writer) error {
	r := report.New(run, s)
	r.WriteTable(out)
	if path != "" {
		if err := r.WriteFiles(path); err != nil {
			return err
		}
	}
	return r.Err()
}

// heapPerNode is about what a simulated node needs, with the collector's slack.
const heapPerNode = 4 << 20

// gcPercent trades memory for time: at the default the collector takes an eighth.
const gcPercent = 200

func preferTimeToMemory() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

// progressEvery is how often a long run says how far it has come.
const progressEvery = 20 * time.Second

func (c *runCommand) simulate(ctx context.Context, plan *scenario.Plan) (*record.Run, error) {
	if c.Profile != "" {
		f, err := os.Create(c.Profile)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		if err := pprof.StartCPUProfile(f); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	preferTimeToMemory()
	if c.Take > 0 {
		plan.Name += fmt.Sprint(" --take ", c.Take)
	}
	hugepages.Prefer(len(plan.Nodes) * heapPerNode)
	said := time.Now()
	progress := func(at time.Duration, _ []*core.Core) {
		if time.Since(said) >= progressEvery {
			said = time.Now()
			fmt.Fprintf(os.Stderr, "simulated %v of %v\n", at+plan.Warmup, plan.Warmup+plan.Duration()+plan.Settle)
		}
	}
	return sim.Run(ctx, plan, sim.Options{Network: simnet.Options{Workers: c.Workers, Take: c.Take}, Log: c.handler, Watch: progress})
}
