package main

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/refchain"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
)

const (
	finalityLag = 900
	// futureBlocks is more than any run takes.
	futureBlocks = 500
	planFile     = "plan.json"
)

var network = refchain.NewNetwork(1)

// oldBlocks have the writes of the reference history. Their bodies would have
// been pruned, so none are made.
var oldBlocks = refchain.Shape{Writes: refchain.History.Writes, Bursty: true}

// plan is what a run needs to carry the chain on without a state of its own.
type plan struct {
	Workload refchain.Workload
	Roots    []chain.Hash // of the blocks that follow
}

type prepareCommand struct {
	Dir     string `arg:""`
	History int    `default:"90000" help:"Blocks of the reference history."`
	Full    int    `default:"1000" help:"Full blocks after those, which bring the state's upkeep to its steady pace."`

	workload refchain.Workload
	headers  []*chain.Header
}

func (c *prepareCommand) Run() error {
	c.workload, c.headers = refchain.New(1, refchain.Reference), []*chain.Header{network.Genesis.Block().Header}
	store, err := openBlocks(c.Dir)
	if err != nil {
		return err
	}
	err = withState(c.Dir, func(tree *state.Store) (err error) {
		const batch = 5000
		tree.Finalize(uint64(c.History))
		for done := 0; done < c.History && err == nil; done += batch {
			err = c.extend(store, tree, oldBlocks, min(batch, c.History-done), blockstore.Header)
		}
		for done := 0; done < c.Full && err == nil; done++ {
			err = c.extend(store, tree, refchain.Full, 1, blockstore.Whole)
			tree.Finalize(finalBelow(c.headers).Block.Height)
		}
		return err
	})
	final := finalBelow(c.headers)
	progress := &blockstore.Progress{Certificate: final, Final: []blockstore.Run{{Last: final.Block.Height, Hash: final.Block.Hash}},
		Kept: blockstore.Retention{From: uint64(c.History) + 1}}
	if err := errors.Join(err, store.Commit(&blockstore.Batch{Progress: progress}), store.Close()); err != nil {
		return err
	}
	return c.writePlan()
}

func finalBelow(headers []*chain.Header) *chain.Certificate {
	return chain.SignCertificate(network.Genesis.Network(), headers[max(0, len(headers)-1-finalityLag)].Ref(), network.FinalityKey)
}

func openBlocks(dir string) (*blockstore.Store, error) {
	return blockstore.Open(blockstore.Options{FS: vfs.Default, Dir: filepath.Join(dir, node.BlocksDir), Genesis: network.Genesis.Block().Header.Hash()})
}

func withState(dir string, f func(*state.Store) error) error {
	tree, err := state.Open(state.Options{FS: vfs.Default, Dir: filepath.Join(dir, node.StateDir),
		Genesis: network.Genesis.Block().Header.Ref(), MemoryBytes: node.DefaultMemoryBytes / 2})
	if err != nil {
		return err
	}
	return errors.Join(f(tree), tree.Close())
}

// extend signs, applies and saves so many blocks.
func (c *prepareCommand) extend(store *blockstore.Store, tree *state.Store, shape refchain.Shape, n int, parts blockstore.Parts) error {
	bodies, diffs := generate(&c.workload, shape, n)
	var batch blockstore.Batch
	err := tree.Produce(context.Background(), diffs, func(i int, root chain.Hash) (chain.Ref, error) {
		parent := c.headers[len(c.headers)-1]
		fields := seal.Draft{Parent: parent, Body: bodies[i], Diff: diffs[i], StateRoot: root, Uncoded: true}.Fields()
		fields.TimeMs = parent.TimeMs + uint64(interval.Milliseconds())
		h := fields.Sign(network.SequencerKey)
		c.headers, batch.Puts = append(c.headers, h), append(batch.Puts, blockstore.Put{Header: h, Parts: parts, Body: bodies[i], Diff: diffs[i]})
		if final := len(c.headers) - 1 - finalityLag; final > 0 {
			batch.Puts = append(batch.Puts, blockstore.Put{Header: c.headers[final], Parts: blockstore.Final})
		}
		return h.Ref(), nil
	})
	return errors.Join(err, store.Commit(&batch), store.Tidy(blockstore.Retention{}))
}

func generate(w *refchain.Workload, shape refchain.Shape, n int) ([]*chain.Body, []*chain.Diff) {
	bodies, diffs := make([]*chain.Body, n), make([]*chain.Diff, n)
	var wg sync.WaitGroup
	for i := range n {
		from := *w
		wg.Go(func() { bodies[i], diffs[i] = from.Next(shape) })
		w.Skip(shape)
	}
	wg.Wait()
	return bodies, diffs
}

// writePlan applies the future to a copy of the state.
func (c *prepareCommand) writePlan() error {
	p, scratch := plan{Workload: c.workload}, filepath.Join(c.Dir, "scratch")
	defer os.RemoveAll(scratch)
	if err := copyDir(filepath.Join(scratch, node.StateDir), filepath.Join(c.Dir, node.StateDir)); err != nil {
		return err
	}
	_, diffs := generate(&c.workload, refchain.Full, futureBlocks)
	err := withState(scratch, func(tree *state.Store) error {
		tree.Finalize(c.workload.Height)
		return tree.Produce(context.Background(), diffs, func(i int, root chain.Hash) (chain.Ref, error) {
			p.Roots = append(p.Roots, root)
			return chain.Ref{Height: p.Workload.Height + uint64(i) + 1}, nil
		})
	})
	encoded, jsonErr := json.Marshal(p)
	return errors.Join(err, jsonErr, os.WriteFile(filepath.Join(c.Dir, planFile), encoded, 0o644))
}

// copyDir links the state's segments, which no later run writes to, and copies the rest.
func copyDir(to, from string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		switch suffix := filepath.Ext(name); {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o755)
		case suffix == ".tree" || suffix == ".undo":
			return os.Link(source, target)
		}
		return vfs.Copy(vfs.Default, source, target)
	})
}
