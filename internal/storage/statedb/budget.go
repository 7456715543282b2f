package statedb

import (
	"cmp"
	"sync/atomic"
)

// budget divides the store's memory, and paces the sweep so that the waiting leaves fit their share.
type budget struct {
	*limits
	granted *atomic.Int64
	highest *atomic.Int64      // that has been granted since memory was last given back
	grant   func(Demand) int64 // nil if the budget never changes
}

// Demand is what a state asks of memory. All are bytes.
type Demand struct {
	// With less than Needed some pages stay on disk, and a write takes up to three reads. More than Wanted gains nothing at the tip.
	Needed, Wanted int64
	Held           int64 // see Stats.HeapBytes
	State          int64 // see Stats.LiveBytes
}

func newBudget(l *limits, o Options) budget {
	b := budget{l, new(atomic.Int64), new(atomic.Int64), o.Grant}
	b.granted.Store(int64(cmp.Or(o.MemoryBytes, defaultMemoryBytes)))
	return b
}

func (b budget) bytes() int64 { return b.granted.Load() }

// follow asks for the memory that suits a state.
func (b budget) follow(root totals, h *heap) {
	if b.grant == nil {
		return
	}
	// This goes by the state's size alone, so that it does not depend on what was granted before.
	withPagesStored := totals{extentBytes: root.extentBytes}
	bytesFor := func(sweepPerLeaf int64) int64 {
		return (b.fixedBytes(withPagesStored) + root.extentBytes/(2*sweepPerLeaf)*int64(leafBytes)) / 3 * 4
	}
	b.granted.Store(b.grant(Demand{
		Needed: bytesFor(b.maxSweepPerLeaf), Wanted: bytesFor(b.minSweepPerLeaf), Held: h.bytes(), State: root.extentBytes,
	}))
	b.highest.Store(max(b.highest.Load(), b.bytes()))
}

func (b budget) hasFallenBelow(heapBytes int64) bool {
	return b.bytes() < min(b.highest.Load(), heapBytes)
}

// settle forgets a higher grant, once the heap fits the present one.
func (b budget) settle(heapBytes int64) {
	if heapBytes <= b.bytes() {
		b.highest.Store(b.bytes())
	}
}

const (
	defaultMemoryBytes = 192 << 20

	// sweepPerValueByte keeps the value log to a fifth of the state.
	sweepPerValueByte = 5

	// A window takes this much memory beside its diffs, and the pages that it copies.
	windowBytesPerWrite, windowBytesPerBlock = 200, 512
	maxWindowBlocks                          = 1 << 13
)

// treeBytes are what the sweep keeps the head's nodes and pages at.
func (b budget) treeBytes() int64 { return b.bytes() / 16 * 13 }

// mostTreeBytes leave the sweep time to catch up, before any pages are stored.
func (b budget) mostTreeBytes() int64 { return b.versionBytes() }

// treeLimit is what a pass over a tree may leave in memory. One that passes it is cut to some slack below.
// At the tip it follows a fallen grant in steps, since a block waits for the pass that stores the pages.
func (b budget) treeLimit(before totals, atTip bool) (limit, slack int64) {
	limit = b.mostTreeBytes()
	if stepped := before.memoryBytes - b.storeStepBytes; atTip && b.bytes() < b.highest.Load() && stepped > limit {
		return stepped, b.storeStepBytes / 8
	}
	return limit, limit / 50
}

// loadedBytes are above what the sweep aims at, or some pages that had once been stored would stay so.
func (b budget) loadedBytes() int64 { return (b.treeBytes() + b.mostTreeBytes()) / 2 }

// recentBytes are for those and its recent ancestors together.
func (b budget) recentBytes() int64 { return b.treeBytes() + b.bytes()/128 }

// versionBytes are for all versions. The rest is for their garbage, the workers and three small caches.
func (b budget) versionBytes() int64 { return b.bytes() / 8 * 7 }

// keptBytes of the heap stay when memory is given back. They have room for the tree, and for the gaps in it.
func (b budget) keptBytes() int64 { return b.bytes() / 32 * 29 }

func (b budget) cachedRecords() int { return max(int(b.bytes()/64)/(b.tableLeaves*leafBytes), 64) }

func (b budget) siblingBytes(root totals) int {
	return int(min(b.bytes()/80, 32<<20, worthCaching(root)))
}

// worthCaching bounds the memory that only spares reads of buckets, since a small state has few.
func worthCaching(root totals) int64 { return max(root.extentBytes/128, 256<<10) }

// passWrites of a block above finality are applied at once. A full block has 4,000 writes, but a valid one may have 150,000.
func (b budget) passWrites() int { return max(int(b.bytes()/8/windowBytesPerWrite), 2*b.crowdEdits) }

func (b budget) hintBytes(root totals) int { return int(min(b.bytes()/32, worthCaching(root))) }

// redoBytes make a checkpoint due. A full block adds 0.45 MB, so they also bound what a restart has to replay.
func (b budget) redoBytes() int64 { return min(max(b.bytes()/32, b.minRedoBytes), 32<<20) }

func (b budget) prefetchBytes() int { return int(min(b.bytes()/16, 1<<30)) }

// branchBytes are for all versions while there is a branch. Beyond them it stores the pages that it changes.
func (b budget) branchBytes() int64 { return b.bytes() / 32 * 31 }

// spareBytes are for a window.
func (b budget) spareBytes(root totals) int64 {
	return max(b.versionBytes()-root.memoryBytes, b.bytes()/8)
}

// spillLoadBytes of a spill's entries are in memory at a time. Their edits take as much again, and a half.
func (b budget) spillLoadBytes(root totals) int64 {
	return min(b.spareBytes(root)/8, 1<<30) + b.taskBytes
}

