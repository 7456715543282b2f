package e2e

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestATransactionThroughAJoinedNodeReachesItsState(t *testing.T) {
	testmark.Long(t)
	for _, signers := range []string{"1", "3"} {
		t.Run(signers+" signers", func(t *testing.T) {
			n := startDevnet(t, "--nodes", "1", "--signers", signers, "--interval", "200ms", "--block-bytes", "2000")
			yours, transaction := newPlace(t, n.Genesis), []byte("hello")
			launch(t, yours.args("--config", filepath.Join(filepath.Dir(n.Genesis), "join.toml"))...)
			await(t, "the sequencer to accept it", func() bool { return yours.SendTransaction(t.Context(), transaction) == nil })
			await(t, "it in the state", func() bool {
				key := sha256.Sum256(transaction)
				_, values, err := yours.Get(t.Context(), api.Latest, key[:])
				return err == nil && bytes.Equal(values[0], transaction)
			})
		})
	}
}

// failingNodes stand in for the nodes of a fleet. Whichever gets the next call does the next thing of a plan.
type failingNodes struct {
	mu    sync.Mutex
	plan  []string
	calls int // that a node has acted on
}

func (n *failingNodes) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if body, _ := io.ReadAll(r.Body); r.Method != http.MethodPost || bytes.Contains(body, []byte("tessel_status")) {
		io.WriteString(w, `{"result":{"state":"live","head":{"height":1}}}`)
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	next := "answers"
	if len(n.plan) > 0 {
		next, n.plan = n.plan[0], n.plan[1:]
	}
	switch next {
	case "starts":
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	case "answers":
		io.WriteString(w, `{"jsonrpc":"2.0","id":1,"result":true}`)
	default:
		conn, _, _ := http.NewResponseController(w).Hijack()
		if next == "resets" {
			conn.(*net.TCPConn).SetLinger(0)
		}
		conn.Close()
	}
	n.calls++
}

// follow sets a new plan, and returns the calls that were acted on under the last.
func (n *failingNodes) follow(plan string) (calls int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	calls, n.calls, n.plan = n.calls, 0, strings.Fields(plan)
	return calls
}

func TestABalancerRepeatsAReadButNoTransactionThatANodeMayHaveSent(t *testing.T) {
	testmark.Long(t)
	needBalancers(t)
	callOf := func(method string, size int) string {
		return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"params":{"transaction":"0x%x"},"method":"tessel_%s"}`, make([]byte, size), method)
	}
	// On a connection that has been used before, HAProxy hangs up in place of any error page.
	caller := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	read, send := callOf("getState", 1), callOf("sendTransaction", 1)
	for _, name := range []string{"nginx", "haproxy"} {
		nodes, places := new(failingNodes), []place{newPlace(t, "")} // the first is down
		for range 2 {
			server := httptest.NewServer(nodes)
			defer server.Close()
			places = append(places, place{rpc: server.Listener.Addr().String()})
		}
		front := startBalancer(t, name, places)
		for _, c := range []struct {
			request, plan, want string
			calls               int
		}{
			{send, "", "true", 1},
			{send, "starts", "true", 1},
			{send, "dies", "-32006", 1},
			{send, "resets", "-32006", 1},
			{send, "starts dies", "-32006", 1},
			{"[" + read + "," + send + "]", "dies", "-32006", 1},
			{callOf(`send\u0054ransaction`, 1), "dies", "-32006", 1},
			{callOf("sendTransaction", api.MaxTransactionBytes), "dies", "-32006", 1},
			{read, "dies", "true", 2},
			{callOf("getState", 40_000), "resets", "true", 2},
			{callOf("getState", 600_000), "dies", "true", 2},
			{callOf("sendTransaction", api.MaxTransactionBytes), "starts", "true", 1},
		} {
			for range places {
				nodes.follow(c.plan)
				response, err := caller.Post(front.String(), "application/json", strings.NewReader(c.request))
				check(t, err)
				reply, err := io.ReadAll(response.Body)
				check(t, errors.Join(err, response.Body.Close()))
				if calls := nodes.follow(""); calls != c.calls || !strings.Contains(string(reply), c.want) {
					t.Errorf("%s, with a node that %s: %.150s was made %d times, and got %s", name, c.plan, c.request, calls, reply)
				}
			}
		}
	}
}

func TestNginxFindsTheOneLiveNodeThoughItHasSetAllAside(t *testing.T) {
	testmark.Long(t)
	needBalancers(t)
	node := new(failingNodes)
	server := httptest.NewServer(node)
	defer server.Close()
	front := startBalancer(t, "nginx", []place{newPlace(t, ""), newPlace(t, ""), {rpc: server.Listener.Addr().String()}})
	node.follow("dies")
	if err := front.SendTransaction(t.Context(), []byte{1}); !errors.Is(err, api.ErrOutcomeUnknown) {
		t.Fatal("a transaction whose node died got", err)
	}
	var callers sync.WaitGroup
	for range 24 {
		callers.Go(func() {
			for range 50 {
				if err := front.SendTransaction(t.Context(), []byte{1}); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestHAProxyPassesCallsOnWhileEveryNodeIsStale(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	needBalancers(t)
	var probes atomic.Int32
	node := new(failingNodes)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" {
			node.ServeHTTP(w, r)
		} else if probes.Add(1) > 2 {
			http.Error(w, "stale", http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	front := startBalancer(t, "haproxy", []place{newPlace(t, ""), newPlace(t, ""), {rpc: server.Listener.Addr().String()}})
	await(t, "more failed checks than take a node out", func() bool { return probes.Load() > 7 })
	for _, method := range []string{"tessel_sendTransaction", "tessel_getState"} {
		for range 6 {
			if err := front.Call(t.Context(), method, nil, nil); err != nil {
				t.Fatal(method, "got", err)
			}
		}
		if calls := node.follow(""); calls != 6 {
			t.Errorf("6 calls of %s were made %d times", method, calls)
		}
	}
}
