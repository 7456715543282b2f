package node

import (
	"context"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/feed"
	"github.com/tessel-network/tessel/internal/stages"
)

// Subscription is a stream of events, for one goroutine. It holds no queue, so a
// slow reader never delays the node, and one that is dropped needs no closing.
type Subscription[Event any] struct {
	node *Node
	next func(context.Context) (Event, error)
}

// Heads subscribes to each new head and each reorg, as the RPC's topic "heads" does.
func (n *Node) Heads() *Subscription[api.HeadEvent] {
	return &Subscription[api.HeadEvent]{n, n.feed.Heads().Next}
}

// Changes subscribes to what each block writes, as the RPC's topic "changes" does. It
// starts after the first of some blocks that is on the node's chain and retained, or
// fails with api.ErrPruned. It ends with that error if a reorg removes that block, since only
// ResumeChanges can tell whether it may be undone. With none it starts after the head.
func (n *Node) Changes(filter api.Filter, after ...chain.Hash) (*Subscription[api.ChangeEvent], error) {
	return n.ResumeChanges(filter, chain.Ref{}, after...)
}

// ResumeChanges is Changes for a caller that has been told that a block is final. That
// block is never undone, even if this node lacks its certificate.
func (n *Node) ResumeChanges(filter api.Filter, finalized chain.Ref, after ...chain.Hash) (*Subscription[api.ChangeEvent], error) {
	changes, err := reading(n, func(*stages.View) (*feed.Changes, error) { return n.feed.Changes(n.ctx, filter, finalized, after) })
	if err != nil {
		return nil, err
	}
	return &Subscription[api.ChangeEvent]{n, changes.Next}, nil
}

// Next waits for the next event, whose slices must not be changed. It fails with
// ErrStopped once the node has stopped. If ctx ends, nothing is lost.
func (s *Subscription[Event]) Next(ctx context.Context) (Event, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.node.ctx, cancel)()
	event, err := reading(s.node, func(*stages.View) (Event, error) { return s.next(ctx) })
	if err != nil && s.node.ctx.Err() != nil {
		err = ErrStopped
	}
	return event, err
}
