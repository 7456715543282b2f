package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
)

// forgetLost compares the segments with the sizes that the manifest gives them.
// It reports those that are missing or cut short, drops from the index the records
// that they no longer hold, and returns the heights of those.
func (s *Store) forgetLost() (lost Spans, err error) {
	needed := map[segment]uint32{}
	for _, m := range *s.sealed.Load() {
		needed[m.Segment] = m.Bytes
	}
	for seg, extent := range s.keptFiles {
		needed[seg] = extent.Needed
	}
	harmed := map[segment]map[place]bool{} // the records that are left in each harmed segment
	for _, seg := range slices.Sorted(maps.Keys(needed)) {
		size, err := s.logs.size(seg)
		if err != nil {
			return nil, err
		}
		if size >= needed[seg] {
			continue
		}
		s.report(fmt.Errorf("%s is missing or cut short, at %d of %d bytes: %w", s.logs.join(seg.name()), size, needed[seg], ErrDamaged))
		left := map[place]bool{}
		err = s.scanForIndex(seg, func(r record, _ bool) error {
			left[r.place] = r.place.end() <= size
			return nil
		})
		if err != nil {
			return nil, err
		}
		harmed[seg] = left
		s.resize(seg, size)
	}
	if len(harmed) == 0 {
		return nil, nil
	}
	return s.index.forgetAll(s.last+1, func(at place) bool { return harmed[at.segment] != nil && !harmed[at.segment][at] })
}

// resize records a segment's shorter size, so that its loss is reported only once.
func (s *Store) resize(seg segment, size uint32) {
	if seg&keptBit != 0 {
		s.keptFiles[seg] = keptExtent{size, size, s.keptFiles[seg].Pages}
		return
	}
	sealed := slices.Clone(*s.sealed.Load())
	sealed[slices.IndexFunc(sealed, func(m summary) bool { return m.Segment == seg })].Bytes = size
	s.sealed.Store(&sealed)
}

// size is the length of a segment, which is zero if it is missing.
func (l *logs) size(s segment) (uint32, error) {
	info, err := l.fs.Stat(l.join(s.name()))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return uint32(min(info.Size(), 1<<32-1)), nil
}

// forgetAll drops every record whose place is lost, and returns their heights.
// Nothing else may be using the index.
func (x *index) forgetAll(newest segment, isLost func(place) bool) (heights Spans, err error) {
	for _, number := range x.numbers {
		x.mu.Lock()
		p, err := x.page(number)
		x.mu.Unlock()
		if err != nil {
			return nil, err
		}
		for i := range p.slots {
			slot := &p.slots[i]
			for k, at := range slot.places {
				if at.segment != 0 && isLost(at) {
					height := number*pageHeights + uint64(slot.offset)
					slot.places[k], p.dirty = place{}, true
					heights = heights.With(height, height)
				}
			}
		}
		if err := x.flush(newest); err != nil { // so that a great loss needs little memory
			return nil, err
		}
	}
	return heights, nil
}
