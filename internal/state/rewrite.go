package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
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

// revision is what a window does to one bucket.
type revision struct {
	old         *bucket
	items       []item // of the opened groups, by path
	opened      uint8  // the other groups stay as they are, unread
	size, count int
}

// visitBucket updates a bucket: by a patch, by rewriting it, or by splitting it.
func (t *task) visitBucket(old *ref, at position, writes []write) (err error) {
	t.old.decode(&t.ahead.buckets[t.bucketsSeen])
	t.bucketsSeen++
	d := draft{ref: ref{at: old.at, era: old.era, undo: old.undo}}
	if t.rewinds(old) {
		if writes, d.undo, err = t.reversal(old, at); err != nil {
			return err
		}
	}
	opened, start := uint8(0), len(t.out.b)
	for i := range writes {
		opened |= 1 << bitsAt(&writes[i].path, at.depth, groupBits)
	}
	r := t.revise(at.depth, opened, writes)
	if t.keepUndo {
		t.addBucketUndo(&d, r.items)
	}
	t.buckets--
	t.liveBytes -= liveBytes(t.old.size)
	if t.limits.overfull(r.size, r.count) {
		t.split(d, at, t.revise(at.depth, 1<<groups-1, writes).items)
	} else {
		t.addBucket(d, at, &r)
	}
	t.top()[0].hash = t.known(&old.hash, old.keys)
	if len(writes) == 0 {
		t.movedBytes += int64(len(t.out.b) - start)
	}
	return nil
}

func liveBytes(entryBytes int) int64 {
	if entryBytes == 0 {
		return 0
	}
	return int64(entryBytes + bucketOverheadBytes)
}

// reversal returns the writes that undo a bucket's blocks after the mark, and
// the undo record that is then its newest.
func (t *task) reversal(old *ref, at position) ([]write, link, error) {
	before := map[string][]byte{}
	rest, err := walkUndo(t.undo, old.undo, *t.rewindTo, &t.space, func(body []byte) { overlayEntries(before, body) })
	t.reverse = t.reverse[:0]
	for key, value := range before {
		// A bucket inherits the undo records of the one that it split from.
		if path := proof.PathOf([]byte(key)); at.holds(&path) {
			t.reverse = append(t.reverse, write{path, 0, entry{[]byte(key), value}})
		}
	}
	sortWrites(t.reverse)
	return t.reverse, rest, err
}

// revise opens some groups of the loaded bucket and joins them with the writes.
func (t *task) revise(depth int, opened uint8, writes []write) revision {
	r := revision{old: &t.old, items: t.items[:0], opened: opened, size: t.old.size, count: t.old.count}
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
				i, r.items = len(r.items), append(r.items, item{path: writes[0].path, before: entry{key: writes[0].key}})
			}
			r.change(&r.items[i], writes[:n])
			writes = writes[n:]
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

func (r *revision) change(it *item, writes []write) {
	it.writes = writes
	before, after := it.before.size(), it.after().size()
	r.size += after - before
	r.count += min(after, 1) - min(before, 1)
}

// split makes as many buckets, and pages above them, as the items need.
func (t *task) split(d draft, at position, items []item) {
	r := revision{old: &noBucket, items: items, opened: 1<<groups - 1}
	for i := range items {
		size := items[i].after().size()
		r.size, r.count = r.size+size, r.count+min(size, 1)
	}
	if !t.limits.overfull(r.size, r.count) {
		t.addBucket(d, at, &r)
		return
	}
	first := len(t.drafts)
	left, right := cutItems(items, at.depth)
	t.split(d, at.child(0), left)
	t.split(d, at.child(1), right)
	t.merge()
	if at.depth%pageBits == 0 {
		t.makePage(draft{ref: ref{undo: d.undo}, pending: d.pending}, at, first, nil)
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
	items, patchBytes := r.items, 0
	for g := range groups {
		old, n := &r.old.groups[g], 0
		for ; n < len(items) && bitsAt(&items[n].path, at.depth, groupBits) == g; n++ {
			if len(items[n].writes) > 0 {
				patchBytes += items[n].after().encodedSize()
			}
		}
		if r.opened>>g&1 == 0 {
			t.push(t.known(old.hash, old.keys), old.keys)
		} else if t.replay(items[:n], at.depth+groupBits); r.old != &noBucket {
			t.top()[0].hash = t.known(old.hash, old.keys)
		}
		revised[g], items = revisedGroup{t.latest(), items[:n]}, items[n:]
		for done := g; done&1 == 1; done >>= 1 {
			t.merge()
		}
	}
	stays := r.old.records > 0 && d.era >= t.cleanBelow
	switch {
	case stays && r.opened == 0:
	case r.count == 0:
		d.at, d.era = 0, noEra
	case stays && t.keepUndo && t.limits.patches > 0 && solePatchShare*(patchBytes+r.old.patchBytes()) < r.size:
		d.at, d.pending = t.encodeBucket(cmp.Or(r.old.base, d.at), solePatch, r, &revised), d.pending|needsAddress
	case stays && !t.keepUndo && r.old.records <= t.limits.patches && 2*patchBytes < r.size:
		d.at, d.pending = t.encodeBucket(d.at, furtherPatch, r, &revised), d.pending|needsAddress
	default:
		d.at, d.era, d.pending = t.encodeBucket(0, wholeBucket, r, &revised), noEra, d.pending|needsAddress
	}
	t.buckets++
	t.liveBytes += liveBytes(r.size)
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

// solePatchShare is the part of a bucket at which rewriting it whole costs no
// more than rewriting the patch again and again.
const solePatchShare = 3

// encodeBucket encodes a patch to an older record, or else the whole bucket.
func (t *task) encodeBucket(older address, f form, r *revision, revised *[groups]revisedGroup) address {
	h := bucketHeader{older: older, size: r.size, count: r.count}
	for g := range groups {
		if f != wholeBucket && r.opened>>g&1 == 1 || f == wholeBucket && revised[g].keys != none || f == solePatch && r.old.groups[g].patched {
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
		if e := items[i].after(); patch && len(items[i].writes) > 0 || !patch && e.value != nil {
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
