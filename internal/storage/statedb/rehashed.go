package statedb

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// rehashed is the hash of a subtree under a past root, which history does not have as the tree was then shallower.
type rehashed struct {
	root, hash chain.Hash
	at         proof.Prefix
	keys       count
}

// rehashedCache spares all but the first proof at such a height from reading everything that has been added since.
// It has room for the first two marked depths of one root. A root fixes all its subtrees, so nothing in it goes stale.
type rehashedCache [2 << (2 * markEvery)]atomic.Pointer[rehashed]

func (c *rehashedCache) placeOf(root chain.Hash, at proof.Prefix) *atomic.Pointer[rehashed] {
	return &c[(binary.BigEndian.Uint64(root[:])+markIndex(at))%uint64(len(c))]
}

func (c *rehashedCache) find(root chain.Hash, at proof.Prefix) *rehashed {
	if r := c.placeOf(root, at).Load(); r != nil && r.root == root && r.at == at {
		return r
	}
	return nil
}

// keep passes over one whose root is not known. Under one root only a larger subtree displaces another.
func (c *rehashedCache) keep(r *rehashed) {
	place := c.placeOf(r.root, r.at)
	if old := place.Load(); r.root != (chain.Hash{}) && (old == nil || old.root != r.root || old.at.Len > r.at.Len) {
		place.Store(r)
	}
}
