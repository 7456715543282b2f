package state

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/tessel-network/tessel/chain"
)

// version is the state at one block. It never changes.
type version struct {
	undoIndex
	oldest             uint64    // undo reaches no lower
	base               chain.Ref // see Store.Base
	buckets, liveBytes int64
	importing          *Progress
	// unpublishedWrites have made this version since the last that was the head.
	unpublishedWrites int
	// The ends of the logs when the version was made. It needs nothing beyond
	// them, and its descendants write nothing before them.
	treeEnd, undoEnd uint64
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

// oldestGiven is the lowest height that must stay readable once a height is final.
func (v *version) oldestGiven(final uint64) uint64 { return max(v.oldest, min(final, v.block.Height)) }

// treeFloor is the lowest offset that a version, or any made from it, can need.
func (v *version) treeFloor() uint64 { return v.root.epoch.start(v.treeEnd) }

// pin is the lowest offset in each log that somebody may still read.
type pin struct{ tree, undo uint64 }

var errClosed = errors.New("the state is closed")

// versions knows which version is the head, and what older ones still need of the
// logs. Any goroutine may use it, and its lock is never held during I/O.
//
// Invariants: only the writer replaces the head. The final height never falls. The
// first failure is kept for good. No offset that the head or a pin needs is below
// what floorAfter returns, so a log may be trimmed up to there.
type versions struct {
	mu        sync.Mutex
	head      *version
	final     uint64
	undoFloor uint64      // no retained height needs the undo log below this
	switches  int         // counts the branches committed
	pins      map[pin]int // of views and branches
	failed    error
}

func newVersions(head *version) *versions { return &versions{head: head, pins: map[pin]int{}} }

// current returns the head, the final height, and the failure if there has been one.
func (vs *versions) current() (head *version, final uint64, err error) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	return vs.head, vs.final, vs.failed
}

func (vs *versions) latest() *version {
	head, _, _ := vs.current()
	return head
}

func (vs *versions) oldest() uint64 {
	head, final, _ := vs.current()
	return head.oldestGiven(final)
}

// fail makes the first failure of upkeep the answer to every later change. It ignores nil.
func (vs *versions) fail(err error) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.failed = cmp.Or(vs.failed, err)
}

func (vs *versions) finalize(height uint64) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.final = max(vs.final, height)
}

// publish makes a descendant of the head the new head.
func (vs *versions) publish(v *version) {
	head := *v
	head.unpublishedWrites = 0
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.head = &head
}

// switchTo publishes a branch, whose undo records may be older than the head's.
func (vs *versions) switchTo(v *version, p pin) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.head, vs.undoFloor = v, min(vs.undoFloor, p.undo)
	vs.switches++
}

// retain returns the head, if a height is retained in it, and keeps both
// readable until release.
func (vs *versions) retain(height uint64) (*version, pin, error) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	v := vs.head
	oldest := v.oldestGiven(vs.final)
	switch {
	case vs.failed == errClosed:
		return nil, pin{}, errClosed
	case v.importing != nil:
		return nil, pin{}, fmt.Errorf("%w: a snapshot is being imported", ErrNotRetained)
	case height != Latest && (height > v.block.Height || height < oldest):
		return nil, pin{}, fmt.Errorf("%w: %d is outside %d to %d", ErrNotRetained, height, oldest, v.block.Height)
	}
	p := pin{v.treeFloor(), vs.undoFloor}
	vs.pins[p]++
	return v, p, nil
}

// pinAll keeps the logs from being trimmed at all, until the function that it returns is called.
func (vs *versions) pinAll() (release func()) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.pins[pin{}]++
	return func() { vs.release(pin{}) }
}

func (vs *versions) release(p pin) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.pins[p]--
	if vs.pins[p] == 0 {
		delete(vs.pins, p)
	}
}

// toSave returns a copy of the head that has given up the heights below finality,
// and the count of switches to pass to floorAfter.
func (vs *versions) toSave() (v *version, switches int, err error) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	head := *vs.head
	head.oldest = head.oldestGiven(vs.final)
	return &head, vs.switches, vs.failed
}

// floorAfter returns the lowest offsets that anybody needs, now that a checkpoint
// which needs saved is durable.
func (vs *versions) floorAfter(saved pin, switches int) pin {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	// A branch that became the head meanwhile may need older undo records than the checkpoint.
	if vs.switches == switches {
		vs.undoFloor = saved.undo
	}
	floor := pin{min(saved.tree, vs.head.treeFloor()), vs.undoFloor}
	for p := range vs.pins {
		floor = pin{min(floor.tree, p.tree), min(floor.undo, p.undo)}
	}
	return floor
}
