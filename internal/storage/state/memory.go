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

	// A state of coldFrom times the budget will not fit in the page cache of a machine
	// that the budget was chosen for.
	coldFrom = 16

	// fullPageOverhead is for the quarters and the allocator. A page of few refs has
	// next to none.
	fullPageOverhead = 0.25
)

// memoryBudget divides the memory between pages, their copies and a window's diffs.
type memoryBudget struct {
	bytes       int
	copiesBytes int // the part that the head's pages leave free
}

func newMemoryBudget(bytes int, l limits) memoryBudget {
	return memoryBudget{bytes, min(max(bytes/copiesShare, l.minCopiesBytes), bytes/2)}
}

// pageBytes is the most that the head's pages may take.
func (m memoryBudget) pageBytes() int { return m.bytes - m.copiesBytes }

// isCold reports whether a state is too large to expect it in the page cache, which
// cannot be seen from here. A wrong answer costs only some reads, or some writing.
func (m memoryBudget) isCold(v *version) bool { return v.liveBytes > coldFrom*int64(m.bytes) }

// headPageBytes is the most that a version's pages in memory take.
func (m memoryBudget) headPageBytes(v *version) int {
	return min(int(v.buckets)*refMemoryBytes*5/4, m.pageBytes())
}

// fewWrites reports whether the copies that so many writes make fit beside the head's pages.
func (m memoryBudget) fewWrites(v *version, writes int) bool {
	pages := m.headPageBytes(v)
	return min(writes*copiedBytesPerWrite, pages) <= m.bytes-pages
}

// residencyAfter says which pages an update of so many writes keeps in memory.
func (m memoryBudget) residencyAfter(v *version, writes int) residency {
	if v.importing != nil {
		return importResidency
	}
	if m.fewWrites(v, v.unpublishedWrites+writes) {
		return residencyFor(v.buckets, m.pageBytes())
	}
	return residencyFor(v.buckets, m.bytes-m.headPageBytes(v))
}

// windowBytes is how many bytes of diffs fit beside a version's pages.
func (m memoryBudget) windowBytes(v *version) int {
	// Pages take twice their size while a window replaces them.
	pages := int(v.buckets) * refMemoryBytes
	return max(m.bytes-2*pages, m.bytes/2) * 3 / 5
}

// windowFull reports whether a window that follows the head must end here.
func (m memoryBudget) windowFull(head *version, blocks, writes, diffBytes int) bool {
	if blocks >= maxWindowBlocks || int64(writes) >= (head.buckets+16)*windowWritesPerBucket {
		return true
	}
	return diffBytes+writes*windowBytesPerWrite+blocks*windowBytesPerBlock >= m.windowBytes(head)*3/2
}

// undoWindowFull ends a window above finality before it would push pages out of
// memory, since the tip is near and will need them. It is also shorter in bytes, because a
// task that overwrites the window's own values holds them again in its undo records.
func (m memoryBudget) undoWindowFull(head *version, blocks, writes, diffBytes int) bool {
	return blocks >= maxUndoBlocks || !m.fewWrites(head, 2*writes) || diffBytes >= m.windowBytes(head)/2
}

// loadBytes is the memory of one load of a spilled window. The loads leave room in the
// window's share of the budget for a task at its largest, unless the budget is tiny.
func (m memoryBudget) loadBytes(v *version) int {
	window := m.windowBytes(v)
	return min(max(window-budgetBytesPerTask/2, window/2)/loaders, maxLoadBytes)
}

// WindowBytes is how many bytes of final diffs one Apply should be given, if
// that many are saved. It does not hold on to them.
func (s *Store) WindowBytes() int { return s.memory.windowBytes(s.versions.latest()) }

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
