package p2p

import (
	"container/heap"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/udp"
	"github.com/tessel-network/tessel/internal/util/alarm"
)

// clock is a heap of the machine's timers under that of the sockets' reader. Runtime timers
// would each fire on a goroutine of their own, in no fixed order.
type clock struct {
	timers []*timer
	made   uint64
	reader *udp.Reader
	first  *timer // that the reader is to wake for
}

type timer struct {
	clock *clock
	due   time.Duration
	order uint64
	index int // in the heap, or -1
	f     func()
}

// After implements machine.Env.
func (n *Network) After(d time.Duration, f func()) machine.Timer {
	c := &n.clock
	c.made++
	now := alarm.Now()
	t := &timer{clock: c, due: now + min(d, alarm.Never-now), order: c.made, f: f}
	heap.Push(c, t)
	return t
}

func (t *timer) Stop() {
	if t.index >= 0 {
		heap.Remove(t.clock, t.index)
	}
}

// arm sets the reader's timer at the end of a turn. A timer that is not yet due waits for a tick, as the sockets do.
func (c *clock) arm() {
	var first *timer
	if len(c.timers) > 0 {
		first = c.timers[0]
	}
	switch {
	case first == c.first:
	case first == nil:
		c.reader.SetTimer(alarm.Never)
	case first.due <= alarm.Now():
		c.reader.SetTimer(first.due)
	default:
		c.reader.SetTimer(alarm.OnTick(first.due))
	}
	c.first = first
}

// fire runs the timers that are due. Those that they set wait for another
// turn, so a timer that renews itself at once cannot shut out the readers.
func (c *clock) fire() {
	now, last := alarm.Now(), c.made
	c.first = nil
	for len(c.timers) > 0 && c.timers[0].due <= now && c.timers[0].order <= last {
		heap.Pop(c).(*timer).f()
	}
}

func (c *clock) Len() int { return len(c.timers) }

func (c *clock) Less(i, j int) bool {
	a, b := c.timers[i], c.timers[j]
	return a.due < b.due || (a.due == b.due && a.order < b.order)
}

func (c *clock) Swap(i, j int) {
	c.timers[i], c.timers[j] = c.timers[j], c.timers[i]
	c.timers[i].index, c.timers[j].index = i, j
}

func (c *clock) Push(x any) {
	t := x.(*timer)
	t.index = len(c.timers)
	c.timers = append(c.timers, t)
}

func (c *clock) Pop() any {
	last := len(c.timers) - 1
	t := c.timers[last]
	t.index = -1
	c.timers[last] = nil
	c.timers = c.timers[:last]
	return t
}
