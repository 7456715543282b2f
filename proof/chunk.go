package proof

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/tessel-network/tessel/chain"
)

// MaxChunkBytes bounds a chunk's entries. It is many times the largest entry,
// so that every state can be cut into chunks.
const MaxChunkBytes = 1 << 20

const chunkHeaderBytes = 8 + 8 + 1 + 1 // height, prefix, its length, sibling count

// Chunk is every key under a prefix at one height, with what ties it to that
// height's state root. Leaving out a key changes the hash, so a chunk that
// verifies is also complete.
type Chunk struct {
	Height uint64
	Prefix Prefix
	// Siblings run from the root down the prefix. They end early where the
	// tree does, at a subtree with at most one key; Entries are then that
	// subtree's, and its key may lie outside Prefix.
	Siblings []chain.Hash
	// Entries are puts in path order, encoded as in a diff.
	Entries []byte
}

// AppendEntry encodes a key and its value for Chunk.Entries.
func AppendEntry(entries, key, value []byte) []byte {
	entries = binary.BigEndian.AppendUint16(entries, uint16(len(key)))
	entries = binary.BigEndian.AppendUint32(entries, uint32(len(value)))
	return append(append(entries, key...), value...)
}

// Writes yields the entries, and stops at the first that is malformed.
func (c *Chunk) Writes() iter.Seq[chain.Write] { return chain.WritesOf(c.Entries) }

// Own is Writes without the one key that may lie outside the prefix, and so come in other chunks too.
func (c *Chunk) Own() iter.Seq[chain.Write] {
	if len(c.Siblings) < int(c.Prefix.Len) {
		for w := range c.Writes() {
			if path := PathOf(w.Key); !c.Prefix.Holds(&path) {
				return chain.WritesOf(nil)
			}
		}
	}
	return c.Writes()
}

// Verify returns ErrUnproved unless the chunk is exactly the state under its
// prefix in the tree with this root.
func (c *Chunk) Verify(root chain.Hash) error {
	return c.VerifyWith(root, func(leaves []Leaf) chain.Hash { return new(batcher).subtreeHash(leaves, len(c.Siblings)) })
}

// VerifyWith is Verify for a store that keeps the hashes inside the chunk. It gives subtreeHash the entries'
// leaves, once they are known to be in order and to belong, and that must return their SubtreeHash at the depth of the last sibling.
// It must not keep them.
func (c *Chunk) VerifyWith(root chain.Hash, subtreeHash func([]Leaf) chain.Hash) error {
	fail := func(why string) error { return fmt.Errorf("chunk %s: %s: %w", c.Prefix, why, ErrUnproved) }
	if !c.Prefix.Valid() || len(c.Siblings) > int(c.Prefix.Len) {
		return fail("malformed prefix")
	}
	subtree := c.Prefix.Truncate(uint8(len(c.Siblings)))
	b := leafBatchers.Get().(*batcher)
	defer leafBatchers.Put(b)
	leaves, whole := b.leavesOf(c.Entries)
	if !whole || (subtree != c.Prefix && len(leaves) > 1) {
		return fail("malformed entries")
	}
	for i := range leaves {
		if !subtree.Holds(&leaves[i].Path) {
			return fail("an entry does not belong")
		}
		if i > 0 && bytes.Compare(leaves[i-1].Path[:], leaves[i].Path[:]) >= 0 {
			return fail("entries out of order")
		}
	}
	hash, path := subtreeHash(leaves), c.Prefix.First()
	for depth := len(c.Siblings) - 1; depth >= 0; depth-- {
		if Bit(&path, depth) == 0 {
			hash = InnerHash(hash, c.Siblings[depth])
		} else {
			hash = InnerHash(c.Siblings[depth], hash)
		}
	}
	// Defence: a chunk of state is proved whole by the root (a snapshot field that no root covers).
	if hash != root {
		return fail("another root")
	}
	return nil
}

// Encode writes the height and the prefix's bits in 8 bytes each, its length
// and the number of siblings in one each, the siblings and the entries.
func (c *Chunk) Encode() []byte {
	b := make([]byte, 0, chunkHeaderBytes+32*len(c.Siblings)+len(c.Entries))
	b = binary.BigEndian.AppendUint64(b, c.Height)
	b = binary.BigEndian.AppendUint64(b, c.Prefix.Bits)
	b = append(b, c.Prefix.Len, byte(len(c.Siblings)))
	for _, sibling := range c.Siblings {
		b = append(b, sibling[:]...)
	}
	return append(b, c.Entries...)
}

// DecodeChunk reads what Encode wrote. The chunk's entries point into b.
func DecodeChunk(b []byte) (*Chunk, error) {
	if len(b) < chunkHeaderBytes || len(b) < chunkHeaderBytes+32*int(b[17]) {
		return nil, errors.New("truncated snapshot chunk")
	}
	c := &Chunk{
		Height:   binary.BigEndian.Uint64(b),
		Prefix:   Prefix{binary.BigEndian.Uint64(b[8:]), b[16]},
		Siblings: make([]chain.Hash, b[17]),
	}
	b = b[chunkHeaderBytes:]
	for i := range c.Siblings {
		c.Siblings[i], b = chain.Hash(b), b[32:]
	}
	c.Entries = b
	if !c.Prefix.Valid() || len(b) > MaxChunkBytes {
		return nil, errors.New("malformed snapshot chunk")
	}
	return c, nil
}
