package statedb

import "github.com/tessel-network/tessel/chain"

// A patch is a node that stands for a page with a few more leaves. Its second child is the page without them, and its
// data is the leaves in path order, and then what each one's bucket has become.
//
// A branch makes patches and not copies. A reorg of twenty blocks writes to most pages of a state, and the head keeps
// all the old ones meanwhile, so copies would not fit in memory. On the head's line a write or upkeep makes a page of each.

type patchedBucket struct {
	hash chain.Hash
	keys count
}

const patchBytesPerLeaf = leafBytes + len(chain.Hash{}) + 1

func (n *node) isPatch() bool { return n.child[0] == nil && n.child[1] != nil }

// patch takes a page for one with no leaves.
func (n *node) patch() (base *node, leaves []leaf, buckets []patchedBucket) {
	if !n.isPatch() {
		return n, nil, nil
	}
	end := len(n.data) / patchBytesPerLeaf * leafBytes
	return n.child[1], recordsIn[leaf](n.data[:end]), recordsIn[patchedBucket](n.data[end:])
}

// newPatch stands for whole, which is base with some leaves. It is complete after finishPatch.
func (t trees) newPatch(base, whole *node, leaves []leaf) *node {
	n := t.newNode(len(leaves) * patchBytesPerLeaf)
	copy(n.data, bytesOf(leaves))
	n.child[1], n.totals = base, whole.totals
	n.patched = true
	return n
}

// finishPatch takes the buckets' hashes from the page that it stands for.
func (n *node) finishPatch(whole page, depth uint8) {
	n.eachPatched(whole, depth, func(b *patchedBucket, t *tile) { b.hash, b.keys = t.hash, t.keys })
}

func (n *node) eachPatched(in page, depth uint8, do func(*patchedBucket, *tile)) {
	_, leaves, buckets := n.patch()
	for i := range leaves {
		bits := leaves[i].path.bits()
		index, _ := tileAlong(in.buckets(), bits&^lastOf(0, depth), bits)
		do(&buckets[i], &in.buckets()[index])
	}
}

// unpatch returns the page that a patch stands for.
func (t trees) unpatch(n *node, depth uint8) *node {
	base, leaves, _ := n.patch()
	whole := t.newPageNode(base.data, leaves)
	whole.hash, whole.keys = n.hash, n.keys
	n.eachPatched(whole.data, depth, func(b *patchedBucket, t *tile) { t.hash, t.keys = b.hash, b.keys })
	return whole
}

// unpatchSome makes pages of a subtree's leftmost patches, until it has used up some bytes.
func (t trees) unpatchSome(n *node, depth uint8, bytes *int64) *node {
	switch {
	case !n.patched || *bytes <= 0:
		return n
	case n.isPatch():
		*bytes -= n.memoryBytes
		return t.unpatch(n, depth)
	}
	left := t.unpatchSome(n.child[0], depth+1, bytes)
	return t.withChildren(n, [2]*node{left, t.unpatchSome(n.child[1], depth+1, bytes)}, depth)
}