// lostKeys is how many keys a repair may remember while it looks for their values. Each takes up to 512 bytes.
func (b budget) lostKeys() int64 { return b.bytes() / 512 }

// maxBucketScale times limits.bucketBytes is the largest that buckets get.
const maxBucketScale = 4

// bucketLimit keeps the buckets' hashes to a third of the tree, so that as a state grows, reads get longer before pages
// have to leave memory. The sweep cuts every bucket afresh. Buckets are about two thirds full.
func (b budget) bucketLimit(root totals) int {
	fitting := root.extentBytes * int64(indexedBytes) * 3 / 2 / (b.treeBytes()/3 + 1)
	return int(min(max(fitting, int64(b.bucketBytes)), int64(maxBucketScale*b.bucketBytes)))
}

// sweepPerLeaf is the sweep's usual pace. If it takes n new leaves to go once round the state, the page that it is
// about to reach has waited for all of them and the one behind it for none, so n/2 are waiting.
func (b budget) sweepPerLeaf(root totals) int64 { return b.paceFrom(b.minSweepPerLeaf, root) }

func (b budget) paceFrom(least int64, root totals) int64 {
	room := max(b.treeBytes()-b.fixedBytes(root), 0) / int64(leafBytes)
	return min(max(root.extentBytes/(2*room+1), least), b.maxSweepPerLeaf)
}

// patching spares a backlog garbage and time. At the tip patches gain no time, so they are made only if their memory costs no sweeping.
func (b budget) patching(v *version, backlog bool) patching {
	switch pace := b.sweepPerLeaf(v.totals); {
	case v.isBranch:
		return longPatches
	case pace == b.minSweepPerLeaf || backlog && pace < b.maxSweepPerLeaf/4*3:
		return shortPatches
	}
	return noPatches
}

// sweepDebt is how much more of the extent log is due after a pass, and so many more bytes in the value log.
//
// A starved sweep, which lags while threads stall, goes at half its least pace if memory allows. Writes then hash more,
// which all threads can share, whereas only one at a time can append to a log. See journal/stalled-threads.md.
func (b budget) sweepDebt(root totals, p *pass, valueBytes int64, starved bool) int64 {
	perLeaf := b.sweepPerLeaf(root)
	if starved {
		perLeaf = b.paceFrom(b.minSweepPerLeaf/2, root)
	}
	// Keys that are written again and again, and a budget that has shrunk, leave more than that.
	excess := min(max(float64(2*int64(root.waiting)*perLeaf)/float64(root.extentBytes+1), 1), 2)
	pace := max(float64(perLeaf)*excess*excess, min(float64(perLeaf)*(0.5+2.5*b.reserveUsed(root)), float64(b.maxSweepPerLeaf)))
	debt := max(int64(float64(p.addedLeaves.Load())*pace), valueBytes*sweepPerValueByte/modelDivisor)
	// A page that could not wait leaves garbage in the middle of the log, which only the sweep reaches.
	if hasMuchGarbage(root, p.logs[extentLog].end.Load()) {
		debt += 4 * p.overflowBytes.Load()
	}
	return debt
}

func hasMuchGarbage(root totals, logEnd uint64) bool {
	return int64(logEnd-min(root.oldest[extentLog], logEnd)) > root.extentBytes+root.extentBytes/5
}

// reserveUsed is the share of the memory between treeBytes and mostTreeBytes that a tree takes. The sweep wins it back at the tip.
func (b budget) reserveUsed(root totals) float64 {
	return float64(root.memoryBytes-b.treeBytes()) / float64(b.mostTreeBytes()-b.treeBytes()+1)
}

// maxRestingReserve is where the sweep has twice its usual pace. It may need that after a rest, which leaves
// the oldest pages with no more leaves than the others.
const maxRestingReserve = 0.6

// mayRest says whether more leaves can wait, with no page leaving memory and no log growing too long. A backlog then makes no sweeping due.
func (b budget) mayRest(v *version) bool {
	values := int64(v.ends[valueLog] - min(v.oldest[valueLog], v.ends[valueLog]))
	return v.oldest[pageLog] == noAddress && b.reserveUsed(v.totals) < maxRestingReserve &&
		values/modelDivisor < v.extentBytes/sweepPerValueByte && !hasMuchGarbage(v.totals, v.ends[extentLog])
}

// pageFloor keeps the page log to about four times the index, a little at a time.
func (b budget) pageFloor(root totals, logEnd uint64, edits int) uint64 {
	oldest := root.oldest[pageLog]
	if oldest == noAddress {
		return 0
	}
	excess := int64(logEnd-oldest) - 4*b.indexBytes(root) - b.minFileBytes
	if excess <= 0 {
		return 0
	}
	return oldest + uint64(min(excess, int64(edits+16)<<13))
}

// windowIsFull says whether a window has used up the spare memory. Both the old and
// the new page are in memory for each one that it writes to.
func (b budget) windowIsFull(root totals, blocks, writes, diffBytes int) bool {
	pages := root.extentBytes/int64(b.extentBytes)*3/2 + 1
	copies := root.memoryBytes / pages * min(int64(writes), pages)
	// A page is one task however many writes it gets, so a small state takes small windows.
	return blocks >= maxWindowBlocks || int64(diffBytes) > root.extentBytes+b.taskBytes ||
		int64(diffBytes+writes*windowBytesPerWrite+blocks*windowBytesPerBlock)+copies > b.spareBytes(root)
}

// spillBlocks bounds a spill, whose roots and timelines are in memory.
func (b budget) spillBlocks(root totals) int64 { return b.spareBytes(root)/2/windowBytesPerBlock + 64 }
