package state

import (
	"unsafe"

	"github.com/tessel-network/tessel/chain"
)

// warm brings into the core's cache the pages that a task's writes lead to.
// Hardly any are there, and the recursion would wait for each in turn. Going a
// level at a time, the processor fetches many at once.
func (t *task) warm(refs []ref, depth int, writes []write) {
	level := t.level[:0]
	for i := range writes {
		level = append(level, warming{refAlong(refs, depth, &writes[i].path), &writes[i].path})
	}
	t.level = level
	for len(level) > 0 {
		var last *ref
		held := level[:0]
		for _, w := range level {
			if w.first != nil {
				held = append(held, w)
			}
			if w.ref != last {
				t.request(w.ref)
			}
			last = w.ref
		}
		level = held
		for i := range level {
			w := &level[i]
			w.ref = refAlong(w.held(), int(w.depth), w.path)
		}
	}
}

// request starts fetching a ref's page, if it has one, from memory or from the disk.
func (t *task) request(r *ref) {
	if r.first != nil {
		t.touched += r.touchPage()
	} else if r.isPage && t.cold {
		t.tree.prefetch(r.at.offset(), r.at.sizeHint())
	}
}

type warming struct {
	*ref
	path *chain.Hash
}

// touchPage reads a byte of each cache line of a page in memory.
func (r *ref) touchPage() (sum uint8) {
	const lineBytes = 64
	size := uintptr(len(r.held())) * unsafe.Sizeof(ref{})
	if r.quarters() != nil {
		size = unsafe.Sizeof(fullPage{})
	}
	bytes := unsafe.Slice((*uint8)(unsafe.Pointer(r.first)), size)
	for i := 0; i < len(bytes); i += lineBytes {
		sum += bytes[i]
	}
	return sum + bytes[size-1]
}
