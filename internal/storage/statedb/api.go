package statedb

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/state"
)

// These are package state's, so that a caller can use either store.
type (
	Block          = state.Block
	Blocks         = state.Blocks
	Progress       = state.Progress
	WrongRootError = state.WrongRootError
)

// Latest is the height that stands for the head.
const Latest = state.Latest

// These are package state's too. After ErrCorrupt the sound parts of the state still answer; see Salvage.
var (
	ErrCorrupt      = state.ErrCorrupt
	ErrFormat       = state.ErrFormat
	ErrOtherChain   = state.ErrOtherChain
	ErrSpillDamaged = state.ErrSpillDamaged
	ErrNotRetained  = state.ErrNotRetained
)

// Options configure a Store.
type Options struct {
	FS          vfs.FS
	Dir         string
	Genesis     chain.Ref // the head of a new, empty state, at any height
	MemoryBytes int       // 0 means 192 MiB
	// PageCacheBytes is how much of the state the system has room to cache. A state of more
	// than twice that is read past the cache. Zero means any amount.
	PageCacheBytes int64
	Workers        int // 0 means GOMAXPROCS
	// Log is told of damage that no call can return. It may be nil.
	Log *slog.Logger
	// Inline does upkeep within the call that makes it due. With one worker the store then has no
	// goroutines, and is repeatable. It gains no speed, and is off because a block would wait
	// for checkpoints. Turn it on in simulations and tests. See journal/simulator.md.
	Inline bool
	// NoRing reads as on a system that forbids io_uring. It gains nothing, so it is off. Turn it on
	// to measure such a system. See journal/swept-state.md.
	NoRing bool
}

// Stats are a store's sizes.
type Stats struct {
	DiskBytes     int64 // all files
	UndoBytes     int64 // of those, history, less its values
	LiveBytes     int64 // the head's extents
	MemoryBytes   int64 // the head's nodes and pages
	HeapBytes     int64 // those of all versions, with their garbage
	WaitingLeaves int64
	WrittenBytes  int64 // to the logs, since the state was empty
	ValueBytes    int64 // of those, the entries that blocks wrote
	Reads         int64 // since the store was opened
	ScrubbedBytes int64 // likewise
}

// limits shape the tree and its files. A state that was written under any can be read under any other.
type limits struct {
	// A write hashes its group's entries, reads its bucket, and copies its page. Smaller
	// groups take more disk, and smaller buckets and extents more memory.
	groupEntries, groupBytes, bucketBytes, extentBytes int
	// waitingLeaves in one page are several times what the sweep usually finds there.
	waitingLeaves int
	// A subtree with more edits, or more to sweep, is several tasks. So is a page
	// with more than crowdEdits of different blocks.
	taskEdits, crowdEdits int
	taskBytes             int64
	// residentLevels of inner nodes are never stored. What hangs from them are the shards.
	residentLevels uint8
	// These leave a small state in peace.
	minFileBytes, minSweepBytes, minCheckpointBytes, minRedoBytes int64
	// The sweep rewrites between so many bytes for each leaf that begins to wait. With fewer, a write would
	// hash too many groups of its bucket. With more, it is cheaper to keep some pages on disk.
	minSweepPerLeaf, maxSweepPerLeaf int64
	// tableLeaves fill a record of a table.
	tableLeaves int
}

var defaultLimits = limits{
	groupEntries: 4, groupBytes: 2 << 10, bucketBytes: 10 << 10, extentBytes: 160 << 10, waitingLeaves: 384,
	taskEdits: 96, crowdEdits: 1 << 13, taskBytes: 1 << 20, residentLevels: 2 * recordLevels,
	minFileBytes: 8 << 20, minSweepBytes: 1 << 20, minCheckpointBytes: 64 << 20, minRedoBytes: 4 << 20, tableLeaves: 64,
	minSweepPerLeaf: 1280, maxSweepPerLeaf: 4096,
}
