package statedb

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Waiter runs a read that has to wait for the disk, so that its caller can let others work meanwhile.
// Locks are held during the call, so it must wait for nothing else. A nil one just reads.
type Waiter func(read func())

// read tells the waiter only if the page cache lacks the bytes.
func (w Waiter) read(r *read) error {
	if w == nil || r.file.Fd() == vfs.InvalidFd { // the file is then in memory
		return r.do()
	}
	if r.file == r.segment.file && readCached(r.file, r.into, r.offset) >= r.need {
		return nil
	}
	var err error
	waiting := *r
	w(func() { err = waiting.do() })
	return err
}

// load is trees.load, for a node that may be stored.
func (r *reader) load(n *node, depth uint8) (*node, error) {
	if !n.stored || r.space.waiter == nil {
		return r.aside().load(n, depth)
	}
	var loaded *node
	var err error
	r.space.waiter(func() { loaded, err = r.aside().load(n, depth) })
	return loaded, err
}

// askedBuckets remembers roughly which buckets queries have lately read. Of a large state most are read once. Those
// go past the page cache, which takes a quarter less CPU, and leaves its room to the popular ones.
type askedBuckets [1 << 15]atomic.Uint32

// again notes a bucket's address, and reports whether it was there already.
func (a *askedBuckets) again(address uint64) bool {
	mixed := address * 0x9e3779b97f4a7c15
	mark := uint32(mixed>>16) | 1
	return a[mixed>>49].Swap(mark) == mark
}
