package state

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// Cleaning starts when the log is cleanFrom times the live data, and for
	// each byte written cleans cleanSlope bytes more for every such multiple
	// beyond. Being paced by the writing, it never comes in a burst.
	cleanFrom  = 1.2
	cleanSlope = 12
	maxPace    = 8
	// cleanStepBytes is the most that a block can find itself waiting for.
	// Smaller steps would copy the upper pages more often.
	cleanStepBytes = 2 << epochBits
	// graceBytes of cleaning may wait for a quiet moment. Beyond that the
	// blocks are coming back to back, and must do it as they go.
	graceBytes = 32 << 20
	// About so much of the log is written for each byte of a diff; see solePatchShare.
	cachedWrittenPerDiffByte = 4
	coldWrittenPerDiffByte   = 32

	// A checkpoint is due after checkpointRatio times its own size has been
	// written, so it is a small share of the writing. A block counts as
	// blockWorkBytes, since even an empty one takes time to replay.
	checkpointRatio = 4
	blockWorkBytes  = 8 << 10

	// upkeepDelay leaves the cores and the disk to relaying a new block.
	upkeepDelay = 500 * time.Millisecond
)

// background is the goroutines that clean, save and scrub.
type background struct {
	wakeCleaner chan struct{}
	stop        chan struct{}
	stopping    sync.Once
	stopped     sync.WaitGroup
}

func (s *Store) startUpkeep() {
	s.wakeCleaner, s.wakeSaver, s.stop = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{})
	if !s.options.Inline {
		s.stopped.Go(func() { s.whenWoken(s.wakeCleaner, s.cleanAndWake) })
		s.stopped.Go(func() { s.whenWoken(s.wakeSaver, s.saveIfDue) })
		s.stopped.Go(s.scrubSlowly)
	}
}

func (s *Store) stopUpkeep() {
	s.stopping.Do(func() { close(s.stop) })
	s.stopped.Wait()
}

func (s *Store) whenWoken(wake chan struct{}, work func() error) {
	for {
		select {
		case <-wake:
		case <-s.stop:
			return
		}
		select {
		case <-time.After(upkeepDelay):
			s.fail(work())
		case <-s.stop:
			return
		}
	}
}

