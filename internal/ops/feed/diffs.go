package feed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

const (
	// indexedWriteBytes is what an indexedDiff adds to each write, and cachedDiffBytes
	// what the cache adds to each diff.
	indexedWriteBytes = 72
	cachedDiffBytes   = 256 + keyBitCount/8
)

// indexedDiff is a diff that many filters can search. It never changes.
type indexedDiff struct {
	writes []api.Write
	// byKey is made when a filter first needs it.
	byKey func() []indexEntry
	// written has the bit of every key in writes. Most keys of most filters are not
	// among them, and it says so without a look at the key.
	written keyBits

	diffBytes int
}

// keyBits is a Bloom filter of one hash. A full block sets a sixteenth of it.
type keyBits [keyBitCount / 64]uint64

const keyBitCount = 1 << 16

var keyBitSeed = maphash.MakeSeed()

func bitOf(key []byte) uint16 { return uint16(maphash.Bytes(keyBitSeed, key)) }

func (b *keyBits) add(bit uint16)      { b[bit/64] |= 1 << (bit % 64) }
func (b *keyBits) has(bit uint16) bool { return b[bit/64]>>(bit%64)&1 == 1 }

// indexEntry has the first bytes of a key beside its place, so that a search
// seldom has to follow a pointer.
type indexEntry struct {
	start uint64
	place int // in writes
}

func startOf(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// index keeps the diff's order, or with byPath takes that of the state's history, which is then read from end to end.
func index(diff *chain.Diff, byPath bool) *indexedDiff {
	count := 0
	for range diff.Writes() {
		count++
	}
	d := &indexedDiff{writes: make([]api.Write, 0, count), diffBytes: len(diff.Bytes())}
	values := make([]chain.Bytes, count)
	for w := range diff.Writes() {
		d.written.add(bitOf(w.Key))
		write := api.Write{Key: w.Key}
		if i := len(d.writes); w.Value != nil {
			values[i], write.Value = w.Value, &values[i]
		}
		d.writes = append(d.writes, write)
	}
	if byPath {
		ordered := make([]api.Write, count)
		for i, e := range d.sorted(startOfPath) {
			ordered[i] = d.writes[e.place]
		}
		d.writes = ordered
	}
	d.byKey = sync.OnceValue(func() []indexEntry { return d.sorted(startOf) })
	return d
}

func startOfPath(key []byte) uint64 {
	path := proof.PathOf(key)
	return startOf(path[:])
}

// sorted lists the writes by some start, and then by key.
func (d *indexedDiff) sorted(start func(key []byte) uint64) []indexEntry {
	entries := make([]indexEntry, len(d.writes))
	for i, w := range d.writes {
		entries[i] = indexEntry{start(w.Key), i}
	}
	slices.SortFunc(entries, func(a, b indexEntry) int {
		if a.start != b.start {
			return cmp.Compare(a.start, b.start)
		}
		return bytes.Compare(d.writes[a.place].Key, d.writes[b.place].Key)
	})
	return entries
}

func (d *indexedDiff) compare(e indexEntry, start uint64, key []byte) int {
	if e.start != start {
		return cmp.Compare(e.start, start)
	}
	return bytes.Compare(d.writes[e.place].Key, key)
}

// from returns the entries whose keys are at least key, and whether the first is that key's.
func (d *indexedDiff) from(key []byte) ([]indexEntry, bool) {
	start, byKey := startOf(key), d.byKey()
	i, found := slices.BinarySearchFunc(byKey, key, func(e indexEntry, key []byte) int { return d.compare(e, start, key) })
	return byKey[i:], found
}

func (d *indexedDiff) bytes() int {
	return cachedDiffBytes + d.diffBytes + indexedWriteBytes*len(d.writes)
}
