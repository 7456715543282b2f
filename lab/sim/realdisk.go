package sim

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/lab/scenario"
)

const (
	blocksDir, stateDir = "blocks", "state"
	// These are small, so that short runs make the stores flush, evict and prune.
	stateBytes   = 1 << 20
	segmentBytes = 32 << 10
	// A crash comes after up to so many of the operations of the jobs in progress.
	maxFuse = 12
	flips   = 3
)

// realDisk runs the node's own stores on a file system in memory, which knows
// what has been synced.
type realDisk struct {
	node    *node
	files   *vfs.MemFS
	book    book
	closers []io.Closer

	mu      sync.Mutex // the stores have goroutines of their own
	failure scenario.Action
	fuse    int // operations until onFuse is called
	onFuse  func()
}

func newRealDisk(n *node, held []*chain.Block, certificate *chain.Certificate) (disk, error) {
	d := &realDisk{node: n, files: vfs.NewCrashableMem()}
	if len(held) == 1 {
		return d, nil
	}
	var cfg core.Config
	if err := d.open(&cfg); err != nil {
		return nil, err
	}
	defer d.close()
	batch := new(blockstore.Batch)
	var blocks []state.Block
	for _, b := range held[1:] {
		batch.Puts = append(batch.Puts, blockstore.Put{Header: b.Header, Parts: blockstore.Whole, Body: b.Body, Diff: b.Diff})
		blocks = append(blocks, state.BlockOf(b.Header, b.Diff))
	}
	if certificate != nil {
		final := certificate.Block
		batch.Progress = &blockstore.Progress{Certificate: certificate, Final: []blockstore.Run{{Last: final.Height, Hash: final.Hash}}}
	}
	return d, errors.Join(cfg.Store.Commit(batch), cfg.State.Apply(context.Background(), state.Each(blocks...)))
}

func (d *realDisk) open(cfg *core.Config) error {
	fs, genesis := errorfs.Wrap(d.files, errorfs.InjectorFunc(d.intercept)), d.node.sim.history[0].Header.Ref()
	store, err := blockstore.Open(blockstore.Options{FS: fs, Dir: blocksDir, Genesis: genesis.Hash, Log: d.node.log, SegmentBytes: segmentBytes})
	if err != nil {
		return err
	}
	d.closers = append(d.closers, store)
	tree, err := stages.OpenState(state.Options{FS: fs, Dir: stateDir, Genesis: genesis, MemoryBytes: stateBytes, Workers: 1, Inline: true})
	if err != nil {
		return err
	}
	d.closers = append(d.closers, tree)
	cfg.Store, cfg.State, cfg.Peers.Store = store, tree, &d.book
	return nil
}

// intercept comes before every operation on the file system.
func (d *realDisk) intercept(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fuse--; d.fuse == 0 {
		d.onFuse()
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

func (d *realDisk) crash(how ending, working []func()) {
	r := d.node.rand
	keep := 100
	if how == powerless {
		keep = []int{0, 0, 30, 80}[r.IntN(4)]
	}
	chance := rand.New(rand.NewPCG(r.Uint64(), 0))
	var left *vfs.MemFS
	strike := sync.OnceFunc(func() { left = d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keep, RNG: chance}) })
	d.mu.Lock()
	d.fuse, d.onFuse = 1+r.IntN(maxFuse), strike
	d.mu.Unlock()
	for _, run := range working {
		run()
	}
	strike()
	d.close() // on the files that are thrown away
	d.files = left
}

func (d *realDisk) clone() disk {
	return &realDisk{node: d.node, files: d.files.CrashClone(vfs.CrashCloneCfg{}), book: d.book}
}

func (d *realDisk) fail(how scenario.Action) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failure = how
}

// flip inverts a few bytes, in files chosen evenly so that small ones are hit too.
func (d *realDisk) flip() {
	paths, r := d.list(""), d.node.rand
	for i := 0; i < flips && len(paths) > 0; i++ {
		f, err := d.files.OpenReadWrite(paths[r.IntN(len(paths))], vfs.WriteCategoryUnspecified)
		if err != nil {
			panic(err) // it was listed a moment ago, and is in memory
		}
		if info, _ := f.Stat(); info.Size() > 0 {
			b, at := make([]byte, 1), r.Int64N(info.Size())
			f.ReadAt(b, at)
			f.WriteAt([]byte{^b[0]}, at)
			f.Sync()
		}
		f.Close()
	}
}

func (d *realDisk) list(dir string) (paths []string) {
	names, _ := d.files.List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := d.files.PathJoin(dir, name)
		if info, err := d.files.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, d.list(path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

func (d *realDisk) close() {
	for _, c := range slices.Backward(d.closers) {
		c.Close() // a disk that was made to fail may do so again
	}
	d.closers = nil
}
