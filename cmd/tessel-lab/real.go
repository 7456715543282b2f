package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/tessel-network/tessel/lab/labnode"
	"github.com/tessel-network/tessel/lab/local"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

// realFlags are for the local backend.
type realFlags struct {
	Dir         string `group:"Real processes" type:"path" help:"Keep the nodes' data and logs in this empty directory."`
	ColdDir     string `group:"Real processes" type:"path" help:"Keep those of nodes with a memory limit in this one, which may be on another disk."`
	NodeProgram string `group:"Real processes" type:"existingfile" placeholder:"FILE" help:"Take the nodes from another build of tessel-lab, such as an older commit's."`
	LimitMemory string `group:"Real processes" type:"existingfile" placeholder:"FILE" help:"Make a group's memory include the page cache, with a program such as bench/limited.sh."`
	// These two show where a node's time goes and what it decides. They are off because they cost
	// CPU and disk, which disturbs a run. Turn them on to study a failure. No gain was measured.
	// See journal/real-processes.md.
	ProfileNodes bool `group:"Real processes" help:"Write each node's CPU profile into --dir."`
	Verbose      bool `group:"Real processes" help:"Have the nodes log at debug level."`

	Hosts      []string  `group:"Many hosts" placeholder:"HOST:PORT" help:"Every host of the run. Each takes that UDP port and one after it for each of its nodes."`
	HostIndex  int       `group:"Many hosts" help:"Which of them this is."`
	Start      time.Time `group:"Many hosts" placeholder:"RFC3339" help:"When the warm-up begins."`
	Bare       string    `group:"Many hosts" enum:",quic,tcp" default:"" help:"Emulate nothing: use quic or tcp on the hosts' own network, which you have shaped."`
	Shipped    string    `group:"Many hosts" type:"existingfile" placeholder:"FILE" help:"With --bare, run each node but the signers' with this tessel program, as an operator would."`
	Journal    string    `group:"Many hosts" type:"path" placeholder:"DIR" help:"Keep here, on a disk that a power cut spares, what lets the same command carry on after one."`
	CarrierMTU int       `group:"Many hosts" default:"1500" help:"The largest packet that passes between the hosts. The nodes' own never exceed 1500 bytes."`
}

func (c *runCommand) runReal(ctx context.Context, plan *scenario.Plan) (*record.Run, error) {
	opts := local.Options{
		Dir: c.Dir, ColdDir: c.ColdDir, LimitMemory: c.LimitMemory, Verbose: c.Verbose, Profile: c.ProfileNodes, Progress: os.Stderr,
		Bare: labnode.Transport(c.Bare), Shipped: c.Shipped, Journal: c.Journal, Index: c.HostIndex, Start: c.Start,
	}
	program, err := os.Executable()
	if c.NodeProgram != "" {
		program, err = c.NodeProgram, nil
	}
	if err != nil {
		return nil, err
	}
	opts.Command = []string{program, "node"}
	if len(c.Hosts) > 0 {
		opts.CarrierMTU = c.CarrierMTU
		if c.Record == "" {
			return nil, errors.New("each host must write its share with --record, for tessel-lab report to merge")
		}
	}
	for _, host := range c.Hosts {
		at, err := net.ResolveUDPAddr("udp4", host)
		if err != nil {
			return nil, fmt.Errorf("--hosts: %w", err)
		}
		opts.Hosts = append(opts.Hosts, netip.AddrPortFrom(at.AddrPort().Addr().Unmap(), uint16(at.Port)))
	}
	return local.Run(ctx, plan, opts)
}

type reportCommand struct {
	planFlags
	Records []string `arg:"" type:"existingfile" help:"What --record wrote: one file, or one from each host."`
	Report  string   `placeholder:"FILE.json" help:"Write the report here, and a page of plots beside it."`
}

func (c *reportCommand) Run(out io.Writer) error {
	plan, err := c.plan()
	if err != nil {
		return err
	}
	run, err := readRecords(c.Records)
	if err != nil {
		return err
	}
	if run.Scenario != plan.Name {
		return fmt.Errorf("the records are of %q, not of %q", run.Scenario, plan.Name)
	}
	err = judge(run, plan.Scenario, c.Report, out)
	if len(run.Nodes) != len(plan.Nodes) {
		err = errors.Join(err, fmt.Errorf("the records cover %d of %d nodes", len(run.Nodes), len(plan.Nodes)))
	}
	return err
}

// readRecords reads one record, or merges those of a run's many hosts.
func readRecords(paths []string) (*record.Run, error) {
	var parts []*record.Run
	for _, path := range paths {
		part, err := record.Read(path)
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	if len(parts) == 1 {
		return parts[0], nil
	}
	return record.Merge(parts)
}

// nodeCommand is what the local backend starts for each node.
type nodeCommand struct{}

func (nodeCommand) Run() error { return labnode.Serve(os.Stdin, os.Stdout) }
