package statedb

import (
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"github.com/tessel-network/tessel/proof"
)

// hint is what a write's bucket was before it. With those of the last blocks, unwinding them reads no buckets.
// They are only in memory, and the root that they lead to is checked.
type hint struct {
	bits   uint64
	order  int32 // in time; set by cut
	bucket tile
}

type hints []hint

// recentHints has those of a version's last blocks, in order.
type recentHints []hints

const maxHintedBlocks = 64

func (r recentHints) with(block hints, maxBytes int) recentHints {
	r = append(slices.Clone(r[max(len(r)+1-maxHintedBlocks, 0):]), block)
	for i, each := range slices.Backward(r) {
		if maxBytes -= len(each) * int(unsafe.Sizeof(hint{})); maxBytes < 0 {
			return slices.Delete(r, 0, i+1)
		}
	}
	return r
}

// cut takes off some blocks, and returns their hints in path order if it has all of them.
func (r recentHints) cut(blocks uint64) (earlier recentHints, sorted hints) {
	if blocks > uint64(len(r)) {
		return nil, nil
	}
	kept := len(r) - int(blocks)
	sorted = slices.Concat(r[kept:]...)
	for i := range sorted {
		sorted[i].order = int32(i)
	}
	slices.SortFunc(sorted, func(a, b hint) int { return cmp.Compare(a.bits, b.bits) })
	return r[:kept], sorted
}

// before returns what a bucket was before all the sorted hints, or nil if it was then cut differently.
func (h hints) before(at proof.Prefix) *tile {
	var first *hint
	for i := sort.Search(len(h), func(i int) bool { return h[i].bits >= at.Bits }); i < len(h) && h[i].bits <= lastOf(at.Bits, at.Len); i++ {
		if first == nil || h[i].order < first.order {
			first = &h[i]
		}
	}
	if first == nil || first.bucket.depth != at.Len {
		return nil
	}
	return &first.bucket
}
