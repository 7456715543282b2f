package rpc

import (
	"context"
	"net/http"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/ops/feed"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
)

// StartWait is how long a call waits for a node that is starting. An ordinary start takes
// less, and so refuses nobody. One that replays its blocks can take hours.
const StartWait = 10 * time.Second

const startingReason = "starting: the node is opening its disk and recovering what it had saved"

// Node is what a Server can use only once the node has recovered.
type Node struct {
	Chain  Chain
	Feed   *feed.Feed
	Report func(private, history bool) api.Report
}

// Begin lets calls through. It is called once.
func (s *Server) Begin(node Node) {
	s.node = node
	close(s.begun)
}

func (s *Server) hasBegun() bool {
	select {
	case <-s.begun:
		return true
	default:
		return false
	}
}

// awaitBegin refuses even tessel_status, as the head may still be lower than one that was
// reported before a crash.
func (s *Server) awaitBegin(ctx context.Context) error {
	if s.hasBegun() {
		return nil
	}
	waiting, cancel := context.WithTimeout(ctx, StartWait-jsonrpc.Slept(ctx))
	defer cancel()
	if !jsonrpc.Proxied(ctx) { // a balancer has other nodes to ask
		_ = jsonrpc.Wait(waiting, s.begun) // either way, look once more
	}
	if !s.hasBegun() {
		return api.ErrNotLive.With(startingReason)
	}
	return jsonrpc.Yield(ctx)
}

func (s *Server) onceBegun(methods jsonrpc.Methods) jsonrpc.Methods {
	out := jsonrpc.Methods{}
	for name, method := range methods {
		out[name] = func(ctx context.Context, params jsontext.Value) (any, error) {
			err := s.awaitBegin(ctx)
			if err != nil {
				return nil, err
			}
			return method(ctx, params)
		}
	}
	return out
}

func (s *Server) serveOnceBegun(next http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := s.awaitBegin(r.Context())
		if err != nil {
			writeError(w, http.StatusServiceUnavailable, err)
			return
		}
		next(w, r)
	})
}
