package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// item is one key of a bucket over the course of a window.
type item struct {
	path   chain.Hash
	before entry
	writes []write
}

func (it *item) after() entry {
	if len(it.writes) == 0 {
		return it.before
	}
	return it.writes[len(it.writes)-1].entry
}

// changed says whether the item belongs in a patch. Deleting an absent key changes nothing.
func (it *item) changed() bool {
	return len(it.writes) > 0 && (it.before.value != nil || it.after().value != nil)
}

// load is the bytes and the number of a bucket's entries.
type load struct{ size, count int }

// replace counts an entry of one size in place of another. An absent one has none.
func (l *load) replace(before, after int) {
	l.size += after - before
	l.count += min(after, 1) - min(before, 1)
}

// revision is what a window does to one bucket.
type revision struct {
	old    *bucket
	items  []item // of the opened groups, by path
	opened uint8  // the other groups stay as they are, unread
	load          // at the end of the window
	// peak is at least the load at every height that can be read afterwards. It
	// decides whether the bucket splits, so none is overfull at any such height.
	peak load
}

// pastSize is the most that an item takes at any height that undo will keep readable.
func (u *update) pastSize(it *item) int {
	if !u.keepUndo {
		return 0
	}
	size := it.before.size()
	for i := range it.writes {
		size = max(size, it.writes[i].size())
	}
	return size
}

// visitBucket updates a bucket: by a patch, by rewriting it, or by splitting it.
func (t *task) visitBucket(old *ref, at position, writes []write) (err error) {
	t.old.decode(&t.ahead.buckets[t.bucketsSeen])
	t.bucketsSeen++
	d := draft{ref: ref{at: old.at, epoch: old.epoch, undo: old.undo}}
	if t.rewinds(old) {
		writes, d.undo, err = t.reversal(old.undo)
		if err != nil {
			return err
		}
	}
	opened, start := uint8(0), len(t.out.b)
	for i := range writes {
		opened |= 1 << bitsAt(&writes[i].path, at.depth, groupBits)
	}
	r := t.revise(at.depth, opened, writes)
	t.grown.buckets--
	t.grown.liveBytes -= liveBytes(t.old.size)
	before := t.known(&old.hash, old.keys)
	if t.limits.overfull(r.peak) {
		first := firstBlock(writes)
		items := t.revise(at.depth, 1<<groups-1, writes).items
		t.addSplitUndo(&d, first, items)
		t.noteChange(&at, false, first, moment{hash: before, keys: old.keys})
		t.split(d, at, items, first)
		t.top()[0].hash = before
		return nil
	}
	t.addBucketUndo(&d, r.items, beforehand)
	t.addBucket(d, at, &r)
	if t.rewinds(old) && len(writes) == 0 {
		// An empty bucket may stand in for a subtree that was not, and the
		// hashes above it must be computed again.
		t.moments = append(t.moments, moment{0, before, old.keys})
	}
	t.top()[0].hash = before
	t.noteChanges(&at, false, beforehand)
	if len(writes) == 0 {
		t.movedBytes += int64(len(t.out.b) - start)
	}
	return nil
}

func firstBlock(writes []write) int32 {
	first := int32(math.MaxInt32)
	for i := range writes {
		first = min(first, writes[i].block)
	}
	return first
}

func liveBytes(entryBytes int) int64 {
	if entryBytes == 0 {
		return 0
	}
	return int64(entryBytes + bucketOverheadBytes)
}

// revise opens some groups of the loaded bucket and joins them with the writes.
func (t *task) revise(depth int, opened uint8, writes []write) revision {
	r := revision{old: &t.old, items: t.items[:0], opened: opened, load: load{t.old.size, t.old.count}}
	r.peak = r.load
	for g := range groups {
		if opened>>g&1 == 0 {
			continue
		}
		first := len(r.items)
		t.entries = t.old.groups[g].entries(t.entries[:0])
		r.items = slices.Grow(r.items, len(t.entries))
		for i, e := range t.entries {
			r.items = append(r.items, item{before: e})
			t.batch.Add((*[32]byte)(&r.items[first+i].path), e.key)
		}
		t.batch.Flush()
		stored := len(r.items)
		for len(writes) > 0 && bitsAt(&writes[0].path, depth, groupBits) == g {
			n, i := 1, first
			for n < len(writes) && writes[n].path == writes[0].path {
				n++
			}
			for i < stored && r.items[i].path != writes[0].path {
				i++
			}
			if i == stored {
				i = len(r.items)
				r.items = append(r.items, item{path: writes[0].path, before: entry{key: writes[0].key}})
			}
			it := &r.items[i]
			it.writes, writes = writes[:n], writes[n:]
			before, after := it.before.size(), it.after().size()
			r.replace(before, after)
			r.peak.replace(before, max(after, t.pastSize(it)))
		}
		sortItems(r.items[first:])
	}
	t.items = r.items
	return r
}

