package jsonrpc

import (
	"net/netip"
	"sync"
)

// pools are a server's memory, beyond what each connection has for itself. A task has at most one
// reservation in each, and takes them in this order, so none waits for one that waits for its memory.
type pools struct {
	requests      *pool // from before a request is read until it has been answered
	subscriptions *pool // for as long as one lasts
	replies       *pool // from before a reply is made until it has been sent
}

func newPools(bytes int) pools {
	return pools{newPool(bytes / 3), newPool(bytes / 3), newPool(bytes / 3)}
}

func (p pools) usedBytes() int {
	return p.requests.usedBytes() + p.subscriptions.usedBytes() + p.replies.usedBytes()
}

// pool is a weighted semaphore whose waiters take turns. It takes nothing back: memory is free again
// only when its holder has let go of it. See stall for why every holder soon does.
//
// Invariant: used is the sum of held, and at most size.
type pool struct {
	size int

	mu    sync.Mutex
	used  int
	held  map[netip.Prefix]int // by address
	queue queue
}

func newPool(bytes int) *pool {
	return &pool{size: bytes, held: map[netip.Prefix]int{}, queue: newQueue()}
}

func (p *pool) usedBytes() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

// reservation is one holder's part of a pool. Its fields change under the pool's lock, and only
// within calls by the holder or while that waits, so the holder may read them without.
type reservation struct {
	pool      *pool
	address   netip.Prefix
	bytes     int
	standing  standing
	turnsSeen int64 // the queue's, when it last asked or looked
}

// withinShare reports whether an address may have more. That does not depend on how much
// it asks for, or its small requests could keep a large one waiting for ever.
func (p *pool) withinShare(address netip.Prefix) bool {
	return p.held[address] < p.size-p.size/othersShare
}

func (p *pool) set(r *reservation, bytes int) {
	p.used += bytes - r.bytes
	p.held[r.address] += bytes - r.bytes
	if p.held[r.address] == 0 {
		delete(p.held, r.address)
	}
	r.bytes = bytes
}

// grant serves waiters in turn, until it comes to one for whom there is no room yet.
func (p *pool) grant() {
	for {
		w := p.queue.next(p.withinShare)
		if w == nil || p.used+w.wanted > p.size {
			return
		}
		p.set(w.reservation, w.wanted)
		p.queue.serve(w)
	}
}

// ask queues an empty reservation. The channel is closed once it has the bytes, or the whole pool if that is less.
func (r *reservation) ask(bytes int) <-chan struct{} {
	p := r.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	w := &waiter{reservation: r, wanted: min(bytes, p.size), granted: make(chan struct{})}
	r.turnsSeen = p.queue.turns
	p.queue.add(w)
	p.grant()
	return w.granted
}

// advances reports whether a waiter's turn has come nearer since it last looked: others have had theirs, and its address may have more.
// An address that has stalled never advances, or each of its waiters would stay to stall in its turn.
func (r *reservation) advances() bool {
	p := r.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	moved := p.queue.turns != r.turnsSeen
	r.turnsSeen = p.queue.turns
	return moved && p.withinShare(r.address) && p.queue.standingOf(r.address).conduct != staller
}

// giveUp undoes ask, and says why it was in vain.
func (r *reservation) giveUp() error {
	p := r.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.grant()
	p.queue.remove(r)
	p.set(r, 0)
	if p.withinShare(r.address) {
		return errMemoryTaken
	}
	return errNoMemory
}

// resize never waits. It always shrinks, and grows if there is room that nobody waits for.
func (r *reservation) resize(bytes int) bool {
	if bytes == r.bytes {
		return true
	}
	p := r.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	bytes = min(bytes, p.size)
	if more := bytes - r.bytes; more > 0 && (p.queue.waitsFor(r.address) || !p.withinShare(r.address) || p.used+more > p.size) {
		return false
	}
	p.set(r, bytes)
	p.grant()
	return true
}

// inTheWay reports whether somebody waits for this memory, and its address has no less than the mean of all that hold any.
func (r *reservation) inTheWay() bool {
	p := r.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	return r.bytes > 0 && p.queue.waitsFor(r.address) && p.held[r.address] >= p.used/len(p.held)
}

// note tells the queue how the holder has used its memory, if it has any.
func (r *reservation) note(seen conduct) {
	p := r.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.bytes > 0 {
		r.standing.conduct, p.queue.standingOf(r.address).conduct = seen, seen
	}
}
