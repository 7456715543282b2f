package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessel-network/tessel/bench/rig"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/hugepages"
	"github.com/tessel-network/tessel/node"
)

// splits are the shares of a diff, in percent, that are applied speculatively in each pass.
var splits = [][]int{{}, {50, 50}, slices.Repeat([]int{18}, 5), slices.Repeat([]int{9}, 10), slices.Repeat([]int{5}, 18)}

// runBytes is the unit in which a diff is shared out among the passes.
const runBytes = 4 << 10

type partsCommand struct {
	Dir    string        `arg:"" help:"What prepare made. It is not changed."`
	Rounds int           `default:"20" help:"Blocks for each way of splitting. The ways take turns."`
	Pause  time.Duration `default:"700ms" help:"Between blocks, for the state's upkeep."`
}

func (c *partsCommand) Run() error {
	dir, err := os.MkdirTemp(filepath.Dir(filepath.Clean(c.Dir)), "run")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	p, err := readPlan(c.Dir)
	err = errors.Join(err, rig.CopyDir(filepath.Join(dir, node.StateDir), filepath.Join(c.Dir, node.StateDir)))
	if err != nil {
		return err
	}
	// As in a node, collections fall between blocks.
	debug.SetGCPercent(-1)
	hugepages.Prefer(320 << 20)
	wall, cpu := map[[2]int][]time.Duration{}, map[[2]int][]time.Duration{}
	err = withState(dir, defaultStateMB<<20, func(tree *statedb.Store) (err error) {
		for i := 0; i < min(c.Rounds*len(splits), len(p.Roots)) && err == nil; i++ {
			_, diff := p.Workload.Next(refchain.Full)
			b := statedb.Block{Ref: chain.Ref{Height: p.Workload.Height}, Root: p.Roots[i], Diff: chain.DiffOf(diff.Bytes())}
			runtime.GC()
			time.Sleep(c.Pause)
			for pass, work := range passes(tree, b, splits[i%len(splits)]) {
				key := [2]int{i % len(splits), pass}
				start := time.Now()
				used := ownCPU()
				err = work()
				wall[key], cpu[key] = append(wall[key], time.Since(start)), append(cpu[key], ownCPU()-used)
				time.Sleep(5 * time.Millisecond)
			}
			tree.Finalize(b.Ref.Height - finalityLag)
		}
		return err
	})
	for i, split := range splits {
		for pass := range len(split) + 1 {
			fmt.Printf("speculated=%v pass=%d wall=%s cpu=%s\n", split, pass+1, quantiles(wall[[2]int{i, pass}]), quantiles(cpu[[2]int{i, pass}]))
		}
	}
	return err
}

// passes applies runs of a block's writes speculatively, and then the block.
func passes(tree *statedb.Store, b statedb.Block, split []int) (work []func() error) {
	var chunks [][]byte
	from, to := 0, 0
	for w := range b.Diff.Writes() {
		to += w.EncodedBytes()
		if to-from >= runBytes {
			chunks, from = append(chunks, b.Diff.Bytes()[from:to]), to
		}
	}
	rand.Shuffle(len(chunks), func(i, j int) { chunks[i], chunks[j] = chunks[j], chunks[i] })
	share, taken := 0, 0
	for _, percent := range split {
		share += percent
		part := chunks[taken:min(len(chunks), (share*to/runBytes+50)/100)]
		work, taken = append(work, func() error { tree.Speculate(1, part...); return nil }), taken+len(part)
	}
	return append(work, func() error { return tree.Apply(context.Background(), statedb.Each(b)) })
}

func ownCPU() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // cannot fail with these arguments
	return time.Duration(t.Nano())
}
