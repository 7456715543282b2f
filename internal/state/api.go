// Package state keeps the authenticated state on disk.
//
// One goroutine at a time changes a Store; View, Head, Oldest, Export and
// Stats may be called by any number at once, and never wait for it. Nothing
// that changes the state syncs: saved diffs are its write-ahead log. After a
// crash, Open returns the state at some earlier head, which may be on a branch
// that has since lost, and the caller unwinds and replays from there.
package state

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

var (
	// ErrCorrupt means that bytes on disk failed their checksum. The state
	// cannot be mended in place: Reset it, then replay or import.
	ErrCorrupt = errors.New("the state on disk is corrupt")
	// ErrNotRetained means a height outside Oldest to Head.
	ErrNotRetained = errors.New("no state is retained at that height")
	errNotYet      = errors.New("state: not built yet")
)

// WrongRootError says that a block's diff does not lead to its header's root.
// Everything that went into Computed passed its checksum.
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
	FS          vfs.FS
	Dir         string
	Genesis     chain.Ref // the head of a new, empty state
	MemoryBytes int       // 0 means 192 MiB
	Workers     int       // 0 means GOMAXPROCS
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

// Store is the state.
type Store struct{}

// Open opens or creates the state in a directory.
func Open(o Options) (*Store, error) { return nil, errNotYet }

// Reset empties the state in a directory that is not open.
func Reset(fs vfs.FS, dir string) error { return errNotYet }

// Close flushes and closes.
func (s *Store) Close() error { return errNotYet }

// Head is the last block applied.
func (s *Store) Head() chain.Ref { return chain.Ref{} }

// Oldest is the lowest height that can be read or unwound to.
func (s *Store) Oldest() uint64 { return 0 }

// Durable is the head that Open would return after a power cut now. Keep the
// diffs above it.
func (s *Store) Durable() chain.Ref { return chain.Ref{} }

// Flush makes the head durable. The store also does so by itself, in the background.
func (s *Store) Flush() error { return errNotYet }

// Finalize gives up reading and unwinding below a height, which may be above
// the head. Blocks up to it are then applied in windows, many times faster.
// The head must be on the final chain, or an ancestor of the final block.
func (s *Store) Finalize(height uint64) {}

// Apply applies the blocks that follow the head and checks every root. On any
// error the head is the last good block; at a *WrongRootError, its parent.
func (s *Store) Apply(ctx context.Context, blocks Blocks) error { return errNotYet }

// WindowBytes is how many bytes of final diffs one Apply should be given, if
// that many are saved. It does not hold on to them.
func (s *Store) WindowBytes() int { return 0 }

// RootAfter is the root that a diff would lead to from the head.
func (s *Store) RootAfter(diff *chain.Diff) (chain.Hash, error) { return chain.Hash{}, errNotYet }

// Unwind moves the head back to one of its ancestors.
func (s *Store) Unwind(height uint64) error { return errNotYet }

// Branch is a private line of blocks that readers do not see. The store may
// move on meanwhile.
type Branch struct{}

// Fork starts a branch at the head's ancestor at a height.
func (s *Store) Fork(height uint64) (*Branch, error) { return nil, errNotYet }

// Head is the branch's last block.
func (b *Branch) Head() chain.Ref { return chain.Ref{} }

// Apply is Store.Apply on the branch.
func (b *Branch) Apply(ctx context.Context, blocks Blocks) error { return errNotYet }

// Commit makes the branch the store's head, in one step, and ends it.
func (b *Branch) Commit() error { return errNotYet }

// Discard ends the branch. It does nothing after Commit.
func (b *Branch) Discard() {}

// View is the state at one block, whatever happens to the head meanwhile.
type View struct {
	Block chain.Ref
	Root  chain.Hash
}

// Latest is the height that stands for the head in View.
const Latest = ^uint64(0)

// View opens the state at a height from Oldest to Head. Close it soon.
func (s *Store) View(height uint64) (*View, error) { return nil, errNotYet }

// Get returns a key's value, or nil if it is absent.
func (v *View) Get(key []byte) ([]byte, error) { return nil, errNotYet }

// Prove is Get with an encoded ICS-23 proof, for proof.Verify.
func (v *View) Prove(key []byte) (value, encoded []byte, err error) { return nil, nil, errNotYet }

// Export returns the chunk for a prefix or, if that would have more than
// maxBytes of entries, for its largest leftmost part that does not.
func (v *View) Export(prefix proof.Prefix, maxBytes int) (*proof.Chunk, error) {
	return nil, errNotYet
}

// Close releases the view.
func (v *View) Close() {}

// Progress is how far the import of a snapshot has come.
type Progress struct {
	Missing         []proof.Prefix // in path order; empty once all is here
	Lowest, Highest uint64         // the heights of the chunks so far
}

// Importing reports on an unfinished import, which survives a restart.
func (s *Store) Importing() (p Progress, ok bool) { return Progress{}, false }

// Import adds chunks that have passed Verify at final heights, in any order.
// The first replaces whatever state there was; until FinishImport there are no views.
func (s *Store) Import(chunks ...*proof.Chunk) error { return errNotYet }

// FinishImport rolls every chunk forward with the blocks from Lowest+1 up to
// base, which is at or above Highest, and checks the whole state against root.
// The base is then the head, durably.
func (s *Store) FinishImport(ctx context.Context, blocks Blocks, base chain.Ref, root chain.Hash) error {
	return errNotYet
}

// Stats are a store's sizes.
type Stats struct{ DiskBytes, UndoBytes, MemoryBytes int64 }

// Stats reports the store's sizes.
func (s *Store) Stats() Stats { return Stats{} }
