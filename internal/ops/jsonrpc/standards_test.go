package jsonrpc

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
)

func TestAQuietWebSocketIsPingedSoThatProxiesKeepIt(t *testing.T) {
	f := serve(t)
	f.server.callers.mu.Lock() // which each new connection takes first
	f.server.pingEvery = 5 * time.Millisecond
	f.server.callers.mu.Unlock()
	var pings atomic.Int64
	ws, _, err := websocket.Dial(t.Context(), f.url, &websocket.DialOptions{OnPingReceived: func(context.Context, []byte) bool {
		return pings.Add(1)%2 == 0 // it need not answer
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer ws.CloseNow()
	f.hear(ws, call("sub", "null"), `"result":1`)
	open := ws.CloseRead(t.Context())
	f.await("pings", func() bool { return pings.Load() >= 5 })
	if open.Err() != nil {
		t.Error("it was closed")
	}
}

func TestAServerThatStopsTellsItsSubscribersAndClosesInOrder(t *testing.T) {
	f := serve(t)
	subscriber, plain := f.dial(), f.dial()
	f.hear(subscriber, call("sub", "null"), `"result":1`)
	f.server.Close()
	f.hear(subscriber, "", `"error":{"code":-32001,"message":"not live: the node is stopping"}`)
	for _, ws := range []*websocket.Conn{subscriber, plain} {
		if _, _, err := ws.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusGoingAway {
			t.Errorf("it was closed with %v", err)
		}
	}
}

func TestAWebSocketIsClosedWithTheStandardsCodeForABadMessage(t *testing.T) {
	f := serve(t)
	for message, want := range map[string]websocket.StatusCode{
		"\"\xff\"":                             websocket.StatusInvalidFramePayloadData,
		strings.Repeat(" ", MaxRequestBytes+1): websocket.StatusMessageTooBig,
	} {
		ws := f.dial()
		f.hear(ws, message, `"error"`)
		if _, _, err := ws.Read(t.Context()); websocket.CloseStatus(err) != want {
			t.Errorf("it was closed with %v, want %v", err, want)
		}
	}
}

func TestAnEmptyLineBeforeARequestIsIgnored(t *testing.T) {
	f := serve(t)
	conn := f.connectFrom(1)
	for range 3 {
		if reply, body := f.exchange(conn, rawPost("", repeat(1))+"\r\n"); reply.StatusCode != http.StatusOK {
			t.Fatalf("it got %s: %s", reply.Status, body)
		}
	}
}

func TestNoRequestFollowsOneThatHasTwoLengths(t *testing.T) {
	f := serve(t)
	chunked := fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(repeat(1)), repeat(1))
	if reply, body := f.exchange(f.connectFrom(1), rawPost("Transfer-Encoding: chunked\r\n", chunked)); !reply.Close || !strings.Contains(body, "result") {
		t.Errorf("it got %+v: %s", reply, body)
	}
}
