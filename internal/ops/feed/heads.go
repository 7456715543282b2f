package feed

import (
	"context"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

const (
	// maxHeadsAtOnce is the longest step of the head that is announced block by
	// block. Catch-up takes steps of thousands, which no subscriber could follow.
	maxHeadsAtOnce = 64
	// keptHeads is how far a subscriber to heads may fall behind.
	keptHeads = 1024
	// keptRefs bounds the blocks that the kept reorgs name, at 5 MiB. The latest is kept whatever its depth.
	keptRefs = 1 << 17
	// refBytes is what a reorg's notification holds for each block that it names.
	refBytes = 128
)

// eventsOf has a nil event for a move whose blocks cannot be listed.
func eventsOf(change stages.HeadChange) (events []*api.HeadEvent) {
	if change.Unlisted {
		return []*api.HeadEvent{nil}
	}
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

// dropOldReorgs follows a reorg. A subscriber that has yet to read one that is dropped is ended there.
func (f *Feed) dropOldReorgs() {
	named := 0
	for age := range min(f.events, keptHeads) {
		event := &f.heads[(f.events-1-age)%keptHeads]
		if *event == nil || len((*event).Removed) == 0 {
			continue
		}
		if named += len((*event).Removed) + len((*event).Added); named > keptRefs && age > 0 {
			*event = nil
		}
	}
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
		behind, event, changed := f.events-h.next, f.heads[h.next%keptHeads], f.changed
		f.mu.RUnlock()
		if behind > keptHeads {
			return api.HeadEvent{}, api.ErrLimit.With("the subscriber is too slow: it is over %d heads behind", keptHeads)
		}
		if behind > 0 && event == nil {
			return api.HeadEvent{}, api.ErrLimit.With("blocks may have left the chain that cannot be listed, after a deep reorg or a skip; subscribe again")
		}
		if behind > 0 {
			h.next++
			return *event, jsonrpc.Reserve(ctx, refBytes*(len(event.Removed)+len(event.Added)))
		}
		err := jsonrpc.Wait(ctx, changed)
		if err != nil {
			return api.HeadEvent{}, err
		}
	}
}
