package devseq

import (
	"context"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
)

type putParams struct {
	Key   chain.Bytes `json:"key"`
	Value chain.Bytes `json:"value"`
}

type putResult struct {
	Height uint64 `json:"height"`
}

type reorgParams struct {
	Depth uint64 `json:"depth"`
}

// Methods are the dev_ methods of whatever sequencer current returns. That is
// nil at first, since the node that serves them starts before its sequencer.
func Methods(current func() *Sequencer) jsonrpc.Methods {
	return jsonrpc.Methods{
		"dev_put": method(current, func(_ context.Context, s *Sequencer, p putParams) (any, error) {
			height, err := s.Put(p.Key, p.Value)
			return putResult{height}, err
		}),
		"dev_reorg": method(current, func(ctx context.Context, s *Sequencer, p reorgParams) (any, error) {
			return s.Reorg(context.WithoutCancel(ctx), p.Depth) // a caller who hangs up must not leave half a branch
		}),
		"dev_pause": method(current, func(_ context.Context, s *Sequencer, _ jsonrpc.None) (any, error) {
			return s.Pause(true), nil
		}),
		"dev_resume": method(current, func(_ context.Context, s *Sequencer, _ jsonrpc.None) (any, error) {
			return s.Pause(false), nil
		}),
	}
}

func method[P any](current func() *Sequencer, f func(context.Context, *Sequencer, P) (any, error)) jsonrpc.Method {
	return jsonrpc.Typed(func(ctx context.Context, params P) (any, error) {
		s := current()
		if s == nil {
			return nil, api.ErrNotLive.With("the sequencer is starting")
		}
		return f(ctx, s, params)
	})
}
