package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
)

func TestANewMirrorTriesEveryNodeUntilOneGivesBlockZero(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	down := httptest.NewServer(nil)
	down.Close()
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	defer silent.Close()
	genesis := (&chain.Genesis{ChainID: 1, Sequencers: make([]chain.Sequencer, 1)}).Block().Header
	var calls atomic.Int32
	starting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct{ ID json.RawMessage }
		if json.NewDecoder(r.Body).Decode(&call) != nil { // it is the subscription
			cancel()
		} else if calls.Add(1) == 1 {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			_ = json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": api.HeaderOf(genesis)})
		}
	}))
	defer starting.Close()

	path := filepath.Join(t.TempDir(), "mirror.db")
	follower := &client.Follower{
		Nodes:   []*client.Client{client.New(down.URL), client.New(silent.URL), client.New(starting.URL)},
		Silence: 200 * time.Millisecond,
	}
	err := mirror(ctx, path, follower, func(api.ChangeEvent) {})
	if !errors.Is(err, context.Canceled) || !slices.Equal(follower.Applied, []chain.Ref{genesis.Ref()}) {
		t.Fatalf("it ended with %v, at %v", err, follower.Applied)
	}
}
