package feed

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// sliceBytes is what a key or value takes in memory beside its bytes.
const sliceBytes = 32

// filter is a checked api.Filter. Invariant: no key is selected twice over, so the
// matches in a diff are never more than its writes.
type filter struct {
	keys     [][]byte
	keyBits  []uint16 // of each key
	prefixes [][]byte
	id       chain.Hash // the same for filters that are
}

func newFilter(given api.Filter) (filter, error) {
	if err := given.Check(); err != nil {
		return filter{}, err
	}
	var f filter
	for _, prefix := range sortedCopy(given.Prefixes) {
		if !f.hasPrefixOf(prefix) {
			f.prefixes = append(f.prefixes, prefix)
		}
	}
	for _, key := range sortedCopy(given.Keys) {
		if !f.hasPrefixOf(key) {
			f.keys = append(f.keys, key)
			f.keyBits = append(f.keyBits, bitOf(key))
		}
	}
	hash := sha256.New()
	fmt.Fprintf(hash, "%x%x", f.keys, f.prefixes)
	hash.Sum(f.id[:0])
	return f, nil
}

// sortedCopy leaves out repeats.
func sortedCopy(given []chain.Bytes) [][]byte {
	all := make([][]byte, len(given))
	for i, b := range given {
		all[i] = bytes.Clone(b)
	}
	slices.SortFunc(all, bytes.Compare)
	return slices.CompactFunc(all, bytes.Equal)
}

// hasPrefixOf relies on the prefixes being sorted, with none a prefix of another.
func (f filter) hasPrefixOf(key []byte) bool {
	i, equal := slices.BinarySearchFunc(f.prefixes, key, bytes.Compare)
	return equal || (i > 0 && bytes.HasPrefix(key, f.prefixes[i-1]))
}

func (f filter) bytes() (total int) {
	for _, b := range slices.Concat(f.keys, f.prefixes) {
		total += len(b) + sliceBytes
	}
	return total
}

// match returns the writes that the filter selects after the first so many, in the diff's order.
func (f filter) match(diff *indexedDiff, skip int) []api.Write {
	if len(f.keys)+len(f.prefixes) == 0 {
		return diff.writes[min(skip, len(diff.writes)):]
	}
	var selected []uint64 // a bit for each write
	count := 0
	add := func(entries []indexEntry) {
		if selected == nil && len(entries) > 0 {
			selected = make([]uint64, (len(diff.writes)+63)/64)
		}
		for _, e := range entries {
			selected[e.place/64] |= 1 << (e.place % 64)
		}
		count += len(entries)
	}
	for i, bit := range f.keyBits {
		if !diff.written.has(bit) {
			continue
		}
		if from, found := diff.from(f.keys[i]); found {
			add(from[:1])
		}
	}
	for _, prefix := range f.prefixes {
		from, _ := diff.from(prefix)
		differs := func(i int) bool { return !bytes.HasPrefix(diff.writes[from[i].place].Key, prefix) }
		if len(from) > 0 && !differs(0) {
			add(from[:sort.Search(len(from), differs)])
		}
	}
	matches := make([]api.Write, 0, max(count-skip, 0))
	for i, word := range selected {
		for ; word != 0; word &= word - 1 {
			if skip--; skip < 0 {
				matches = append(matches, diff.writes[64*i+bits.TrailingZeros64(word)])
			}
		}
	}
	return matches
}
