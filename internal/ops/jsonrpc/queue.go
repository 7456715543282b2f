package jsonrpc

import (
	"math"
	"net/netip"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// queue is the order in which a pool's waiters get memory. The pool's lock guards it.
//
// A caller that will never read its reply looks like any other until it has the memory, and then
// keeps that for stalledAfter. So no single order would do: a crowd could stand at its front. Four
// take turns instead. All but the first compare addresses, and then the connections of one:
//
//   - the smallest first. A crowd must ask for as little to delay them, and then many of it fit at once;
//   - those who were prompt the last time, in rotation. A crowd that stalls cannot delay them;
//   - strangers, the latest first. A crowd that is there already cannot delay them;
//   - everyone, in rotation, so that nobody waits for more than one round. An address
//     keeps its place when a request gives up, and when it connects again.
type queue struct {
	waiters []*waiter
	first   *waiter // for whom all memory that comes free is kept, or nil
	turn    order
	clock   int64 // counts arrivals and turns
	turns   int64

	waiting   map[netip.Prefix]int // how many of waiters each address has
	addresses *simplelru.LRU[netip.Prefix, *standing]
}

func newQueue() queue {
	addresses, _ := simplelru.NewLRU[netip.Prefix, *standing](keptStandings, nil) // the size is positive
	return queue{waiting: map[netip.Prefix]int{}, addresses: addresses}
}

type waiter struct {
	*reservation
	wanted    int
	granted   chan struct{}
	ofAddress *standing
}

// standing is what a queue knows of an address or a connection.
type standing struct {
	conduct conduct
	arrived int64 // when it first waited, on the queue's clock; zero if it never has
	served  int64 // when it last had a turn, or else arrived
}

type conduct uint8

const (
	stranger conduct = iota
	prompt
	staller
)

type order uint8

const (
	smallest order = iota
	promptInRotation
	latestStranger
	allInRotation
	orders
)

const unranked = math.MaxInt64

// rank is lowest for the one that an order puts first.
func (o order) rank(w *waiter) (major, minor int64) {
	if o == smallest {
		return int64(w.wanted), w.ofAddress.served
	}
	return o.rankOf(w.ofAddress), o.rankOf(&w.standing)
}

func (o order) rankOf(s *standing) int64 {
	switch {
	case o == allInRotation, o == promptInRotation && s.conduct == prompt:
		return s.served
	case o == latestStranger && s.conduct == stranger:
		return -s.arrived
	}
	return unranked
}

// next is the waiter at an eligible address whose turn it is, or nil. It stays so until it is served or removed.
func (q *queue) next(eligible func(netip.Prefix) bool) *waiter {
	var refused *standing // saves a look-up for each of thousands at one address
	for tried := order(0); tried < orders && q.first == nil; tried++ {
		var bestMajor, bestMinor int64 = unranked, unranked
		for _, w := range q.waiters {
			major, minor := q.turn.rank(w)
			if w.ofAddress == refused || major > bestMajor || major == bestMajor && minor >= bestMinor {
				continue
			}
			if eligible(w.address) {
				q.first, bestMajor, bestMinor = w, major, minor
			} else {
				refused = w.ofAddress
			}
		}
		q.turn = (q.turn + 1) % orders
	}
	return q.first
}

// waitsFor reports whether memory that an address gave back would help a waiter.
func (q *queue) waitsFor(address netip.Prefix) bool { return q.first != nil || q.waiting[address] > 0 }

func (q *queue) standingOf(address netip.Prefix) *standing {
	s, known := q.addresses.Get(address)
	if !known {
		s = new(standing)
		q.addresses.Add(address, s)
	}
	return s
}

func (q *queue) add(w *waiter) {
	q.waiters, w.ofAddress = append(q.waiters, w), q.standingOf(w.address)
	q.waiting[w.address]++
	q.clock++
	for _, s := range []*standing{w.ofAddress, &w.standing} {
		if s.arrived == 0 {
			s.arrived, s.served = q.clock, q.clock
		}
	}
}

func (q *queue) remove(r *reservation) {
	i := slices.IndexFunc(q.waiters, func(w *waiter) bool { return w.reservation == r })
	if i < 0 {
		return
	}
	if q.first == q.waiters[i] {
		q.first = nil
	}
	q.waiters = slices.Delete(q.waiters, i, i+1)
	q.waiting[r.address]--
	if q.waiting[r.address] == 0 {
		delete(q.waiting, r.address)
	}
}

// serve ends a wait, and sends the address and the connection to the back.
func (q *queue) serve(w *waiter) {
	q.clock++
	q.turns++
	w.ofAddress.served, w.standing.served = q.clock, q.clock
	q.remove(w.reservation)
	close(w.granted)
}
