package engineapi

import "sync"

// Notifications that wallets have yet to take may hold so much memory for one, and for all.
const queueBytes, allQueuesBytes = 32 << 20, 128 << 20

// queues hold notifications. Putting one in never waits. If there is no room, the longest queue ends.
type queues struct {
	mu    sync.Mutex
	all   map[*queue]bool
	bytes int
}

type queue struct {
	of                   *queues
	changed              sync.Cond
	messages             [][]byte
	bytes                int
	finished, overflowed bool
	onOverflow           func()
}

func (qs *queues) open(onOverflow func()) *queue {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := &queue{of: qs, onOverflow: onOverflow}
	if q.changed.L = &qs.mu; qs.all == nil {
		qs.all = map[*queue]bool{}
	}
	qs.all[q] = true
	return q
}

func (q *queue) grow(bytes int) { q.bytes, q.of.bytes = q.bytes+bytes, q.of.bytes+bytes }

// put is false once the queue has ended.
func (q *queue) put(message []byte) bool {
	qs := q.of
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if q.finished {
		return false
	}
	q.messages = append(q.messages, message)
	q.grow(cap(message))
	q.changed.Signal()
	for q.bytes > queueBytes || qs.bytes > allQueuesBytes {
		longest := q
		for other := range qs.all {
			if other.bytes > longest.bytes {
				longest = other
			}
		}
		longest.discard()
		longest.overflowed = true
		go longest.onOverflow()
	}
	return !q.finished
}

// next waits for a message. It returns nil at the end.
func (q *queue) next() []byte {
	q.of.mu.Lock()
	defer q.of.mu.Unlock()
	for len(q.messages) == 0 {
		if q.finished {
			return nil
		}
		q.changed.Wait()
	}
	message := q.messages[0]
	q.messages[0], q.messages = nil, q.messages[1:]
	q.grow(-cap(message))
	return message
}

// finish says that no more messages come.
func (q *queue) finish() {
	q.of.mu.Lock()
	defer q.of.mu.Unlock()
	q.finished = true
	q.changed.Signal()
}

func (q *queue) close() {
	q.of.mu.Lock()
	defer q.of.mu.Unlock()
	q.discard()
}

func (q *queue) discard() {
	q.grow(-q.bytes)
	q.messages, q.finished = nil, true
	q.changed.Signal()
	delete(q.of.all, q)
}

func (q *queue) hasOverflowed() bool {
	q.of.mu.Lock()
	defer q.of.mu.Unlock()
	return q.overflowed
}
