package rpc

import (
	"context"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/jsonrpc"
)

const notificationMethod = "tessel_subscription"

type subscribeParams struct {
	Topic string `json:"topic"`
}

func (s *Server) subscribe(ctx context.Context, p subscribeParams) (uint64, error) {
	if p.Topic != "heads" {
		return 0, api.ErrInvalidParams.With(`the only topic is "heads"`)
	}
	heads := s.cfg.Feed.Heads()
	return jsonrpc.Subscribe(ctx, notificationMethod, 0, func(ctx context.Context) (any, error) { return heads.Next(ctx) })
}

type unsubscribeParams struct {
	Subscription uint64 `json:"subscription"`
}

func unsubscribe(ctx context.Context, p unsubscribeParams) (bool, error) {
	return jsonrpc.Unsubscribe(ctx, p.Subscription), nil
}
