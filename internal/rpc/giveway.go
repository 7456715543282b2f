package rpc

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// passingQueries are answered while a block is applied. They are too few to
	// slow it, and more than a node gets in that time unless it is under load.
	passingQueries = 16
	// usualWait keeps all but half a hundredth of the queries under 10 ms, with
	// a block every two seconds. A block that is expected to take longer shares the
	// cores at first: at its end it would meet all the queries that had waited.
	usualWait = 15 * time.Millisecond
	// longestWait is for a block that takes longer than expected, or fails.
	longestWait = 2 * usualWait
	// giveWayEvery keeps a run of blocks from holding queries most of the time.
	giveWayEvery = 500 * time.Millisecond
)

// rightOfWay lets a new block have the cores. Go has no priorities, and the
// queries that wait are mostly then answered at the newer block.
type rightOfWay struct {
	passing atomic.Pointer[passage]

	mu   sync.Mutex
	last time.Time
	took [3]time.Duration // the latest blocks
}

// passage is one block's.
type passage struct {
	from    time.Time
	over    context.Context
	end     context.CancelFunc
	queries atomic.Int64
}

func (r *rightOfWay) begin() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.last) >= giveWayEvery {
		r.last = time.Now()
		p := &passage{from: r.last.Add(max(0, r.expected()-usualWait))}
		p.over, p.end = context.WithDeadline(context.Background(), p.from.Add(longestWait))
		r.passing.Store(p)
	}
}

// expected is the median of the latest blocks.
func (r *rightOfWay) expected() time.Duration { return slices.Sorted(slices.Values(r.took[:]))[1] }

func (r *rightOfWay) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.passing.Swap(nil); p != nil {
		r.took = [3]time.Duration{r.took[1], r.took[2], time.Since(r.last)}
		p.end()
	}
}

func (r *rightOfWay) wait() {
	if p := r.passing.Load(); p != nil && !time.Now().Before(p.from) && p.queries.Add(1) > passingQueries {
		<-p.over.Done()
	}
}

// BlockComplete tells the server that a new block is about to be applied.
func (s *Server) BlockComplete() { s.blocks.begin() }
