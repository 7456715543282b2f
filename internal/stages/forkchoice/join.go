package forkchoice

import (
	"maps"
	"slices"
)

// In a very long stall even the pages' last headers are too many. Two folded pages in a row are then
// joined: a link may skip the last height of the lower one. Only the upper page's hashes tell which
// chain has which block there, so that page is always read first, together with that one height.
//
// Invariant: both pages of a join are folded, so a page in memory has its last height and the one below its first.

// Joined reports whether a height is the last of a page, and may nevertheless be skipped by links.
func (t *Tree[T]) Joined(height uint64) bool {
	_, joined := t.joined[t.number(height)]
	return joined && height%t.pageHeights == 0
}

// Join joins folded pages until about so many, evenly spread, have their last headers. Keep is as in Folding.
func (t *Tree[T]) Join(most int, keep func(*Node[T]) bool) {
	stride := uint64(1)
	for len(t.folded) > most*int(stride) {
		stride *= 2
	}
	if stride == 1 {
		return
	}
	rests := func(page uint64) bool {
		_, folded := t.folded[page]
		return folded && !slices.Contains(t.due, page)
	}
	for _, page := range slices.Sorted(maps.Keys(t.folded)) {
		last := (page + 1) * t.pageHeights
		if (page+1)%stride == 0 || t.Joined(last) || !rests(page) || !rests(page+1) {
			continue
		}
		t.joined[page] = struct{}{}
		for n := range t.At(last) {
			if n.child != nil && !keep(n) {
				t.hide(n)
			}
		}
	}
}

// putJoinedFirst makes due, before the next page, those that it is joined to.
func (t *Tree[T]) putJoinedFirst() {
	for above := t.due[0] + 1; t.Joined(above * t.pageHeights); above++ {
		if !slices.Contains(t.due, above) {
			t.passing[above] = struct{}{}
		}
		t.due = slices.Insert(slices.DeleteFunc(t.due, func(page uint64) bool { return page == above }), 0, above)
	}
}

// ToRead is the heights whose saved headers unfold the page that has a height.
func (t *Tree[T]) ToRead(height uint64) (first, last uint64) {
	if first, last = t.Page(height); t.Joined(first - 1) {
		first--
	}
	return first, last
}

// Unfold has a function add the saved headers of ToRead, highest first, for the page that is Due.
func (t *Tree[T]) Unfold(height uint64, add func()) {
	page := t.number(height)
	below := page * t.pageHeights
	joined, wasDue := t.Joined(below), slices.Contains(t.due, page-1)
	_, passing := t.passing[page]
	add()
	t.unfolded(page)
	if delete(t.passing, page); passing {
		t.usedAt[page] = 0 // so that it is Idle at once
	}
	if !joined {
		return
	}
	delete(t.joined, page-1)
	for n := range t.At(below) {
		wasDue = wasDue || (n.parent == nil && !n.dead) // its link was cut, so the rest of its chain must be read too
	}
	if !wasDue {
		t.due = slices.DeleteFunc(t.due, func(p uint64) bool { return p == page-1 })
	}
}
