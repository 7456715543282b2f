package statedb

import (
	"errors"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// bucket returns the entries of a bucket that can be read, with some replaced leaves over them, and
// the groups that cannot. It notes the keys whose values are lost.
func (s *salvager) bucket(p part, replaced []leaf) (entries []byte, lost []proof.Prefix, _ error) {
	r := s.newReader(nil)
	defer r.release()
	over := overlay(nil, p.leaves, replaced)
	stored, lost, err := r.soundEntries(p, func(group *tile, at proof.Prefix, left []byte) { s.noteLoneLeaf(group, at, left, over) })
	if err != nil {
		return nil, nil, err
	}
	var all listing
	r.list(&all, r.openGroup(layers{stored: stored, waiting: over}, p.at.Len), math.MaxInt, true)
	for i, l := range slices.Backward(all.leaves) {
		raw, err := r.entryOf(&l)
		if errors.Is(err, ErrCorrupt) && int64(len(s.lost)) < s.budget.lostKeys() {
			raw, s.lost[l.hash] = nil, lostKey{l.path.bits(), p.at}
		} else if err != nil {
			return nil, nil, err
		}
		all.entries = slices.Replace(all.entries, all.gaps[i], all.gaps[i]+l.size(), raw...)
	}
	return all.entries, lost, nil
}

// soundEntries hashes those of a bucket's stored entries that verify, and lists the groups of the others.
// It also shows each of those to damaged, with what is left of its bytes.
func (r *reader) soundEntries(p part, damaged func(group *tile, at proof.Prefix, left []byte)) (stored []entry, lost []proof.Prefix, _ error) {
	wants := [1]want{page(p.node.data).wantBucket(int(p.index))}
	if err := r.readAll(extentLog, wants[:], &r.space); errors.Is(err, ErrCorrupt) {
		if wants[0].data = r.logs[extentLog].readableOf(wants[0]); wants[0].data == nil {
			return nil, nil, err
		}
	} else if err != nil {
		return nil, nil, err
	}
	b, damage := r.openBucket(p.node.data, int(p.index), wants[0].data)
	if damage != nil {
		if stored = r.entriesBehindIndex(p, wants[0].data); stored == nil {
			return nil, nil, damage
		}
		return stored, nil, nil
	}
	first := p.at.Bits
	for i, g := range b.groups {
		encoded, err := r.group(&b, i)
		if entries := appendEntries(nil, encoded); err == nil && r.hashesTo(&g, entries, nil) {
			stored = append(stored, entries...)
		} else {
			at := proof.Prefix{Bits: first, Len: g.depth}
			start, end := bounds(b.groups, i)
			damaged(&g, at, b.entries[start:end])
			lost = append(lost, at)
		}
		first = lastOf(first, g.depth) + 1
	}
	return stored, lost, nil
}

// sectorBytes is the least that a disk loses at a time, as the page cache shows it.
const sectorBytes = 4096

// readableOf returns some bytes with zeros in place of those that cannot be read, or nil if their file is lost.
func (l *log) readableOf(w want) []byte {
	s, err := l.find(w.at)
	if err != nil {
		return nil
	}
	data := make([]byte, w.size)
	for rest, offset := data, int64(w.at-s.start); len(rest) > 0; {
		size := min(int64(len(rest)), sectorBytes-offset%sectorBytes)
		_, _ = s.file.ReadAt(rest[:size], offset) // the checksums show what has come
		rest, offset = rest[size:], offset+size
	}
	return data
}

// entriesBehindIndex finds the entries of a bucket whose list of groups is damaged, or returns nil. The page's hash proves them.
func (r *reader) entriesBehindIndex(p part, data []byte) []entry {
	for start := 2 + indexedBytes; start < len(data); start += indexedBytes {
		size := 0
		for w := range chain.WritesOf(data[start:]) {
			size += w.EncodedBytes()
		}
		if start+size < len(data) {
			continue
		}
		if entries := appendEntries(nil, data[start:]); r.hashesTo(&page(p.node.data).buckets()[p.index], entries, p.leaves) {
			return entries
		}
	}
	return nil
}

// hashesTo hashes some entries, and reports whether they are a tile's once some leaves are put over them.
func (r *reader) hashesTo(t *tile, stored []entry, waiting []leaf) bool {
	r.hashEntries(stored)
	for i := 1; i < len(stored); i++ {
		if stored[i-1].path().compare(stored[i].path()) >= 0 {
			return false
		}
	}
	got := r.digestOf(r.openGroup(layers{stored: stored, waiting: waiting}, t.depth))
	return got.keys == t.keys && got.hash == t.hash
}
