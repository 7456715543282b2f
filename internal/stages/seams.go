package stages

import (
	"context"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/proof"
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
	// Overdue reports, without waiting, that Tidy has a backlog to drop.
	Overdue(keep blockstore.Retention) bool
}

// State is the keys and values at one block, with the means to go back as far
// as the last final one. OnDisk is the real one; methods without a comment are
// those of state.Store.
//
// Read, Export, Head, Durable, WindowBytes and Work are called by any goroutine at any
// time, and the rest by one at a time.
type State interface {
	Head() chain.Ref
	Apply(ctx context.Context, blocks state.Blocks) error
	Speculate(attempt uint64, writes ...[]byte)
	// Branch starts a private line of blocks at the head's ancestor at a height.
	Branch(height uint64) (Branch, error)
	Unwind(height uint64) error
	Finalize(height uint64)
	Durable() chain.Ref
	WindowBytes() int
	Work() (diffBytes, liveBytes int64)
	Plan(goal uint64) state.Plan
	ApplySpilled(ctx context.Context, blocks state.Blocks, last uint64, progress func(share float64)) error
	Resuming() bool
	// Reset empties a state that has failed with state.ErrCorrupt, and sets its
	// files aside.
	Reset() error
	// Remains is the state that was last set aside, until the next Reset or DropRemains.
	// It is nil if there is none, or if the disk has no room to copy more of it.
	Remains() *state.Remains
	// DropRemains deletes them, once whatever has been imported is durable.
	DropRemains() error

	// Read answers at a block, with nil for an absent key and with proofs if
	// asked, or fails with state.ErrNotRetained. So does Export.
	Read(at chain.Ref, keys [][]byte, prove bool) (values, proofs [][]byte, err error)
	Export(at chain.Ref, prefix proof.Prefix, maxBytes int) (*proof.Chunk, error)

	// KeepAside leaves the state on disk as it is, and goes over to an incoming one,
	// which is empty or a part of a snapshot. FinishImport replaces the old one with
	// that, and until then a restart finds the old one.
	KeepAside() error
	// DropIncoming deletes an incoming state that is not in use. It may be called
	// beside any other method.
	DropIncoming() error
	Import(chunks ...*proof.Chunk) error
	Importing() (state.Progress, bool)
	FinishImport(ctx context.Context, blocks state.Blocks, base chain.Ref, root chain.Hash) error
}

// Branch is a line of blocks that readers do not see until it is committed.
// *state.Branch is the real one.
type Branch interface {
	Apply(ctx context.Context, blocks state.Blocks) error
	Commit() error
	Discard()
}

// Config is what an operator or embedder decides. Only Genesis is required.
type Config struct {
	Genesis *chain.Genesis
	// Checkpoint is a block that the operator knows to be final, or zero. A node
	// with no state starts from a snapshot at or above it. So does one whose state
	// is below it, if no peer sends the next block.
	Checkpoint chain.Ref
	// History is how many recent blocks are kept whole. Zero keeps all.
	History uint64
	// Slice is the older history that is kept as well; see SliceFor.
	Slice           blockstore.Slice
	MaxHeadAge      time.Duration // default 60 s
	AllowStaleStart bool
	Rule            chain.Rule
	// MemoryBytes bounds the payloads that wait in memory to be saved. Default
	// 64 MiB.
	MemoryBytes int
	// ScrubBytesPerSecond is the rate at which saved blocks are read back and
	// checked in the background. Zero checks none.
	ScrubBytesPerSecond int
	// Readers is how many goroutines may read blocks back for the state. Zero
	// leaves that to the job itself, and the reading of a damaged state too.
	Readers int
	// WindowBytes bounds how far ahead of the head payloads are asked for. They
	// wait on disk. Default a few of the state's windows, and at least 256 MiB.
	WindowBytes int
	// WindowHeaders bounds, within a small factor, the headers held in memory
	// during catch-up. Default enough for WindowBytes of ordinary blocks, and at
	// least 65,536. Those of windows that the state spills to disk come on top.
	WindowHeaders int
	// ReaderPatience starts the timer until which a View's reader may wait for the
	// end of a short reorg. It must be nil if they read on the policies' goroutine.
	ReaderPatience func() <-chan time.Time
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
