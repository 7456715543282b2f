// Package bytecache lets many readers share values that are costly to make, within a bound on their bytes.
package bytecache

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Cache drops the least recently used values, but never the only one. Its methods are safe for concurrent use.
// The bound holds only if readers do not keep what they get.
type Cache[K comparable, V any] struct {
	maxBytes int
	sizeOf   func(V) int

	mu     sync.Mutex
	values *simplelru.LRU[K, V]
	bytes  int
	loads  map[K]func() (V, error) // under way
}

// New makes an empty cache.
func New[K comparable, V any](maxBytes int, sizeOf func(V) int) *Cache[K, V] {
	c := &Cache[K, V]{maxBytes: maxBytes, sizeOf: sizeOf, loads: map[K]func() (V, error){}}
	c.values, _ = simplelru.NewLRU(math.MaxInt, func(_ K, value V) { c.bytes -= sizeOf(value) }) // the size is positive
	return c
}

// Get finds a value.
func (c *Cache[K, V]) Get(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.values.Get(key)
}

// Put adds or replaces a value.
func (c *Cache[K, V]) Put(key K, value V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.values.Remove(key)
	c.values.Add(key, value)
	c.bytes += c.sizeOf(value)
	for c.bytes > c.maxBytes && c.values.Len() > 1 {
		c.values.RemoveOldest()
	}
}

// Load is Get, but makes a value that is missing. Those who ask meanwhile share that one call.
func (c *Cache[K, V]) Load(key K, create func() (V, error)) (V, error) {
	c.mu.Lock()
	if value, found := c.values.Get(key); found {
		c.mu.Unlock()
		return value, nil
	}
	load := c.loads[key]
	if load == nil {
		load = sync.OnceValues(func() (V, error) {
			defer c.endLoad(key)
			value, err := create()
			if err == nil {
				c.Put(key, value)
			}
			return value, err
		})
		c.loads[key] = load
	}
	c.mu.Unlock()
	return load()
}

func (c *Cache[K, V]) endLoad(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.loads, key)
}