// sortItems is an insertion sort: a group's stored items are few, and the new
// ones that follow them are in order already.
func sortItems(items []item) {
	for i := 1; i < len(items); i++ {
		to := i
		for to > 0 && bytes.Compare(items[to-1].path[:], items[i].path[:]) > 0 {
			to--
		}
		if to < i {
			moved := items[i]
			copy(items[to+1:], items[to:i])
			items[to] = moved
		}
	}
}

// split makes as many buckets, and pages above them, as the items need. They
// count as made by the block numbered first, and keep undo for the blocks after it.
func (t *task) split(d draft, at position, items []item, first int32) {
	r := revision{old: &noBucket, items: items, opened: 1<<groups - 1}
	for i := range items {
		after := items[i].after().size()
		r.replace(0, after)
		r.peak.replace(0, max(after, t.pastSize(&items[i])))
	}
	if !t.limits.overfull(r.peak) {
		t.addBucketUndo(&d, items, first)
		t.addBucket(d, at, &r)
		t.noteChanges(&at, false, first)
		return
	}
	mark := t.stackMark()
	left, right := cutItems(items, at.depth)
	t.split(d, at.child(0), left, first)
	t.split(d, at.child(1), right, first)
	t.merge()
	if at.depth%pageBits == 0 {
		t.makePage(draft{ref: ref{undo: d.undo}, pending: d.pending}, at, mark, nil)
		t.noteChanges(&at, true, first)
	}
}

var noBucket bucket

func cutItems(items []item, depth int) (left, right []item) {
	mid := 0
	for mid < len(items) && proof.Bit(&items[mid].path, depth) == 0 {
		mid++
	}
	return items[:mid], items[mid:]
}

// replay stacks the timeline of the subtree that holds just these items.
func (t *task) replay(items []item, depth int) {
	switch len(items) {
	case 0:
		t.push(0, none)
	case 1:
		it := &items[0]
		t.push(t.leafOf(&it.path, it.before.value))
		for i := range it.writes {
			hash, keys := t.leafOf(&it.path, it.writes[i].value)
			t.moments = append(t.moments, moment{it.writes[i].block, hash, keys})
		}
	default:
		left, right := cutItems(items, depth)
		t.replay(left, depth+1)
		t.replay(right, depth+1)
		t.merge()
	}
}

func (t *task) leafOf(path *chain.Hash, value []byte) (cell, population) {
	if value == nil {
		return 0, none
	}
	return t.leaf(path, value), one
}

// revisedGroup is a group at the end of the window.
type revisedGroup struct {
	moment
	items []item
}

