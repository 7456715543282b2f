package blockstore

import (
	"cmp"
	"errors"
	"math"
	"slices"
)

const (
	// maxRetired bounds the segments pruned in one call, for which a stop waits.
	// The log grows by at most one between calls, so a backlog drains.
	maxRetired = 4
	// Changed pages of the index stay in memory until their segment ends. Marks are so small that a
	// full segment of them would change hundreds. So one that has changed maxDirtyPages ends
	// early, though not below one part in earlyEndShare of its size, lest there be many tiny files.
	maxDirtyPages = 64
	earlyEndShare = 16
	// A block more than strayHeights above the bulk of its segment is moved when the rest
	// is pruned, so that the segment need not wait for it. In catch-up, blocks from the tip land
	// among those of history, and would otherwise pin every segment.
	strayHeights = 4096
	// A start deletes the logs that hold nothing but the progress, once there are more than maxBareLogs. None is read if it
	// has over maxBareBytes, which are a few hundred commits.
	maxBareLogs  = 8
	maxBareBytes = 1 << 20
)

// summary describes a sealed segment.
type summary struct {
	Segment segment
	Bytes   uint32 // how much of it is durable, and may be referred to by the index
	Pages   pageSet
	// Due is the height that pruning must pass before the segment is retired, or
	// zero if it holds nothing that can be pruned.
	Due uint64
}

// findSummary is the position of a segment among some that are in order, or the position that it would have.
func findSummary(sealed []summary, seg segment) (int, bool) {
	return slices.BinarySearchFunc(sealed, seg, func(m summary, seg segment) int { return cmp.Compare(m.Segment, seg) })
}

// tally sums up a segment as it is written.
type tally struct {
	pages    pageSet
	end      uint32
	payloads []weight
}

type weight struct{ height, bytes uint64 }

func (t *tally) add(records []record) {
	for _, r := range records {
		t.end = r.place.end()
		t.pages = t.pages.with(r)
		if !r.kind.isPayload() {
			continue
		}
		if n := len(t.payloads); n == 0 || t.payloads[n-1].height != r.height {
			t.payloads = append(t.payloads, weight{height: r.height})
		}
		t.payloads[len(t.payloads)-1].bytes += uint64(r.place.end() - r.place.offset)
	}
}

func (t *tally) summary(seg segment) summary {
	m := summary{Segment: seg, Bytes: t.end, Pages: t.pages}
	slices.SortFunc(t.payloads, func(a, b weight) int { return cmp.Compare(a.height, b.height) })
	var total, bulk uint64
	for _, w := range t.payloads {
		total += w.bytes
	}
	for _, w := range t.payloads {
		if 2*bulk > total && w.height > m.Due+strayHeights {
			break
		}
		bulk += w.bytes
		m.Due = w.height
	}
	return m
}

// Compact starts a new segment if the active one is full, and deletes old ones
// whose payloads keep does not name. Commits go on meanwhile.
func (s *Store) Compact(keep Retention) error {
	if err := s.loadPages(s.due(keep)); err != nil {
		return err
	}
	return s.tend(func() error {
		if err := s.leaveDamagedFiles(); err != nil {
			return err
		}
		size := s.activeBytes()
		if size >= s.segmentBytes {
			s.putOff.Clear()
		}
		due := s.due(keep)
		endsEarly := size >= s.segmentBytes/earlyEndShare && s.index.dirtyPages() >= maxDirtyPages
		if size < s.segmentBytes && !endsEarly && len(due) < maxRetired {
			return nil
		}
		return s.retire(due, keep)
	})
}

// retire starts a new segment, and deletes those of some old ones that it can empty.
func (s *Store) retire(segments []segment, keep Retention) error {
	var emptied []segment
	for _, seg := range segments {
		switch err := s.evacuate(seg, keep); {
		case err == errUnread:
			s.putOff.Store(seg, true)
			s.log.Error("a file of blocks cannot be read in full, so it is not pruned yet; check the disk", "file", s.logs.join(seg.name()))
		case err != nil:
			return err
		default:
			emptied = append(emptied, seg)
		}
	}
	return s.roll(emptied)
}

// errUnread means that a segment may have records that are needed, and cannot be read now.
var errUnread = errors.New("the segment cannot be read in full")

// loadPages reads the pages that pruning some segments will need. If one has to be
// built again, no lock is then held meanwhile.
func (s *Store) loadPages(segments []segment) error {
	for _, m := range *s.sealed.Load() {
		if !slices.Contains(segments, m.Segment) {
			continue
		}
		for _, number := range m.Pages {
			if _, err := s.index.slot(number*pageHeights, id{}); err != nil {
				return err
			}
		}
	}
	return nil
}

// Overdue reports whether Compact would delete as much as one call may.
func (s *Store) Overdue(keep Retention) bool { return len(s.due(keep)) == maxRetired }

// BytesBelow is what the sealed segments take that pruning up to a height would retire. It does not wait for the disk.
func (s *Store) BytesBelow(height uint64) (bytes int64) {
	for _, m := range *s.sealed.Load() {
		if m.Due != 0 && m.Due < height {
			bytes += int64(m.Bytes)
		}
	}
	return bytes
}

