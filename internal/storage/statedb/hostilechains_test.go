package statedb_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// This file makes legal but hostile chains, and knows the state after each of
// their blocks. It shares no code with the store.

// trie is the state tree as docs/protocol/state.md defines it: one node for
// each subtree, in memory, copied on every write. Nil is the empty subtree.
type trie struct {
	hash     chain.Hash
	children [2]*trie
	leaf     *pathWrite
	bytes    int // of keys and values
}

type pathWrite struct {
	chain.Write
	path chain.Hash
}

func (n *trie) root() (hash chain.Hash) {
	if n != nil {
		hash = n.hash
	}
	return hash
}

func (n *trie) size() int {
	if n == nil {
		return 0
	}
	return n.bytes
}

// with returns the subtree at a depth after some writes, which are sorted by path.
func (n *trie) with(writes []pathWrite, depth int) *trie {
	if len(writes) == 0 {
		return n
	}
	w := &writes[0]
	if len(writes) == 1 && (n == nil || (n.leaf != nil && n.leaf.path == w.path)) {
		if w.Value == nil {
			return nil
		}
		return &trie{hash: proof.LeafHash(w.path, w.Value), leaf: w, bytes: len(w.Key) + len(w.Value)}
	}
	var children [2]*trie
	if n != nil && n.leaf != nil {
		children[proof.Bit(&n.leaf.path, depth)] = n
	} else if n != nil {
		children = n.children
	}
	mid := sort.Search(len(writes), func(i int) bool { return proof.Bit(&writes[i].path, depth) == 1 })
	left, right := children[0].with(writes[:mid], depth+1), children[1].with(writes[mid:], depth+1)
	if left == nil && (right == nil || right.leaf != nil) {
		return right
	}
	if right == nil && left.leaf != nil {
		return left
	}
	return &trie{hash: proof.InnerHash(left.root(), right.root()), children: [2]*trie{left, right}, bytes: left.size() + right.size()}
}

func (n *trie) get(key []byte) []byte {
	path := proof.PathOf(key)
	for depth := 0; n != nil && n.leaf == nil; depth++ {
		n = n.children[proof.Bit(&path, depth)]
	}
	if n == nil || n.leaf.path != path {
		return nil
	}
	return n.leaf.Value
}

func (n *trie) keys(all [][]byte) [][]byte {
	if n == nil {
		return all
	}
	if n.leaf != nil {
		return append(all, n.leaf.Key)
	}
	return n.children[1].keys(n.children[0].keys(all))
}

// block is a block with the state after it.
type block struct {
	statedb.Block
	parent *block
	trie   *trie
	// work is the bytes that the block and its ancestors give a store reason to
	// read or write: the diff, what it overwrites, the entries that lie beside
	// those, and the hashes above them.
	work int64
}

var genesis = &block{Block: statedb.Block{Ref: chain.Ref{Hash: chain.Hash{1}}}}

func (b *block) child(writes []chain.Write) *block {
	const hashBytesPerWrite, hashBytesPerBlock = 200, 8 << 10
	next := &block{parent: b}
	next.Diff = chain.NewDiff(writes)
	sorted := make([]pathWrite, len(writes))
	for i, w := range writes {
		sorted[i] = pathWrite{w, proof.PathOf(w.Key)}
	}
	slices.SortFunc(sorted, func(a, b pathWrite) int { return bytes.Compare(a.path[:], b.path[:]) })
	next.trie = b.trie.with(sorted, 0)
	next.Root = next.trie.root()
	next.Ref = chain.Ref{Height: b.Ref.Height + 1, Hash: sha256.Sum256(fmt.Append(nil, b.Ref.Hash, next.Diff.Hash()))}
	nearby := min(b.trie.size(), len(writes)*chain.MaxValueBytes)
	next.work = b.work + int64(len(next.Diff.Bytes())+nearby+len(writes)*hashBytesPerWrite+hashBytesPerBlock)
	return next
}

// extend packs writes into as few blocks as hold them.
func (b *block) extend(writes []chain.Write) *block {
	for len(writes) > 0 {
		n, size := 0, 0
		for n < len(writes) && size+writes[n].EncodedBytes() <= chain.MaxPayloadBytes-64 {
			size += writes[n].EncodedBytes()
			n++
		}
		b, writes = b.child(writes[:n]), writes[n:]
	}
	return b
}

func (b *block) at(height uint64) *block {
	for b.Ref.Height > height {
		b = b.parent
	}
	return b
}

// since lists the blocks above an ancestor.
func (b *block) since(ancestor *block) (blocks []statedb.Block) {
	for ; b != ancestor; b = b.parent {
		blocks = append(blocks, b.Block)
	}
	slices.Reverse(blocks)
	return blocks
}

func commonAncestor(a, b *block) *block {
	a, b = a.at(b.Ref.Height), b.at(a.Ref.Height)
	for a.Ref != b.Ref {
		a, b = a.parent, b.parent
	}
	return a
}

