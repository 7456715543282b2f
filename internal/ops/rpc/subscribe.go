package rpc

import (
	"context"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
)

const notificationMethod = "tessel_subscription"

func (s *Server) subscribe(ctx context.Context, p api.Subscription) (uint64, error) {
	switch p.Topic {
	case api.TopicHeads:
		if len(p.Keys)+len(p.Prefixes)+len(p.After) > 0 || p.Finalized != (chain.Ref{}) {
			return 0, api.ErrInvalidParams.With(`keys, prefixes, after and finalized are for the topic "changes"`)
		}
		heads := s.node.Feed.Heads()
		return jsonrpc.Subscribe(ctx, notificationMethod, 0, func(ctx context.Context) (any, error) { return heads.Next(ctx) })
	case api.TopicChanges:
		changes, err := s.node.Feed.Changes(ctx, p.Filter, p.Finalized, p.After)
		if err != nil {
			return 0, err
		}
		return jsonrpc.Subscribe(ctx, notificationMethod, changes.FilterBytes(), func(ctx context.Context) (any, error) {
			event, err := changes.NextInPieces(ctx)
			if err != nil {
				return nil, err
			}
			return &changeEvent{ChangeEvent: &event.ChangeEvent, from: event.From}, nil
		})
	}
	return 0, api.ErrInvalidParams.With(`the topics are "heads" and "changes"`)
}

type unsubscribeParams struct {
	Subscription uint64 `json:"subscription"`
}

func unsubscribe(ctx context.Context, p unsubscribeParams) (bool, error) {
	return jsonrpc.Unsubscribe(ctx, p.Subscription), nil
}
