package feed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

const (
	// diffCacheBytes holds some twenty full blocks. Subscribers that keep up are closer together than that.
	diffCacheBytes = 16 << 20
	// indexedWriteBytes is what an indexedDiff adds to each write, and cachedDiffBytes
	// what the cache adds to each diff.
	indexedWriteBytes = 72
	cachedDiffBytes   = 256 + keyBitCount/8
)

// indexedDiff is a diff that many filters can search. It never changes.
type indexedDiff struct {
	writes []api.Write
	byKey  []indexEntry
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

func index(diff *chain.Diff) *indexedDiff {
	d := &indexedDiff{writes: make([]api.Write, 0, diff.Len()), byKey: make([]indexEntry, 0, diff.Len()), diffBytes: len(diff.Bytes())}
	for w := range diff.Writes() {
		d.written.add(bitOf(w.Key))
		d.byKey = append(d.byKey, indexEntry{startOf(w.Key), len(d.writes)})
		d.writes = append(d.writes, api.Write{Key: w.Key, Value: api.OrNull(w.Value)})
	}
	slices.SortFunc(d.byKey, func(a, b indexEntry) int { return d.compare(a, b.start, d.writes[b.place].Key) })
	return d
}

func (d *indexedDiff) compare(e indexEntry, start uint64, key []byte) int {
	if e.start != start {
		return cmp.Compare(e.start, start)
	}
	return bytes.Compare(d.writes[e.place].Key, key)
}

// from returns the entries whose keys are at least key, and whether the first is that key's.
func (d *indexedDiff) from(key []byte) ([]indexEntry, bool) {
	start := startOf(key)
	i, found := slices.BinarySearchFunc(d.byKey, key, func(e indexEntry, key []byte) int { return d.compare(e, start, key) })
	return d.byKey[i:], found
}

func (d *indexedDiff) bytes() int {
	return cachedDiffBytes + d.diffBytes + indexedWriteBytes*len(d.writes)
}
