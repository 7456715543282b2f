package rpc

import (
	"context"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

// maxHeadsAtOnce is the longest step of the head that is announced block by
// block. Catch-up takes steps of thousands, which no subscriber could follow.
const maxHeadsAtOnce = 64

type subscribeParams struct {
	Topic string `json:"topic"`
}

func (s *Server) subscribe(ctx context.Context, p subscribeParams) (uint64, error) {
	if p.Topic != "heads" {
		return 0, api.ErrInvalidParams.With(`the only topic is "heads"`)
	}
	return s.heads.Subscribe(ctx)
}

type unsubscribeParams struct {
	Subscription uint64 `json:"subscription"`
}

func unsubscribe(ctx context.Context, p unsubscribeParams) (bool, error) {
	return jsonrpc.Unsubscribe(ctx, p.Subscription), nil
}

// HeadChanged tells subscribers. It never waits for them.
func (s *Server) HeadChanged(change stages.HeadChange) {
	s.blocks.end()
	if len(change.Removed) > 0 {
		s.heads.Publish(api.HeadEvent{Type: "reorg", Header: api.HeaderOf(change.Head), Removed: refs(change.Removed), Added: refs(change.Added)})
		return
	}
	heads := change.Added
	if len(heads) == 0 || len(heads) > maxHeadsAtOnce {
		heads = []*chain.Header{change.Head}
	}
	for _, head := range heads {
		s.heads.Publish(api.HeadEvent{Type: "head", Header: api.HeaderOf(head)})
	}
}

func refs(headers []*chain.Header) []chain.Ref {
	out := make([]chain.Ref, len(headers))
	for i, h := range headers {
		out[i] = h.Ref()
	}
	return out
}
