package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// passingQueries are answered while a block is applied. They are too few to
	// slow it, and more than a node gets in that time unless it is under load.
	passingQueries = 16
	// longestWait is about what a full block takes on four cores. On a slower
	// machine the queries then share the cores with it.
	longestWait = 25 * time.Millisecond
	// giveWayEvery keeps a run of blocks from holding queries most of the time.
	giveWayEvery = 500 * time.Millisecond
)

// rightOfWay lets a new block have the cores. Go has no priorities, and the
// queries that wait are mostly then answered at the newer block.
type rightOfWay struct {
	passing atomic.Pointer[passage]

	mu   sync.Mutex
	last time.Time
}

// passage is one block's.
type passage struct {
	over    context.Context
	end     context.CancelFunc
	queries atomic.Int64
}

func (r *rightOfWay) begin() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.last) >= giveWayEvery {
		p := new(passage)
		p.over, p.end = context.WithTimeout(context.Background(), longestWait)
		r.last = time.Now()
		r.passing.Store(p)
	}
}

func (r *rightOfWay) end() {
	if p := r.passing.Swap(nil); p != nil {
		p.end()
	}
}

func (r *rightOfWay) wait() {
	if p := r.passing.Load(); p != nil && p.queries.Add(1) > passingQueries {
		<-p.over.Done()
	}
}

// BlockComplete tells the server that a new block is about to be applied.
func (s *Server) BlockComplete() { s.blocks.begin() }
