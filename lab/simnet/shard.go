package simnet

import (
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"
)

// shard is a fixed set of hosts that one worker runs at a time.
type shard struct {
	index   int
	hosts   []*Host
	turns   []int // for each host, when in a window it runs; those of one computer run together
	handled int64
	count   uint32 // of events scheduled, which orders those of one instant

	// These are set while a worker runs the shard.
	end time.Duration
	*desk

	trains  pool[train]
	parcels pool[parcel]

	// Trains for other hosts wait in outbox, by their shard, until the next
	// window. Mail has a bit for each shard that holds some for this one.
	posted time.Duration // when the first of them arrives
	outbox [2][maxShards][]letter
	mail   [2]atomic.Uint64

	calendar calendar
}

// desk is a worker's room for the events of one shard and window.
type desk struct {
	due      []entry // turn by turn, and in order of time
	soon     agenda  // what the running host has added
	unsorted []entry
	starts   []int
	_        [cacheLine]byte // keeps workers from sharing a cache line
}

// letter lets a shard file a train without reading it.
type letter struct {
	train *train
	at    time.Duration
	slot  int
}

// outsideWindow is a shard's end while it is not running.
const outsideWindow = -never

func (s *shard) earliest() time.Duration { return min(s.posted, s.calendar.earliest) }

func (s *shard) schedule(slot int, at time.Duration, ev event) {
	s.count++
	if e := (entry{at, ev, s.count, int32(slot)}); at < s.end {
		s.soon.push(e)
	} else {
		s.calendar.add(e)
	}
}

func (s *shard) post(n *Network, t *train) {
	to := t.host.shard
	box := &s.outbox[n.side][to.index]
	if len(*box) == 0 {
		to.mail[n.side].Or(1 << s.index)
	}
	*box = append(*box, letter{t, t.head, t.host.slot})
	s.posted = min(s.posted, t.head)
}

func (s *shard) collectMail(n *Network) {
	filled := n.side ^ 1
	senders := s.mail[filled].Swap(0)
	box := func(mail uint64) *[]letter { return &n.shards[bits.TrailingZeros64(mail)].outbox[filled][s.index] }
	for mail := senders; mail != 0; mail &= mail - 1 {
		prefetchSlice(*box(mail))
	}
	for mail := senders; mail != 0; mail &= mail - 1 {
		letters := box(mail)
		for _, l := range *letters {
			s.schedule(l.slot, l.at, l.train)
		}
		*letters = (*letters)[:0]
	}
}

// run handles the events before end, one host after another.
func (s *shard) run(n *Network, d *desk, end time.Duration) {
	s.collectMail(n)
	s.posted = never
	if s.calendar.earliest >= end {
		return
	}
	s.desk = d
	s.unsorted = s.calendar.take(end, s.unsorted[:0])
	s.sortDue()
	s.end = end
	for i := -lookAhead; i < 0; i++ {
		s.prefetch(i)
	}
	for i := range s.due {
		s.prefetch(i)
		e := &s.due[i]
		for s.soon.first() < e.at {
			s.handle(s.soon.pop())
		}
		s.handle(*e)
		if i+1 == len(s.due) || s.turns[s.due[i+1].slot] != s.turns[e.slot] {
			for s.soon.first() < end {
				s.handle(s.soon.pop())
			}
		}
	}
	s.end, s.desk = outsideWindow, nil
}

func (s *shard) handle(e entry) {
	h := s.hosts[e.slot]
	h.now = e.at
	s.handled++
	if h.paused {
		h.held = append(h.held, e.event)
	} else if at := h.runsAt(); at > e.at && needsProcessor(e.event) {
		s.schedule(int(e.slot), at, e.event)
	} else {
		e.event.fire(h)
	}
}

// sortDue fills due from unsorted.
func (s *shard) sortDue() {
	starts := append(s.starts[:0], make([]int, len(s.hosts)+1)...)
	for i := range s.unsorted {
		starts[s.turns[s.unsorted[i].slot]+1]++
	}
	for turn := range s.hosts {
		starts[turn+1] += starts[turn]
	}
	s.starts, s.due = starts, slices.Grow(s.due[:0], len(s.unsorted))[:len(s.unsorted)]
	for _, e := range s.unsorted {
		next := &starts[s.turns[e.slot]]
		s.due[*next] = e
		*next++
	}
	from := 0
	for _, to := range starts[:len(s.hosts)] {
		sortEntries(s.due[from:to])
		from = to
	}
}

// sortEntries is quick for what is usual: a few dozen, in order of their days.
func sortEntries(entries []entry) {
	if len(entries) > 100 {
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(cmp.Compare(a.at, b.at), int(int32(a.order-b.order))) })
		return
	}
	for i := 1; i < len(entries); i++ {
		e, j := entries[i], i
		for ; j > 0 && e.before(&entries[j-1]); j-- {
			entries[j] = entries[j-1]
		}
		entries[j] = e
	}
}

// pool recycles the small objects of which every message needs a few.
type pool[T any] struct{ free []*T }

// maxPooled keeps a shard that receives more than it sends from hoarding.
const maxPooled = 1 << 15

func (p *pool[T]) get() *T {
	n := len(p.free) - 1
	if n < 0 {
		return new(T)
	}
	if n >= 4 {
		prefetchAll(p.free[n-4])
	}
	v := p.free[n]
	p.free = p.free[:n]
	return v
}

func (p *pool[T]) put(v *T) {
	if len(p.free) < maxPooled {
		*v = *new(T)
		p.free = append(p.free, v)
	}
}