// addBucket stacks a bucket's timeline and draft, and encodes its record.
func (t *task) addBucket(d draft, at position, r *revision) {
	var revised [groups]revisedGroup
	items, patchBytes, deletions := r.items, 0, r.old.deletions
	for g := range groups {
		old, n := &r.old.groups[g], 0
		for ; n < len(items) && bitsAt(&items[n].path, at.depth, groupBits) == g; n++ {
			if !items[n].changed() {
				continue
			}
			patchBytes += items[n].after().encodedSize()
			if items[n].after().value == nil {
				deletions++
			}
		}
		if r.opened>>g&1 == 0 {
			t.push(t.known(old.hash, old.keys), old.keys)
		} else {
			t.replay(items[:n], at.depth+groupBits)
			if r.old != &noBucket {
				t.top()[0].hash = t.known(old.hash, old.keys)
			}
		}
		revised[g], items = revisedGroup{t.latest(), items[:n]}, items[n:]
		// Each trailing 1 in the group's number completes a pair of siblings.
		for done := g; done&1 == 1; done >>= 1 {
			t.merge()
		}
	}
	stays := r.old.records > 0 && !d.epoch.below(t.cleanBelow)
	// Reading a bucket takes time in the square of the entries in its patches.
	patchable := stays && deletions <= t.limits.bucketEntries
	h := bucketHeader{depth: uint8(at.depth), height: uint32(min(t.height, math.MaxUint32)), size: r.size, count: r.count}
	switch {
	case stays && patchBytes == 0:
	case r.count == 0:
		if patchBytes > 0 { // nothing will point to this record, but it tells a Mender that the keys are gone
			t.encodeBucket(h, furtherPatch, r, &revised)
		}
		d.at, d.epoch = 0, noEpoch
	case patchable && t.keepUndo && t.limits.patches > 0 && t.solePatchShare(d.at)*(patchBytes+r.old.patchBytes()) < r.size:
		h.older, h.deletions = cmp.Or(r.old.base, d.at), deletions
		d.at = t.encodeBucket(h, solePatch, r, &revised)
		d.pending |= needsAddress
	case patchable && !t.keepUndo && r.old.records <= t.limits.patches && 2*patchBytes < r.size:
		h.older, h.deletions = d.at, deletions
		d.at = t.encodeBucket(h, furtherPatch, r, &revised)
		d.pending |= needsAddress
	default:
		d.at = t.encodeBucket(h, wholeBucket, r, &revised)
		d.epoch = noEpoch
		d.pending |= needsAddress
	}
	t.grown.buckets++
	t.grown.liveBytes += liveBytes(r.size)
	t.addDraft(d, at)
}

// form is what a bucket's new record holds.
type form uint8

const (
	wholeBucket form = iota
	// furtherPatch holds only the window's writes. Replay prefers it: writing is
	// what limits it, and it reads neighbouring records together.
	furtherPatch
	// solePatch takes in the patches before it, so that the bucket is two reads.
	// The tip prefers it, as each read is a system call and a string of cache misses.
	solePatch
)

const (
	// Once a patch is one part in cachedPatchShare of its bucket, rewriting the bucket
	// costs no more than rewriting the patch again and again.
	cachedPatchShare = 3
	// coldPatchShare is the same for a patch that will cost a read from the disk. Only about
	// one write in four then makes a patch: those for which it saves the most writing.
	coldPatchShare = 48
)

// solePatchShare says how many times smaller than a bucket its patch must be, given
// its newest record.
func (u *update) solePatchShare(newest address) int {
	if u.cold && newest.offset()+u.limits.recentBytes < u.tree.end.Load() {
		return coldPatchShare
	}
	return cachedPatchShare
}

// encodeBucket encodes a patch to an older record, or else the whole bucket.
func (t *task) encodeBucket(h bucketHeader, f form, r *revision, revised *[groups]revisedGroup) address {
	for g := range groups {
		if (f != wholeBucket && r.opened>>g&1 == 1) || (f == wholeBucket && revised[g].keys != none) || (f == solePatch && r.old.groups[g].patched) {
			h.present |= 1 << g
		}
		if revised[g].keys == one {
			h.alone |= 1 << g
		}
	}
	t.out.begin()
	t.out.b = h.append(t.out.b)
	for g := range groups {
		if h.present>>g&1 == 0 {
			continue
		}
		t.want(revised[g].hash)
		t.out.leaveHole(revised[g].hash)
		switch old := &r.old.groups[g]; {
		case f == solePatch:
			t.encodeEntries(old.overlay(changedOrAll(t.entries[:0], revised[g].items, true), 0, r.old.records-1))
		case r.opened>>g&1 == 1:
			t.encodeEntries(changedOrAll(t.entries[:0], revised[g].items, f == furtherPatch))
		case old.patched:
			t.encodeEntries(old.entries(t.entries[:0]))
		default:
			run := old.runs[r.old.records-1]
			t.out.b = append(binary.AppendUvarint(t.out.b, uint64(len(run))), run...)
		}
	}
	return t.out.end()
}

// changedOrAll appends the entries that belong in a patch or a whole bucket.
func changedOrAll(entries []entry, items []item, patch bool) []entry {
	for i := range items {
		if e := items[i].after(); (patch && items[i].changed()) || (!patch && e.value != nil) {
			entries = append(entries, e)
		}
	}
	return entries
}

func (t *task) encodeEntries(entries []entry) {
	size := 0
	for _, e := range entries {
		size += e.encodedSize()
	}
	t.out.b = binary.AppendUvarint(t.out.b, uint64(size))
	for _, e := range entries {
		t.out.b = appendEntry(t.out.b, e)
	}
	t.entries = entries
}
