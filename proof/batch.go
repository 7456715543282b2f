package proof

import (
	"slices"
	"sort"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/batchhash"
)

// batcher does the work of LeafOf and SubtreeHash for the thousands of keys of a chunk, in a third of the time.
type batcher struct {
	batch  batchhash.Batch
	leaves []Leaf
	hashes []chain.Hash // the first is that of the empty subtree
	levels [][]innerJob // by depth
}

// leafBatchers keep the room for a chunk's leaves, which is half of its size.
var leafBatchers = sync.Pool{New: func() any { return new(batcher) }}

type innerJob struct{ out, left, right int32 }

// EntriesHash is SubtreeHash for so many keys and values, encoded as in a Chunk.
func EntriesHash(entries []byte, count, depth int) chain.Hash {
	var b batcher
	b.leaves = make([]Leaf, 0, count)
	leaves, _ := b.leavesOf(entries)
	return b.subtreeHash(leaves, depth)
}

// leavesOf stops at the first entry that is malformed or a deletion, and reports whether there was none.
func (b *batcher) leavesOf(entries []byte) (_ []Leaf, whole bool) {
	leaves, left := b.leaves[:0], len(entries)
	for w := range chain.WritesOf(entries) {
		if w.Value == nil {
			break
		}
		if len(leaves) == cap(leaves) {
			b.batch.Flush() // which writes to them
			leaves = slices.Grow(leaves, 1)
		}
		leaves, left = leaves[:len(leaves)+1], left-w.EncodedBytes()
		leaf := &leaves[len(leaves)-1]
		b.batch.Add((*[32]byte)(&leaf.Path), w.Key)
		b.batch.Add((*[32]byte)(&leaf.Hash), w.Value)
	}
	b.batch.Flush()
	for i := range leaves {
		hash := (*[32]byte)(&leaves[i].Hash)
		b.batch.AddPair(hash, LeafDomain, (*[32]byte)(&leaves[i].Path), hash)
	}
	b.batch.Flush()
	b.leaves = leaves
	return leaves, left == 0
}

func (b *batcher) subtreeHash(leaves []Leaf, depth int) chain.Hash {
	b.hashes = make([]chain.Hash, 1, 1+len(leaves)*5/2)
	root := b.describe(leaves, depth)
	for _, jobs := range slices.Backward(b.levels) {
		for _, j := range jobs {
			b.batch.AddPair((*[32]byte)(&b.hashes[j.out]), InnerDomain, (*[32]byte)(&b.hashes[j.left]), (*[32]byte)(&b.hashes[j.right]))
		}
		b.batch.Flush()
	}
	return b.hashes[root]
}

// describe says where a subtree's hash will be.
func (b *batcher) describe(leaves []Leaf, depth int) int32 {
	if len(leaves) == 0 {
		return 0
	}
	out := int32(len(b.hashes))
	if b.hashes = append(b.hashes, leaves[0].Hash); len(leaves) > 1 {
		mid := sort.Search(len(leaves), func(i int) bool { return Bit(&leaves[i].Path, depth) == 1 })
		job := innerJob{out, b.describe(leaves[:mid], depth+1), b.describe(leaves[mid:], depth+1)}
		for len(b.levels) <= depth {
			b.levels = append(b.levels, nil)
		}
		b.levels[depth] = append(b.levels[depth], job)
	}
	return out
}
