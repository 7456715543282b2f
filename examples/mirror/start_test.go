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

func TestANewMirrorTriesEveryNodeUntilOneGivesAWholeState(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	down := httptest.NewServer(nil)
	down.Close()
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	defer silent.Close()
	final := chain.Ref{Height: 9_000_000, Hash: chain.Hash{1}}
	pages := []api.ScanPage{
		{Height: 5, Entries: []api.Entry{{Key: chain.Bytes("lost"), Value: chain.Bytes{1}}}, Cursor: &chain.Bytes{1}},
		{}, // which fails
		{Height: final.Height, Hash: final.Hash, Entries: []api.Entry{{Key: chain.Bytes("a"), Value: chain.Bytes{1}}}, Cursor: &chain.Bytes{1}},
		{Height: final.Height, Hash: final.Hash, Entries: []api.Entry{{Key: chain.Bytes("b"), Value: chain.Bytes{2}}}},
	}
	var failed atomic.Bool
	pageFor := func(second bool) int {
		switch {
		case second && failed.Swap(true):
			return 3
		case second:
			return 1
		case failed.Load():
			return 2
		}
		return 0
	}
	starting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct {
			ID     json.RawMessage
			Params api.ScanQuery
		}
		if json.NewDecoder(r.Body).Decode(&call) != nil { // it is the subscription
			cancel()
		} else if page := pages[pageFor(call.Params.Cursor != nil)]; page.Height == 0 {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			_ = json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": page})
		}
	}))
	defer starting.Close()

	path := filepath.Join(t.TempDir(), "mirror.db")
	follower := &client.Follower{
		Nodes:   []*client.Client{client.New(down.URL), client.New(silent.URL), client.New(starting.URL)},
		Silence: 200 * time.Millisecond,
	}
	err := mirror(ctx, path, follower, func(api.ChangeEvent) {})
	if !errors.Is(err, context.Canceled) || !slices.Equal(follower.Applied, []chain.Ref{final}) {
		t.Fatalf("it ended with %v, at %v", err, follower.Applied)
	}
	db, err := open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	var keys string
	if err := db.QueryRow(`select group_concat(key) from state`).Scan(&keys); err != nil || keys != "a,b" {
		t.Fatalf("it has %q: %v", keys, err)
	}
}
