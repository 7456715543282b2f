package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/bench/rig"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
)

const (
	finalityLag = 900
	keptBlocks  = 1000
	// defaultStateMB is the state's share of the default budget.
	defaultStateMB = 640
	// A run may follow a losing branch of reorgBlocks, after forkAfter of its blocks.
	forkAfter, reorgBlocks = 20, 20
)

var network = refchain.NewNetwork(1)

// oldBlocks have the writes of the reference history. Their bodies would have
// been pruned, so none are made.
var oldBlocks = refchain.Shape{Writes: refchain.History.Writes, Bursty: true}

type prepareCommand struct {
	Dir     string `arg:"" help:"If it has been prepared before, it only gets more full blocks, and a new future."`
	History int    `default:"90000" help:"Blocks of the reference history."`
	Full    int    `default:"1000" help:"Full blocks after those, which bring the state's upkeep to its steady pace."`
	Future  int    `default:"500" help:"The most blocks that a run may take."`
	Windows int    `default:"24" help:"The history is applied in so many. Fewer are quicker, and take more memory and disk."`

	StateMB int `name:"state-mb" default:"640" help:"The state's memory during the full blocks, which decides the pages that a node finds in its checkpoint."`

	workload refchain.Workload
	headers  []*chain.Header
}

func (c *prepareCommand) Run() error {
	store, err := openBlocks(c.Dir)
	if err != nil {
		return err
	}
	err = c.resume(store)
	if err == nil && c.workload.Height == 0 {
		err = c.addHistory(store)
	}
	if err == nil && c.Full > 0 {
		err = c.addFullBlocks(store)
	}
	if err := errors.Join(err, store.Close()); err != nil {
		return err
	}
	return c.writePlan()
}

// resume finds where an earlier call left the directory, if there was one.
func (c *prepareCommand) resume(store *blockstore.Store) (err error) {
	p, err := readPlan(c.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		p.Workload = refchain.New(1, refchain.Reference)
	} else if err != nil {
		return err
	}
	c.workload = p.Workload
	c.headers, err = readHeaders(store)
	return err
}

func readPlan(dir string) (p rig.Plan, _ error) {
	encoded, err := os.ReadFile(filepath.Join(dir, rig.PlanFile))
	if err != nil {
		return p, err
	}
	return p, json.Unmarshal(encoded, &p)
}

