package state

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

const (
	defaultMemoryBytes = 192 << 20

	treeSuffix = ".tree"
	undoSuffix = ".undo"
)

// limits shape the tree and its files.
type limits struct {
	// A bucket splits above either of these. Smaller buckets need more memory
	// for their refs, and larger ones more reading and hashing for each write.
	bucketEntries, bucketBytes int
	patches                    int // at most maxPatches
	// A task that would hold more than taskBytes of writes, of records read, or of
	// hashes and new records is divided. That is twice what tasks are planned for.
	taskBytes    int
	segmentBytes uint64
	// spareBytes of garbage are never cleaned, and checkpoints are at least
	// checkpointBytes of writing apart, so that a small state is left in peace.
	spareBytes, checkpointBytes int64
	// recentBytes of the log are a few blocks. A bucket that they have written to is
	// likely to be written to again while it is in the page cache.
	recentBytes uint64
	// minCopiesBytes are the pages that a full block and its cleaning copy.
	minCopiesBytes int
}

var defaultLimits = limits{
	bucketEntries: 48, bucketBytes: 16 << 10, patches: maxPatches, taskBytes: 2 * maxTaskBytes,
	segmentBytes: 8<<20 - 256<<10, spareBytes: 16 << 20, checkpointBytes: 32 << 20,
	recentBytes: 64 << 20, minCopiesBytes: 16 << 20,
}

func (l *limits) overfull(b load) bool {
	if b.count > l.bucketEntries {
		return true
	}
	return b.size > l.bucketBytes && b.count > 1
}

// disk is the files, and the workers that update them. Its fields are fixed once it is open.
type disk struct {
	fs         vfs.FS
	dir        string
	logger     *slog.Logger
	genesis    chain.Ref
	tree, undo *log
	limits     limits
	workers    int
	tasks      *pool
	wakeSaver  chan struct{}
	// mended is nil except in Remains. It has the entries of subtrees that cannot be read; see Mender.
	mended map[position][]entry
	// workedBytes of diffs have been through a window in memory; see Work.
	workedBytes atomic.Int64
}

// Store is the state. It only joins its parts, each of which owns its own state; see
// the package's comment.
type Store struct {
	*disk
	memory       memoryBudget
	versions     *versions
	checkpointer *checkpointer
	writer       *writer
	upkeep       *upkeep
	sharedLog    *log // of the remains that were last grafted from; the writer's lock guards it

	scrubbedBytes atomic.Int64
	spillBytes    atomic.Int64 // of the window under way
}

// Open opens or creates the state in a directory.
func Open(o Options) (*Store, error) { return open(o, defaultLimits) }

func open(o Options, l limits) (*Store, error) {
	pageBytes := math.MaxInt
	if o.MemoryBytes != 0 {
		pageBytes = newMemoryBudget(o.MemoryBytes, l).pageBytes()
	}
	o.MemoryBytes = cmp.Or(o.MemoryBytes, defaultMemoryBytes)
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	d := &disk{fs: o.FS, dir: o.Dir, logger: o.Log, genesis: o.Genesis, limits: l, workers: cmp.Or(o.Workers, runtime.GOMAXPROCS(0)), wakeSaver: make(chan struct{}, 1)}
	d.tasks = newPool(d.workers, o.MemoryBytes)
	d.limits.taskBytes = d.tasks.taskBytes(l.taskBytes, o.MemoryBytes)
	marker := &spillMarker{fs: o.FS, dir: o.Dir}
	head, savedBytes, err := d.load(marker, pageBytes)
	if err != nil {
		return nil, fmt.Errorf("opening the state: %w", err)
	}
	if head.block == (chain.Ref{}) {
		head.block = o.Genesis
	}
	s := &Store{disk: d, memory: newMemoryBudget(o.MemoryBytes, l), versions: newVersions(head)}
	s.checkpointer = newCheckpointer(d, s.versions, savedBytes)
	s.writer = newWriter(d, s.memory, s.versions, s.checkpointer, marker)
	s.upkeep = &upkeep{inline: o.Inline, versions: s.versions, cleaner: &cleaner{s.writer}, checkpointer: s.checkpointer, wakeSaver: d.wakeSaver}
	s.writer.onMove = s.upkeep.headMoved
	s.upkeep.start(func(stop <-chan struct{}) { s.newScrubber().runSlowly(stop, s.writer.isBusy, o.Log) })
	return s, nil
}

// load opens the logs, and returns the last checkpoint's version and size. Its pages
// take at most pageBytes of memory.
func (d *disk) load(marker *spillMarker, pageBytes int) (*version, int64, error) {
	if err := d.fs.MkdirAll(d.dir, 0o755); err != nil {
		return nil, 0, err
	}
	// After a crash without a power cut, the checkpoint in view may be one
	// whose rename is not yet durable.
	if err := errors.Join(durable.SyncDir(d.fs, d.fs.PathDir(d.dir)), durable.SyncDir(d.fs, d.dir)); err != nil {
		return nil, 0, err
	}
	if err := marker.load(); err != nil {
		return nil, 0, err
	}
	if err := createIfNew(d.fs, d.dir); err != nil {
		return nil, 0, err
	}
	r, c, err := openCheckpoint(d.fs, d.dir)
	if err != nil {
		return nil, 0, err
	}
	defer r.file.Close()
	if c.genesis != (chain.Hash{}) && c.genesis != d.genesis.Hash {
		return nil, 0, fmt.Errorf("%s: %w", d.dir, ErrOtherChain)
	}
	if r.pagesFit(pageBytes) {
		if err := r.pages(&c.root); err != nil {
			return nil, 0, err
		}
		return c.version, int64(r.offset), d.openLogs(c)
	}
	if err := d.openLogs(c); err != nil {
		return nil, 0, err
	}
	s := shedder{checkpointReader: r, tree: d.tree, resident: residencyFor(c.buckets, pageBytes)}
	if err := s.pages(&c.root, position{}); err != nil {
		return nil, 0, errors.Join(err, d.tree.close(), d.undo.close())
	}
	c.treeEnd = d.tree.end.Load()
	return c.version, int64(r.offset) - s.evictedBytes, nil
}

