package state

import (
	"unsafe"

	"github.com/tessel-network/tessel/chain"
)

// A write changes one ref of each page above it, and hashing that page again takes
// fifteen hashes. So a full page in memory also keeps the hashes of its quarters,
// which cuts that to six. They are never written to disk.

const (
	quarterSlots = pageSlots / 4
	// hasQuarters is set in a ref's count if its page is a fullPage's.
	hasQuarters = 0x80
)

type fullPage struct {
	refs     [pageSlots]ref
	quarters [4]chain.Hash
}

// newFullPage makes an empty page with room for all refs and the quarters.
func newFullPage() page { return new(fullPage).refs[:0] }

// quarters returns those of the ref's page, or nil if it keeps none.
func (r *ref) quarters() *[4]chain.Hash {
	if r.count&hasQuarters == 0 {
		return nil
	}
	return &(*fullPage)(unsafe.Pointer(r.first)).quarters
}

// holdWithQuarters is hold for a page that has been read.
func (r *ref) holdWithQuarters(p page) {
	r.hold(p)
	if len(p) < pageSlots {
		return
	}
	r.hold(append(newFullPage(), p...))
	r.count |= hasQuarters
	for q := range r.quarters() {
		r.quarters()[q], _ = hashOfEquals(p[q*quarterSlots:][:quarterSlots])
	}
}

func keysOf(refs []ref) (keys population) {
	for i := range refs {
		keys = keys.plus(refs[i].keys)
	}
	return keys
}

// hashOfEquals hashes the subtree that refs of one depth tile.
func hashOfEquals(refs []ref) (chain.Hash, population) {
	if len(refs) == 1 {
		return refs[0].hash, refs[0].keys
	}
	left, leftKeys := hashOfEquals(refs[:len(refs)/2])
	right, rightKeys := hashOfEquals(refs[len(refs)/2:])
	return parentHash(left, right, leftKeys, rightKeys)
}

// visitQuarters is visit for the refs of a full page. It returns the cells of
// the new page's quarters.
func (t *task) visitQuarters(old *ref, refs []ref, at position, writes []write) (cells [4]cell, _ error) {
	before := old.quarters()
	for q := range cells {
		part, n := refs[q*quarterSlots:][:quarterSlots], 0
		for n < len(writes) && bitsAt(&writes[n].path, at.depth, 2) == q {
			n++
		}
		if before != nil && n == 0 && !t.sweepsAny(part) {
			t.push(0, keysOf(part))
			t.drafts = append(t.drafts, draft{kept: part})
		} else if err := t.visit(part, at.child(q>>1).child(q&1), writes[:n]); err != nil {
			return cells, err
		}
		if first := &t.top()[0]; before != nil {
			first.hash = t.known(&before[q], first.keys)
		}
		cells[q], writes = t.latest().hash, writes[n:]
		for done := q; done&1 == 1; done >>= 1 {
			t.merge()
		}
	}
	return cells, nil
}

// owedQuarters are a new page's quarters, whose hashes finish has yet to compute.
type owedQuarters struct {
	hashes *[4]chain.Hash
	cells  [4]cell
}

func (t *task) oweQuarters(page *ref, cells *[4]cell) {
	page.count |= hasQuarters
	t.owed = append(t.owed, owedQuarters{page.quarters(), *cells})
	for _, c := range cells {
		t.want(c)
	}
}

func (t *task) fillQuarters() {
	for _, o := range t.owed {
		for q, c := range o.cells {
			o.hashes[q] = t.hashes[c]
		}
	}
}
