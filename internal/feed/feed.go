// Package feed turns the moves of a node's head into events for subscribers.
//
// Subscribers pull. Each has a position, and asks for the event after it, so a
// slow one holds no queue and delays nobody. Work for one is charged through
// package jsonrpc, which charges nothing for an embedder's.
package feed

import (
	"context"
	"sync"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

const (
	// maxHeadsAtOnce is the longest step of the head that is announced block by
	// block. Catch-up takes steps of thousands, which no subscriber could follow.
	maxHeadsAtOnce = 64
	// keptHeads is how far a subscriber to heads may fall behind.
	keptHeads = 1024
	// refBytes is what a reorg's notification holds for each block that it names.
	refBytes = 128
)

// Feed is one node's events. Its methods are safe for concurrent use.
type Feed struct {
	mu     sync.RWMutex
	heads  [keptHeads]*api.HeadEvent // event i is at i % keptHeads
	events uint64                    // how many there have been
	moved  chan struct{}             // closed and replaced at each move
}

// New makes a feed that has had no event.
func New() *Feed { return &Feed{moved: make(chan struct{})} }

// HeadChanged takes a move of the head. It never waits for a subscriber.
func (f *Feed) HeadChanged(change stages.HeadChange) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, event := range eventsOf(change) {
		f.heads[f.events%keptHeads] = event
		f.events++
	}
	// Waking thousands of goroutines takes milliseconds, which the policies cannot spare.
	go func(moved chan struct{}) { close(moved) }(f.moved)
	f.moved = make(chan struct{})
}

func eventsOf(change stages.HeadChange) (events []*api.HeadEvent) {
	if len(change.Removed) > 0 {
		return []*api.HeadEvent{{Type: "reorg", Header: api.HeaderOf(change.Head), Removed: refs(change.Removed), Added: refs(change.Added)}}
	}
	heads := change.Added
	if len(heads) == 0 || len(heads) > maxHeadsAtOnce {
		heads = []*chain.Header{change.Head}
	}
	for _, head := range heads {
		events = append(events, &api.HeadEvent{Type: "head", Header: api.HeaderOf(head)})
	}
	return events
}

func refs(headers []*chain.Header) []chain.Ref {
	out := make([]chain.Ref, len(headers))
	for i, h := range headers {
		out[i] = h.Ref()
	}
	return out
}

// Heads is a subscription to new heads and reorgs, for one goroutine.
type Heads struct {
	feed *Feed
	next uint64
}

// Heads subscribes to every move after this call.
func (f *Feed) Heads() *Heads {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return &Heads{f, f.events}
}

// Next waits for the next event, whose slices must not be changed.
func (h *Heads) Next(ctx context.Context) (api.HeadEvent, error) {
	for {
		f := h.feed
		f.mu.RLock()
		behind, event, moved := f.events-h.next, f.heads[h.next%keptHeads], f.moved
		f.mu.RUnlock()
		if behind > keptHeads {
			return api.HeadEvent{}, api.ErrLimit.With("the subscriber is too slow: it is over %d heads behind", keptHeads)
		}
		if behind > 0 {
			h.next++
			return *event, jsonrpc.Hold(ctx, refBytes*(len(event.Removed)+len(event.Added)))
		}
		err := jsonrpc.Wait(ctx, moved)
		if err != nil {
			return api.HeadEvent{}, err
		}
	}
}
