package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/tessel-network/tessel/lab/calibrate"
)

type calibrateCommand struct {
	Seed   uint64 `default:"1" help:"Decides which packets are lost."`
	Rounds int    `default:"30" help:"How many two-second rounds to measure."`
	// Downloads is off because the usual comparison is of new blocks. Turn it on after a change to
	// bulk transfer. No gain was measured. See journal/simulator.md.
	Downloads bool `help:"Compare the rates of bulk data instead."`
}

// stagger keeps the patterns' bursts from competing for cores.
const stagger = 250 * time.Millisecond

func (c *calibrateCommand) Run(ctx context.Context, out io.Writer) error {
	patterns, heading := calibrate.Patterns, "p50 ms\tp90\tp99\tbytes forward\tback"
	if c.Downloads {
		patterns, heading = calibrate.Downloads, "rate"
	}
	measured := make([]calibrate.Result, len(patterns))
	errs := make([]error, len(measured))
	var running sync.WaitGroup
	for i, p := range patterns {
		running.Go(func() { measured[i], errs[i] = p.Measure(ctx, c.Seed, c.Rounds) })
		time.Sleep(stagger)
	}
	running.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "pattern\ttransport\t"+heading)
	for i, p := range patterns {
		simulated, err := p.Simulate(c.Seed, c.Rounds)
		if err != nil {
			return err
		}
		fmt.Fprintf(table, "%s\treal\t%v\n\tsimulated\t%v\n", p.Name, measured[i], simulated)
	}
	return table.Flush()
}
