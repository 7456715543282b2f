package state

import "context"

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
)

// debt is how many of the oldest bytes of the tree's log are due for cleaning.
// Writing adds to it, and whoever cleans takes from it first. It only paces the
// cleaning: a wrong debt costs disk or time, never data. The writer's lock guards it.
type debt struct {
	limits       *limits
	bytes        int64
	carriedBytes int64 // what was already due when the head last moved
	// lostBytes were cleaned in a version that was then discarded. They are cleaned again in
	// the head itself, so at most half of all cleaning is lost, however many attempts are.
	lostBytes int64
	// postponed is set if a window has left cleaning undone for want of disk.
	postponed bool
}

// pace is how many bytes to clean for each one written.
func (d *debt) pace(v *version) float64 {
	ratio := float64(v.logBytes()-d.limits.spareBytes) / float64(v.liveBytes+1)
	return min(max(ratio-cleanFrom, 0)*cleanSlope, maxPace)
}

// logBytes is the part of the tree's log that a version spans, garbage included.
func (v *version) logBytes() int64 { return int64(v.treeEnd - v.treeFloor()) }

// owe adds the cleaning that some writing calls for.
func (d *debt) owe(v *version, writtenBytes int64) {
	d.bytes = min(d.bytes+int64(d.pace(v)*float64(writtenBytes)), v.logBytes())
}

// oweAgain puts back cleaning that was done in a version which is now discarded.
func (d *debt) oweAgain(bytes int64) {
	d.bytes += bytes
	d.carriedBytes += bytes
	d.lostBytes += bytes
}

// take removes so much from the debt, and its oldest part first.
func (d *debt) take(bytes int64) int64 {
	d.bytes = max(d.bytes-bytes, 0)
	d.carriedBytes = max(d.carriedBytes-bytes, 0)
	d.lostBytes = max(d.lostBytes-bytes, 0)
	return bytes
}

// postpone puts back cleaning that a window has no room for.
func (d *debt) postpone(bytes int64) {
	d.bytes += bytes
	d.postponed = true
}

func (d *debt) forget() { *d = debt{limits: d.limits} }

func (d *debt) headMoved() { d.carriedBytes = d.bytes }

func (d *debt) stepIsDue() bool { return d.bytes >= cleanStepBytes }

// takeStep takes cleanStepBytes, if that much is due and the log is still too long.
func (d *debt) takeStep(v *version) bool {
	if d.pace(v) == 0 {
		d.forget()
	}
	if !d.stepIsDue() {
		return false
	}
	d.take(cleanStepBytes)
	return true
}

// takeOverdue takes the part that a window must clean itself. What a speculation
// has just added is not overdue, as the cleaner has had no chance yet.
func (d *debt) takeOverdue(diffBytes int, cold bool) int64 {
	overdue := min(d.bytes, d.carriedBytes)
	if overdue < graceBytes {
		return 0
	}
	written := int64(diffBytes) * cachedWrittenPerDiffByte
	if cold {
		written = int64(diffBytes) * coldWrittenPerDiffByte
	}
	return d.take(min(overdue, written*maxPace) >> epochBits << epochBits)
}

// takeInAdvance takes all the cleaning that a large window's own writing will call
// for. Such a window reads most of the log anyway, so there is no cheaper time.
func (d *debt) takeInAdvance(v *version, diffBytes int64) int64 {
	const writtenPerDiffByte = 3
	kept := max(v.liveBytes, int64(settledDisk*float64(v.liveBytes))-writtenPerDiffByte*diffBytes)
	d.forget()
	return v.logBytes() - kept - d.limits.spareBytes
}

// affordable returns as much of some cleaning as one window has room for, and postpones the
// rest. What is moved lies beside the old records until a checkpoint follows the window.
func (b *builder) affordable(cleanBytes int64, diffBytes int64) int64 {
	if cleanBytes <= cleanStepBytes {
		return cleanBytes
	}
	usage, err := b.disk.fs.GetDiskUsage(b.disk.dir)
	if err != nil {
		return cleanBytes
	}
	// Half of the room is for the pages above what is moved, and for whatever else is writing.
	room := max(int64(usage.AvailBytes)-diskPerDiffByte*diffBytes, 0) / 2
	if cleanBytes <= room {
		return cleanBytes
	}
	b.debt.postpone(cleanBytes - room)
	return room
}

// cleanPostponed does the cleaning that the last window had no room for, in steps that
// give their space back. Left to the background, it might not be done before the next.
func (w *writer) cleanPostponed(ctx context.Context) {
	w.mu.Lock()
	postponed := w.debt.postponed
	w.debt.postponed = false
	w.mu.Unlock()
	if postponed {
		w.versions.fail((&cleaner{w}).run(ctx.Done()))
	}
}

// clean makes the update move what lives in the oldest bytes of the log.
func (u *update) clean(v *version, bytes int64) {
	if bytes > 0 && v.root.epoch != noEpoch {
		u.cleanBelow = min(v.treeFloor()+uint64(bytes), v.treeEnd)
		u.sweep(v.liveBytes, bytes)
	}
}

// cleansInAdvance is false above finality, where the tip is near and the cleaner
// will soon have time.
func (u *update) cleansInAdvance() bool { return u.scan != nil && !u.keepUndo }

// cleaner pays the debt between blocks. Each step takes the writer's lock, and
// replaces a version by one with the same contents in newer records.
type cleaner struct{ *writer }

// run cleans until nothing is due, or stop is closed. Cleaning only takes more
// space until the next checkpoint, so it never runs ahead of one that is due.
func (c *cleaner) run(stop <-chan struct{}) error {
	for {
		if saver := c.builder.checkpointer; saver.isDue() {
			if err := saver.flush(); err != nil {
				return err
			}
		}
		c.readStepAhead()
		done, err := c.step()
		if done || err != nil {
			return err
		}
		select {
		case <-stop:
			return nil
		default:
		}
	}
}

// readStepAhead has the kernel fetch the oldest bytes of the log in a few long
// requests, before the cleaner holds up blocks to read them record by record.
func (c *cleaner) readStepAhead() {
	c.mu.Lock()
	v, _ := c.target()
	due := c.debt.stepIsDue() && c.memory.isCold(v)
	c.mu.Unlock()
	if due {
		c.builder.disk.tree.load(v.treeFloor(), cleanStepBytes)
	}
}

// target returns the version to clean. A new head would waste a speculation, and on a
// streamed chain there is nearly always one. So that is what gets cleaned, and the
// next block brings it in, unless cleaning has been lost that way and not yet made good.
func (c *cleaner) target() (v *version, speculative bool) {
	head := c.versions.latest()
	if next := c.speculator.after(head); next != nil && c.debt.lostBytes == 0 {
		return next, true
	}
	return head, false
}

func (c *cleaner) step() (done bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, _, failed := c.versions.current()
	v, speculative := c.target()
	if failed != nil || !c.debt.takeStep(v) {
		return true, nil
	}
	v, err = c.builder.cleaned(v, cleanStepBytes)
	if err != nil {
		return false, err
	}
	if speculative {
		c.speculator.replaceCleaned(v, cleanStepBytes)
	} else {
		c.speculator.drop()
		c.versions.publish(v)
	}
	return false, nil
}
