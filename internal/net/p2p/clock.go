package p2p

import (
	"container/heap"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// clockZero is where all ticks count from.
var clockZero = time.Now()

// clock is a heap of the machine's timers under one alarm. Runtime timers
// would each fire on a goroutine of their own, in no fixed order.
type clock struct {
	timers []*timer
	made   uint64
	alarm  *time.Timer
}

type timer struct {
	clock *clock
	due   time.Time
	order uint64
	index int // in the heap, or -1
	f     func()
}

// After implements machine.Env.
func (n *Network) After(d time.Duration, f func()) machine.Timer {
	c := &n.clock
	c.made++
	t := &timer{clock: c, due: time.Now().Add(d), order: c.made, f: f}
	heap.Push(c, t)
	if t.index == 0 {
		c.alarm.Reset(d)
	}
	return t
}

func (t *timer) Stop() {
	if t.index >= 0 {
		heap.Remove(t.clock, t.index)
	}
}

func (n *Network) runClock() {
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.clock.alarm.C:
			n.Call(n.clock.fire)
		}
	}
}

// fire runs the timers that are due. Those that they set wait for another
// turn, so a timer that renews itself at once cannot shut out the readers.
func (c *clock) fire() {
	now, last := time.Now(), c.made
	for len(c.timers) > 0 && !c.timers[0].due.After(now) && c.timers[0].order <= last {
		heap.Pop(c).(*timer).f()
	}
	if len(c.timers) > 0 {
		c.alarm.Reset(time.Until(c.timers[0].due))
	}
}

func (c *clock) Len() int { return len(c.timers) }

func (c *clock) Less(i, j int) bool {
	a, b := c.timers[i], c.timers[j]
	return a.due.Before(b.due) || (a.due.Equal(b.due) && a.order < b.order)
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
