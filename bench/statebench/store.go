package main

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/hugepages"
	"github.com/tessel-network/tessel/proof"
)

// store is either of the two.
type store interface {
	Head() chain.Ref
	Durable() chain.Ref
	Oldest() uint64
	WindowBytes() int
	Finalize(height uint64)
	Apply(context.Context, state.Blocks) error
	Produce(context.Context, []*chain.Diff, func(int, chain.Hash) (chain.Ref, error)) error
	Unwind(height uint64) error
	Import(...*proof.Chunk) error
	FinishImport(ctx context.Context, blocks state.Blocks, end chain.Ref, root chain.Hash, base chain.Ref) error
	Flush() error
	Close() error

	view(height uint64) (_ view, root chain.Hash, _ error)
	stats() statedb.Stats
}

type view interface {
	Get(key []byte) ([]byte, error)
	Prove(key []byte) (value, encoded []byte, err error)
	Export(prefix proof.Prefix, maxBytes int) (*proof.Chunk, error)
	Close()
}

type patchedStore struct{ *state.Store }

func (s patchedStore) view(height uint64) (view, chain.Hash, error) {
	v, err := s.View(height)
	if err != nil {
		return nil, chain.Hash{}, err
	}
	return v, v.Root, nil
}

func (s patchedStore) stats() statedb.Stats {
	stats := s.Stats()
	return statedb.Stats{DiskBytes: stats.DiskBytes, UndoBytes: stats.UndoBytes, LiveBytes: stats.LiveBytes, MemoryBytes: stats.MemoryBytes}
}

type sweptStore struct{ *statedb.Store }

func (s sweptStore) view(height uint64) (view, chain.Hash, error) {
	v, err := s.View(height)
	if err != nil {
		return nil, chain.Hash{}, err
	}
	return v, v.Root, nil
}

func (s sweptStore) stats() statedb.Stats { return s.Stats() }

// storeFlags say how to open a state.
type storeFlags struct {
	Store       string `default:"patched" enum:"patched,swept" help:"The node's store (package state), or its successor (package statedb)."`
	Dir         string `required:"" help:"The state's directory."`
	MemoryMB    int    `default:"192" help:"The state's memory budget."`
	PageCacheMB int64  `help:"What the swept store may expect of the page cache. Zero is any amount."`
	HugeMB      int    `help:"So much of the heap is on huge pages, as in a node."`
	NoRing      bool   `help:"Keep the swept store from using io_uring."`
	// Cold is no gain, and is off because a small state fits in memory. Turn it on to estimate a
	// large one. See journal/cold-state.md.
	Cold bool `help:"Keep dropping the state's files from the page cache, as if it were far larger than memory."`
}

// open returns the store and a function that closes it.
func (f *storeFlags) open() (store, func() error, error) {
	// A node sets such a limit too. Without one the heap grows to twice its use.
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(f.MemoryMB+64) << 20 * 3 / 2)
	}
	hugepages.Prefer(f.HugeMB << 20)
	s, err := f.openStore()
	stop := make(chan struct{})
	if f.Cold && err == nil {
		dropCache(f.Dir)
		go func() {
			for {
				select {
				case <-time.After(250 * time.Millisecond):
					dropCache(f.Dir)
				case <-stop:
					return
				}
			}
		}()
	}
	return s, func() error { close(stop); return s.Close() }, err
}

func (f *storeFlags) openStore() (store, error) {
	if f.Store == "patched" {
		s, err := state.Open(state.Options{FS: vfs.Default, Dir: f.Dir, MemoryBytes: f.MemoryMB << 20})
		return patchedStore{s}, err
	}
	s, err := statedb.Open(statedb.Options{FS: vfs.Default, Dir: f.Dir, MemoryBytes: f.MemoryMB << 20, PageCacheBytes: f.PageCacheMB << 20, NoRing: f.NoRing})
	return sweptStore{s}, err
}

func sizes(s store) []any {
	stats := s.stats()
	return []any{
		"live_mb", stats.LiveBytes / megabyte, "disk_mb", stats.DiskBytes / megabyte,
		"undo_mb", stats.UndoBytes / megabyte, "pages_mb", stats.MemoryBytes / megabyte, "heap_mb", stats.HeapBytes / megabyte, "waiting", stats.WaitingLeaves,
	}
}
