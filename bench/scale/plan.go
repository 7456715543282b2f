package main

import (
	"context"
	"encoding/json"
	"errors"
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
)

const (
	firstHeight = 9_000_000
	// These are in a chain's directory.
	genesisFile, planFile, seedDir = "genesis.json", "plan.json", "seed"
)

var network = refchain.NewNetwork(1)

// plan is a chain: its genesis, and all that is needed to sign its blocks without a state.
type plan struct {
	Keys       uint64 // at the genesis
	StateBytes int64  // of their keys and values
	BlockBytes int
	Roots      []chain.Hash // of the blocks after the genesis

	dir     string
	genesis *chain.Genesis
}

func readPlan(dir string) (*plan, error) {
	p := &plan{dir: dir}
	encoded, err := os.ReadFile(filepath.Join(dir, planFile))
	if err != nil {
		return nil, err
	}
	genesis, err := os.ReadFile(filepath.Join(dir, genesisFile))
	if err == nil {
		p.genesis, err = chain.ParseGenesis(genesis)
	}
	return p, errors.Join(err, json.Unmarshal(encoded, p))
}

func (p *plan) write() error {
	return errors.Join(writeJSON(filepath.Join(p.dir, planFile), p), writeJSON(filepath.Join(p.dir, genesisFile), p.genesis))
}

func writeJSON(path string, v any) error {
	encoded, err := json.Marshal(v)
	return errors.Join(err, os.WriteFile(path, encoded, 0o644))
}

func (p *plan) seed() string          { return filepath.Join(p.dir, seedDir) }
func (p *plan) shape() refchain.Shape { return refchain.Sized(p.BlockBytes) }

// after is the workload once so many blocks have been made.
func (p *plan) after(blocks uint64) *refchain.Workload {
	w := refchain.New(1, refchain.Reference)
	w.Keys = p.Keys
	for range blocks {
		w.Skip(p.shape())
	}
	return &w
}

func (p *plan) withState(dataDir string, memoryMB int, f func(*statedb.Store) error) error {
	s, err := statedb.Open(statedb.Options{FS: vfs.Default, Dir: filepath.Join(dataDir, node.StateDir),
		Genesis: p.genesis.Origin().Header.Ref(), MemoryBytes: memoryMB << 20})
	if err != nil {
		return err
	}
	return errors.Join(f(s), s.Close())
}

func (p *plan) withBlocks(dataDir string, f func(*blockstore.Store) error) error {
	s, err := blockstore.Open(blockstore.Options{FS: vfs.Default, Dir: filepath.Join(dataDir, node.BlocksDir), Genesis: p.genesis.Origin().Header.Hash()})
	if err != nil {
		return err
	}
	return errors.Join(f(s), s.Close())
}

type rootsCommand struct {
	Dir      string `arg:"" help:"What make made."`
	Bytes    int    `default:"1048576" help:"Of a block. It has 4,000 writes for each MiB."`
	Blocks   int    `default:"3000"`
	MemoryMB int    `name:"memory-mb" default:"3000" help:"For the state."`
}

// Run applies the blocks to a copy of the state.
func (c *rootsCommand) Run() error {
	const windowBytes = 800 << 20
	p, err := readPlan(c.Dir)
	if err != nil {
		return err
	}
	scratch := filepath.Join(c.Dir, "scratch")
	defer os.RemoveAll(scratch)
	if err := rig.CopyDir(scratch, p.seed()); err != nil {
		return err
	}
	p.BlockBytes, p.Roots = c.Bytes, nil
	return p.withState(scratch, c.MemoryMB, func(s *statedb.Store) error {
		s.Finalize(math.MaxUint64)
		for w := p.after(0); len(p.Roots) < c.Blocks; {
			_, diffs := rig.Generate(w, p.shape(), min(c.Blocks-len(p.Roots), windowBytes/p.BlockBytes))
			err := s.Produce(context.Background(), diffs, func(_ int, root chain.Hash) (chain.Ref, error) {
				p.Roots = append(p.Roots, root)
				return chain.Ref{Height: firstHeight + uint64(len(p.Roots)), Hash: root}, nil
			})
			if err != nil {
				return err
			}
		}
		return p.write()
	})
}
