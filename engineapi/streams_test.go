package engineapi

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func await(t *testing.T, what string, isSo func() bool) {
	t.Helper()
	for end := time.Now().Add(time.Minute); !isSo(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func (r *proxyRig) open(t *testing.T, message string) *websocket.Conn {
	conn, _, err := websocket.Dial(t.Context(), r.url, nil)
	check(t, err)
	t.Cleanup(func() { conn.CloseNow() })
	conn.SetReadLimit(-1)
	check(t, conn.Write(t.Context(), websocket.MessageText, []byte(message)))
	return conn
}

func TestASubscriberThatDoesNotReadHoldsUpNoClientAndLosesItsSocket(t *testing.T) {
	testmark.Slow(t)
	r := newProxyRig(t)
	conn := r.open(t, callOf("eth_subscribe", `"logs"`))
	_, _, err := conn.Read(t.Context())
	check(t, err)
	r.loggedMiB.Store(1)
	await(t, "its queue to end", func() bool {
		r.queues.mu.Lock()
		defer r.queues.mu.Unlock()
		return len(r.queues.all) == 0 && r.loggedMiB.Load() > queueBytes>>21
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for err == nil {
		_, _, err = conn.Read(ctx)
	}
	if ctx.Err() != nil {
		t.Error("its socket is open")
	}
}

func TestWhenAllQueuesAreFullTheLongestEnds(t *testing.T) {
	var qs queues
	var all []*queue
	for range allQueuesBytes / queueBytes {
		all = append(all, qs.open(func() {}))
		all[len(all)-1].put(make([]byte, 1, queueBytes-len(all)))
	}
	if sound := qs.open(func() {}); !sound.put(make([]byte, 100)) || !all[0].hasOverflowed() || all[1].hasOverflowed() {
		t.Error("another has ended, or none")
	}
}

// before puts a handler in front of the client's JSON-RPC. It says whether the call goes on.
func (r *proxyRig) before(t *testing.T, passes func(w http.ResponseWriter, body string) bool) {
	behind, _ := url.Parse(r.cfg.HTTP)
	r.cfg.HTTP = serve(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); passes(w, string(body)) {
			httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, request)
		}
	}))
}

func TestAFilterEndsIfAPollMayHaveEmptiedItUnseen(t *testing.T) {
	for _, maker := range []string{callOf(newFilterMethod, "{}"), callOf(newBlockFilterMethod, "")} {
		r, poll := newProxyRig(t), callOf(pollMethod, `"0"`)
		var cuts atomic.Bool
		r.before(t, func(http.ResponseWriter, string) bool {
			if cuts.Load() {
				panic(http.ErrAbortHandler)
			}
			return true
		})
		r.expect(t, maker, `"result":"0"`)
		r.catchingUp.Store(true)
		r.expect(t, poll, "-32001")
		r.catchingUp.Store(false)
		r.expect(t, poll, `"result"`)
		cuts.Store(true)
		if reply, err := r.byHTTP(t, poll); !strings.Contains(reply, "-32001") {
			t.Fatal(reply, err)
		}
		cuts.Store(false)
		r.expect(t, poll, "filter not found")
	}
}

func TestItIsNotReadyUnlessTheWalletsPortsAnswerForItsChain(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*proxyRig)
		words string
	}{
		"sound":         {func(*proxyRig) {}, ""},
		"another chain": {func(r *proxyRig) { r.cfg.Head = func() common.Hash { return common.Hash{2} } }, "lacks block"},
		"no WebSocket":  {func(r *proxyRig) { r.cfg.WebSocket = serve(t, http.NotFoundHandler()) }, "404"},
		"a name that geth refuses": {func(r *proxyRig) {
			r.before(t, func(w http.ResponseWriter, _ string) bool {
				http.Error(w, "invalid host specified", http.StatusForbidden)
				return false
			})
		}, "invalid host"},
	} {
		var log strings.Builder
		r, page := newProxyRig(t), httptest.NewRecorder()
		r.cfg.Ready, r.cfg.Head = func() error { return nil }, func() common.Hash { return common.Hash{1} }
		r.cfg.NeedsWebSocket, r.cfg.Log = true, slog.New(slog.NewTextHandler(&log, nil))
		c.spoil(r)
		r.ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/readyz", nil))
		if (page.Code == http.StatusOK) != (c.words == "") || !strings.Contains(log.String(), c.words) {
			t.Errorf("%s: %d, and the log has %q", name, page.Code, &log)
		}
	}
}

func TestAnotherChainsPortsAnswerNoWallet(t *testing.T) {
	r := newProxyRig(t)
	r.cfg.Head = func() common.Hash { return common.Hash{2} }
	for _, send := range []func(*testing.T, string) (string, error){r.byHTTP, r.byWebSocket} {
		if reply, _ := send(t, callOf("eth_chainId", "")); strings.Contains(reply, "0x7") {
			t.Error(reply)
		}
	}
}

func TestASearchFromATagToTheSameTagHasOneBlockThoughTheHeadMoves(t *testing.T) {
	r := newProxyRig(t)
	var tags atomic.Int64
	r.before(t, func(w http.ResponseWriter, body string) bool {
		if !strings.Contains(body, headerMethod) {
			return true
		}
		tags.Add(int64(strings.Count(body, `"latest"`)))
		_, _ = io.WriteString(w, `[{"result":[]},{"result":{"number":"0x5"}}]`)
		return false
	})
	check(t, r.checkClient(t.Context()))
	r.witness.Load().hasFaultyIndex = true
	if reply, err := r.byHTTP(t, callOf(logsMethod, `{"fromBlock":"latest","toBlock":"latest"}`)); !strings.Contains(reply, `"result":[]`) || tags.Load() != 1 {
		t.Errorf("it asked for the tag %d times: %s, %v", tags.Load(), reply, err)
	}
}

func TestAStopAnswersTheCallsThatAwaitReceiptsAndThenClosesTheirSockets(t *testing.T) {
	r, byHTTP := newProxyRig(t), make(chan string, 1)
	conn := r.open(t, callOf(sendAndWaitMethod, `"0x02",60000`))
	go func() {
		reply, _ := r.byHTTP(t, callOf(sendAndWaitMethod, `"0x02",60000`))
		byHTTP <- reply
	}()
	await(t, "both to be sent", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.taken) == 2
	})
	go r.Shutdown(0)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	defer cancel()
	if _, reply, err := conn.Read(ctx); !strings.Contains(string(reply), `"code":4`) || !strings.Contains(<-byHTTP, `"code":4`) {
		t.Fatal(string(reply), err)
	} else if _, _, err := conn.Read(ctx); websocket.CloseStatus(err) != websocket.StatusGoingAway {
		t.Error(err)
	}
}