// adoptGenesis takes the genesis of a directory that the command scale has made.
func adoptGenesis(dir string) error {
	encoded, err := os.ReadFile(filepath.Join(dir, rig.GenesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		network.Genesis, err = chain.ParseGenesis(encoded)
	}
	return err
}

func readHeaders(store *blockstore.Store) ([]*chain.Header, error) {
	entries, err := store.Entries(1, math.MaxUint64)
	headers := []*chain.Header{network.Genesis.Block().Header}
	for _, e := range entries {
		headers = append(headers, e.Header)
	}
	return headers, err
}

// addHistory keeps only the headers. Its windows grow with the state, as a node's
// do, but stay in memory.
func (c *prepareCommand) addHistory(store *blockstore.Store) error {
	const stateBytesPerBlock = 200 << 10 // of a window, with room to spare
	batch := max(5000, c.History/max(c.Windows, 1))
	return withState(c.Dir, batch*stateBytesPerBlock, func(tree *statedb.Store) (err error) {
		tree.Finalize(uint64(c.History))
		for done := 0; done < c.History && err == nil; done += batch {
			err = c.extend(store, tree, oldBlocks, min(batch, c.History-done), blockstore.Header)
			err = errors.Join(err, tree.Flush())
		}
		return err
	})
}

func (c *prepareCommand) addFullBlocks(store *blockstore.Store) error {
	// Only the last blocks are kept whole.
	keptFrom := c.workload.Height + uint64(max(0, c.Full-keptBlocks)) + 1
	err := withState(c.Dir, c.StateMB<<20, func(tree *statedb.Store) (err error) {
		for done := 0; done < c.Full && err == nil; done++ {
			parts := blockstore.Whole
			if c.workload.Height+1 < keptFrom {
				parts = blockstore.Header
			}
			err = c.extend(store, tree, refchain.Full, 1, parts)
			tree.Finalize(finalBelow(c.headers).Block.Height)
		}
		stats := tree.Stats()
		fmt.Printf("height=%d keys=%d live_mb=%d disk_mb=%d undo_mb=%d written_mb=%d pages_mb=%d\n", c.workload.Height, c.workload.Keys,
			stats.LiveBytes/1e6, stats.DiskBytes/1e6, stats.UndoBytes/1e6, stats.WrittenBytes/1e6, stats.MemoryBytes/1e6)
		return err
	})
	final := finalBelow(c.headers)
	progress := &blockstore.Progress{Certificate: final, Final: []blockstore.Run{{Last: final.Block.Height, Hash: final.Block.Hash}},
		Kept: blockstore.Retention{From: keptFrom}}
	return errors.Join(err, store.Commit(&blockstore.Batch{Progress: progress}), store.Compact(progress.Kept))
}

func finalBelow(headers []*chain.Header) *chain.Certificate {
	return chain.SignCertificate(network.Genesis.Network(), headers[max(0, len(headers)-1-finalityLag)].Ref(), network.FinalityKey)
}

func openBlocks(dir string) (*blockstore.Store, error) {
	return blockstore.Open(blockstore.Options{FS: vfs.Default, Dir: filepath.Join(dir, node.BlocksDir), Genesis: network.Genesis.Origin().Header.Hash()})
}

func withState(dir string, memoryBytes int, f func(*statedb.Store) error) error {
	tree, err := statedb.Open(statedb.Options{FS: vfs.Default, Dir: filepath.Join(dir, node.StateDir),
		Genesis: network.Genesis.Block().Header.Ref(), MemoryBytes: memoryBytes})
	if err != nil {
		return err
	}
	return errors.Join(f(tree), tree.Close())
}

// extend signs, applies and saves so many blocks.
func (c *prepareCommand) extend(store *blockstore.Store, tree *statedb.Store, shape refchain.Shape, n int, parts blockstore.Parts) error {
	bodies, diffs := rig.Generate(&c.workload, shape, n)
	var batch blockstore.Batch
	err := tree.Produce(context.Background(), diffs, func(i int, root chain.Hash) (chain.Ref, error) {
		parent := c.headers[len(c.headers)-1]
		fields := seal.Draft{Parent: parent, Body: bodies[i], Diff: diffs[i], StateRoot: root, Uncoded: true}.Fields()
		fields.TimeMs = parent.TimeMs + uint64(referenceInterval.Milliseconds())
		h := fields.Sign(network.SequencerKey)
		c.headers, batch.Puts = append(c.headers, h), append(batch.Puts, blockstore.Put{Header: h, Parts: parts, Body: bodies[i], Diff: diffs[i]})
		if final := len(c.headers) - 1 - finalityLag; final > 0 {
			batch.Puts = append(batch.Puts, blockstore.Put{Header: c.headers[final], Parts: blockstore.Final})
		}
		return h.Ref(), nil
	})
	return errors.Join(err, store.Commit(&batch), store.Compact(blockstore.Retention{}))
}

// writePlan applies the future to a copy of the state.
func (c *prepareCommand) writePlan() error {
	p, scratch := rig.Plan{Workload: c.workload}, filepath.Join(c.Dir, "scratch")
	defer os.RemoveAll(scratch)
	if err := rig.CopyDir(filepath.Join(scratch, node.StateDir), filepath.Join(c.Dir, node.StateDir)); err != nil {
		return err
	}
	err := withState(scratch, 4<<30, func(tree *statedb.Store) (err error) {
		if p.Roots, err = rootsOf(tree, &c.workload, forkAfter); err != nil {
			return err
		}
		losing := c.workload.Fork(1)
		if p.Losing, err = rootsOf(tree, &losing, reorgBlocks); err != nil {
			return err
		}
		err = tree.Unwind(c.workload.Height)
		tree.Finalize(math.MaxUint64)
		for len(p.Roots) < c.Future && err == nil {
			var roots []chain.Hash
			roots, err = rootsOf(tree, &c.workload, min(c.Future-len(p.Roots), keptBlocks))
			p.Roots = append(p.Roots, roots...)
		}
		return err
	})
	encoded, jsonErr := json.Marshal(p)
	return errors.Join(err, jsonErr, os.WriteFile(filepath.Join(c.Dir, rig.PlanFile), encoded, 0o644))
}

// rootsOf applies a workload's next full blocks.
func rootsOf(tree *statedb.Store, w *refchain.Workload, n int) (roots []chain.Hash, _ error) {
	first := w.Height + 1
	_, diffs := rig.Generate(w, refchain.Full, n)
	err := tree.Produce(context.Background(), diffs, func(i int, root chain.Hash) (chain.Ref, error) {
		roots = append(roots, root)
		return chain.Ref{Height: first + uint64(i), Hash: root}, nil
	})
	return roots, err
}
