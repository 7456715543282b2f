package statedb

import (
	"sync"
	"unsafe"
)

// cutters are readers that have cut a chunk, and wait for the next. Each has a few megabytes, and
// growing those again for every chunk took a quarter of a server's time.
type cutters struct {
	mu    sync.Mutex
	idle  []*reader
	bytes int64
}

// cutterBytes are for all idle cutters together. They come out of the room for the workers.
func (b budget) cutterBytes() int64 { return min(b.bytes()/32, 64<<20) }

func (c *cutters) take() *reader {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := len(c.idle) - 1
	if last < 0 {
		return new(reader)
	}
	r := c.idle[last]
	c.idle[last], c.idle, c.bytes = nil, c.idle[:last], c.bytes-r.bytes()
	return r
}

// put keeps a reader if all then fit in so much memory.
func (c *cutters) put(r *reader, limit int64) {
	r.forget()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytes+r.bytes() <= limit {
		c.idle, c.bytes = append(c.idle, r), c.bytes+r.bytes()
	}
}

// bytes counts the buffers that grow with a chunk. The arena's earlier blocks, which
// may still be pointed to, add up to at most twice its last.
func (r *reader) bytes() int64 {
	return capBytes(r.listed) + 3*capBytes(r.space.block) + capBytes(r.parts) + capBytes(r.checks) + capBytes(r.hashes) + capBytes(r.halves)
}

func capBytes[T any](s []T) int64 { return int64(cap(s)) * int64(unsafe.Sizeof(*new(T))) }
