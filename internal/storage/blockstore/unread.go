package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
)

// A read error may pass, even one that spares other files. So nothing is forgotten or deleted for it:
//
//   - A record that cannot be read keeps its place in the index until another copy is saved.
//     Meanwhile it counts as missing, and whoever wants it tries it again.
//   - A segment that could not be read in full while the index was built from it gets an empty
//     file beside it. Each start takes such a segment in again, until it has read all of it.
//   - A segment that cannot be read in full is not pruned.

// unreadSuffix ends the name of that empty file, and of a file of certificates that has been set aside.
const unreadSuffix = ".unread"

// badBlockBytes is what one bad sector makes unreadable, if it lies across two of the kernel's pages.
const badBlockBytes = 8 << 10

func isUnreadable(err error) bool { return errors.Is(err, syscall.EIO) }

// cannotRead is the error of a start that would have to give up more than a bad sector takes.
func cannotRead(path string, err error) error {
	return fmt.Errorf("%s cannot be read: %w; nothing has been given up for that, and if it is beyond rescue, move it away", path, err)
}

// scanForIndex is scan for whoever builds the index from what it finds.
func (s *Store) scanForIndex(seg segment, visit func(r record, skipped bool) error) error {
	whole, err := s.logs.scan(seg, visit)
	if err != nil || whole {
		return err
	}
	return s.noteUnread(seg)
}

// noteUnread durably notes that the index may lack sound records of a segment.
func (s *Store) noteUnread(seg segment) error {
	s.unreadMu.Lock()
	defer s.unreadMu.Unlock()
	if s.isUnread(seg) {
		return nil
	}
	err := inOrder(func() error { return s.logs.replace(seg.name()+unreadSuffix, nil) }, s.logs.sync)
	if err == nil {
		s.unread.Store(seg, true)
	}
	return err
}

func (s *Store) isUnread(seg segment) bool {
	_, noted := s.unread.Load(seg)
	return noted
}

// Unread names a file whose read errors may have hidden a block since the store was opened, or is nil.
func (s *Store) Unread() error {
	last := segment(s.unreadHeader.Load())
	for seg := range s.unread.Range {
		last = max(last, seg.(segment))
	}
	if last == 0 {
		return nil
	}
	return cannotRead(s.logs.join(last.name()), syscall.EIO)
}

// loadUnread lists the segments that earlier runs have noted.
func (s *Store) loadUnread(names []string) []segment {
	var noted []string
	for _, name := range names {
		if name, ok := strings.CutSuffix(name, unreadSuffix); ok {
			noted = append(noted, name)
		}
	}
	segments := segmentsIn(noted)
	for _, seg := range segments {
		s.unread.Store(seg, true)
	}
	return segments
}

// readAgain builds again the pages for which some segments have records. Merely
// to replay those would bring back what later ones have discarded or pardoned.
func (s *Store) readAgain(segments []segment) error {
	if len(segments) == 0 {
		return nil
	}
	var pages pageSet
	for _, seg := range segments {
		s.unread.Delete(seg) // until a scan fails again
		var count tally
		var batch []record
		err := s.scanForIndex(seg, func(r record, _ bool) error {
			batch = append(batch, r)
			if r.kind == kindCommit {
				count.add(batch)
				batch = batch[:0]
			}
			return nil
		})
		if err != nil {
			return err
		}
		s.widen(count.summary(seg))
		pages = pages.union(count.pages)
	}
	for _, number := range pages {
		if err := s.index.buildAgain(number, s.last); err != nil {
			return err
		}
	}
	if err := s.roll(nil); err != nil {
		return err
	}
	for _, seg := range segments {
		if s.isUnread(seg) {
			continue
		}
		if err := s.logs.fs.Remove(s.logs.join(seg.name() + unreadSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.logs.sync()
}

// widen adds to what is known of a segment.
func (s *Store) widen(found summary) {
	if extent, ok := s.keptFiles[found.Segment]; ok {
		extent.Needed, extent.Pages = max(extent.Needed, found.Bytes), extent.Pages.union(found.Pages)
		s.keptFiles[found.Segment] = extent
		s.keptPages.Delete(found.Segment)
	}
	sealed := slices.Clone(*s.sealed.Load())
	if i, listed := findSummary(sealed, found.Segment); listed {
		m := sealed[i]
		sealed[i] = summary{m.Segment, max(m.Bytes, found.Bytes), m.Pages.union(found.Pages), max(m.Due, found.Due)}
	} else if found.Segment&keptBit == 0 && found.Bytes > 0 {
		sealed = slices.Insert(sealed, i, found)
	}
	s.sealed.Store(&sealed)
}

func (p pageSet) union(other pageSet) pageSet {
	all := slices.Concat(p, other)
	slices.Sort(all)
	return slices.Compact(all)
}

// buildAgain replaces a page, or makes it, from the segments. Nothing else may be using the index.
func (x *index) buildAgain(number uint64, newest segment) error {
	p, err := x.rebuild(number)
	if err != nil {
		return err
	}
	if i, exists := slices.BinarySearch(x.numbers, number); !exists {
		x.numbers = slices.Insert(x.numbers, i, number)
	}
	delete(x.lost, number)
	x.pages[number] = p
	return x.flush(newest) // so that many need little memory
}

// setUnread notes in memory whether a record could be read. It reports whether the
// index has the record in that place, and whether this is news.
func (x *index) setUnread(r *record, unread bool) (current, changed bool, _ error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	p, err := x.page(r.height / pageHeights)
	if p == nil {
		return false, false, err
	}
	i, ok := p.find(r.height, r.id)
	if !ok || p.slots[i].places[r.kind] != r.place {
		return false, false, nil
	}
	slot := &p.slots[i]
	changed = slot.unread.Has(r.kind.part()) != unread
	if changed {
		slot.unread ^= r.kind.part()
	}
	return true, changed, nil
}

// tryUnread reads again the records of some slots that could not be read, and brings the slots up to date.
func (s *Store) tryUnread(base uint64, slots []slot) error {
	for i := range slots {
		slot := &slots[i]
		for k := range kindInvalid {
			if !slot.unread.Has(k.part()) {
				continue
			}
			_, err := s.read(base+uint64(slot.offset), slot.id, k)
			if err == nil {
				slot.unread &^= k.part()
			} else if !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrNotFound) {
				return err
			}
		}
	}
	return nil
}
