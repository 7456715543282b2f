package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
)

// badSector watches a node at the tip, zeroes a sector of its buckets, and watches it for as long again. Its log says when it meets that.
func (c *joinCommand) badSector(ctx context.Context, p *process) error {
	const sectorBytes = 4096
	if err := c.watch(ctx, "sound", p); err != nil {
		return err
	}
	names, err := filepath.Glob(filepath.Join(p.dataDir, node.StateDir, "*.extents"))
	if len(names) < 3 {
		return errors.Join(err, errors.New("the state is too small to have a file that neither grows nor is about to be swept"))
	}
	file, err := os.OpenFile(names[len(names)/2], os.O_WRONLY|os.O_SYNC, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, sectorBytes), rand.Int64N(1000)*sectorBytes)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return c.watch(ctx, "damaged", p)
}

// watch asks for up to 1,000 proofs a second and checks them. It prints the worst times of those and of the blocks meanwhile.
func (c *joinCommand) watch(ctx context.Context, name string, p *process) error {
	const callers = 10
	status, err := p.Status(ctx)
	if err != nil {
		return err
	}
	end, slowest, lags := time.Now().Add(c.BadSector), make([]time.Duration, callers), map[uint64]float64{}
	var asked, refused atomic.Int64
	var group errgroup.Group
	for i := range callers {
		group.Go(func() error {
			random, workload := rand.New(rand.NewPCG(1, uint64(i))), c.plan.after(0)
			for tick := time.Tick(callers * time.Millisecond); time.Now().Before(end); <-tick {
				key, began := workload.Query(random).Key, time.Now()
				a, err := p.State(ctx, api.Query{Keys: []chain.Bytes{key}, Proof: true})
				slowest[i] = max(slowest[i], time.Since(began))
				if asked.Add(1); err != nil {
					refused.Add(1)
					continue
				}
				var value []byte
				if a.Values[0] != nil {
					value = *a.Values[0]
				}
				if err := proof.Verify(c.plan.Roots[a.Height-firstHeight-1], key, value, a.Proofs[0]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for err == nil && time.Now().Before(end) {
		time.Sleep(2 * time.Second)
		var r api.Report
		if err = p.Call(ctx, "tessel_report", map[string]bool{"history": true}, &r); err == nil {
			for _, b := range r.History.Blocks {
				if lag, applied := b.Steps["answerable"]; applied && b.Height > status.Head.Height {
					lags[b.Height] = lag
				}
			}
		}
	}
	err = errors.Join(err, group.Wait())
	fmt.Printf("%s blocks=%d/%d worst_lag_ms=%.0f queries=%d refused=%d slowest_ms=%d\n", name, len(lags), c.BadSector/c.Interval,
		slices.Max(slices.AppendSeq([]float64{0}, maps.Values(lags))), asked.Load(), refused.Load(), slices.Max(slowest).Milliseconds())
	return err
}
