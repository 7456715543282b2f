package state

import (
	"errors"
	"fmt"
	"iter"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

var (
	// ErrCorrupt means that a file or record is lost, damaged, or not the one
	// that was written. No valid chain causes it on a sound disk. The state
	// cannot be repaired in place: Reset it, then replay or import. What
	// is sound in it can be kept for that; see SetAside.
	ErrCorrupt = errors.New("the state on disk is corrupt")
	// ErrFormat means that the files are sound, but another version of Tessel wrote them.
	ErrFormat = errors.New("the state was written in a format that this version cannot read; run the version that wrote it, or remove its directory to have it built again")
	// ErrOtherChain means that the files are sound, but were written under another genesis.
	ErrOtherChain = errors.New("the state is of another chain, or of another launch of this one; check --genesis, or remove its directory to have it built again")
	// ErrNotRetained means a height outside Oldest to Head.
	ErrNotRetained = errors.New("no state is retained at that height")
)

// WrongRootError says that a block's diff does not lead to its header's root.
// Everything that went into Computed has been hashed again, from the entries up.
type WrongRootError struct {
	Block            chain.Ref
	Signed, Computed chain.Hash
}

func (e *WrongRootError) Error() string {
	return fmt.Sprintf("block %s has state root %s, but its diff leads to %s", e.Block, e.Signed, e.Computed)
}

// Unwrap makes a wrong root a chain.ErrInvalid.
func (e *WrongRootError) Unwrap() error { return chain.ErrInvalid }

// Options configure a Store.
type Options struct {
	FS      vfs.FS
	Dir     string
	Genesis chain.Ref // the head of a new, empty state
	// MemoryBytes is the budget. Open moves to the log the saved pages that do not fit it.
	// Zero is for tools: it means 192 MiB, but Open loads all that was saved.
	MemoryBytes int
	Workers     int // 0 means GOMAXPROCS
	// Log is told of damage that no call can return. It may be nil.
	Log *slog.Logger
	// Inline does cleaning and checkpoints within the call that makes them
	// due. With one worker the store then has no goroutines, and is repeatable.
	// It is off because a block would wait for that work. Turn it on in simulations and tests. No
	// gain was measured. See journal/simulator.md.
	Inline bool
}

// Block is what the state needs of a block. The diff has passed CheckDiff.
type Block struct {
	Ref  chain.Ref
	Root chain.Hash
	Diff *chain.Diff
}

// BlockOf pairs a header with its diff.
func BlockOf(h *chain.Header, diff *chain.Diff) Block { return Block{h.Ref(), h.StateRoot, diff} }

// Blocks yields consecutive blocks, and may read them from disk as it goes.
type Blocks = iter.Seq2[Block, error]

// Each yields blocks that are already in memory.
func Each(blocks ...Block) Blocks {
	return func(yield func(Block, error) bool) {
		for _, b := range blocks {
			if !yield(b, nil) {
				return
			}
		}
	}
}

// Above leaves out the blocks up to a height.
func Above(height uint64, blocks Blocks) Blocks {
	return func(yield func(Block, error) bool) {
		for b, err := range blocks {
			if err == nil && b.Ref.Height <= height {
				continue
			}
			if !yield(b, err) {
				return
			}
		}
	}
}
