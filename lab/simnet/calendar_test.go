package simnet

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestACalendarGivesWhatAHeapWould(t *testing.T) {
	const window = 10 * time.Millisecond
	r, now := rand.New(rand.NewPCG(1, 2)), -time.Minute
	var c calendar
	var heap agenda
	c.start(now, window)
	for order := uint32(0); order < 100_000; {
		for range r.IntN(40) {
			order++
			// From this instant to well beyond the calendar's days, with many ties.
			wait := time.Duration(r.Int64N(1<<r.IntN(36))) / time.Millisecond * time.Millisecond
			e := entry{at: now + wait, order: order}
			c.add(e)
			heap.push(e)
		}
		if c.earliest != heap.first() {
			t.Fatalf("the earliest is at %v, not %v", c.earliest, heap.first())
		}
		now += time.Duration(r.Int64N(int64(window)))
		if r.IntN(500) == 0 {
			now += 20 * time.Second
		}
		var want []entry
		for heap.first() < now {
			want = append(want, heap.pop())
		}
		got := c.take(now, nil)
		sortEntries(got)
		if !slices.Equal(got, want) {
			t.Fatalf("before %v: got %v, want %v", now, got, want)
		}
	}
}
