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
	logFlags
}

func (c *swarmCommand) Run(ctx context.Context, out io.Writer) error {
	if c.Seeds == 1 {
		fmt.Fprintln(out, swarm.Scenario(c.Seed))
		r, err := swarm.Run(ctx, c.Seed, sim.Options{Log: c.handler})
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
				if _, err := swarm.Run(ctx, c.Seed+i-1, sim.Options{}); err != nil && ctx.Err() == nil {
					failed.Add(1)
					printing.Lock()
					fmt.Fprintf(out, "tessel-lab swarm --seed %d: %v\n", c.Seed+i-1, err)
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
