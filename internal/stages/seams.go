package stages

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
)

// Store keeps what the node has, on every branch. Commit is called by one
// goroutine at a time, as is Tidy; the rest by any number, at any time.
// Block 0 is never saved.
type Store interface {
	// Progress is the last that was committed.
	Progress() blockstore.Progress
	// Entries lists the saved headers from one height to another, both
	// included, lowest first. It leaves out any that are damaged.
	Entries(first, last uint64) ([]blockstore.Entry, error)
	// Find looks up the height of a saved header, or fails with ErrNotFound.
	Find(hash chain.Hash) (uint64, error)
	// Body and Diff fail with blockstore.ErrNotFound or ErrDamaged.
	Body(block chain.Ref) (*chain.Body, error)
	Diff(block chain.Ref) (*chain.Diff, error)
	// Commit returns once the batch is durable.
	Commit(*blockstore.Batch) error
	// Tidy does upkeep, and may drop the payloads that keep does not name.
	Tidy(keep blockstore.Retention) error
}

// State is the keys and values at one block, with the means to go back as far
// as the last final one. Saved diffs are its write-ahead log: after a crash it
// may come back at any block at which it has been since Durable.
//
// Read is called by any number of goroutines at any time, and the rest by one
// at a time.
type State interface {
	// Head is the block that the state is at. Its hash is ignored at height 0.
	Head() chain.Ref
	// Apply moves forward over consecutive blocks, checking the root of each,
	// and says how many passed. If the next one's root is wrong the error wraps
	// chain.ErrInvalid; any other error is the node's own. Blocks that are final
	// need no undo, and all before them are then final too.
	Apply(headers []*chain.Header, diffs []*chain.Diff, final bool) (int, error)
	// Unwind goes back to a height that is no lower than the last final one.
	Unwind(height uint64) error
	// Finalize lets go of the undo for the blocks up to a height.
	Finalize(height uint64) error
	// Durable is a height whose diff, and all below, no recovery will need.
	Durable() uint64
	// Read answers at a block from the last final one to the head, with nil for
	// an absent key, and with ICS-23 proofs if asked. It never answers from any
	// other block.
	Read(at chain.Ref, keys [][]byte, prove bool) (values, proofs [][]byte, err error)
}

// Config is what an operator or embedder decides. Only Genesis is required.
type Config struct {
	Genesis *chain.Genesis
	// Checkpoint is a block that the operator knows to be final, or zero. A node
	// with no state starts from a snapshot at or above it.
	Checkpoint chain.Ref
	// History is how many recent blocks are kept whole. Zero keeps all.
	History uint64
	// Slice is the older history that is kept as well; see SliceFor.
	Slice           blockstore.Slice
	MaxHeadAge      time.Duration // default 60 s
	AllowStaleStart bool
	Rule            chain.Rule
	// MemoryBytes bounds the payloads held in memory between arriving and being
	// applied, and so the size of a replay window. Default 256 MiB.
	MemoryBytes int
	// WindowBytes bounds how far ahead of the head payloads are asked for. They
	// wait on disk. Default 1 GiB.
	WindowBytes int
	// WindowHeaders bounds, within a small factor, the headers held in memory
	// during catch-up. Default 65,536.
	WindowHeaders int
}

// Listener hears what the stages do. Any field may be nil. Each is called on
// the policies' goroutine, may call the stages, and is never called from inside
// one of their methods.
type Listener struct {
	// Head is called once queries are answered at a new head.
	Head func(HeadChange)
	// Saved is called once the whole of a block is durable.
	Saved func(*chain.Header)
	// Certified is called once a higher certificate is durable.
	Certified func(*chain.Certificate)
	// Changed is called after anything else too: the status, what is missing,
	// what is held, or that there is room again.
	Changed func()
	// Fatal is called at most once, when the disk has failed. The stages then do
	// nothing more, and the node should stop.
	Fatal func(error)
}

// HeadChange is one move of the head. Its slices must not be changed.
type HeadChange struct {
	Head    *chain.Header
	Removed []*chain.Header // by a reorg, lowest first
	Added   []*chain.Header // lowest first, ending in Head; empty if the node only unwound
}
