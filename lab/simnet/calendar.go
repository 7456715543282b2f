package simnet

import (
	"math/bits"
	"time"
)

// calendarDays is how far ahead a calendar files events by day: 8 seconds on
// the reference network. The few later ones wait in a heap.
const calendarDays = 2048

// calendar holds the events of a shard's hosts that come after the current
// window. Filing one only appends to a list, where a heap for each host would
// touch several lines of memory that have long left the cache.
type calendar struct {
	earliest time.Duration
	dayBits  int           // a day is 1<<dayBits nanoseconds
	today    time.Duration // no event is on an earlier day
	days     [calendarDays]day
	later    agenda
	pages    pool[page]
}

// day is some events, in no order.
type day struct {
	first, last *page
	room        []entry // in the last page, which can so be written without being read
	earliest    time.Duration
}

// pageEntries makes a page just under 512 bytes.
const pageEntries = 15

type page struct {
	next    *page
	entries [pageEntries]entry
}

// start makes days a little shorter than a window.
func (c *calendar) start(now, window time.Duration) {
	c.dayBits = max(bits.Len64(uint64(window))-2, 0)
	c.earliest, c.today = never, now>>c.dayBits
}

func (c *calendar) day(number time.Duration) *day { return &c.days[number&(calendarDays-1)] }

func (c *calendar) add(e entry) {
	c.earliest = min(c.earliest, e.at)
	number := max(e.at>>c.dayBits, c.today)
	if number >= c.today+calendarDays {
		c.later.push(e)
		return
	}
	c.file(c.day(number), e)
}

func (c *calendar) file(d *day, e entry) {
	switch {
	case d.first == nil:
		d.first = c.pages.get()
		d.last, d.room, d.earliest = d.first, d.first.entries[:], e.at
	case len(d.room) == 0:
		next := c.pages.get()
		d.last.next, d.last, d.room = next, next, next.entries[:]
	}
	d.room[0], d.room = e, d.room[1:]
	d.earliest = min(d.earliest, e.at)
}

// take moves the events before end to a list.
func (c *calendar) take(end time.Duration, due []entry) []entry {
	last := max((end-1)>>c.dayBits, c.today)
	for number := c.today; number <= min(last, c.today+calendarDays-1); number++ {
		if d := c.day(number); d.first != nil && d.earliest < end {
			due = c.takeFrom(d, end, due)
		}
	}
	for c.later.first() < end {
		due = append(due, c.later.pop())
	}
	c.today, c.earliest = last, c.later.first()
	for number := last; number < last+calendarDays; number++ {
		if d := c.day(number); d.first != nil {
			c.earliest = min(c.earliest, d.earliest)
			break
		}
	}
	return due
}

func (c *calendar) takeFrom(d *day, end time.Duration, due []entry) []entry {
	first, last, used := d.first, d.last, pageEntries-len(d.room)
	*d = day{}
	for p := first; p != nil; {
		prefetchAll(p.next)
		entries := p.entries[:]
		if p == last {
			entries = entries[:used]
		}
		for _, e := range entries {
			if e.at < end {
				due = append(due, e)
			} else {
				c.file(d, e)
			}
		}
		done := p
		p = p.next
		c.pages.put(done)
	}
	return due
}
