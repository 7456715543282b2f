package node

import (
	"context"
	"sync"
	"time"
)

// The event loop is frozen once it has given no turn for frozenTicks. Ticks are counted, and not time, so
// that a process which was paused as a whole does not blame its loop. A turn takes milliseconds.
const (
	watchdogTick = 500 * time.Millisecond
	frozenTicks  = 10
)

// watchLoop has answers marked as stale while the event loop is frozen. Readers go by what it last published,
// and would otherwise call the node ready until its head was older than MaxHeadAge.
func (n *Node) watchLoop(ctx context.Context) {
	view, ticks := n.core.Stages.View(), time.Tick(watchdogTick)
	var probing sync.WaitGroup
	defer probing.Wait()
	turned := make(chan struct{}, 1)
	for missed := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-turned:
			missed = 0
		case <-ticks:
			if missed++; missed == 1 {
				probing.Go(func() {
					n.network.Call(func() {})
					turned <- struct{}{}
				})
			}
		}
		view.SetFrozen(missed > frozenTicks)
	}
}