// noise is where all values come from, so that large ones take the model no memory.
var noise = sync.OnceValue(func() []byte {
	b := make([]byte, 2*chain.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
})

// groundKeys share the first 8 bits of their paths. The first few are pairs that
// share 32.
var groundKeys = sync.OnceValue(func() (keys [][]byte) {
	var twins [][]byte
	seen := map[uint32][]byte{}
	for i := uint32(0); len(keys) < 12_000; i++ {
		key := binary.BigEndian.AppendUint32(nil, i)
		path := proof.PathOf(key)
		if path[0] != 0x5a {
			continue
		}
		start := binary.BigEndian.Uint32(path[:])
		if twin := seen[start]; twin != nil {
			twins = append(twins, twin, key)
		}
		seen[start], keys = key, append(keys, key)
	}
	isTwin := func(key []byte) bool {
		return slices.ContainsFunc(twins, func(twin []byte) bool { return bytes.Equal(twin, key) })
	}
	return append(twins[:len(twins):len(twins)], slices.DeleteFunc(keys, isTwin)...)
})

// author draws what the chain's users do.
type author struct {
	*rand.Rand
	episodes mix
}

// mix is choices, some of them many times over. Each seed draws mixes of its own,
// as in swarm testing: a bug that takes several steps of one kind is then found
// far sooner than if every seed did a little of everything.
type mix []int

func newMix(random *rand.Rand, choices int) (m mix) {
	for choice := range choices {
		m = append(m, slices.Repeat([]int{choice}, []int{1, 1, 8}[random.IntN(3)])...)
	}
	return m
}

func (m mix) draw(random *rand.Rand) int { return m[random.IntN(len(m))] }

// upTo draws a number from 1 to limit: the limit itself now and then, and
// otherwise each order of magnitude alike.
func (a author) upTo(limit int) int {
	if a.IntN(16) == 0 {
		return limit
	}
	return int(math.Pow(float64(limit+1), a.Float64()))
}

func (a author) value(size int) []byte { return noise()[a.IntN(chain.MaxValueBytes):][:size] }

// plainKeys are n distinct keys of three bytes or more.
func plainKeys(first, n, size int) [][]byte {
	keys := make([][]byte, n)
	for i := range keys {
		keys[i] = make([]byte, size)
		copy(keys[i], binary.LittleEndian.AppendUint32(nil, uint32(first+i))[:3])
	}
	return keys
}

// keys draws up to n distinct keys: ground, shortest, usual or longest.
func (a author) keys(n int) [][]byte {
	if a.IntN(3) == 0 {
		return groundKeys()[:min(n, len(groundKeys()))]
	}
	size := []int{3, 3, 32, chain.MaxKeyBytes}[a.IntN(4)]
	return plainKeys(a.IntN(2)*a.IntN(1<<20), min(n, 2*chain.MaxPayloadBytes/size), size)
}

// writes puts values of a size, or deletes if that is zero.
func (a author) writes(keys [][]byte, size int) []chain.Write {
	writes := make([]chain.Write, len(keys))
	for i, key := range keys {
		writes[i].Key = key
		if size > 0 {
			writes[i].Value = a.value(size)
		}
	}
	return writes
}

// someOf draws at most n of the keys that exist after a block.
func (a author) someOf(b *block, n int) [][]byte {
	keys := b.trie.keys(nil)
	a.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys[:min(n, len(keys))]
}

const episodeKinds = 11

// episode adds the blocks of one kind of behaviour, and names it.
func (a author) episode(b *block) (*block, string) {
	switch a.episodes.draw(a.Rand) {
	case 0:
		return b.extend(a.writes(a.keys(a.upTo(104_000)), 1)), "tiny writes"
	case 1:
		return b.extend(a.writes(a.keys(a.upTo(400)), chain.MaxValueBytes)), "largest values"
	case 2:
		return b.extend(a.writes(a.someOf(b, math.MaxInt), 0)), "deleting everything"
	case 3:
		return b.extend(a.writes(a.keys(a.upTo(50_000)), 0)), "deleting keys that may be absent"
	case 4:
		size := a.upTo(chain.MaxValueBytes)
		return b.extend(a.writes(a.someOf(b, a.upTo(8<<20/(size+256))), size)), "resizing values"
	case 5:
		size := []int{1, 100, chain.MaxValueBytes}[a.IntN(3)]
		keys := a.keys(a.upTo(25 << 20 / (size + 1024)))
		return b.extend(a.writes(keys, size)).extend(a.writes(keys, 0)), "keys that come and go"
	case 6:
		keys, size := a.keys(a.upTo(8)), a.upTo(chain.MaxValueBytes)
		for range a.upTo(min(5000, 16<<20/size/len(keys))) {
			b = b.child(a.writes(keys[:a.IntN(len(keys)+1)], size*min(a.IntN(8), 1)))
		}
		return b, "a few keys, block after block"
	case 7, 8:
		for range 1 + a.IntN(100) {
			b = b.child(nil)
		}
		return b.child(a.writes(a.keys(a.upTo(30)), 32)), "an idle chain"
	}
	for range 1 + a.IntN(8) {
		b = b.extend(a.writes(plainKeys(a.IntN(20_000), 1+a.IntN(3000), 32), 32+a.IntN(129)))
	}
	return b, "ordinary blocks"
}