func wake(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// keepUp sees to what a change of the head has made due.
func (s *Store) keepUp() {
	if s.options.Inline {
		s.fail(s.clean())
		s.fail(s.saveIfDue())
		return
	}
	wake(s.wakeCleaner)
	wake(s.wakeSaver)
}

// owe adds the cleaning that some writing calls for. The caller holds writing.
func (s *Store) owe(v *version, writtenBytes int64) {
	s.debtBytes = min(s.debtBytes+int64(s.pace(v)*float64(writtenBytes)), int64(v.treeEnd-v.treeFloor()))
}

func (s *Store) pace(v *version) float64 {
	ratio := float64(int64(v.treeEnd-v.treeFloor())-s.limits.spareBytes) / float64(v.liveBytes+1)
	return min(max(ratio-cleanFrom, 0)*cleanSlope, maxPace)
}

// overdueBytes takes the part of the debt that a window must pay itself. What a
// speculation has just added is not overdue, as the cleaner has had no chance yet.
func (s *Store) overdueBytes(v *version, diffBytes int) int64 {
	overdue := min(s.debtBytes, s.carriedBytes)
	if overdue < graceBytes {
		return 0
	}
	written := int64(diffBytes) * cachedWrittenPerDiffByte
	if s.isCold(v) {
		written = int64(diffBytes) * coldWrittenPerDiffByte
	}
	n := min(overdue, written*maxPace) >> epochBits << epochBits
	s.debtBytes -= n
	return n
}

// clean makes the update move what lives in the oldest bytes of the log.
func (u *update) clean(v *version, bytes int64) {
	if bytes > 0 && v.root.epoch != noEpoch {
		u.cleanBelow = uint32(min(v.treeFloor()+uint64(bytes), v.treeEnd) >> epochBits)
		u.sweep(v.liveBytes, bytes)
	}
}

// cleansInAdvance is false above finality, where the tip is near and the cleaner
// will soon have time.
func (u *update) cleansInAdvance() bool { return u.scan != nil && !u.keepUndo }

// cleanInAdvance makes a large window do all the cleaning that its own writing
// will call for. It reads most of the log anyway, so there is no cheaper time. The
// caller holds writing.
func (s *Store) cleanInAdvance(u *update, v *version, diffBytes int64) {
	const writtenPerDiffByte = 3
	kept := max(v.liveBytes, int64(settledDisk*float64(v.liveBytes))-writtenPerDiffByte*diffBytes)
	u.clean(v, int64(v.treeEnd-v.treeFloor())-kept-s.limits.spareBytes)
	s.debtBytes = 0
}

func (s *Store) cleanAndWake() error {
	defer wake(s.wakeSaver)
	return s.clean()
}

// clean pays the debt in steps, between which a block can be applied.
func (s *Store) clean() error {
	for {
		s.readStepAhead()
		if done, err := s.cleanStep(); done || err != nil {
			return err
		}
		select {
		case <-s.stop:
			return nil
		default:
		}
	}
}

// readStepAhead has the kernel fetch the oldest bytes of the log in a few long
// requests, before the cleaner holds up blocks to read them record by record.
func (s *Store) readStepAhead() {
	s.writing.Lock()
	v, _ := s.toClean()
	due := s.debtBytes >= cleanStepBytes && s.isCold(v)
	s.writing.Unlock()
	if due {
		s.tree.load(v.treeFloor(), cleanStepBytes)
	}
}

// toClean returns the version to clean, and the speculation if it is that one's. A
// new head would waste a speculation, and on a streamed chain there is nearly always
// one. So that is what gets cleaned, and the next block brings it in. The caller
// holds writing.
func (s *Store) toClean() (*version, *speculation) {
	head, _, _ := s.current()
	if sp := s.speculation; sp != nil && sp.head == head {
		return sp.next, sp
	}
	return head, nil
}

func (s *Store) cleanStep() (done bool, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	_, _, failed := s.current()
	v, sp := s.toClean()
	if s.pace(v) == 0 {
		s.debtBytes = 0
	}
	if failed != nil || s.debtBytes < cleanStepBytes {
		return true, nil
	}
	s.debtBytes -= cleanStepBytes
	s.carriedBytes -= cleanStepBytes
	u := s.newUpdate(v, cleanStepBytes/movedBytesPerWrite)
	u.alone = true
	u.clean(v, cleanStepBytes)
	v, _, err = s.derive(v, u, nil)
	if err != nil {
		return false, err
	}
	if sp != nil {
		sp.next = v
		sp.cleanedBytes += cleanStepBytes
	} else {
		s.publish(v)
	}
	return false, nil
}

func (s *Store) saveIfDue() error {
	s.mu.Lock()
	due := s.unsavedBytes >= max(s.limits.checkpointBytes, checkpointRatio*s.savedBytes) || s.head.importing != nil
	s.mu.Unlock()
	if due {
		return s.Flush()
	}
	s.saving.Lock()
	defer s.saving.Unlock()
	return errors.Join(s.tree.writeBack(), s.undo.writeBack())
}

// Flush makes the head durable. The store also does so by itself, in the background.
func (s *Store) Flush() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	v, saved, switches, failed := *s.head, *s.saved, s.switches, s.failed
	v.oldest, s.unsavedBytes = v.oldestGiven(s.final), 0
	s.mu.Unlock()
	if failed != nil || *withoutTree(&v) == saved {
		return failed
	}
	// After a failed sync the kernel may have dropped the bytes, and a second
	// try would report success.
	if err := s.checkpoint(&v, switches); err != nil {
		err = fmt.Errorf("saving the state: %w", err)
		s.fail(err)
		return err
	}
	return nil
}

// checkpoint saves a version, then removes the segments that nobody needs.
func (s *Store) checkpoint(v *version, switches int) error {
	_, mark, err := v.ancestor(s.undo, v.oldest)
	if err != nil {
		return err
	}
	if err := errors.Join(s.tree.sync(), s.undo.sync()); err != nil {
		return err
	}
	undoFloor := min(mark.from, v.undoEnd)
	c := checkpoint{v, s.tree.between(v.treeFloor(), v.treeEnd), s.undo.between(undoFloor, v.undoEnd)}
	size, err := c.save(s.options.FS, s.options.Dir)
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.saved, s.savedBytes = withoutTree(v), size
	if s.switches == switches {
		s.undoFloor = undoFloor
	}
	floor := pin{min(v.treeFloor(), s.head.treeFloor()), s.undoFloor}
	for p := range s.pins {
		floor = pin{min(floor.tree, p.tree), min(floor.undo, p.undo)}
	}
	s.mu.Unlock()
	return errors.Join(s.tree.trim(floor.tree), s.undo.trim(floor.undo))
}
