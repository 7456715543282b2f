package jsonrpc

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestACallThatMayHaveActedIsNeverSaidToHaveBeenRefused(t *testing.T) {
	f := serveWith(t, Config{Connections: 1, Unrepeatable: []string{"send", "who"}, MemoryBytes: 1})
	begun := make(chan struct{})
	f.server.methods["send"] = Typed(func(ctx context.Context, _ None) (bool, error) {
		close(begun)
		return false, Wait(ctx, make(chan struct{}))
	})
	conn := f.connectFrom(1)
	// The answer of a call that has acted is kept, whatever becomes of later ones.
	tooMuch := "[" + call("who", "null") + strings.Repeat(","+repeat(1<<20), 20) + "]"
	if _, body := f.exchange(conn, rawPost("", tooMuch)); !strings.HasPrefix(body, `[{"jsonrpc":"2.0","id":1,"result":"127.`) || !strings.Contains(body, "-32005") {
		t.Errorf("a batch whose reply did not fit got %.200s", body)
	}
	_, _ = io.WriteString(conn, rawPost("", call("send", "null")))
	<-begun
	f.connectFrom(2)
	if reply, body := f.exchange(conn, ""); reply.StatusCode != http.StatusOK || !strings.Contains(body, "-32006") {
		t.Errorf("a call whose connection was displaced got %s: %s", reply.Status, body)
	}
}

func TestOnceABalancerHasBeenToldToTryElsewhereNoCallOfTheBatchActs(t *testing.T) {
	f := serveWith(t, Config{Unrepeatable: []string{"who"}})
	batch := "[" + call("refuse", "null") + "," + repeat(2*FreeBytes) + "," + call("who", "null") + "]"
	if reply, body := f.exchange(f.connectFrom(1), rawPost(on("192.0.2.1"), batch)); reply.StatusCode != http.StatusServiceUnavailable || strings.Contains(body, "127.") {
		t.Errorf("it got %s, and at the end %s", reply.Status, body[len(body)-200:])
	}
}
