package state

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tessel-network/tessel/proof"
)

// An update is cut into tasks on the guess that keys are spread evenly and that
// values are of like size. A chain's users can make both false. So a task weighs
// what it takes on, gives up before it has written anything if that is too much,
// and is then done in pieces: a subtree by halves, and a bucket's writes a part at a time.
// Only one write to one bucket cannot be divided, and that is always small.

const (
	// These are about what a task holds for each write, and for each bucket or
	// page that it visits, besides their records.
	taskBytesPerWrite = 512
	taskBytesPerVisit = 512
	taskBytesPerCell  = 32 + 12
)

// errTooLarge never leaves task.do.
var errTooLarge = errors.New("the task is too large")

// weigh fails if the task would hold too much and can be divided.
func (t *task) weigh(bytes int) error {
	if t.divisible && bytes > t.limits.taskBytes {
		return errTooLarge
	}
	return nil
}

// do updates the subtree that refs tile, in as many pieces as it must.
func (t *task) do(refs []ref, at position, handles []handle) (outcome, error) {
	isBucket := len(refs) == 1 && !refs[0].isPage
	t.divisible = !isBucket || len(handles) > 1
	err := t.work(refs, at, handles)
	if err == nil {
		return t.finish()
	}
	if err != errTooLarge {
		return outcome{}, err
	}
	if isBucket {
		return t.inTurns(refs, at, handles)
	}
	return t.byHalves(refs, at, handles)
}

// doNext is do for a task that has been used.
func (t *task) doNext(refs []ref, at position, handles []handle) (outcome, error) {
	t.reset()
	return t.do(refs, at, handles)
}

func (t *task) byHalves(refs []ref, at position, handles []handle) (outcome, error) {
	refs, inner, err := t.unfold(refs, at)
	if err != nil {
		return outcome{}, err
	}
	leftRefs, rightRefs := halves(inner, at.depth)
	// The subtree may lie deeper than a handle's own bits reach.
	mid := 0
	for i, h := range handles {
		if proof.Bit(&t.window.placeOf(h).path, at.depth) == 0 {
			handles[i], handles[mid] = handles[mid], h
			mid++
		}
	}
	left, err := t.doNext(leftRefs, at.child(0), handles[:mid])
	if err != nil {
		return outcome{}, err
	}
	right, err := t.doNext(rightRefs, at.child(1), handles[mid:])
	if err != nil {
		return outcome{}, err
	}
	t.reset()
	return t.joinHalves(refs, at, left, right)
}

// inTurns applies the earlier half of a bucket's writes, and then the later half to
// the result, which may by then be several buckets. One block may have writes in both.
func (t *task) inTurns(bucket []ref, at position, handles []handle) (outcome, error) {
	slices.SortFunc(handles, func(a, b handle) int {
		return cmp.Or(cmp.Compare(t.window.placeOf(a).block, t.window.placeOf(b).block), cmp.Compare(uint32(a), uint32(b)))
	})
	mid := len(handles) / 2
	first, err := t.doNext(bucket, at, handles[:mid])
	if err != nil {
		return outcome{}, err
	}
	second, err := t.doNext(first.refs, at, handles[mid:])
	if err != nil {
		return outcome{}, err
	}
	return first.followedBy(second), nil
}

// followedBy is the outcome of two updates of one subtree.
func (o outcome) followedBy(next outcome) outcome {
	history, later := o.history, next.history[1:]
	if len(later) > 0 && later[0].block == history[len(history)-1].block {
		history = history[:len(history)-1]
	}
	// If a block changes one slot twice, the last entry of the page's undo record wins.
	// That must be the oldest value, so the earlier changes go last.
	return outcome{next.refs, append(history, later...), append(next.changes, o.changes...)}
}
