package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/swarm"
)

type swarmCommand struct {
	Seed    uint64 `default:"1" help:"The first seed."`
	Seeds   uint64 `default:"1" help:"How many seeds to run. With one, its scenario and report are printed."`
	Workers int    `help:"Seeds to run at once; by default one for each core."`
	// Stream also tests segments; no gain was measured. It is off, as in a sequencer. Turn it on
	// after a change to streaming. See journal/swarm.md and journal/streaming.md.
	Stream bool `help:"Have the sequencer stream its blocks, and misbehave in doing so."`
	logFlags
}

func (c *swarmCommand) Run(ctx context.Context, out io.Writer) error {
	text, run, command := swarm.Scenario, swarm.Run, "tessel-lab swarm"
	if c.Stream {
		text, run, command = swarm.StreamedScenario, swarm.RunStreamed, "tessel-lab swarm --stream"
	}
	if c.Seeds == 1 {
		fmt.Fprintln(out, text(c.Seed))
		r, err := run(ctx, c.Seed, sim.Options{Log: c.handler})
		if r != nil {
			r.WriteTable(out)
		}
		return err
	}
	var next, failed atomic.Uint64
	var printing sync.Mutex
	var workers sync.WaitGroup
	for range cmp.Or(c.Workers, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for i := next.Add(1); i <= c.Seeds && ctx.Err() == nil; i = next.Add(1) {
				if _, err := run(ctx, c.Seed+i-1, sim.Options{}); err != nil && ctx.Err() == nil {
					failed.Add(1)
					printing.Lock()
					fmt.Fprintf(out, "%s --seed %d: %v\n", command, c.Seed+i-1, err)
					printing.Unlock()
				}
			}
		})
	}
	workers.Wait()
	if failed.Load() > 0 {
		return fmt.Errorf("%d of %d seeds failed", failed.Load(), c.Seeds)
	}
	if ctx.Err() == nil {
		fmt.Fprintf(out, "seeds %d to %d: no broken promise\n", c.Seed, c.Seed+c.Seeds-1)
	}
	return ctx.Err()
}
