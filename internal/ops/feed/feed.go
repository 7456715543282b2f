// Package feed turns the moves of a node's head into events for subscribers.
//
// Subscribers pull. Each has a position, and asks for the event after it, so a
// slow one holds no queue and delays nobody. Events are read from caches that all share, and those who lag are served by block.
// Work for one is charged through
// package jsonrpc, which charges nothing for an embedder's.
package feed

import (
	"context"
	"errors"
	"iter"
	"sync"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/bytecache"
	"github.com/tessel-network/tessel/internal/util/outage"
)

// Chain is what events are made from: a stages.Applied.
type Chain interface {
	Status() stages.Status
	Header(stages.Selector) (*chain.Header, error)
	FirstDiff() uint64
	Search(hashes []chain.Hash, lowest uint64) iter.Seq2[[]chain.Ref, error]
	Parent(*chain.Header) (*chain.Header, error)
	Diff(*chain.Header) (*chain.Diff, error)
	KeepFork(height uint64)
	Overwritten(block chain.Ref, keys [][]byte, maxBytes int, onDisk func(read func())) ([][]byte, error)
	Values(at chain.Ref, keys [][]byte, idle func(wait func())) ([][]byte, error)
}

// Feed is one node's events. Its methods are safe for concurrent use.
type Feed struct {
	chain Chain
	diffs *loader
	undos *bytecache.Cache[pageID, *undoPage]
	// Of removed blocks: each one's parent, and how far down the search for its fork has come.
	parents, walked *ancestors

	mu      sync.RWMutex
	heads   [keptHeads]*api.HeadEvent // event i is at i % keptHeads
	events  uint64                    // how many there have been
	mode    stages.Mode
	changed chan struct{}

	final        uint64 // the finalized height
	finalChanged chan struct{}
}

// New makes a feed that has had no event.
func New(from Chain) *Feed {
	return &Feed{
		chain: from, changed: make(chan struct{}), finalChanged: make(chan struct{}),
		diffs: newLoader(), parents: newAncestors(), walked: newAncestors(),
		undos: bytecache.New[pageID](UndoCacheBytes, (*undoPage).bytes),
	}
}

// Changed returns a channel that is closed when the head or the node's mode next
// changes. Take it before looking at the status, so that no change is missed.
func (f *Feed) Changed() <-chan struct{} {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.changed
}

// FinalChanged is Changed for the finalized block in place of the head.
func (f *Feed) FinalChanged() <-chan struct{} {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.finalChanged
}

// HeadChanged takes a move of the head. It never waits for a subscriber.
func (f *Feed) HeadChanged(change stages.HeadChange) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, event := range eventsOf(change) {
		f.heads[f.events%keptHeads] = event
		f.events++
	}
	if len(change.Removed) > 0 {
		f.dropOldReorgs()
	}
	wake(&f.changed)
}

// StatusChanged is to be called whenever the node's mode or finalized block may have changed.
func (f *Feed) StatusChanged() {
	status := f.chain.Status()
	f.mu.Lock()
	defer f.mu.Unlock()
	if status.Mode != f.mode {
		wake(&f.changed)
	}
	if status.Mode != f.mode || status.Finalized.Height != f.final {
		wake(&f.finalChanged)
	}
	f.mode, f.final = status.Mode, status.Finalized.Height
}

func wake(changed *chan struct{}) {
	// Waking thousands of goroutines takes milliseconds, which the policies cannot spare.
	go func(old chan struct{}) { close(old) }(*changed)
	*changed = make(chan struct{})
}

// Select names a block for a caller, whose turns and budget a search for its hash then keeps to.
func Select(ctx context.Context, block api.BlockID) stages.Selector {
	return stages.Selector{Height: block.Height, Hash: block.Hash, Finalized: block.Finalized, Yield: func() error { return jsonrpc.Yield(ctx) }, Idle: jsonrpc.Idle(ctx), OnDisk: jsonrpc.OnDisk(ctx)}
}

// Refusal turns an error of the stages into an *api.Error with the matching code.
func Refusal(err error) error {
	switch {
	case errors.Is(err, stages.ErrNotLive):
		return &api.Error{Code: api.ErrNotLive.Code, Message: err.Error()}
	case errors.Is(err, outage.Err): // the rest of its text names files, which are not for callers
		return api.ErrNotLive.With("%v", outage.Err)
	case errors.Is(err, stages.ErrUnknown):
		return &api.Error{Code: api.ErrUnknown.Code, Message: err.Error()}
	case errors.Is(err, stages.ErrPruned):
		return &api.Error{Code: api.ErrPruned.Code, Message: err.Error()}
	}
	return err
}
