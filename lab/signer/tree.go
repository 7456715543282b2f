package signer

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// Tree is Roots for real states, in memory: about 200 bytes for a key. Its zero
// value is the empty state.
type Tree struct {
	top  *vertex
	undo [][]proof.Leaf // for each diff, the leaves as they were; a zero hash is none
}

type vertex struct {
	child      [2]*vertex
	proof.Leaf // an inner vertex has only a hash, which is zero when out of date
}

func (v *vertex) isLeaf() bool { return v.child == [2]*vertex{} }

// Push implements Roots.
func (t *Tree) Push(diff *chain.Diff) chain.Hash {
	was := make([]proof.Leaf, 0, diff.Len())
	for w := range diff.Writes() {
		leaf := proof.Leaf{Path: proof.PathOf(w.Key)}
		if w.Value != nil {
			leaf.Hash = proof.LeafHash(leaf.Path, w.Value)
		}
		t.top = t.top.swap(&leaf, 0)
		was = append(was, leaf)
	}
	t.undo = append(t.undo, was)
	return t.top.hash()
}

// Pop implements Roots.
func (t *Tree) Pop() {
	last := len(t.undo) - 1
	for _, leaf := range slices.Backward(t.undo[last]) {
		t.top = t.top.swap(&leaf, 0)
	}
	t.undo = t.undo[:last]
}

// Forget implements Roots.
func (t *Tree) Forget(keep int) { t.undo = slices.Delete(t.undo, 0, max(0, len(t.undo)-keep)) }

// swap exchanges the leaf's hash with the one at its path.
func (v *vertex) swap(leaf *proof.Leaf, depth int) *vertex {
	switch {
	case v == nil:
		v = &vertex{Leaf: proof.Leaf{Path: leaf.Path}}
		fallthrough
	case v.isLeaf() && v.Path == leaf.Path:
		v.Hash, leaf.Hash = leaf.Hash, v.Hash
		if v.Hash == (chain.Hash{}) {
			return nil
		}
		return v
	case v.isLeaf():
		inner := new(vertex)
		inner.child[proof.Bit(&v.Path, depth)] = v
		v = inner
	}
	side := proof.Bit(&leaf.Path, depth)
	v.child[side], v.Hash = v.child[side].swap(leaf, depth+1), chain.Hash{}
	for side, only := range v.child {
		if v.child[1-side] == nil && (only == nil || only.isLeaf()) {
			return only
		}
	}
	return v
}

func (v *vertex) hash() chain.Hash {
	if v == nil {
		return chain.Hash{}
	}
	if v.Hash == (chain.Hash{}) {
		v.Hash = proof.InnerHash(v.child[0].hash(), v.child[1].hash())
	}
	return v.Hash
}
