package statedb

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/tessel-network/tessel/internal/util/prefetch"
)

// bucket is what one read brings: some dozens of entries, in groups of a few. An empty one takes no bytes.
//
//	2 bytes  the number of groups
//	a tile for each group
//	4 bytes of checksum for each group
//	the entries in path order, encoded as in a diff
//
// Its page has the checksum of all but the entries. So a write or a query can look only at the groups that it needs:
// bytes that the disk has just brought are in no cache, and touching them costs more than hashing them.
type bucket struct {
	groups  []tile
	sums    []byte
	entries []byte
	at      uint64 // the address of the entries
}

// indexedBytes are what a list of tiles takes for each, with its checksum.
const indexedBytes = tileBytes + crc32.Size

// openBucket checks the start of one of a page's buckets.
func (d *disk) openBucket(p page, i int, data []byte) (bucket, error) {
	if len(data) == 0 {
		return bucket{groups: []tile{{depth: p.buckets()[i].depth}}, sums: make([]byte, crc32.Size)}, nil
	}
	groups, at := int(binary.BigEndian.Uint16(data)), p.wantBucket(i).at
	sums, end := 2+groups*tileBytes, 2+groups*indexedBytes
	if end > len(data) || checksum(data[:end]) != binary.BigEndian.Uint32(p.sumOf(i)) {
		return bucket{}, d.logs[extentLog].mismatch(at)
	}
	return bucket{recordsIn[tile](data[2:sums]), data[sums:end], data[end:], at + uint64(end)}, nil
}

func (b *bucket) sumOf(group int) uint32 { return binary.BigEndian.Uint32(b.sums[crc32.Size*group:]) }

// group checks and returns the entries of one of a bucket's groups.
func (d *disk) group(b *bucket, i int) ([]byte, error) {
	start, end := bounds(b.groups, i)
	if checksum(b.entries[start:end]) != b.sumOf(i) {
		return nil, d.logs[extentLog].mismatch(b.at + uint64(start))
	}
	return b.entries[start:end], nil
}

// touchedGroup is a group whose hash on disk is out of date.
type touchedGroup struct {
	index    int
	from, to int // in a list of entries
	waiting  []leaf
	edits    []edit
}

// touchedGroups appends the groups that have leaves or edits. The bucket starts at first.
func (b *bucket) touchedGroups(groups []touchedGroup, first uint64, waiting []leaf, edits []edit) []touchedGroup {
	for index := 0; len(waiting)+len(edits) > 0; {
		next := ^uint64(0)
		if len(waiting) > 0 {
			next = waiting[0].path.bits()
		}
		if len(edits) > 0 {
			next = min(next, edits[0].path.bits())
		}
		var skipped int
		skipped, first = tileAlong(b.groups[index:], first, next)
		index += skipped
		start, end := bounds(b.groups, index)
		prefetch.Bytes(b.entries[start:min(end, start+prefetchBytes)])
		g, last := touchedGroup{index: index}, lastOf(first, b.groups[index].depth)
		g.waiting, waiting = cutLeaves(waiting, last)
		g.edits, edits = cutEdits(edits, last)
		groups = append(groups, g)
	}
	return groups
}

// prefetchBytes are enough for the processor to find the rest by itself.
const prefetchBytes = 4096

// appendTouched appends the entries of some of a bucket's groups.
func (d *disk) appendTouched(entries []entry, b *bucket, groups []touchedGroup) ([]entry, error) {
	for i := range groups {
		g := &groups[i]
		bytes, err := d.group(b, g.index)
		if err != nil {
			return entries, err
		}
		g.from = len(entries)
		entries = appendEntries(entries, bytes)
		g.to = len(entries)
	}
	return entries, nil
}
