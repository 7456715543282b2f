package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/state"
)

type tipCommand struct {
	storeFlags
	Seed     uint64        `default:"1" help:"The seed of the history that the state holds."`
	Blocks   int           `default:"60" help:"Full blocks to time."`
	Warmup   int           `default:"900" help:"Full blocks to apply first, back to back, to reach a steady state."`
	Lag      uint64        `default:"900" help:"How far finality trails."`
	Interval time.Duration `default:"2s"`
	Queries  int           `default:"50000"`
	Unwind   uint64        `default:"20" help:"Blocks to unwind at the end."`

	store    *state.Store
	workload refchain.Workload
}

func (c *tipCommand) Run() error {
	s, closeStore, err := c.open()
	if err != nil {
		return err
	}
	c.store, c.workload = s, refchain.New(c.Seed, refchain.Reference)
	for range s.Head().Height {
		c.workload.Skip(refchain.History)
	}
	for _, step := range []func() error{
		func() error { return c.blocks("warmup", c.Warmup, 0) },
		func() error { return c.blocks("tip", c.Blocks, c.Interval) },
		c.queries, c.unwind,
	} {
		if err == nil {
			err = step()
		}
	}
	return errors.Join(err, closeStore())
}

// blocks times Produce, which does what Apply does but for comparing two hashes.
// The CPU time includes the background work and leaves out making the diffs.
func (c *tipCommand) blocks(name string, n int, interval time.Duration) error {
	if n == 0 {
		return nil
	}
	var times []time.Duration
	start, making := used(), time.Duration(0)
	for range n {
		before := time.Now()
		_, diff := c.workload.Next(refchain.Full)
		ready, block := time.Now(), chain.Ref{Height: c.store.Head().Height + 1}
		making += ready.Sub(before)
		err := c.store.Produce(context.Background(), []*chain.Diff{diff}, func(int, chain.Hash) (chain.Ref, error) { return block, nil })
		if err != nil {
			return err
		}
		times = append(times, time.Since(ready))
		c.store.Finalize(block.Height - min(block.Height, c.Lag))
		time.Sleep(interval - time.Since(before))
	}
	end := used()
	report(name, slices.Concat([]any{"blocks", n}, quantiles(times, time.Millisecond, "ms"), []any{
		"cpu_ms_per_block", (end.cpu - start.cpu - making).Seconds() * 1000 / float64(n),
		"written_mb_per_block", (end.writtenMB - start.writtenMB) / float64(n), "peak_rss_mb", int(end.peakMB),
	}, sizes(c.store))...)
	return nil
}

func (c *tipCommand) queries() error {
	head, oldest := c.store.Head().Height, c.store.Oldest()
	random := rand.New(rand.NewPCG(c.Seed, 0))
	for _, q := range []struct {
		back  uint64
		proof bool
		share int
	}{{0, false, 1}, {0, true, 10}, {31, false, 10}, {31, true, 20}, {head - oldest, false, 50}, {head - oldest, true, 200}} {
		times := make([]time.Duration, 1+c.Queries/q.share)
		for i := range times {
			key, start := c.workload.Query(random).Key, time.Now()
			if err := c.query(head-min(q.back, head-oldest), key, q.proof); err != nil {
				return err
			}
			times[i] = time.Since(start)
		}
		report("query", append([]any{"blocks_back", q.back, "proof", q.proof}, quantiles(times, time.Microsecond, "us")...)...)
	}
	return nil
}

func (c *tipCommand) query(height uint64, key []byte, proof bool) error {
	v, err := c.store.View(height)
	if err != nil {
		return err
	}
	defer v.Close()
	if proof {
		_, _, err = v.Prove(key)
	} else {
		_, err = v.Get(key)
	}
	return err
}

func (c *tipCommand) unwind() error {
	head, start := c.store.Head().Height, used()
	depth := min(c.Unwind, head-c.store.Oldest())
	err := c.store.Unwind(head - depth)
	report("unwind", append([]any{"blocks", depth}, start.since()...)...)
	return err
}
