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
	tooMuch := strings.Repeat(","+repeat(1<<20), 15) + "]"
	for _, c := range [][2]string{{call("who", "null"), "-32006"}, {repeat(1), "-32005"}} {
		if _, body := f.exchange(conn, rawPost("", "["+c[0]+tooMuch)); !strings.Contains(body, c[1]) {
			t.Errorf("a batch that began with %s, and whose reply did not fit, got %.200s", c[0], body)
		}
	}
	_, _ = io.WriteString(conn, rawPost("", call("send", "null")))
	<-begun
	f.connectFrom(2)
	if reply, body := f.exchange(conn, ""); reply.StatusCode != http.StatusOK || !strings.Contains(body, "-32006") {
		t.Errorf("a call whose connection was displaced got %s: %s", reply.Status, body)
	}
}
