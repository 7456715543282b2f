package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sort"
	"sync"
)

const (
	// pageHeights makes a page about 230 KB, and 9 million blocks 2,200 pages.
	pageHeights = 4096
	// maxCleanPages covers a window of catch-up, and as much again for peers.
	maxCleanPages   = 48
	generationBytes = 8
	slotBytes       = 2 + len(id{}) + 1 + 3*12
)

// slot is where the parts of one block are.
type slot struct {
	id     id
	places [kindInvalid]place
	offset uint16 // of its height in the page
	marks  Parts  // Invalid and Final
	unread Parts  // that failed with a read error when last tried; this is never saved
}

func (s *slot) parts() (parts Parts) {
	for k, p := range s.places {
		if p.segment != 0 {
			parts |= 1 << k
		}
	}
	return parts&^s.unread | s.marks
}

// page is the slots of a stretch of heights, in order of height.
type page struct {
	slots  []slot
	dirty  bool // it has changed since it was read, or last copied to be written
	saving bool // that copy has yet to be written
	usedAt uint64
}

// from is the position of the first slot at or above an offset.
func (p *page) from(offset uint16) int {
	return sort.Search(len(p.slots), func(i int) bool { return p.slots[i].offset >= offset })
}

func (p *page) find(height uint64, block id) (int, bool) {
	offset := uint16(height % pageHeights)
	i := p.from(offset)
	for ; i < len(p.slots) && p.slots[i].offset == offset; i++ {
		if p.slots[i].id == block {
			return i, true
		}
	}
	return i, false
}

// note updates the page for a record. Doing so twice does no harm.
func (p *page) note(r *record) {
	i, found := p.find(r.height, r.id)
	if !found {
		p.slots = slices.Insert(p.slots, i, slot{id: r.id, offset: uint16(r.height % pageHeights)})
	}
	p.dirty = true
	switch r.kind {
	case kindDiscard:
		p.slots = slices.Delete(p.slots, i, i+1)
	case kindInvalid, kindFinal:
		p.slots[i].marks |= r.kind.part()
	case kindPardon:
		p.slots[i].marks &^= Invalid
	default:
		p.slots[i].places[r.kind] = r.place
		p.slots[i].unread &^= r.kind.part()
	}
}

func (p *page) encode(generation uint64) []byte {
	be := binary.BigEndian
	b := be.AppendUint64(make([]byte, 0, generationBytes+len(p.slots)*slotBytes+crc32.Size), generation)
	for _, s := range p.slots {
		b = append(append(be.AppendUint16(b, s.offset), s.id[:]...), byte(s.marks))
		for _, at := range s.places {
			b = be.AppendUint32(be.AppendUint32(be.AppendUint32(b, uint32(at.segment)), at.offset), at.length)
		}
	}
	return b
}

func decodePage(b []byte) *page {
	be := binary.BigEndian
	p := &page{slots: make([]slot, len(b)/slotBytes)}
	for i := range p.slots {
		s := &p.slots[i]
		s.offset = be.Uint16(b)
		s.id = id(b[2:18])
		s.marks = Parts(b[18])
		b = b[19:]
		for k := range s.places {
			s.places[k], b = place{segment(be.Uint32(b)), be.Uint32(b[4:]), be.Uint32(b[8:])}, b[12:]
		}
	}
	return p
}

func pageName(number uint64) string { return fmt.Sprintf("%08d.page", number) }

// index finds records by height. It is only a cache of what the segments say: a
// page that is damaged or stale is built again from them.
type index struct {
	dir
	report  func(damage error)
	rebuild func(number uint64) (*page, error)

	mu      sync.Mutex
	numbers []uint64 // of all pages, in order
	// generations rise each time that a page is written.
	// The manifest keeps them, so that an older copy of a page is noticed.
	generations map[uint64]uint64
	pages       map[uint64]*page
	lost        map[uint64]*lostPage
	clock       uint64
	// prints are fingerprints, of four bytes of each slot's id, for the pages that have been
	// searched by hash. A map by hash would cost a random write for each block.
	prints   map[uint64][]uint32
	discards discards
}

// page returns a page, or nil if there is none. For one that is lost, it unlocks the index for a while.
func (x *index) page(number uint64) (*page, error) {
	for {
		p, err := x.soundPage(number, false)
		if err != errPageLost {
			return p, err
		}
		if err := x.restore(number); err != nil {
			return nil, err
		}
	}
}

// soundPage returns a page, or nil if there is none and create is not set. It may fail with errPageLost.
func (x *index) soundPage(number uint64, create bool) (*page, error) {
	p := x.pages[number]
	if p == nil {
		var err error
		p, err = x.load(number, create)
		if p == nil {
			return nil, err
		}
		x.evict()
		x.pages[number] = p
	}
	x.clock++
	p.usedAt = x.clock
	return p, nil
}

