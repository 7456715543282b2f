package blockstore

import (
	"errors"
	"maps"
	"slices"
	"syscall"
)

// A segment that was lost, cut short or damaged may be put back, from a backup or from where it was moved to.
// The index has forgotten it by then. So each start looks for sound records that the node wants and the index lacks:
//
//   - in a segment that the manifest does not list, before that is taken for a pruned one;
//   - beyond the length that the manifest gives a segment;
//   - in the segments that cover the heights which are known to be lost.
//
// A segment that has one is taken in again, like one that could not be read.

// maxLostPages bounds the pages of lost heights whose segments one start looks through. One of full blocks takes about a second.
const maxLostPages = 8

// findReturned lists the segments that must be taken in again, among those that a manifest lists and some that it does not.
func (s *Store) findReturned(m manifest, unlisted []segment) (returned []segment, _ error) {
	p := s.Progress()
	kept := func(r record) bool {
		return p.Kept.Keeps(r.height) || (r.kind == kindHeader && p.Gaps.Has(r.height))
	}
	// Every kill leaves a batch beyond the listed length, of which the next start saved a copy. Most are too old to be worth a page of the index.
	missed := func(r record) bool { return kept(r) && (r.height > p.Applied || p.Gaps.Has(r.height)) }
	look := func(listed summary, from uint32, wanted func(record) bool) error {
		found, err := s.holdsUnindexed(listed, from, wanted)
		if seg := listed.Segment; found {
			s.log.Info("a file has blocks that were lost, and is used again", "file", s.logs.join(seg.name()))
			returned, err = append(returned, seg), s.logs.syncSegment(seg)
		}
		return err
	}
	for _, seg := range unlisted {
		if err := look(summary{Segment: seg}, 0, kept); err != nil {
			return nil, err
		}
	}
	lost := pagesOf(p.Lost, maxLostPages)
	for _, listed := range m.summaries() {
		from := listed.Bytes
		if slices.ContainsFunc(lost, func(number uint64) bool { return !listed.Pages.lacks(number) }) {
			from = 0
		}
		wanted := missed
		if listed.Segment&keptBit == 0 && s.logs.batchesFrom(listed.Segment, listed.Bytes) > 1 { // it is listed only up to some damage
			wanted = kept
		}
		if err := look(listed, from, wanted); err != nil {
			return nil, err
		}
	}
	return returned, nil
}

// batchesFrom counts the batches that end after an offset of a segment, as far as it can be read.
func (l *logs) batchesFrom(seg segment, from uint32) (count int) {
	if size, _ := l.size(seg); size > from { // holdsUnindexed will meet any error again
		_, _ = l.scanFrom(seg, from, func(r record, _ bool) error {
			if r.kind == kindCommit {
				count++
			}
			return nil
		})
	}
	return count
}

// isLeftOver reports whether an unlisted segment that the node does not want was about to be deleted at a crash.
func (s *Store) isLeftOver(m manifest, seg segment) bool {
	if slices.Contains(m.Retired, seg) {
		return s.logs.wrote(seg)
	}
	s.log.Warn("a file of blocks that this node has pruned, or never had, is neither used nor deleted; move it away", "file", s.logs.join(seg.name()))
	return false
}

// summaries describes every segment that a manifest lists.
func (m manifest) summaries() (all []summary) {
	for _, seg := range slices.Sorted(maps.Keys(m.Kept)) {
		all = append(all, summary{Segment: seg, Bytes: m.Kept[seg].Scanned, Pages: m.Kept[seg].Pages})
	}
	return append(all, m.Sealed...)
}

// pagesOf is the highest pages that cover some heights, up to a count.
func pagesOf(heights Spans, most int) (numbers pageSet) {
	for _, span := range slices.Backward(heights) {
		for page := span.Last/pageHeights + 1; page > span.First/pageHeights && len(numbers) < most; page-- {
			numbers = numbers.with(record{height: (page - 1) * pageHeights})
		}
	}
	return numbers
}

var errFound = errors.New("found")

// holdsUnindexed reports whether a whole batch, from an offset on, has a sound part of a block that is wanted and is not in the index.
func (s *Store) holdsUnindexed(listed summary, from uint32, wanted func(record) bool) (bool, error) {
	seg := listed.Segment
	if size, err := s.logs.size(seg); err != nil || size <= from {
		return false, err
	}
	found := false
	_, err := s.logs.scanFrom(seg, from, func(r record, _ bool) error {
		if found && r.kind == kindCommit {
			return errFound
		}
		if found || r.kind >= kindInvalid || !wanted(r) {
			return nil
		}
		slot, err := s.index.slot(r.height, r.id)
		discarded := slot.id != r.id && r.place.end() <= listed.Bytes // a block that was damaged keeps its slot
		if err != nil || discarded || slot.places[r.kind].segment != 0 {
			return err
		}
		if _, err = s.logs.data(r); errors.Is(err, ErrDamaged) {
			return nil
		}
		found = err == nil
		return err
	})
	if err == errFound {
		return true, nil
	}
	return false, err
}

// syncSegment makes durable a file that somebody else may have written.
func (l *logs) syncSegment(seg segment) error {
	f, err := l.fs.Open(l.join(seg.name()))
	if err != nil {
		return err
	}
	if err = f.Sync(); errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) { // a tool is reading a backup
		err = nil
	}
	return errors.Join(err, f.Close())
}

// wrote reports that a file with a segment's name has no records, or begins as that segment of this store does.
func (l *logs) wrote(seg segment) bool {
	if size, err := l.size(seg); err == nil && size <= identityBytes {
		return true
	}
	frame, err := l.firstFrame(seg.name())
	return err == nil && l.begins(seg, frame)
}
