package state

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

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

// disk is what an update needs of the store.
type disk struct {
	tree, undo *log
	limits     limits
	workers    int
	tasks      *pool
	wakeSaver  chan struct{}
	// workedBytes of diffs have been through a window in memory; see Work.
	workedBytes atomic.Int64
}

// version is the state at one block. It never changes.
type version struct {
	undoIndex
	oldest             uint64 // undo reaches no lower
	buckets, liveBytes int64
	importing          *Progress
	// unpublishedWrites have made this version since the last that was the head.
	unpublishedWrites int
	// The ends of the logs when the version was made. It needs nothing beyond
	// them, and its descendants write nothing before them.
	treeEnd, undoEnd uint64
}

// pin is the lowest offset in each log that somebody may still read.
type pin struct{ tree, undo uint64 }

// Store is the state.
type Store struct {
	disk
	options Options

	// writing is held while a new head is made, by the caller or the cleaner.
	writing      sync.Mutex
	debtBytes    int64        // how much of the log is due for cleaning
	carriedBytes int64        // of that, what was due when the head last moved
	speculation  *speculation // may be nil

	// saving is held during a checkpoint.
	saving sync.Mutex

	mu           sync.Mutex
	head, saved  *version
	final        uint64
	undoFloor    uint64      // no retained height needs the undo log below this
	switches     int         // counts branches committed; each has marks of its own
	pins         map[pin]int // of views and branches
	unsavedBytes int64       // stands for the work that a crash would cost
	savedBytes   int64       // the size of the last checkpoint
	failed       error

	scrubbedBytes atomic.Int64
	spilling      atomic.Bool  // see spillingName
	spillBytes    atomic.Int64 // of the window under way
	growthBytes   atomic.Int64 // of the live data, for each block of the last window

	background
}

// Open opens or creates the state in a directory.
func Open(o Options) (*Store, error) { return open(o, defaultLimits) }

func open(o Options, l limits) (*Store, error) {
	o.MemoryBytes = cmp.Or(o.MemoryBytes, defaultMemoryBytes)
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	s := &Store{options: o, pins: map[pin]int{}}
	s.limits, s.workers = l, cmp.Or(o.Workers, runtime.GOMAXPROCS(0))
	s.tasks = newPool(s.workers, o.MemoryBytes)
	if err := s.load(); err != nil {
		return nil, fmt.Errorf("opening the state: %w", err)
	}
	s.startUpkeep()
	return s, nil
}

func (s *Store) load() error {
	fs, dir := s.options.FS, s.options.Dir
	if err := fs.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	// After a crash without a power cut, the checkpoint in view may be one
	// whose rename is not yet durable.
	if err := errors.Join(durable.SyncDir(fs, fs.PathDir(dir)), durable.SyncDir(fs, dir)); err != nil {
		return err
	}
	if err := s.loadSpilling(); err != nil {
		return err
	}
	if err := createIfNew(fs, dir); err != nil {
		return err
	}
	c, size, err := loadCheckpoint(fs, dir)
	if err != nil {
		return err
	}
	if c.block == (chain.Ref{}) {
		c.block = s.options.Genesis
	}
	if err := s.openLogs(c); err != nil {
		return err
	}
	s.head, s.savedBytes = c.version, size
	s.saved = withoutTree(s.head)
	s.growthBytes.Store(c.liveBytes / int64(c.block.Height+1))
	return nil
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

func (s *Store) openLogs(c *checkpoint) (err error) {
	fs, dir := s.options.FS, s.options.Dir
	s.tree, err = openLog(fs, dir, treeSuffix, c.tree, c.treeEnd, s.limits.segmentBytes)
	if err != nil {
		return err
	}
	s.undo, err = openLog(fs, dir, undoSuffix, c.undo, c.undoEnd, s.limits.segmentBytes)
	if err != nil {
		return errors.Join(err, s.tree.close())
	}
	if err := errors.Join(s.tree.removeUnlisted(), s.undo.removeUnlisted()); err != nil {
		return errors.Join(err, s.tree.close(), s.undo.close())
	}
	return nil
}

func emptyVersion(block chain.Ref) *version {
	return &version{undoIndex: undoIndex{block: block, root: emptyTree()}, oldest: block.Height, buckets: 2}
}

// withoutTree lets a version be remembered without keeping its pages alive.
func withoutTree(v *version) *version {
	bare := *v
	bare.root.hold(nil)
	return &bare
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
	s.stopUpkeep()
	err := s.Flush()
	s.fail(errClosed)
	return errors.Join(err, s.tree.close(), s.undo.close())
}

var errClosed = errors.New("the state is closed")

// fail makes the first failure of upkeep the answer to every later change.
func (s *Store) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed = cmp.Or(s.failed, err)
}

func (s *Store) current() (head *version, final uint64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.head, s.final, s.failed
}

func (s *Store) publish(v *version) {
	head := *v
	head.unpublishedWrites = 0
	s.mu.Lock()
	defer s.mu.Unlock()
	s.head = &head
}

// Head is the last block applied.
func (s *Store) Head() chain.Ref {
	head, _, _ := s.current()
	return head.block
}

// Oldest is the lowest height that can be read or unwound to.
func (s *Store) Oldest() uint64 {
	head, final, _ := s.current()
	return head.oldestGiven(final)
}

func (v *version) oldestGiven(final uint64) uint64 { return max(v.oldest, min(final, v.block.Height)) }

// Durable is the head that Open would return after a power cut now. Keep the
// diffs above it.
func (s *Store) Durable() chain.Ref {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.saved.block
}

// Finalize gives up reading and unwinding below a height, which may be above
// the head. Blocks up to it then need no undo, and their windows may be spilled.
// The head must be on the final chain, or an ancestor of the final block.
func (s *Store) Finalize(height uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.final = max(s.final, height)
}

// retain returns the head, if a height is retained in it, and keeps both
// readable until release.
func (s *Store) retain(height uint64) (*version, pin, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v := s.head
	switch {
	case s.failed == errClosed:
		return nil, pin{}, errClosed
	case v.importing != nil:
		return nil, pin{}, fmt.Errorf("%w: a snapshot is being imported", ErrNotRetained)
	case height != Latest && (height > v.block.Height || height < v.oldestGiven(s.final)):
		return nil, pin{}, fmt.Errorf("%w: %d is outside %d to %d", ErrNotRetained, height, v.oldestGiven(s.final), v.block.Height)
	}
	p := pin{v.treeFloor(), s.undoFloor}
	s.pins[p]++
	return v, p, nil
}

// treeFloor is the lowest offset that a version, or any made from it, can need.
func (v *version) treeFloor() uint64 { return min(uint64(v.root.epoch)<<epochBits, v.treeEnd) }

func (s *Store) release(p pin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pins[p]--
	if s.pins[p] == 0 {
		delete(s.pins, p)
	}
}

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
	s.mu.Lock()
	defer s.mu.Unlock()
	undo, spill := s.undo.diskBytes(), s.spillBytes.Load()
	return Stats{
		DiskBytes: s.tree.diskBytes() + undo + spill + s.savedBytes, UndoBytes: undo, SpillBytes: spill, LiveBytes: s.head.liveBytes,
		MemoryBytes:   s.savedBytes * refMemoryBytes / refBytes,
		WrittenBytes:  int64(s.tree.end.Load() + s.undo.end.Load()),
		ScrubbedBytes: s.scrubbedBytes.Load(),
	}
}
