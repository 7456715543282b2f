package blockstore

import (
	"context"
	"errors"
	"slices"
)

// A page of the index that is damaged is built again from the segments that have records
// for it. That is done by the first reader who needs it, and without the index's lock:
// commits, and reads of other pages, go on meanwhile.

// errPageLost means that a page has yet to be built again.
var errPageLost = errors.New("the page is lost")

// lostPage is a page whose file is damaged.
type lostPage struct {
	later    []record      // noted since, without their data
	scanning chan struct{} // closed when the scan that is under way ends; nil if none is
}

// pageSet is the numbers of the pages that a segment has records for, in order.
type pageSet []uint64

// with may change the set in place.
func (p pageSet) with(r record) pageSet {
	number := r.height / pageHeights
	if i, found := slices.BinarySearch(p, number); !found && r.kind != kindCommit {
		return slices.Insert(p, i, number)
	}
	return p
}

// lacks is false for an empty set, which says nothing.
func (p pageSet) lacks(number uint64) bool {
	_, found := slices.BinarySearch(p, number)
	return !found && len(p) > 0
}

// lose reports a page as damaged.
func (x *index) lose(number uint64, why error) error {
	x.report(why)
	x.lost[number] = new(lostPage)
	return errPageLost
}

// restore builds a lost page again, or waits for whoever is doing so. It unlocks the index meanwhile.
func (x *index) restore(number uint64) error {
	lost := x.lost[number]
	if scanning := lost.scanning; scanning != nil {
		x.mu.Unlock()
		<-scanning
		x.mu.Lock()
		return nil
	}
	lost.scanning = make(chan struct{})
	x.mu.Unlock()
	p, err := x.rebuild(number)
	x.mu.Lock()
	close(lost.scanning)
	lost.scanning = nil
	if err != nil {
		return err
	}
	for i := range lost.later {
		p.note(&lost.later[i])
	}
	delete(x.lost, number)
	x.pages[number] = p
	return nil
}

// hasSourceOf reports whether a record is a kept copy of one that is still in a log. A crash may have torn the copy.
func (p *page) hasSourceOf(r *record) bool {
	i, found := p.find(r.height, r.id)
	if !found || r.kind >= kindInvalid || r.place.segment&keptBit == 0 {
		return false
	}
	source := p.slots[i].places[r.kind].segment
	return source != 0 && source&keptBit == 0
}

// rebuildPage reads a page's records from the segments.
func (s *Store) rebuildPage(number uint64) (*page, error) {
	names, err := s.logs.fs.List(s.logs.path)
	if err != nil {
		return nil, err
	}
	elsewhere := map[segment]bool{}
	for _, m := range *s.sealed.Load() {
		elsewhere[m.Segment] = m.Pages.lacks(number)
	}
	p := &page{dirty: true}
	for _, seg := range segmentsIn(names) {
		pages, full := s.keptPages.Load(seg)
		lacks := elsewhere[seg] || (full && pages.(pageSet).lacks(number))
		if lacks && !s.isUnread(seg) {
			continue
		}
		select {
		case <-s.stopping:
			return nil, context.Canceled
		default:
		}
		// Records count only once the end of their batch has been seen.
		var batch []record
		err := s.scanForIndex(seg, func(r record, _ bool) error {
			if r.kind == kindCommit {
				for i := range batch {
					if !p.hasSourceOf(&batch[i]) {
						p.note(&batch[i])
					}
				}
				batch = batch[:0]
			} else if r.height/pageHeights == number {
				batch = append(batch, r)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return p, nil
}
