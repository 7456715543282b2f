// Package proof holds the hashing rules of the state tree, and checks what a
// node says about the state against a state root: single keys with ICS-23
// proofs, and whole subtrees with snapshot chunks. It does no I/O.
//
// The tree is ICS-23's SmtSpec. A key's path is the bits of its SHA-256, high
// bit first. An empty subtree is 32 zero bytes, a subtree with one key is that
// key's leaf, and any other is the inner hash of its two halves.
package proof

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
)

// The first byte of what is hashed keeps leaves and inner nodes apart.
const (
	LeafDomain  = 0x00
	InnerDomain = 0x01
)

// PathOf is the position of a key in the tree.
func PathOf(key []byte) chain.Hash { return sha256.Sum256(key) }

// Bit says which way a path turns at a depth: 0 for left, 1 for right.
func Bit(path *chain.Hash, depth int) int { return int(path[depth>>3]>>(7-depth&7)) & 1 }

// LeafHash is the hash of a subtree that holds one key.
func LeafHash(path chain.Hash, value []byte) chain.Hash {
	return hashPair(LeafDomain, path, sha256.Sum256(value))
}

// InnerHash is the hash of a subtree that holds two keys or more.
func InnerHash(left, right chain.Hash) chain.Hash { return hashPair(InnerDomain, left, right) }

func hashPair(domain byte, a, b chain.Hash) chain.Hash {
	message := [65]byte{domain}
	copy(message[1:], a[:])
	copy(message[33:], b[:])
	return sha256.Sum256(message[:])
}

// Leaf is a key's position and its leaf hash.
type Leaf struct{ Path, Hash chain.Hash }

// LeafOf hashes a key and its value.
func LeafOf(key, value []byte) Leaf {
	path := PathOf(key)
	return Leaf{path, LeafHash(path, value)}
}

// SubtreeHash is the hash of the subtree at a depth that holds exactly these
// leaves, which are sorted by path, distinct, and agree above that depth.
func SubtreeHash(leaves []Leaf, depth int) chain.Hash {
	switch len(leaves) {
	case 0:
		return chain.Hash{}
	case 1:
		return leaves[0].Hash
	}
	mid := sort.Search(len(leaves), func(i int) bool { return Bit(&leaves[i].Path, depth) == 1 })
	return InnerHash(SubtreeHash(leaves[:mid], depth+1), SubtreeHash(leaves[mid:], depth+1))
}

// Root computes the state root of a whole state from nothing. It is the
// definition, and far too slow for a node.
func Root(state map[string][]byte) chain.Hash {
	leaves := make([]Leaf, 0, len(state))
	for key, value := range state {
		leaves = append(leaves, LeafOf([]byte(key), value))
	}
	slices.SortFunc(leaves, func(a, b Leaf) int { return bytes.Compare(a.Path[:], b.Path[:]) })
	return SubtreeHash(leaves, 0)
}
