package simnet

import (
	"unsafe"

	"github.com/tessel-network/tessel/internal/machine"
)

// Thousands of hosts take turns, so nearly all that an event touches has left
// the cache. A window's events are known beforehand, and what each will need is
// asked for while earlier ones run, in three steps because each step follows the
// pointers that the last one fetched. These are only hints: nothing in this file
// can change an outcome.

// lookAhead is how many events before its turn the first step is taken.
const lookAhead = 9

// prefetch is called as the event at an index of due is about to run.
func (s *shard) prefetch(index int) {
	if i := index + lookAhead; i < len(s.due) {
		e := &s.due[i]
		if i == 0 || s.due[i-1].slot != e.slot {
			h := s.hosts[e.slot]
			prefetchPart(h, 0, unsafe.Offsetof(h.Traffic)+cacheLine)
		}
		prefetchEvent(e.event)
	}
	if i := index + lookAhead*2/3; i >= 0 && i < len(s.due) {
		prefetchTargets(s.due[i].event)
	}
	if i := index + lookAhead/3; i >= 0 && i < len(s.due) {
		if t, ok := s.due[i].event.(*train); ok && t.to != nil {
			prefetchBeyond(t)
		}
	}
}

func prefetchEvent(ev event) {
	switch ev := ev.(type) {
	case *train:
		prefetchAll(ev)
	case *alarmEvent:
		prefetchPart(ev, unsafe.Offsetof(ev.state), unsafe.Offsetof(ev.pacer))
	case *paceEvent:
		prefetchAll(ev)
	case *timer:
		prefetchAll(ev)
	case *job:
		prefetchAll(ev)
	}
}

func prefetchTargets(ev event) {
	t, ok := ev.(*train)
	if !ok || t.to == nil {
		return
	}
	c := t.to
	if t.kind == ack {
		prefetchPart(c, unsafe.Offsetof(c.host), unsafe.Offsetof(c.out))
		return
	}
	prefetchPart(c, 0, unsafe.Offsetof(c.flight))
	prefetchAll(&c.in[t.stream])
	prefetchAll(t.parcel)
	prefetchValue(&t.message, cacheLine)
}

func prefetchBeyond(t *train) {
	if c := t.to; t.kind == ack {
		prefetchSlice(c.flight)
	} else {
		prefetchAll(c.in[t.stream].delivered)
		prefetch(unsafe.Pointer(c.farHost), 1)
		for owner := range c.peer.Notes {
			prefetchValue(&c.peer.Notes[owner], noteBytes[owner])
		}
	}
}

const cacheLine = 64

// noteBytes is about how much of each policy's note a message needs.
var noteBytes = [machine.Owners]uintptr{machine.PeerSet: 3 * cacheLine, machine.Relay: 4 * cacheLine, machine.Fetcher: 1}

func prefetchAll[T any](p *T) {
	if p != nil {
		prefetch(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// prefetchPart takes offsets, because the address of a field costs a nil check,
// which waits for the very memory that is wanted.
func prefetchPart[T any](p *T, from, to uintptr) {
	prefetch(unsafe.Add(unsafe.Pointer(p), from), to-from)
}

// prefetchSlice asks for the beginning, after which the processor follows by itself.
func prefetchSlice[T any](s []T) {
	if cap(s) > 0 {
		prefetch(unsafe.Pointer(unsafe.SliceData(s)), min(uintptr(len(s)+1)*unsafe.Sizeof(s[0]), 4*cacheLine))
	}
}

// prefetchValue asks for what an interface holds.
func prefetchValue[I any](i *I, bytes uintptr) {
	if value := (*[2]unsafe.Pointer)(unsafe.Pointer(i))[1]; value != nil {
		prefetch(value, bytes)
	}
}
