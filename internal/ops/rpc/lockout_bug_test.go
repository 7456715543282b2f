package rpc_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// lockoutSit sends one batch of queries that each wait 30 s for a height that never comes,
// padded with spaces, and then says nothing more. The node charges four times its size.
func lockoutSit(r *rig, from string, size int) net.Conn {
	const wait = `{"jsonrpc":"2.0","id":1,"method":"tessel_getState","params":{"keys":[],"minHeight":99999999,"waitMs":30000}}`
	body := "[" + strings.Repeat(wait+",", 99) + wait + "]"
	body += strings.Repeat(" ", max(0, size-len(body)))
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
	conn, err := dialer.Dial("tcp", strings.TrimPrefix(r.node.RPCURL(), "http://"))
	r.check(err)
	r.Cleanup(func() { conn.Close() })
	_, _ = fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	time.Sleep(15 * time.Millisecond)
	return conn
}

func lockoutHeld(r *rig) string {
	resp, err := http.Get(r.node.SubmitURL() + "/metrics")
	r.check(err)
	defer resp.Body.Close()
	defer http.DefaultClient.CloseIdleConnections()
	text, _ := io.ReadAll(resp.Body)
	return strings.Join(regexp.MustCompile(`(?m)^tessel_rpc_(held_bytes|connections) .*$`).FindAllString(string(text), -1), ", ")
}

// lockoutCheck has an honest caller at 127.0.0.1 read a block, and follow one key.
func lockoutCheck(t *testing.T, r *rig, attack func()) {
	r.openSequencer(chain.MaxPayloadBytes)
	r.step(1)
	changes, err := r.Changes(t.Context(), api.Filter{Keys: []chain.Bytes{[]byte("one key")}})
	r.check(err)
	defer changes.Close()

	attack()
	time.Sleep(3 * time.Second) // far over the second after which silence is to count as a stall
	t.Log(lockoutHeld(r))
	r.step(1)

	var both sync.WaitGroup
	both.Go(func() {
		for range 3 {
			if _, err := r.Block(t.Context(), api.Latest); err != nil {
				t.Errorf("tessel_getBlock: %v", err)
			}
		}
	})
	both.Go(func() {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := changes.Next(ctx); err != nil {
			t.Errorf("a subscription to one key: %v", err)
		}
	})
	both.Wait()
}

// Behind a proxy, as in deploy/nginx.conf, all callers have one address.
func TestBugTenSilentRequestsKeepAllOthersBehindAProxyFromBlocksAndChanges(t *testing.T) {
	testmark.KnownBug(t, "B19")
	r := start(t)
	lockoutCheck(t, r, func() {
		for range 10 {
			lockoutSit(r, "127.0.0.1", 1_250_000)
		}
	})
}

func TestBugSilentRequestsFromOtherAddressesKeepEveryoneFromBlocksAndChanges(t *testing.T) {
	testmark.KnownBug(t, "B19")
	r := start(t)
	lockoutCheck(t, r, func() {
		for i := range 200 {
			lockoutSit(r, fmt.Sprint("127.7.0.", 1+i), 128<<10)
		}
	})
}

// Waiting queries are not the only way: subscriptions hold memory for as long as they last.
func TestBugIdleSubscriptionsKeepAllOthersBehindAProxyFromBlocksAndChanges(t *testing.T) {
	testmark.KnownBug(t, "B19")
	r := start(t)
	lockoutCheck(t, r, func() {
		const subscribe = `{"jsonrpc":"2.0","id":1,"method":"tessel_subscribe","params":{"topic":"heads"}}`
		for range 1000 {
			ws, _, err := websocket.Dial(t.Context(), r.node.RPCURL(), nil)
			r.check(err)
			r.Cleanup(func() { ws.CloseNow() })
			_ = ws.Write(t.Context(), websocket.MessageText, []byte("["+strings.Repeat(subscribe+",", 7)+subscribe+"]"))
		}
	})
}

// docs/rpc.md: "Work stops when the caller hangs up."
func TestBugAWaitingBatchKeepsItsMemoryAfterItsCallerHasHungUp(t *testing.T) {
	testmark.KnownBug(t, "B19")
	r := start(t)
	r.step(1)
	for i := range 20 {
		lockoutSit(r, fmt.Sprint("127.7.0.", 1+i), 128<<10).Close()
	}
	for range 5 {
		r.step(1) // each wakes the waiters
		time.Sleep(time.Second)
	}
	if held := lockoutHeld(r); !strings.Contains(held, "held_bytes 0") {
		t.Errorf("5 s and five blocks after every caller hung up: %s", held)
	}
}