func (x *index) load(number uint64, create bool) (*page, error) {
	if x.lost[number] != nil {
		return nil, errPageLost
	}
	i, exists := slices.BinarySearch(x.numbers, number)
	if !exists {
		if !create {
			return nil, nil
		}
		x.numbers = slices.Insert(x.numbers, i, number)
		return &page{dirty: true}, nil
	}
	data, err := x.readChecked(pageName(number))
	if errors.Is(err, ErrDamaged) {
		return nil, x.lose(number, err)
	} else if err != nil {
		return nil, err
	}
	if binary.BigEndian.Uint64(data) < x.generations[number] {
		return nil, x.lose(number, fmt.Errorf("%s is an older copy: %w", x.join(pageName(number)), ErrDamaged))
	}
	return decodePage(data[generationBytes:]), nil
}

func (x *index) evict() {
	for {
		clean, oldest := 0, uint64(0)
		for number, p := range x.pages {
			if !p.dirty && !p.saving {
				clean++
				if clean == 1 || p.usedAt < x.pages[oldest].usedAt {
					oldest = number
				}
			}
		}
		if clean < maxCleanPages {
			return
		}
		delete(x.pages, oldest)
	}
}

func (x *index) dirtyPages() (count int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, p := range x.pages {
		if p.dirty {
			count++
		}
	}
	return count
}

// note updates the index for records that are durable.
func (x *index) note(records []record) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	var p *page
	var number uint64
	for i := range records {
		r := &records[i]
		if r.kind == kindCommit {
			continue
		}
		if p == nil || number != r.height/pageHeights {
			var err error
			number = r.height / pageHeights
			delete(x.prints, number)
			p, err = x.soundPage(number, true)
			if err == errPageLost {
				x.lost[number].later = append(x.lost[number].later, record{kind: r.kind, height: r.height, id: r.id, place: r.place})
				continue
			} else if err != nil {
				return err
			}
		}
		if r.kind == kindDiscard {
			if i, found := p.find(r.height, r.id); found {
				x.discards.add(p.slots[i])
			}
		}
		p.note(r)
	}
	return nil
}

// slot is a copy of a block's slot, which is empty if it has none.
func (x *index) slot(height uint64, block id) (slot, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	p, err := x.page(height / pageHeights)
	if p != nil {
		if i, ok := p.find(height, block); ok {
			return p.slots[i], nil
		}
	}
	return slot{}, err
}

// forget drops a record from the index, and reports whether it was there.
func (x *index) forget(r *record) (bool, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	p, err := x.page(r.height / pageHeights)
	if p != nil {
		if i, ok := p.find(r.height, r.id); ok && p.slots[i].places[r.kind] == r.place {
			p.slots[i].places[r.kind], p.dirty = place{}, true
			return true, nil
		}
	}
	return false, err
}

// between lists the numbers of the pages that cover some heights.
func (x *index) between(first, last uint64) []uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	from, _ := slices.BinarySearch(x.numbers, first/pageHeights)
	to, _ := slices.BinarySearch(x.numbers, last/pageHeights+1)
	return slices.Clone(x.numbers[from:max(from, to)])
}

// slots copies those of a page's slots that lie between two heights.
func (x *index) slots(number, first, last uint64) ([]slot, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	p, err := x.page(number)
	if p == nil {
		return nil, err
	}
	base := number * pageHeights
	from, to := p.from(uint16(max(first, base)-base)), p.from(uint16(min(last-base, pageHeights-1)+1))
	return slices.Clone(p.slots[from:max(from, to)]), nil
}

// flush writes the pages that have changed.
func (x *index) flush(newest segment) error {
	changed, _ := x.copyChanged(newest)
	return x.write(changed)
}

// pageCopy is what a page's file is to hold.
type pageCopy struct {
	number uint64
	data   []byte
}

// copyChanged returns the pages that have changed, for write, and the generations that all will then have.
func (x *index) copyChanged(newest segment) (changed []pageCopy, generations map[uint64]uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, number := range x.numbers {
		// The generation follows the segments' numbers, so it rises even if the manifest has been lost.
		generation := max(x.generations[number]+1, uint64(newest)<<32)
		if x.lost[number] != nil {
			x.generations[number] = generation // its file lacks later records, even if it turns out readable
		} else if p := x.pages[number]; p != nil && p.dirty {
			changed = append(changed, pageCopy{number, p.encode(generation)})
			x.generations[number], p.dirty, p.saving = generation, false, true
		}
	}
	return changed, maps.Clone(x.generations)
}

// write holds up neither readers nor commits. A page stays in memory until it has been written.
func (x *index) write(changed []pageCopy) error {
	for _, c := range changed {
		if err := x.replaceChecked(pageName(c.number), c.data); err != nil {
			return err
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, c := range changed {
		x.pages[c.number].saving = false
	}
	x.evict()
	return nil
}
