package engineapi

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// hungClient counts its calls, and answers none.
func hungClient(t *testing.T) (url string, calls *atomic.Int64) {
	calls = new(atomic.Int64)
	return serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		calls.Add(1)
		<-t.Context().Done()
	})), calls
}

func TestANewWebSocketIsRefusedWhileTheClientHangs(t *testing.T) {
	testmark.Slow(t)
	url, _ := hungClient(t)
	proxy, err := NewProxy(ProxyConfig{HTTP: url, WebSocket: url})
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	if _, response, err := websocket.Dial(ctx, serve(t, proxy), nil); response == nil || response.StatusCode != http.StatusServiceUnavailable {
		t.Error(err)
	}
}

func TestQueuedTransactionsWaitOnlyOnceForAClientThatHangs(t *testing.T) {
	testmark.Slow(t)
	url, calls := hungClient(t)
	proxy, err := NewProxy(ProxyConfig{Node: newForgetfulRollup(t).cfg.Node, HTTP: url, Log: slog.Default()})
	check(t, err)
	ctx, arrived := context.WithValue(t.Context(), callersKey{}, "127.0.0.1"), time.Now()
	var afterFirst context.Context
	for nonce := range uint64(3) {
		_, err := proxy.send(ctx, call{Method: sendMethod, Params: encode([]any{transfer(nonce)})}, arrived)
		check(t, err)
		if nonce == 0 {
			afterFirst = testmark.Within(t, resendPeriod-firstPause)
		}
	}
	if afterFirst.Err() != nil {
		t.Error("they waited more than once")
	}
	if _ = proxy.unawaited.Wait(); calls.Load() != 3 { // each has timed out
		t.Errorf("the client was sent %d of 3", calls.Load())
	}
}

func TestQueuedReadsDoNotEachWaitForAClientThatHangs(t *testing.T) {
	testmark.Slow(t)
	url, calls := hungClient(t)
	e, err := NewEngine(url, [32]byte{})
	check(t, err)
	f := &Follower{Engine: e}
	f.gate.open.Store(true)
	f.gate.nodeSilent.Store(true)
	for range 4 {
		if err := f.Ready(); err != errCatchingUp {
			t.Error(err)
		}
	}
	if calls.Load() > 2 { // one, unless this process has been paused between two reads
		t.Errorf("they waited %d times", calls.Load())
	}
}
