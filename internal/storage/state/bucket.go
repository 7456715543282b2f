package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

const (
	// A bucket stores the hash of each of its groups, the subtrees groupBits
	// below it, so that a write rehashes about three neighbours and not twenty.
	groupBits = 3
	groups    = 1 << groupBits

	// maxPatches bounds the reads that one bucket costs.
	maxPatches = 4

	// bucketOverheadBytes is a typical bucket's record without its entries,
	// together with its ref.
	bucketOverheadBytes = frameBytes + bucketHeaderBytes + groups*33 + refBytes
	// A header has bucketTag, the depth, the height, the older record, the size, the count,
	// the deletions, the groups present, and the groups of one key.
	bucketHeaderBytes = 1 + 1 + 4 + 8 + 4 + 1 + 1 + 1 + 1
	// bucketTag tells a bucket's record from a page's, which begins with a depth of at least 1.
	bucketTag = 0
)

// entry is a key and its value. In a patch or an undo record a nil value
// stands for absence.
type entry struct{ key, value []byte }

// size is what the entry takes in a bucket, where an absent one takes nothing.
func (e entry) size() int {
	if e.value == nil {
		return 0
	}
	return e.encodedSize()
}

func (e entry) encodedSize() int {
	return 1 + (bits.Len(uint(len(e.value))|1)+6)/7 + len(e.key) + len(e.value)
}

func appendEntry(b []byte, e entry) []byte {
	b = binary.AppendUvarint(append(b, byte(len(e.key)-1)), uint64(len(e.value)))
	return append(append(b, e.key...), e.value...)
}

func cutEntry(b []byte) (e entry, rest []byte) {
	valueLen, n := binary.Uvarint(b[1:])
	key := 1 + n
	value := key + int(b[0]) + 1
	end := value + int(valueLen)
	e.key = b[key:value]
	if valueLen > 0 {
		e.value = b[value:end]
	}
	return e, b[end:]
}

// findEntry looks for a key among encoded entries.
func findEntry(run, key []byte) (value []byte, found bool) {
	for len(run) > 0 {
		var e entry
		e, run = cutEntry(run)
		if bytes.Equal(e.key, key) {
			return e.value, true
		}
	}
	return nil, false
}

// bucketHeader opens a bucket's record. For each group present there follow
// its hash, the length of its entries as a uvarint, and the entries. A record
// that names an older one is a patch, and holds only what changed.
type bucketHeader struct {
	// Depth and height are only for a scan of a damaged state; see mender.go. The record has
	// the writes of the blocks up to that height, which saturates, and of no later one above finality.
	depth  uint8
	height uint32

	older       address
	size, count int // of the whole bucket's entries
	deletions   int // an upper bound on those in this patch and the older ones
	// present has a bit for each group in this record, and alone for each that has one key.
	present, alone uint8
}

func (h bucketHeader) append(b []byte) []byte {
	b = le.AppendUint32(append(b, bucketTag, h.depth), h.height)
	b = le.AppendUint32(le.AppendUint64(b, uint64(h.older)), uint32(h.size))
	return append(b, byte(h.count), byte(h.deletions), h.present, h.alone)
}

func cutBucketHeader(b []byte) (h bucketHeader, rest []byte) {
	return bucketHeader{
		depth: b[1], height: le.Uint32(b[2:]), older: address(le.Uint64(b[6:])), size: int(le.Uint32(b[14:])),
		count: int(b[18]), deletions: int(b[19]), present: b[20], alone: b[21],
	}, b[bucketHeaderBytes:]
}

func cutGroup(b []byte) (hash *chain.Hash, run, rest []byte) {
	size, n := binary.Uvarint(b[32:])
	return (*chain.Hash)(b), b[32+n:][:size], b[32+n+int(size):]
}

// bucket is a subtree of a few dozen entries as read from the log. It points
// into the scratch space that it was read to.
type bucket struct {
	size, count int
	deletions   int
	records     int
	base        address // of the oldest record, if there are patches
	groups      [groups]group
}

type group struct {
	hash    *chain.Hash // nil if no record has the group
	keys    population
	patched bool
	runs    [maxPatches + 1][]byte // encoded entries from each record, newest first
}

func (b *bucket) decode(records *bucketRecords) {
	*b = bucket{}
	for ; b.records < len(records) && records[b.records] != nil; b.records++ {
		h, rest := cutBucketHeader(records[b.records])
		if b.records == 0 {
			b.size, b.count, b.deletions = h.size, h.count, h.deletions
		}
		b.base = cmp.Or(h.older, b.base)
		for left := h.present; left != 0; left &= left - 1 {
			i := bits.TrailingZeros8(left)
			g := &b.groups[i]
			var hash *chain.Hash
			hash, g.runs[b.records], rest = cutGroup(rest)
			if g.hash != nil {
				continue
			}
			g.hash, g.patched = hash, h.older != 0
			if h.alone>>i&1 == 1 {
				g.keys = one
			} else if *hash != (chain.Hash{}) {
				g.keys = many
			}
		}
	}
}

// patchBytes is the size of the entries in all of the bucket's patches.
func (b *bucket) patchBytes() (n int) {
	for g := range b.groups {
		for _, run := range b.groups[g].runs[:b.records-1] {
			n += len(run)
		}
	}
	return n
}

// overlay appends the group's entries from its newest so many records, deletions included.
// It skips any key that is already in all[start:], so the newest entry of each key wins.
func (g *group) overlay(all []entry, start, records int) []entry {
	for _, run := range g.runs[:records] {
		for newer := all[start:]; len(run) > 0; {
			var e entry
			e, run = cutEntry(run)
			if !hasKey(newer, e.key) {
				all = append(all, e)
			}
		}
	}
	return all
}

// entries appends the group's entries, in no order.
func (g *group) entries(all []entry) []entry {
	start := len(all)
	all = g.overlay(all, start, len(g.runs))
	if !g.patched {
		return all
	}
	return all[:start+len(slices.DeleteFunc(all[start:], func(e entry) bool { return e.value == nil }))]
}

// entries appends the bucket's entries, in no order.
func (b *bucket) entries(all []entry) []entry {
	for g := range b.groups {
		all = b.groups[g].entries(all)
	}
	return all
}

func indexOfKey(entries []entry, key []byte) int {
	return slices.IndexFunc(entries, func(e entry) bool { return bytes.Equal(e.key, key) })
}

func hasKey(entries []entry, key []byte) bool { return indexOfKey(entries, key) >= 0 }

// lookUp reads only as many of a bucket's records as it takes to find a key.
func lookUp(tree *log, r *ref, path *chain.Hash, key []byte, space *scratch) ([]byte, error) {
	wanted := bitsAt(path, int(r.depth), groupBits)
	for at := r.at; at != 0; {
		record, err := tree.read(at, space)
		if err != nil {
			return nil, err
		}
		h, rest := cutBucketHeader(record)
		at = h.older
		if h.present>>wanted&1 == 0 {
			continue
		}
		var run []byte
		for range bits.OnesCount8(h.present << (groups - 1 - wanted)) {
			_, run, rest = cutGroup(rest)
		}
		if value, found := findEntry(run, key); found {
			return value, nil
		}
	}
	return nil, nil
}
