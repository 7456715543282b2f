package datagram

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// rank orders messages, and the links that hold them. The lower goes first.
type rank struct{ priority, order uint64 }

func (r rank) before(other rank) bool {
	if r.priority != other.priority {
		return r.priority < other.priority
	}
	return r.order < other.order
}

// A pushed message's priority is the sum of a tier and of its place in that; see machine.Yielding.
func (r rank) tier() uint64   { return r.priority - r.inTier() }
func (r rank) inTier() uint64 { return r.priority % machine.Yielding }

// rankAt orders deadlines, which may be negative.
func rankAt(at time.Duration) rank { return rank{priority: uint64(at) ^ 1<<63} }

func (r rank) time() time.Duration { return time.Duration(r.priority ^ 1<<63) }

func (r rank) due(now time.Duration) bool { return r.time() <= now }

// A link has a place in each of the node's four queues.
const (
	tipSlot = iota
	historySlot
	seniorSlot
	timerSlot
	slots
)

type rankedLink struct {
	rank rank
	link *Link
}

// linkQueue is a binary heap of links. It keeps the ranks beside the pointers,
// which container/heap cannot do without allocating for every push.
type linkQueue struct {
	slot int // Link.places[slot] is one more than the link's index, or zero
	heap []rankedLink
}

func (q *linkQueue) len() int { return len(q.heap) }

func (q *linkQueue) first() rankedLink { return q.heap[0] }

// offer ranks a link by its next message, or removes it if that is nil.
func (q *linkQueue) offer(l *Link, next *message) {
	if next == nil {
		q.remove(l)
	} else {
		q.set(l, next.rank)
	}
}

// set adds a link or moves it.
func (q *linkQueue) set(l *Link, r rank) {
	i := int(l.places[q.slot]) - 1
	if i < 0 {
		i = len(q.heap)
		q.heap = append(q.heap, rankedLink{})
	} else if q.heap[i].rank == r {
		return
	}
	q.sift(i, rankedLink{r, l})
}

func (q *linkQueue) remove(l *Link) {
	i := int(l.places[q.slot]) - 1
	if i < 0 {
		return
	}
	l.places[q.slot] = 0
	end := len(q.heap) - 1
	last := q.heap[end]
	q.heap[end] = rankedLink{}
	q.heap = q.heap[:end]
	if i < end {
		q.sift(i, last)
	}
}

// sift moves a hole up or down to where an entry belongs, and fills it.
func (q *linkQueue) sift(hole int, e rankedLink) {
	for hole > 0 && e.rank.before(q.heap[(hole-1)/2].rank) {
		q.put(hole, q.heap[(hole-1)/2])
		hole = (hole - 1) / 2
	}
	for child := 2*hole + 1; child < len(q.heap); child = 2*hole + 1 {
		if child+1 < len(q.heap) && q.heap[child+1].rank.before(q.heap[child].rank) {
			child++
		}
		if !q.heap[child].rank.before(e.rank) {
			break
		}
		q.put(hole, q.heap[child])
		hole = child
	}
	q.put(hole, e)
}

func (q *linkQueue) put(i int, e rankedLink) {
	q.heap[i] = e
	e.link.places[q.slot] = int32(i + 1)
}

// fifo is a queue that reuses its array.
type fifo[T any] struct {
	items []T
	head  int
}

func (f *fifo[T]) all() []T { return f.items[f.head:] }

func (f *fifo[T]) len() int { return len(f.items) - f.head }

func (f *fifo[T]) front() *T { return &f.items[f.head] }

func (f *fifo[T]) push(item T) {
	if len(f.items) == cap(f.items) && f.head >= f.len() {
		kept := copy(f.items, f.all())
		clear(f.items[kept:])
		f.items, f.head = f.items[:kept], 0
	}
	f.items = append(f.items, item)
}

func (f *fifo[T]) pushFront(item T) { f.items = slices.Insert(f.items, f.head, item) }

func (f *fifo[T]) pop() T {
	var zero T
	item := f.items[f.head]
	f.items[f.head] = zero
	f.head++
	return item
}

// deleteFunc removes the items that match, and keeps the order of the rest.
func (f *fifo[T]) deleteFunc(match func(T) bool) {
	kept := f.items[:0]
	for _, item := range f.all() {
		if !match(item) {
			kept = append(kept, item)
		}
	}
	clear(f.items[len(kept):])
	f.items, f.head = kept, 0
}