// OldestWithin is the lowest height from which the blocks take at most so many bytes, and leave a reserve of the
// disk free. It is zero if all do. It counts the sealed segments, each at the height at which it would be pruned.
func (s *Store) OldestWithin(bytes, reserveBytes int64) uint64 {
	prunable := slices.DeleteFunc(slices.Clone(*s.sealed.Load()), func(m summary) bool { return m.Due == 0 })
	slices.SortFunc(prunable, func(a, b summary) int { return cmp.Compare(a.Due, b.Due) })
	excess := s.BytesBelow(math.MaxUint64) - bytes
	if usage, err := s.logs.fs.GetDiskUsage(s.logs.path); err == nil && usage.AvailBytes < uint64(reserveBytes) {
		excess = max(excess, reserveBytes-int64(usage.AvailBytes))
	}
	var oldest uint64
	for _, m := range prunable {
		if excess <= 0 {
			return oldest
		}
		excess, oldest = excess-int64(m.Bytes), m.Due+1
	}
	return oldest
}

func (s *Store) due(keep Retention) (due []segment) {
	for _, m := range *s.sealed.Load() {
		if m.Due == 0 || m.Due >= keep.From || len(due) == maxRetired {
			continue
		}
		if _, putOff := s.putOff.Load(m.Segment); !putOff && !s.isUnread(m.Segment) {
			due = append(due, m.Segment)
		}
	}
	return due
}

// bareLogs lists the sealed segments that hold nothing but sound records of the progress, if there are many. Each start leaves
// one or two, and no height makes them due. So a node that restarts on a full volume would use up the reserve for pruning.
func (s *Store) bareLogs() (bare []segment, _ error) {
	for _, m := range *s.sealed.Load() {
		if len(m.Pages) > 0 || m.Bytes > maxBareBytes || s.isUnread(m.Segment) {
			continue
		}
		end, other := uint32(identityBytes), false
		whole, err := s.logs.scan(m.Segment, func(r record, skipped bool) error {
			end, other = r.place.end(), other || skipped || r.kind != kindCommit
			return nil
		})
		if err != nil {
			return nil, err
		}
		if size, err := s.logs.size(m.Segment); err == nil && whole && !other && m.Bytes <= size && size <= end {
			bare = append(bare, m.Segment)
		}
	}
	if len(bare) <= maxBareLogs {
		return nil, nil
	}
	return bare, nil
}

// evacuate moves out of a segment the records that are still needed, so that it can be
// deleted. Those that are never pruned go to a file of kept records, and so move only once.
func (s *Store) evacuate(seg segment, keep Retention) error {
	var forever, forNow []record
	whole, err := s.logs.scan(seg, func(r record, _ bool) error {
		if r.kind >= kindDiscard {
			return nil
		}
		slot, err := s.index.slot(r.height, r.id)
		if err != nil || !slot.dependsOn(r) {
			return err
		}
		if r.kind.isPayload() && !keep.Keeps(r.height) {
			_, err := s.index.forget(&r)
			return err
		}
		r.data, err = s.logs.data(r)
		switch {
		case isUnreadable(err):
			return errUnread
		case errors.Is(err, ErrDamaged):
			return nil // whoever reads it next will find it gone
		case r.kind.isPayload() && !keep.Slice.Has(r.height):
			forNow = append(forNow, r)
		case r.kind == kindPardon: // the mark may still be in a log that counts as later than the kept file
			forNow = append(forNow, r)
		default:
			forever = append(forever, r)
		}
		return err
	})
	if err == nil && (!whole || s.isUnread(seg)) {
		return errUnread
	}
	if err == nil && len(forNow) > 0 {
		err = s.write(func() error {
			needed, err := s.stillNeeded(forNow, forNow)
			if err != nil || len(needed) == 0 {
				return err
			}
			return s.append(needed, nil)
		})
	}
	if err == nil && len(forever) > 0 {
		err = s.appendKept(forever)
	}
	return err
}

// stillNeeded picks the copies of those records on which the index still depends. A commit may have discarded,
// pardoned or saved again a block since they were read, and a copy must not undo that. The caller is the one writer.
func (s *Store) stillNeeded(originals, copies []record) (needed []record, _ error) {
	for i, r := range originals {
		slot, err := s.index.slot(r.height, r.id)
		if err != nil {
			return nil, err
		}
		if slot.dependsOn(r) {
			needed = append(needed, copies[i])
		}
	}
	return needed, nil
}

// dependsOn reports whether a slot would differ if it were built without a record.
func (s *slot) dependsOn(r record) bool {
	switch r.kind {
	case kindInvalid, kindFinal:
		return s.marks.Has(r.kind.part())
	case kindPardon:
		return !s.marks.Has(Invalid)
	}
	return s.places[r.kind] == r.place
}

// keptExtent is how much of a file of kept records the index has taken in, and
// how much of that it may refer to.
type keptExtent struct {
	Scanned, Needed uint32
	Pages           pageSet
}

func (s *Store) appendKept(originals []record) (err error) {
	if s.kept == nil || s.kept.size >= s.segmentBytes {
		if s.kept != nil {
			s.kept.file.Close() // already synced
		}
		s.last++
		s.kept, err = s.logs.createSegment(s.last | keptBit)
		if err != nil {
			return err
		}
	}
	records := append(slices.Clone(originals), record{kind: kindCommit})
	if err := s.writeTo(s.kept, records); err != nil {
		return err
	}
	pages := s.keptFiles[s.kept.segment].Pages
	for _, r := range records {
		pages = pages.with(r)
	}
	s.keptFiles[s.kept.segment] = keptExtent{s.kept.size, s.kept.size, pages}
	return s.write(func() error {
		needed, err := s.stillNeeded(originals, records)
		if err != nil {
			return err
		}
		return s.index.note(needed)
	})
}
