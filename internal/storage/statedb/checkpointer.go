package statedb

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/proof"
)

// checkpointer knows what is durable. A checkpoint saves what has changed in the head's tree (savedtree.go), syncs
// the logs, and writes a manifest.
//
// Invariants: a manifest names only what is durable. No file is removed that either copy needs.
type checkpointer struct {
	*disk
	directory
	budget    budget
	genesis   chain.Ref
	versions  *versions
	summaries *summaries
	overlap   bool // syncs run side by side

	mu      sync.Mutex // held throughout a checkpoint
	storing sync.Mutex
	last    atomic.Pointer[checkpoint]
}

// checkpoint is what is remembered of the last one.
type checkpoint struct {
	position
	sequence  uint64
	needs     floors
	made      floors // the ends of its version
	listed    floors // no file of its manifest goes beyond these
	written   uint64 // to all logs
	blocks    int64
	redoBytes int64
	fileBytes int64
}

const (
	// A checkpoint is due once the logs have grown by this part of the state. Until then the sweep's garbage stays on disk.
	checkpointShare = 6
	// It is due after at most so many times minCheckpointBytes, unless it would be of the whole tree.
	maxCheckpointFactor = 16
	// It is due once they have grown by this part of the free disk, since only a checkpoint gives any back.
	crampedShare = 8
	// blockWeight is what even an empty block counts for, since it must be kept, and replayed after a crash.
	blockWeight = 256 << 10
)

func sum(f floors) (total uint64) {
	for _, n := range f {
		total += n
	}
	return total
}

// overdue says how many checkpoints' worth of work is not durable.
func (c *checkpointer) overdue() int64 {
	last := c.last.Load()
	head, blocks := c.versions.progress()
	work := max(int64(sum(c.ends())-last.written), (blocks-last.blocks)*blockWeight)
	overdue, much := work/c.dueBytes(head, work), maxCheckpointFactor*c.limits.minCheckpointBytes
	// A small state has a checkpoint due every second of the peak. If there is room, blocks need not wait for slower ones.
	if overdue >= mostOverdue && work < min(much, c.freeBytes()/crampedShare) {
		overdue = mostOverdue - 1
	}
	if head.redo == nil || !head.redo.logged {
		return overdue
	}
	// The work of unrecorded passes is no reason for the writer to wait.
	return max(overdue, min(work/much, 1), (head.redo.total-last.redoBytes)/c.budget.redoBytes())
}

// dueBytes is how much work makes a checkpoint due. It looks at the free disk only once there has been some.
func (c *checkpointer) dueBytes(head *version, work int64) int64 {
	due := max(head.extentBytes/checkpointShare, c.limits.minCheckpointBytes)
	if work >= c.limits.minFileBytes {
		due = min(due, max(c.freeBytes()/crampedShare, c.limits.minFileBytes))
	}
	return due
}

func (c *checkpointer) flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, blocks := c.versions.progress()
	_, final, err := c.versions.current()
	if err != nil {
		return err
	}
	replaced := c.replaced.Swap(false) // first, so that the head has all that it stands for
	v, pin := c.versions.retainHead()
	defer c.versions.release(pin)
	v, err = c.forget(v, final)
	_ = c.versions.note(err) // the head is sound without its history
	if last, oneCopy := c.last.Load(), c.oneCopy.Swap(false); oneCopy || replaced || v.position != last.position || v.ends != last.made || v.redo.bytes() != last.redoBytes {
		err = c.save(v, pin, blocks, oneCopy)
	} else {
		err = c.restoreNames()
	}
	if err != nil {
		// After a failed write nothing is known about what is on disk.
		err = fmt.Errorf("saving the state: %w", err)
		c.versions.fail(err)
		return err
	}
	var errs []error
	for i, floor := range lower(c.last.Load().needs, c.versions.needed()) {
		errs = append(errs, c.logs[i].dropBelow(floor))
	}
	return errors.Join(errs...)
}

