package main

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/tessel-network/tessel/bench/diskuse"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

// backlogFlags describe the blocks that a node finds waiting after an absence.
type backlogFlags struct {
	Blocks  int  `help:"Blocks to apply in batches between the warm-up and the timed ones, as after an absence."`
	Bytes   int  `default:"1048576" help:"The size of each."`
	BatchMB int  `default:"16" help:"Diffs to give the state at a time. A node gives 16 MiB above finality."`
	Final   bool `help:"They are final."`
}

// backlog leaves out the time that making the diffs takes.
func (c *tipCommand) backlog() error {
	b, head := c.Backlog, c.store.Head().Height
	if b.Blocks == 0 {
		return nil
	}
	diffs, writes := generate(&c.workload, refchain.Sized(b.Bytes), b.Blocks), 0
	if b.Final {
		c.store.Finalize(head + uint64(b.Blocks))
	}
	start, disk := used(), diskuse.Of(os.Getpid())
	for len(diffs) > 0 {
		n, first := 0, c.store.Head().Height+1
		for size := 0; n < len(diffs) && size < b.BatchMB<<20; n++ {
			size, writes = size+len(diffs[n].Bytes()), writes+diffs[n].Len()
		}
		err := c.store.Produce(context.Background(), diffs[:n], func(i int, _ chain.Hash) (chain.Ref, error) {
			return chain.Ref{Height: first + uint64(i)}, nil
		})
		if err != nil {
			return err
		}
		clear(diffs[:n])
		diffs = diffs[n:]
	}
	rate := int(float64(writes) / time.Since(start.at).Seconds())
	report("backlog "+diskuse.Of(os.Getpid()).Since(disk, b.Blocks, writes), slices.Concat([]any{"blocks", b.Blocks, "writes_per_s", rate}, start.since(), sizes(c.store))...)
	return nil
}
