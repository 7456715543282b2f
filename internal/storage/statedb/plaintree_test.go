package statedb

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// plainTree is a subtree as package proof defines it. It shares no code with the store.
type plainTree struct {
	entries []plainEntry // by path
	hash    chain.Hash
	halves  [2]*plainTree // if it has two keys or more
}

type plainEntry struct {
	chain.Write
	proof.Leaf
}

func plainTreeOf(values map[string][]byte) *plainTree {
	var entries []plainEntry
	for key, value := range values {
		entries = append(entries, plainEntry{chain.Write{Key: []byte(key), Value: value}, proof.LeafOf([]byte(key), value)})
	}
	slices.SortFunc(entries, func(a, b plainEntry) int { return bytes.Compare(a.Path[:], b.Path[:]) })
	return plainSubtree(entries, 0)
}

func plainSubtree(entries []plainEntry, depth int) *plainTree {
	n := &plainTree{entries: entries}
	if len(entries) == 1 {
		n.hash = entries[0].Hash
	} else if len(entries) > 1 {
		mid := sort.Search(len(entries), func(i int) bool { return proof.Bit(&entries[i].Path, depth) == 1 })
		n.halves = [2]*plainTree{plainSubtree(entries[:mid], depth+1), plainSubtree(entries[mid:], depth+1)}
		n.hash = proof.InnerHash(n.halves[0].hash, n.halves[1].hash)
	}
	return n
}

// descend follows a path for at most so many levels.
func (n *plainTree) descend(path chain.Hash, levels int) (_ *plainTree, siblings []chain.Hash) {
	for depth := 0; depth < levels && len(n.entries) > 1; depth++ {
		side := proof.Bit(&path, depth)
		n, siblings = n.halves[side], append(siblings, n.halves[1-side].hash)
	}
	return n, siblings
}

func (n *plainTree) branch(i int) *proof.Branch {
	if i < 0 || i == len(n.entries) {
		return nil
	}
	_, siblings := n.descend(n.entries[i].Path, 256)
	return &proof.Branch{Key: n.entries[i].Key, Value: n.entries[i].Value, Siblings: siblings}
}

func (n *plainTree) prove(key []byte) ([]byte, error) {
	i, found := slices.BinarySearchFunc(n.entries, proof.PathOf(key), func(e plainEntry, path chain.Hash) int { return bytes.Compare(e.Path[:], path[:]) })
	if found {
		return proof.Presence(n.branch(i))
	}
	return proof.Absence(key, n.branch(i-1), n.branch(i))
}

// export is the largest leftmost part of a prefix that fits, or that cannot be cut.
func (n *plainTree) export(height uint64, prefix proof.Prefix, maxBytes int) *proof.Chunk {
	part, siblings := n.descend(prefix.First(), int(prefix.Len))
	c := &proof.Chunk{Height: height, Prefix: prefix, Siblings: siblings}
	for _, e := range part.entries {
		c.Entries = proof.AppendEntry(c.Entries, e.Key, e.Value)
	}
	if len(c.Entries) > maxBytes && len(part.entries) > 1 && prefix.Len < proof.MaxPrefixBits {
		return n.export(height, prefix.Child(0), maxBytes)
	}
	return c
}
