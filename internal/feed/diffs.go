package feed

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

const (
	// cacheBytes is some twenty full blocks, more than subscribers that keep up are apart.
	cacheBytes = 16 << 20
	// indexedWriteBytes is what an indexedDiff adds to each write, and cachedDiffBytes
	// what the cache adds to each diff.
	indexedWriteBytes = 64
	cachedDiffBytes   = 256
)

// indexedDiff is a diff that many filters can search. It never changes.
type indexedDiff struct {
	writes []api.Write
	byKey  []int32 // places in writes
}

func index(diff *chain.Diff) *indexedDiff {
	d := &indexedDiff{make([]api.Write, 0, diff.Len()), make([]int32, 0, diff.Len())}
	for w := range diff.Writes() {
		d.byKey = append(d.byKey, int32(len(d.writes)))
		d.writes = append(d.writes, api.Write{Key: w.Key, Value: api.OrNull(w.Value)})
	}
	slices.SortFunc(d.byKey, func(a, b int32) int { return bytes.Compare(d.writes[a].Key, d.writes[b].Key) })
	return d
}

// from returns the places of the writes whose keys are at least key, in key order.
func (d *indexedDiff) from(key []byte) []int32 {
	i, _ := slices.BinarySearchFunc(d.byKey, key, func(place int32, key []byte) int { return bytes.Compare(d.writes[place].Key, key) })
	return d.byKey[i:]
}

// diffCache lets all subscribers share one read and one index of each new block.
//
// Invariant: order lists the diffs that have been read, and bytes is their total.
type diffCache struct {
	mu    sync.Mutex
	loads map[chain.Hash]func() (*indexedDiff, error)
	order []cachedDiff // oldest first
	bytes int
}

type cachedDiff struct {
	block chain.Hash
	bytes int
}

func (c *diffCache) get(from Chain, h *chain.Header) (*indexedDiff, error) {
	c.mu.Lock()
	load := c.loads[h.Hash()]
	if load == nil {
		load = sync.OnceValues(func() (*indexedDiff, error) { return c.read(from, h) })
		if c.loads == nil {
			c.loads = map[chain.Hash]func() (*indexedDiff, error){}
		}
		c.loads[h.Hash()] = load
	}
	c.mu.Unlock()
	return load()
}

func (c *diffCache) read(from Chain, h *chain.Header) (*indexedDiff, error) {
	diff, err := from.Diff(h)
	if err != nil {
		c.forget(h.Hash())
		return nil, err
	}
	indexed := index(diff)
	c.keep(cachedDiff{h.Hash(), cachedDiffBytes + len(diff.Bytes()) + indexedWriteBytes*diff.Len()})
	return indexed, nil
}

func (c *diffCache) forget(block chain.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.loads, block)
}

func (c *diffCache) keep(diff cachedDiff) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.order = append(c.order, diff)
	c.bytes += diff.bytes
	for c.bytes > cacheBytes && len(c.order) > 1 {
		delete(c.loads, c.order[0].block)
		c.bytes -= c.order[0].bytes
		c.order = c.order[1:]
	}
}
