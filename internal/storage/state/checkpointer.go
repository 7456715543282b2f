package state

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tessel-network/tessel/chain"
)

const (
	// A checkpoint is due after checkpointRatio times its own size has been
	// written, so it is a small share of the writing. A block counts as
	// blockWorkBytes, since even an empty one takes time to replay.
	checkpointRatio = 4
	blockWorkBytes  = 8 << 10
	// A disk is cramped with less free than roomIntervals times the writing between two
	// checkpoints. That allows for the block which overshoots, and for the new file beside the old.
	roomIntervals = 4
)

// checkpointer makes the head durable, and then frees the segments that nobody needs.
// Any goroutine may use it.
//
// Invariants: saved is what Open would return after a power cut. A checkpoint is
// written only after the logs are synced, and a segment is removed only after a
// checkpoint that does not list it is durable.
type checkpointer struct {
	disk     *disk
	versions *versions

	saving       sync.Mutex              // held while the logs are synced or written back
	saved        atomic.Pointer[version] // without its tree
	savedBytes   atomic.Int64            // the size of the last checkpoint
	unsavedBytes atomic.Int64            // stands for the work that a crash would cost
}

func newCheckpointer(d *disk, vs *versions, savedBytes int64) *checkpointer {
	c := &checkpointer{disk: d, versions: vs}
	c.saved.Store(withoutTree(vs.latest()))
	c.savedBytes.Store(savedBytes)
	return c
}

func (c *checkpointer) durable() chain.Ref { return c.saved.Load().block }

// noteWork brings the next checkpoint nearer.
func (c *checkpointer) noteWork(writtenBytes int64, blocks int) {
	c.unsavedBytes.Add(writtenBytes + int64(blocks)*blockWorkBytes)
}

// isDue says whether enough has been written for a checkpoint, or the disk needs the space that one would free.
func (c *checkpointer) isDue() bool {
	interval := max(c.disk.limits.checkpointBytes, checkpointRatio*c.savedBytes.Load())
	if c.unsavedBytes.Load() >= interval {
		return true
	}
	return c.wouldFreeSegment() && c.lacksRoomFor(roomIntervals*interval)
}

// wouldFreeSegment says whether the last checkpoint needs a segment of the tree that the head
// does not. The next one ends that, so a cramped disk costs one checkpoint for each segment at most.
func (c *checkpointer) wouldFreeSegment() bool {
	oldest := c.disk.tree.segmentAt(c.versions.latest().treeFloor())
	return oldest != nil && oldest.start > c.saved.Load().treeFloor()
}

func (c *checkpointer) lacksRoomFor(bytes int64) bool {
	usage, err := c.disk.fs.GetDiskUsage(c.disk.dir)
	return err == nil && usage.AvailBytes < uint64(bytes)
}

// saveIfDue saves the head, or else starts writing the logs back, so that the next sync is short.
func (c *checkpointer) saveIfDue() error {
	if c.isDue() || c.versions.latest().importing != nil {
		return c.flush()
	}
	c.saving.Lock()
	defer c.saving.Unlock()
	return errors.Join(c.disk.tree.writeBack(), c.disk.undo.writeBack())
}

// writeBackTree starts writing the tree's log to the disk, unless a checkpoint is doing so.
func (c *checkpointer) writeBackTree() error {
	if !c.saving.TryLock() {
		return nil
	}
	defer c.saving.Unlock()
	err := c.disk.tree.writeBack()
	c.versions.fail(err)
	return err
}

func (c *checkpointer) flush() error {
	c.saving.Lock()
	defer c.saving.Unlock()
	c.unsavedBytes.Store(0)
	v, switches, failed := c.versions.toSave()
	if failed != nil || *withoutTree(v) == *c.saved.Load() {
		return failed
	}
	// After a failed sync the kernel may have dropped the bytes, and a second
	// try would report success.
	if err := c.save(v, switches); err != nil {
		err = fmt.Errorf("saving the state: %w", err)
		c.versions.fail(err)
		return err
	}
	return nil
}

func (c *checkpointer) save(v *version, switches int) error {
	tree, undo := c.disk.tree, c.disk.undo
	_, mark, err := v.ancestor(undo, v.oldest)
	if err != nil {
		return err
	}
	if err := errors.Join(tree.sync(), undo.sync()); err != nil {
		return err
	}
	for _, l := range []*log{tree, undo} {
		restored, err := l.restoreNames()
		if len(restored) > 0 {
			c.disk.logger.Error("the state on disk was damaged: files in use were deleted or replaced, and have been written again", "files", restored)
		}
		if err != nil {
			return err
		}
	}
	needs := pin{v.treeFloor(), min(mark.from, v.undoEnd)}
	file := checkpoint{v, tree.between(needs.tree, v.treeEnd), undo.between(needs.undo, v.undoEnd), c.disk.genesis.Hash}
	size, err := file.save(c.disk.fs, c.disk.dir)
	if err != nil {
		return err
	}
	c.savedBytes.Store(size)
	c.saved.Store(withoutTree(v))
	floor := c.versions.floorAfter(needs, switches)
	return errors.Join(tree.trim(floor.tree), undo.trim(floor.undo))
}
