package sim

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/lab/faultfs"
	"github.com/tessel-network/tessel/lab/scenario"
)

const (
	blocksDir, stateDir = "blocks", "state"
	// These are small, so that short runs make the stores flush, evict and prune.
	stateBytes   = 1 << 20
	segmentBytes = 32 << 10
	// A crash comes after fewer than so many writes of the jobs in progress.
	maxLastWrites = 6
	flips         = 3
	maxHarms      = 3
)

// realDisk runs the node's own stores on a file system in memory, which knows
// what has been synced.
type realDisk struct {
	node    *node
	files   *memory
	book    book
	vandal  faultfs.Vandal
	closers []io.Closer

	mu         sync.Mutex // the stores have goroutines of their own
	failure    scenario.Action
	writesLeft int
}

func newRealDisk(n *node, held []*chain.Block, certificate *chain.Certificate) (disk, error) {
	d := &realDisk{node: n, files: newMemory(), writesLeft: math.MaxInt}
	if len(held) == 1 {
		return d, nil
	}
	var cfg core.Config
	if err := d.open(&cfg); err != nil {
		return nil, err
	}
	defer d.close()
	batch := new(blockstore.Batch)
	var blocks []statedb.Block
	for _, b := range held[1:] {
		batch.Puts = append(batch.Puts, blockstore.Put{Header: b.Header, Parts: blockstore.Whole, Body: b.Body, Diff: b.Diff})
		blocks = append(blocks, statedb.BlockOf(b.Header, b.Diff))
	}
	if certificate != nil {
		final := certificate.Block
		for i := range final.Height {
			batch.Puts[i].Parts |= blockstore.Final
		}
		batch.Progress = &blockstore.Progress{Certificate: certificate, Final: []blockstore.Run{{Last: final.Height, Hash: final.Hash}}}
	}
	return d, errors.Join(cfg.Store.Commit(batch), cfg.State.Apply(context.Background(), statedb.Each(blocks...)))
}

func (d *realDisk) open(cfg *core.Config) error {
	fs, genesis := errorfs.Wrap(d.files, errorfs.InjectorFunc(d.intercept)), d.node.sim.history[0].Header.Ref()
	store, err := storage.OpenStore(blockstore.Options{FS: fs, Dir: blocksDir, Genesis: genesis.Hash, Log: d.node.log, SegmentBytes: segmentBytes}, stateDir)
	if err != nil {
		return err
	}
	d.closers = append(d.closers, store)
	tree, err := storage.OpenState(statedb.Options{FS: fs, Dir: stateDir, Genesis: genesis, MemoryBytes: stateBytes, Workers: 1, Inline: true})
	if err != nil {
		return err
	}
	d.closers = append(d.closers, tree)
	cfg.Store, cfg.State, cfg.Peers.Store = store, tree, &d.book
	cfg.Stages.ScrubBytesPerSecond = stages.ScrubBytesPerSecond
	cfg.Stages.ForkTime = stages.ForkTime
	return nil
}

// intercept comes before every operation on the file system.
func (d *realDisk) intercept(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.writesLeft--
	if d.writesLeft < 0 {
		return errors.New("the process has ended")
	}
	switch op.Kind {
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		if d.failure == scenario.FullDisk {
			return syscall.ENOSPC
		}
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		if d.failure == scenario.FailFsync {
			return syscall.EIO
		}
	}
	return nil
}

// crash lets the jobs get a few writes further, and lets nothing after those
// reach the files. What a killed process did not sync stays unsynced, so a
// later power cut can still take it.
func (d *realDisk) crash(how ending, working []func()) {
	r := d.node.rand
	d.allow(r.IntN(maxLastWrites))
	for _, run := range working {
		run()
	}
	d.allow(0)
	d.close()
	d.allow(math.MaxInt)
	if how == powerless {
		d.files = d.files.wreck([]float64{0, 0, 0.3, 0.8}[r.IntN(4)], r)
	}
}

func (d *realDisk) allow(writes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.writesLeft = writes
}

func (d *realDisk) clone() disk {
	return &realDisk{node: d.node, files: d.files.wreck(0, d.node.rand), book: d.book, writesLeft: math.MaxInt}
}

func (d *realDisk) fail(how scenario.Action) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failure = how
}

func (d *realDisk) flip() { d.files.flip(flips, d.node.rand) }

func (d *realDisk) remember() {
	d.vandal.Dirs = []string{blocksDir, stateDir}
	_ = d.vandal.Remember(d.files) // files in memory can always be read
}

func (d *realDisk) harm() {
	r := d.node.rand
	d.vandal.Dirs = []string{blocksDir, stateDir}
	for range 1 + r.IntN(maxHarms) {
		harm, err := d.vandal.Strike(d.files, r.IntN(2) == 0, r)
		if d.node.log != nil {
			d.node.log.Info("harm", "what", harm.What, "err", err)
		}
	}
}

func (d *realDisk) close() {
	for _, c := range slices.Backward(d.closers) {
		c.Close() // a disk that was made to fail may do so again
	}
	d.closers = nil
}
