package jsonrpc

import (
	"net/netip"
	"slices"
)

// memoryQueue is the order in which those who wait get memory. The callerTable's lock guards it.
//
// One that will never read its reply looks like any other until it has been given the
// memory, and then keeps that for stalledAfter. So no single order would do: a crowd
// could stand at its front. Three orders take turns instead, between addresses and
// again between the connections of each:
//
//   - readers, who have been taking what they were sent, in rotation. Those who never
//     read cannot delay them;
//   - strangers, the latest first. A crowd that is there already cannot delay them;
//   - everyone, in rotation, so that nobody waits for more than one round. An address
//     keeps its place when a request gives up, and when it connects again.
//
// Invariant: callers lists, once each, those that have waiters.
type memoryQueue struct {
	callers []*caller
	first   *caller // for whose next waiter all memory that comes free is kept, or nil
	turn    order
	clock   uint64 // counts arrivals and grants
	// Since the queue last moved, passedBytes have gone to small requests, and unreservedBytes to replies that could not wait.
	passedBytes, unreservedBytes int

	// The standings of addresses outlast their connections. When recent is full it replaces older.
	recent, older map[netip.Prefix]*standing
}

// line is one address's part of the queue.
type line struct {
	waiters  []*waiter
	next     *waiter // of those, the one whose turn it is, or nil if none has been chosen
	turn     order
	standing *standing // the address's, while it has waiters
}

// waiter is a task that waits for memory.
type waiter struct {
	conn  *conn
	bytes int // that it asks for
	held  int // by the task already
	// begun says that it has had its turn, and needs a little more to finish.
	begun   bool
	patient bool
	granted chan struct{} // closed once the connection has been charged
}

// standing is what is known of an address or a connection.
type standing struct {
	conduct conduct
	arrived uint64 // when it first waited, on the queue's clock; zero if it never has
	served  uint64 // when it last had a turn, or else arrived
}

type conduct uint8

const (
	stranger conduct = iota
	reader           // it has taken readerBytes since it was last closed for stalling
	staller
)

type order uint8

const (
	readersInRotation order = iota
	latestStranger
	allInRotation
	orders
)

// rank is lowest for the one that an order puts first.
func (o order) rank(s *standing, begun bool) (rank int64, included bool) {
	if o == latestStranger {
		return -int64(s.arrived), s.conduct == stranger
	}
	included = o == allInRotation || s.conduct == reader
	if begun {
		return 0, included
	}
	return int64(s.served), included
}

// choose finds the first of some candidates in the next order that includes any, and moves the turn on.
func choose[T any](turn *order, candidates []*T, rank func(order, *T) (int64, bool)) (first *T) {
	for range orders {
		o, lowest := *turn, int64(0)
		*turn = (o + 1) % orders
		for _, c := range candidates {
			r, included := rank(o, c)
			if included && (first == nil || r < lowest) {
				first, lowest = c, r
			}
		}
		if first != nil {
			break
		}
	}
	return first
}

// standingOf finds or begins the standing of an address.
func (q *memoryQueue) standingOf(who *caller) *standing {
	s := q.recent[who.prefix]
	if s != nil {
		return s
	}
	s = who.line.standing
	if s == nil {
		s = q.older[who.prefix]
	}
	if s == nil {
		s = new(standing)
	}
	if q.recent == nil || len(q.recent) == keptStandings {
		q.recent, q.older = map[netip.Prefix]*standing{}, q.recent
	}
	q.recent[who.prefix] = s
	return s
}

func (q *memoryQueue) note(c *conn, seen conduct) {
	c.entry.standing.conduct, q.standingOf(c.caller).conduct = seen, seen
}

func (q *memoryQueue) add(w *waiter) {
	who := w.conn.caller
	if len(who.line.waiters) == 0 {
		q.callers = append(q.callers, who)
	}
	who.line.waiters = append(who.line.waiters, w)
	who.line.standing = q.standingOf(who)
	q.clock++
	for _, s := range []*standing{who.line.standing, &w.conn.entry.standing} {
		if s.arrived == 0 {
			s.arrived, s.served = q.clock, q.clock
		}
	}
}

// remove reports whether the waiter was still in the queue.
func (q *memoryQueue) remove(w *waiter) bool {
	who := w.conn.caller
	i := slices.Index(who.line.waiters, w)
	if i < 0 {
		return false
	}
	who.line.waiters = slices.Delete(who.line.waiters, i, i+1)
	if who.line.next == w {
		who.line.next, q.passedBytes, q.unreservedBytes = nil, 0, 0
		if q.first == who {
			q.first = nil
		}
	}
	if len(who.line.waiters) == 0 {
		who.line.standing = nil
		q.callers = slices.DeleteFunc(q.callers, func(c *caller) bool { return c == who })
	}
	return true
}

// grant ends a wait, and sends the address and the connection to the back.
func (q *memoryQueue) grant(w *waiter) {
	q.clock++
	w.conn.caller.line.standing.served, w.conn.entry.standing.served = q.clock, q.clock
	q.remove(w)
	close(w.granted)
}

// next is the waiter whose turn it is, leaving out some addresses, or nil. It stays so until it is removed or passed over.
func (q *memoryQueue) next(without map[*caller]bool) *waiter {
	if q.first == nil {
		q.first = choose(&q.turn, q.callers, func(o order, who *caller) (int64, bool) {
			rank, included := o.rank(who.line.standing, len(who.line.waiters) == 1 && who.line.waiters[0].begun)
			return rank, included && !without[who]
		})
	}
	if q.first == nil {
		return nil
	}
	l := &q.first.line
	if l.next == nil {
		l.next = choose(&l.turn, l.waiters, func(o order, w *waiter) (int64, bool) { return o.rank(&w.conn.entry.standing, w.begun) })
	}
	return l.next
}

// passOver lets other addresses go before a waiter, and if it is to lose its turn, the others at its own too.
func (q *memoryQueue) passOver(w *waiter, losesTurn bool) {
	q.first = nil
	if losesTurn {
		q.clock++
		w.conn.caller.line.next, w.conn.entry.standing.served, w.begun = nil, q.clock, false
	}
}
