package rpc

import (
	"context"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
)

// longestBatch is the waiting after which the rest of a batch's transactions are refused.
const longestBatch = 30 * time.Second

func (s *Server) sendTransaction(ctx context.Context, p api.Transaction) (bool, error) {
	switch {
	case s.cfg.Forwarder == nil:
		return false, api.ErrNoMethod.With("this node passes on no transactions, as it was started without --forward")
	case jsonrpc.WasForwarded(ctx):
		return false, api.ErrNoMethod.With("a transaction is forwarded only once: --forward must name the sequencer, and not another node")
	case jsonrpc.Slept(ctx) > longestBatch:
		return false, api.ErrLimit.With("the batch has waited for too long, and this transaction was not forwarded")
	}
	var verdict error
	caller, done := jsonrpc.CallerOf(ctx), make(chan struct{})
	go func() {
		defer close(done)
		verdict = s.cfg.Forwarder.Send(ctx, caller, p)
	}()
	_ = jsonrpc.Wait(ctx, done) // if ctx has ended, so does Send
	<-done
	return true, verdict
}
