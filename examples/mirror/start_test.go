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

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testport"
)

func TestANewMirrorTriesEveryNodeUntilOneGivesAWholeState(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	down := "http://" + testport.Address(t)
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
		ws, err := websocket.Accept(w, r, nil)
		if err != nil {
			t.Error("a balancer could send this call to any node:", err)
			cancel()
			return
		}
		defer ws.CloseNow()
		for first := true; ; first = false {
			var call struct {
				ID     json.RawMessage
				Method string
				Params struct{ Cursor *chain.Bytes }
			}
			if wsjson.Read(ctx, ws, &call) != nil {
				return
			}
			if first && call.Params.Cursor != nil {
				t.Error("a scan went on over another connection")
			}
			if call.Method == "tessel_subscribe" {
				cancel()
				return
			}
			page := pages[pageFor(call.Params.Cursor != nil)]
			if page.Height == 0 {
				return
			}
			_ = wsjson.Write(ctx, ws, map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": page})
		}
	}))
	defer starting.Close()

	path := filepath.Join(t.TempDir(), "mirror.db")
	follower := &client.Follower{
		Nodes:   []*client.Client{client.New(down), client.New(silent.URL), client.New(starting.URL)},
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

func TestANewMirrorGetsAPageThatTakesLongerThanItsSilence(t *testing.T) {
	const silence = 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ws, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		defer ws.CloseNow()
		var call struct{ ID json.RawMessage }
		for wsjson.Read(ctx, ws, &call) == nil {
			time.Sleep(3 * silence)
			_ = wsjson.Write(ctx, ws, map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": api.ScanPage{Height: 5}})
		}
	}))
	defer slow.Close()
	db, err := open(filepath.Join(t.TempDir(), "mirror.db"))
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	applied, err := appliedOrCopied(ctx, db, &client.Follower{Nodes: []*client.Client{client.New(slow.URL)}, Silence: silence})
	if err != nil || len(applied) != 1 || applied[0].Height != 5 {
		t.Errorf("it has %v: %v", applied, err)
	}
}

func TestANewMirrorKeepsItsCopyWhileItsNodeRefusesForAMoment(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var begun, refused atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ws, err := websocket.Accept(w, r, nil)
		for err == nil {
			var call struct {
				ID     json.RawMessage
				Method string
				Params struct{ Cursor *chain.Bytes }
			}
			if wsjson.Read(ctx, ws, &call) != nil {
				return
			}
			reply := map[string]any{"jsonrpc": "2.0", "id": call.ID}
			switch {
			case call.Method == "tessel_subscribe":
				cancel()
			case call.Params.Cursor == nil:
				begun.Add(1)
				reply["result"] = api.ScanPage{Height: 5, Cursor: &chain.Bytes{1}}
			case refused.Add(1) == 1:
				reply["error"] = api.ErrNotLive
			default:
				reply["result"] = api.ScanPage{Height: 5}
			}
			err = wsjson.Write(ctx, ws, reply)
		}
	}))
	defer node.Close()
	follower := &client.Follower{Nodes: []*client.Client{client.New(node.URL)}}
	err := mirror(ctx, filepath.Join(t.TempDir(), "mirror.db"), follower, func(api.ChangeEvent) {})
	if !errors.Is(err, context.Canceled) || begun.Load() != 1 {
		t.Errorf("it began %d scans, and ended with %v", begun.Load(), err)
	}
}
