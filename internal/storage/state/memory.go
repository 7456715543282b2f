package state

import (
	"encoding/binary"
	"math"
)

// The memory budget is for pages. A page that is not in memory costs every write
// beneath it a read, so at the tip they may take nearly all of it. But the head
// keeps its pages alive while an update copies them, and a long window copies them
// all. So an update of many writes keeps in memory only what fits beside the head's.
//
// Invariant: the head's pages and the copies that one line of updates has made of
// them are together within the budget. A window's diffs may take half as much again.

const (
	// copiedBytesPerWrite is the pages that one write has to itself in a large tree.
	copiedBytesPerWrite = 2 << 10
	// movedBytesPerWrite of cleaning, or undoneBytesPerWrite of undo records, copy
	// about as many pages as a write.
	movedBytesPerWrite  = 4 << 10
	undoneBytesPerWrite = 256

	// At the tip, one part in copiesShare of the budget is left for copies.
	copiesShare = 8

	// coldFrom times the budget is more than the memory of the machine that it suits.
	coldFrom = 16

	// fullPageOverhead is for the quarters and the allocator. A page of few refs has
	// next to none.
	fullPageOverhead = 0.25
)

// isCold reports whether a state is too large to expect it in the page cache, which
// cannot be seen from here. A wrong answer costs only some reads, or some writing.
func (s *Store) isCold(v *version) bool { return v.liveBytes > coldFrom*int64(s.options.MemoryBytes) }

// copiesBytes is the part of the budget that the head's pages leave free.
func (s *Store) copiesBytes() int {
	budget := s.options.MemoryBytes
	return min(max(budget/copiesShare, s.limits.minCopiesBytes), budget/2)
}

// headPageBytes is the most that a version's pages in memory take.
func (s *Store) headPageBytes(v *version) int {
	return min(int(v.buckets)*refMemoryBytes*5/4, s.options.MemoryBytes-s.copiesBytes())
}

// fewWrites reports whether the copies that so many writes make fit beside the head's pages.
func (s *Store) fewWrites(v *version, writes int) bool {
	pages := s.headPageBytes(v)
	return min(writes*copiedBytesPerWrite, pages) <= s.options.MemoryBytes-pages
}

// residencyAfter says which pages an update of so many writes keeps in memory.
func (s *Store) residencyAfter(v *version, writes int) residency {
	if v.importing != nil {
		return importResidency
	}
	if s.fewWrites(v, v.unpublishedWrites+writes) {
		return residencyFor(v.buckets, s.options.MemoryBytes-s.copiesBytes())
	}
	return residencyFor(v.buckets, s.options.MemoryBytes-s.headPageBytes(v))
}

// WindowBytes is how many bytes of final diffs one Apply should be given, if
// that many are saved. It does not hold on to them.
func (s *Store) WindowBytes() int {
	head, _, _ := s.current()
	// Pages take twice their size while a window replaces them.
	pages := int(head.buckets) * refMemoryBytes
	return max(s.options.MemoryBytes-2*pages, s.options.MemoryBytes/2) * 3 / 5
}

// residency says which pages are held in memory: all above a depth, and a share
// of those at it. Hashed keys make all pages of a level equally hot, so there
// is nothing for a cache to learn.
type residency struct {
	depth int
	share float64
}

// residencyFor fills a budget from the top of a tree with so many buckets.
func residencyFor(buckets int64, budgetBytes int) residency {
	left := float64(budgetBytes)
	for depth := 0; ; depth += pageBits {
		pages := math.Ldexp(1, depth)
		// Half of a level's pages exist when it has 1.5 buckets for each.
		refs := min(pages*pageSlots, float64(buckets), 2*max(0, float64(buckets)-pages))
		fullness := refs / (pages * pageSlots)
		cost := refs * refMemoryBytes * (1 + fullPageOverhead*fullness)
		if cost > left || refs == 0 {
			return residency{depth, min(1, left/max(cost, 1))}
		}
		left -= cost
	}
}

func (r residency) holds(p position) bool {
	return p.depth < r.depth ||
		(p.depth == r.depth && float64(binary.BigEndian.Uint32(p.path[:])) < r.share*(1<<32))
}
