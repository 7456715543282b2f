package engineapi

import (
	"context"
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

func TestATransactionNeverGoesToTheClientAndSoDoesNotWaitForOneThatHangs(t *testing.T) {
	url, calls := hungClient(t)
	proxy, err := NewProxy(ProxyConfig{Node: newProxyRig(t).cfg.Node, HTTP: url})
	check(t, err)
	_, err = proxy.send(t.Context(), call{Method: sendMethod, Params: encode([]any{transfer(0)})}, time.Now())
	if err != nil || calls.Load() != 0 {
		t.Errorf("the client was called %d times: %v", calls.Load(), err)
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
	if _, err := f.Admit(); err == nil && f.gate.client.isStuck() {
		t.Error("another read would be given to the client, and a WebSocket's would each wait in turn")
	}
	if calls.Load() > 2 { // one, unless this process has been paused between two reads
		t.Errorf("they waited %d times", calls.Load())
	}
}
