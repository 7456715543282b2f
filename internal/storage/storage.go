// Package storage is the disk as the stages see it: a Store of blocks, which is the
// truth, and a State, which can always be built again from them. A node uses
// blockstore.Store and OnDisk, and the simulator may use models of the two.
//
// ReadFinal and ReadBlock check what they read against hashes, so that a fault of the
// disk shows as a loss, and never as a wrong header or block.
package storage

import (
	"context"
	"iter"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// Store keeps what the node has, on every branch. Commit is called by one
// goroutine at a time, as is Compact; the rest by any number, at any time.
// Block 0 is never saved.
type Store interface {
	// Progress is the last that was committed.
	Progress() blockstore.Progress
	// Entries lists the saved headers from one height to another, both
	// included, lowest first. It leaves out any that are damaged.
	Entries(first, last uint64) ([]blockstore.Entry, error)
	// Marked lists the heights between two at which a block has all of some marks, and reads no header.
	Marked(first, last uint64, marks blockstore.Parts) ([]uint64, error)
	// Stretches lists, lowest first, stretches of a few thousand heights outside of which nothing is saved.
	Stretches() []blockstore.Span
	// Headless lists the payloads between two heights whose headers Entries has left out.
	Headless(first, last uint64) (blockstore.Headless, error)
	// Find looks up the height of a block of which anything is saved, or fails with ErrNotFound.
	// Between short steps it calls yield, which may be nil, and ends with any error of that.
	Find(hash chain.Hash, yield func() error) (uint64, error)
	// Search is Find for many blocks, of which it may leave out those below a height.
	// It takes short steps, from the highest blocks down.
	Search(hashes []chain.Hash, lowest uint64) iter.Seq2[[]chain.Ref, error]
	// Body and Diff fail with blockstore.ErrNotFound or ErrDamaged.
	Body(block chain.Ref) (*chain.Body, error)
	Diff(block chain.Ref) (*chain.Diff, error)
	// DiscardedHeader and DiscardedDiff read a block that has lately been discarded, or fail with ErrNotFound.
	DiscardedHeader(block chain.Ref) (*chain.Header, error)
	DiscardedDiff(block chain.Ref) (*chain.Diff, error)
	// TakeLost returns, without waiting, the heights at which reads have found damage since the last call.
	TakeLost() blockstore.Spans
	// FoundDamage reports, without waiting, whether there has been any since the store was opened.
	FoundDamage() bool
	// Unread is an error if read errors may have hidden a block that will be there again later.
	Unread() error
	// UncomparedHeights covers the certificates that wait for their headers. Uncompared reads those of the
	// blockstore.UncomparedStretch of a height, and SetUncompared, which one goroutine calls at a time, durably replaces them.
	UncomparedHeights() (blockstore.Spans, error)
	Uncompared(height uint64) ([]*chain.Certificate, error)
	SetUncompared(height uint64, list []*chain.Certificate) error
	// Rules reads the two copies of the rules record, and SaveRules durably replaces them.
	Rules() [2][]byte
	SaveRules(record []byte) error
	// Commit returns once the batch is durable.
	Commit(*blockstore.Batch) error
	// Compact does upkeep, and may drop the payloads that keep does not name.
	Compact(keep blockstore.Retention) error
	// Overdue reports, without waiting, that Compact has a backlog to drop.
	Overdue(keep blockstore.Retention) bool
	// BytesBelow says, without waiting, how much disk pruning up to a height would free.
	BytesBelow(height uint64) int64
	// OldestWithin is the lowest height from which the blocks take at most so many bytes, and leave a reserve of the disk free.
	OldestWithin(bytes, reserveBytes int64) uint64
}

// State is the keys and values at one block, with the means to go back as far
// as the last final one. OnDisk is the real one; methods without a comment are
// those of statedb.Store.
//
// Read, Export, ExportInSteps, Ancestor, Hold, Cramped, Head, Durable, FoundDamage, WindowBytes, Work and Stats are called by any
// goroutine at any time, and the rest by one at a time.
type State interface {
	Head() chain.Ref
	Base() chain.Ref
	Oldest() uint64
	Apply(ctx context.Context, blocks statedb.Blocks) error
	Speculate(attempt uint64, writes ...[]byte)
	// Branch starts a private line of blocks at the head's ancestor at a height.
	Branch(height uint64) (Branch, error)
	Unwind(height uint64) error
	Finalize(height uint64)
	Hold(height uint64) (release func(), err error)
	Durable() chain.Ref
	Flush() error
	WindowBytes() int
	Work() (diffBytes, liveBytes int64)
	Stats() statedb.Stats
	Plan(goal uint64) statedb.Plan
	// Cramped reports that the disk has no room to spare for history that only a reader wants.
	Cramped() bool
	// WasAbsent reports that the state's directory was missing or empty when it was opened. It is only for reports.
	WasAbsent() bool
	// FoundDamage reports, without waiting, whether the state has met damage by itself since it was
	// opened, as its scrub may at any time. It is only for reports.
	FoundDamage() bool
	// Damage returns, without waiting, the first statedb.ErrCorrupt since the state was opened or repaired.
	// No call need have failed with it: the sound parts still answer, and the scrub runs by itself.
	Damage() error
	// Patchable may be called by any goroutine.
	Patchable() (patchable, news bool)
	Patch(from statedb.Supply) (statedb.Patched, error)
	CheckHistory(height uint64) error
	// Salvage is statedb's, and says how far the import would have come. The next Import, Refill,
	// FinishImport or SetAside commits it. Until then the state is as it was.
	Salvage(ctx context.Context, height uint64, saved statedb.Blocks) (statedb.Progress, error)
	// UndoSalvage takes a salvage of the head back to a fork. It commits that at once, as a restart would not know the way.
	UndoSalvage(ctx context.Context, fork statedb.Fork, saved statedb.Blocks) error
	Refill() error
	UndoRefill(ctx context.Context) error
	FinishImportBelow(ctx context.Context, blocks, saved statedb.Blocks, end statedb.Block, base chain.Ref) (finished bool, _ error)

	// Read answers at a block, with nil for an absent key and with proofs if
	// asked, or fails with statedb.ErrNotRetained. So does Export. A proof and ExportInSteps may also fail with statedb.ErrUnfinished.
	Read(at chain.Ref, keys [][]byte, prove bool, waiter statedb.Waiter) (values, proofs [][]byte, err error)
	Export(at chain.Ref, prefix proof.Prefix, maxBytes int) (*proof.Chunk, error)
	ExportInSteps(at chain.Ref, prefix proof.Prefix, maxBytes int) (*proof.Chunk, error)
	// Overwritten is statedb's.
	Overwritten(block chain.Ref, keys [][]byte, maxBytes int, waiter statedb.Waiter) (values [][]byte, fork uint64, _ error)
	// Ancestor names the block at a height on the chain of another. It fails with
	// statedb.ErrNotRetained unless the state could be read at both.
	Ancestor(of chain.Ref, height uint64) (chain.Ref, error)

	// Replace keeps the state on disk as it is, and goes over to a replay beside it, which is empty or was begun
	// earlier. Until TakeOver a restart finds the old one. An unfinished download or replay is no state yet, and is emptied.
	Replace() error
	// MarkUnfit is Replace for a fault that a restart would not find again. The old state never goes back into use.
	MarkUnfit() error
	// SetAside is Replace for an import that a checkpoint could finish. It keeps even a mere download, if there is room.
	SetAside() error
	// FetchBeside is Replace with a download in the place of a replay. FinishImport takes over.
	FetchBeside() error
	// KeepAside is FetchBeside, unless the state is empty or is itself being imported.
	KeepAside() error
	// Kept names, without waiting, the block of the old state, if a replacement is in use. The
	// hash is zero for a state that is incomplete or unread, and the height too if it is not known.
	Kept() (chain.Ref, bool)
	// TakeBack goes back to the old state. What there is of its replacement stays.
	TakeBack() error
	// TakeOver deletes the old state, and puts the replay in its place. Held blocks stay held.
	TakeOver() error
	// MakeRoom says how much disk is lacking to finish a replacement as large as the old state. It
	// first deletes another, if that is unfinished and in the way. It may be called beside any other method.
	MakeRoom() (lackingBytes int64, _ error)
	// Spares reports that none would be lacking after so many bytes more had been written. It may be called beside any other method too.
	Spares(bytes int64) bool
	// Aside reports, without waiting, on an import that is not in use. Apply deletes a mere download if it needs the room.
	Aside() (statedb.Progress, bool)
	// ReplayBegun reports, without waiting, that there is a replay beside the state, in use or not.
	ReplayBegun() bool
	// DropIncoming deletes the replacements that are not in use. It may be called beside any other method.
	DropIncoming() error
	// Import is statedb's ImportVerified.
	Import(chunk *statedb.Verified) error
	// ImportBeside adds a chunk to the download that is not in use, or begins one, for FetchBeside to go on with. It fails with ErrNoRoom if that would not fit.
	ImportBeside(chunk *statedb.Verified) error
	RestartImport(height uint64) error
	ResumeImport(attempt int) error
	// SaveImport makes the chunks of either durable. It may be called beside any other method.
	SaveImport() error
	Importing() (statedb.Progress, bool)
	FinishImport(ctx context.Context, blocks statedb.Blocks, end chain.Ref, root chain.Hash, base chain.Ref) error
}

// HasApplied reports whether a block is a state's head or an ancestor of that. It fails
// with statedb.ErrNotRetained if the block is too old to tell.
func HasApplied(st State, block chain.Ref) (_ bool, err error) {
	own := st.Head()
	if block.Height < own.Height {
		own, err = st.Ancestor(own, block.Height)
	}
	return err == nil && own == block, err
}

// Leave takes a state below a block, durably, if it has applied that one. It fails as HasApplied and Unwind do.
func Leave(st State, block chain.Ref) error {
	if applied, err := HasApplied(st, block); !applied {
		return err
	}
	if err := st.Unwind(block.Height - 1); err != nil {
		return err
	}
	return st.Flush()
}

// Branch is a line of blocks that readers do not see until it is committed.
// *statedb.Branch is the real one.
type Branch interface {
	Apply(ctx context.Context, blocks statedb.Blocks) error
	Commit() error
	Discard()
}
