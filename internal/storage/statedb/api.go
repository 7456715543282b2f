package statedb

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

// Latest is the height that stands for the head.
const Latest = ^uint64(0)

var (
	// ErrCorrupt means that a file or record is lost, damaged, or not the one
	// that was written. No valid chain causes it on a sound disk. The sound
	// parts of the state still answer; see Salvage.
	ErrCorrupt = errors.New("the state on disk is corrupt")
	// ErrFormat means that the files are sound, but another version of Tessel wrote them.
	ErrFormat = errors.New("the state was written in a format that this version cannot read; run the version that wrote it, or remove its directory to have it built again")
	// ErrOtherChain means that the files are sound, but were written under another genesis.
	ErrOtherChain = errors.New("the state is of another chain, or of another launch of this one; check --genesis, or remove its directory to have it built again")
	// ErrSpillDamaged is not an ErrCorrupt, since the state is unharmed. The same blocks may be applied again.
	ErrSpillDamaged = errors.New("the file " + spillName + " did not read back as it was written; the state is unharmed, but check the disk")
	// ErrNotRetained means a height outside Oldest to Head.
	ErrNotRetained = errors.New("no state is retained at that height")
	// ErrUnfinished means that a view with InSteps has done a part of a long read. The same read, on any view of that block, goes on from there.
	ErrUnfinished = errors.New("the read has yet to be finished")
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
	FS          vfs.FS
	Dir         string
	Genesis     chain.Ref // the head of a new, empty state, at any height
	MemoryBytes int       // 0 means 192 MiB
	// Grant, unless it is nil, replaces MemoryBytes once the state's size is known, and again whenever the head moves
	// or some time has passed. If it falls, memory goes back to the system. Changes wait for it, so it must be quick.
	Grant func(Demand) int64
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
	// Unbatched reads as on a system without asynchronous I/O. It gains nothing, so it is off. Turn it on
	// to measure such a system. See journal/swept-state.md.
	Unbatched bool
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
	// storeStepBytes of the tree leave memory in one pass, when the grant has fallen. That takes about a tenth of a second.
	storeStepBytes int64
	// tableLeaves fill a record of a table.
	tableLeaves int
	// manyHoles of a salvage are listed however close together they are; see holesPerPage.
	manyHoles int
	// From racedShare of the workers' time in stalls, passes are raced; see race.go.
	racedShare float64
}

var defaultLimits = limits{
	groupEntries: 4, groupBytes: 2 << 10, bucketBytes: 10 << 10, extentBytes: 160 << 10, waitingLeaves: 384,
	taskEdits: 96, crowdEdits: 1 << 13, taskBytes: 1 << 20, residentLevels: 2 * recordLevels,
	minFileBytes: 8 << 20, minSweepBytes: 1 << 20, minCheckpointBytes: 64 << 20, minRedoBytes: 4 << 20, tableLeaves: 64,
	minSweepPerLeaf: 1280, maxSweepPerLeaf: 4096, manyHoles: 1 << 16, storeStepBytes: 8 << 20, racedShare: 1.0 / 6,
}
