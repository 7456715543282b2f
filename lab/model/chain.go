// Package model stands in for the block store and the state in simulations too
// large for the real ones. The stages run on it unchanged.
//
// All nodes share one Chain, which holds each block once. A node's Store is a
// byte for each block, and its State is a pointer. A State holds no keys: it
// answers every query with nil, and knows a wrong root only by being told. So it
// cannot export or import a snapshot.
package model

import (
	"sync"

	"github.com/tessel-network/tessel/chain"
)

// Chain is every block that any node has seen, on every branch. It is safe for
// concurrent use.
type Chain struct {
	mu       sync.RWMutex
	byHash   map[chain.Hash]*block
	byHeight map[uint64][]*block
	genesis  *block
}

// block is guarded by its Chain's lock. Its body and diff may be nil.
type block struct {
	chain.Block
	index     int // into a Store's parts
	wrongRoot bool
}

// NewChain makes a chain that has only block 0.
func NewChain(genesis *chain.Genesis) *Chain {
	c := &Chain{byHash: map[chain.Hash]*block{}, byHeight: map[uint64][]*block{}}
	c.genesis = c.intern(*genesis.Block())
	return c
}

// Add makes a block known, so that nodes can be preloaded with it. A block that
// only arrives over the network need not be added.
func (c *Chain) Add(b *chain.Block) { c.intern(*b) }

// MarkWrongRoot makes every State refuse a block. Call it before a node has it.
func (c *Chain) MarkWrongRoot(h *chain.Header) {
	b := c.intern(chain.Block{Header: h})
	c.mu.Lock()
	defer c.mu.Unlock()
	b.wrongRoot = true
}

// intern keeps the first copy of each part of a block.
func (c *Chain) intern(parts chain.Block) *block {
	c.mu.RLock()
	b := c.byHash[parts.Header.Hash()]
	known := b != nil && (b.Body != nil || parts.Body == nil) && (b.Diff != nil || parts.Diff == nil)
	c.mu.RUnlock()
	if known {
		return b
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	h := parts.Header
	b = c.byHash[h.Hash()]
	if b == nil {
		b = &block{Block: parts, index: len(c.byHash)}
		c.byHash[h.Hash()] = b
		c.byHeight[h.Height] = append(c.byHeight[h.Height], b)
	}
	if b.Body == nil {
		b.Body = parts.Body
	}
	if b.Diff == nil {
		b.Diff = parts.Diff
	}
	return b
}

// ancestor is the block at a height below b, or nil. The caller holds the lock.
func (c *Chain) ancestor(b *block, height uint64) *block {
	for b != nil && b.Header.Height > height {
		b = c.byHash[b.Header.Parent]
	}
	return b
}