func (c *checkpointer) save(v *version, pin *pin, blocks int64, afresh bool) (err error) {
	next := &checkpoint{position: v.position, sequence: c.last.Load().sequence + 1, needs: v.floors(), made: v.ends, blocks: blocks, redoBytes: v.redo.bytes()}
	m := &manifest{Format: format, Sequence: next.sequence, Genesis: c.genesis.Hash, position: v.position, Summaries: c.summaries.above(v.History.Oldest)}
	saver, own := c.newTreeSaver(v, afresh), v.ownRedo()
	if m.tree = c.storeTree(v.root, pin, saver); own != nil {
		own.saved, own.parent, own.pieces = saver.saved, nil, nil
	}
	floor := min(next.needs[pageLog], saver.saved.floor())
	next.needs[pageLog], next.needs[mirrorLog] = floor, floor
	m.Copies = c.copies.above(next.needs[valueLog])
	m.Ends = c.ends()
	if err := c.disk.flush(); err != nil {
		return err
	}
	for i, l := range c.logs {
		m.Files[i] = l.spans(next.needs[i], m.Ends[i])
	}
	if err := m.encode(); err != nil {
		return err
	}
	c.logs[pageLog].append(m.file)
	if err := cmp.Or(c.disk.flush(), c.restoreNames()); err != nil {
		return err
	}
	c.catchUp(extentLog, valueLog, pageLog, undoLog, mirrorLog)
	syncs := []func() error{func() error { return durable.SyncDir(c.fs, c.dir) }}
	for _, l := range c.logs {
		syncs = append(syncs, l.syncs()...)
	}
	if err := c.writeManifests(m, c.overlap, syncs...); err != nil {
		return err
	}
	next.listed = m.Ends
	next.written, next.fileBytes = sum(m.Ends)+2*uint64(len(m.file)), int64(len(m.file))
	c.last.Store(next)
	return nil
}

// storeTree lets go of each shard as soon as it is saved, since the head is copying pages meanwhile. It releases
// the pin: only a checkpoint removes files.
func (c *checkpointer) storeTree(root *node, pin *pin, saver *treeSaver) (encoded []byte) {
	c.storing.Lock()
	defer c.storing.Unlock()
	defer c.versions.release(pin)
	for rest, places := []*node{root}, []proof.Prefix{{}}; len(rest) > 0; {
		last := len(rest) - 1
		n, at := rest[last], places[last]
		if rest, places = slices.Clone(rest[:last]), places[:last]; n.isInner() && at.Len < c.limits.residentLevels {
			encoded, rest, places = appendInner(encoded, n), append(rest, n.child[1], n.child[0]), append(places, at.Child(1), at.Child(0))
		} else {
			encoded = saver.save(encoded, shard{n, at})
		}
		c.versions.movePin(pin, rest...)
	}
	return encoded
}

// await returns once the checkpoint that is under way has ended.
func (c *checkpointer) await() {
	c.mu.Lock()
	defer c.mu.Unlock()
}

// awaitTree returns once no checkpoint holds a tree.
func (c *checkpointer) awaitTree() {
	c.storing.Lock()
	defer c.storing.Unlock()
}

func (c *checkpointer) restoreNames() error {
	for _, l := range c.logs {
		restored, err := l.restoreNames()
		if len(restored) > 0 {
			c.log.Warn("files of the state were deleted or replaced while it was open, and have been written again", "files", restored)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// acceptLosses keeps later manifests from naming what is gone.
func (c *checkpointer) acceptLosses() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.logs {
		l.acceptLosses()
	}
	c.oneCopy.Store(true) // so that the next flush writes one
}

// recover opens the logs, and returns the version of the last checkpoint with only the top of its tree loaded.
func (c *checkpointer) recover(t trees) (*version, error) {
	names, err := c.list()
	if err != nil {
		return nil, err
	}
	m, same, damage, err := c.chooseManifest(c.genesis.Hash, names)
	if err != nil {
		return nil, err
	}
	if damage != nil && len(m.tree) > 0 { // a new state may have been cut short between its two copies
		c.mended.Store(new(damage))
		c.log.Error("the state's manifest is damaged, and is being written again from another copy; check the disk", "err", damage)
	}
	if damage, err = c.renameMisnamed(m, names); err != nil {
		return nil, err
	} else if damage != nil {
		c.mended.Store(new(damage))
		c.log.Error("files of the state had each other's names, and have been renamed", "err", damage)
		if names, err = c.list(); err != nil {
			return nil, err
		}
	}
	if !same {
		if err := c.writeManifests(m, c.overlap); err != nil {
			return nil, err
		}
	}
	for i, l := range c.logs {
		damage, err := l.open(m.Files[i], m.Ends[i])
		if err != nil {
			return nil, err
		}
		if damage != nil && (i == pageLog || i == mirrorLog) {
			c.lostCopy(damage, 0)
		} else {
			_ = c.versions.note(damage)
		}
	}
	if err := c.removeUnlisted(names, m); err != nil {
		return nil, err
	}
	c.copies.add(m.Copies, 0)
	for _, s := range m.Summaries {
		c.summaries.known[s.spanID] = s.undo
	}
	v := &version{position: position{Block: c.genesis, History: noHistory(c.genesis.Height)}, ends: m.Ends}
	root := t.emptyNode(0)
	if len(m.tree) > 0 {
		v.position = m.position
		root, _ = t.decode(m.tree, 0)
	}
	v = v.withRoot(root)
	v.redo = &redo{saved: c.savedAs(root), root: root.hash}
	c.last.Store(&checkpoint{
		position: v.position, sequence: m.Sequence, needs: v.floors(), made: v.ends, listed: m.Ends, written: sum(m.Ends), fileBytes: int64(len(m.file)),
	})
	return v, nil
}