// createIfNew gives a directory without segments its first checkpoint. So one
// that has segments and no checkpoint has lost it.
func createIfNew(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	if err != nil || slices.Contains(names, checkpointName) {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, treeSuffix) || strings.HasSuffix(name, undoSuffix) {
			return nil
		}
	}
	return Reset(fs, dir)
}

// IsOwnFile reports whether a name in a state's directory is that of a checkpoint or a segment.
func IsOwnFile(name string) bool {
	return name == checkpointName || name == spareName || strings.HasSuffix(name, treeSuffix) || strings.HasSuffix(name, undoSuffix)
}

func (d *disk) openLogs(c *checkpoint) (err error) {
	d.tree, err = openLog(d.fs, d.dir, treeSuffix, c.tree, c.treeEnd, d.limits.segmentBytes, c.importing != nil)
	if err != nil {
		return err
	}
	d.undo, err = openLog(d.fs, d.dir, undoSuffix, c.undo, c.undoEnd, d.limits.segmentBytes, false)
	if err != nil {
		return errors.Join(err, d.tree.close())
	}
	if err := errors.Join(d.tree.removeUnlisted(), d.undo.removeUnlisted()); err != nil {
		return errors.Join(err, d.tree.close(), d.undo.close())
	}
	return nil
}

// Reset empties the state in a directory that is not open.
func Reset(fs vfs.FS, dir string) error {
	if err := fs.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := removeDurably(fs, dir, spillingName); err != nil {
		return err
	}
	// Open fills in the genesis block, and removes the segments.
	empty := checkpoint{version: emptyVersion(chain.Ref{})}
	_, err := empty.save(fs, dir)
	return err
}

// Close flushes and closes. Views that are still open then fail.
func (s *Store) Close() error {
	s.upkeep.stop()
	err := s.Flush()
	s.versions.fail(errClosed)
	return errors.Join(err, s.tree.close(), s.undo.close())
}

// Flush makes the head durable. The store also does so by itself, in the background.
func (s *Store) Flush() error { return s.checkpointer.flush() }

// FoundDamage reports, without waiting for the disk, whether the store has failed with ErrCorrupt.
func (s *Store) FoundDamage() bool {
	_, _, err := s.versions.current()
	return errors.Is(err, ErrCorrupt)
}

// Head is the last block applied.
func (s *Store) Head() chain.Ref { return s.versions.latest().block }

// Base is the block from which every root up to the head has been checked, as
// FinishImport was told. It is zero for a state that was replayed from block 0.
func (s *Store) Base() chain.Ref { return s.versions.latest().base }

// Oldest is the lowest height that can be read or unwound to.
func (s *Store) Oldest() uint64 { return s.versions.oldest() }

// Blame adds the disk's error to one that follows from damage, if a read of the state has met one.
func (s *Store) Blame(err error) error {
	if s.disk.tree.metEIO.Load() || s.disk.undo.metEIO.Load() {
		return withDiskError(err, syscall.EIO)
	}
	return err
}

// Durable is the head that Open would return after a power cut now. Keep the
// diffs above it.
func (s *Store) Durable() chain.Ref { return s.checkpointer.durable() }

// Finalize gives up reading and unwinding below a height, which may be above
// the head. Blocks up to it then need no undo, and their windows may be spilled.
// The head must be on the final chain, or an ancestor of the final block.
func (s *Store) Finalize(height uint64) { s.versions.finalize(height) }

// Stats are a store's sizes.
type Stats struct {
	DiskBytes     int64 // all files
	UndoBytes     int64 // of those, undo
	SpillBytes    int64 // of those, a window of blocks that is being replayed
	LiveBytes     int64 // what the head would take without garbage
	MemoryBytes   int64 // pages in memory at the last checkpoint
	WrittenBytes  int64 // to the logs, since the state was empty
	ScrubbedBytes int64 // of the tree, since the store was opened
}

// Stats reports the store's sizes.
func (s *Store) Stats() Stats {
	undo, spill, saved := s.undo.diskBytes(), s.spillBytes.Load(), s.checkpointer.savedBytes.Load()
	return Stats{
		DiskBytes:     s.tree.diskBytes() + undo + spill + 2*saved,
		UndoBytes:     undo,
		SpillBytes:    spill,
		LiveBytes:     s.versions.latest().liveBytes,
		MemoryBytes:   saved * refMemoryBytes / refBytes,
		WrittenBytes:  int64(s.tree.end.Load() + s.undo.end.Load()),
		ScrubbedBytes: s.scrubbedBytes.Load(),
	}
}
