package jsonrpc

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestEachCallThatAStopCutsShortGetsItsOwnReply(t *testing.T) {
	testmark.Slow(t)
	const stopping = `"error":{"code":-32001,"message":"not live: the node is stopping"}}`
	one, toOne := call("wait", "null"), `{"jsonrpc":"2.0","id":1,`+stopping
	batch := "[" + one + "," + unanswered + `,{"jsonrpc":"2.0","id":"b","method":"repeat"}]`
	toBatch := "[" + toOne + `,{"jsonrpc":"2.0","id":"b",` + stopping + "]"
	for name, c := range map[string]struct {
		request, reply string
		status         int
	}{
		"a call":             {rawPost("", one), toOne, http.StatusOK},
		"a batch":            {rawPost("", batch), toBatch, http.StatusOK},
		"through a balancer": {rawPost(on("192.0.2.1"), batch), toBatch, http.StatusServiceUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			f, begun := serve(t), make(chan struct{})
			f.server.methods["wait"] = Typed(func(ctx context.Context, _ None) (bool, error) {
				close(begun)
				return false, Wait(ctx, make(chan struct{}))
			})
			conn := f.connectFrom(1)
			_, _ = io.WriteString(conn, c.request)
			<-begun
			f.server.Close()
			if reply, body := f.exchange(conn, ""); reply.StatusCode != c.status || strings.TrimSpace(body) != c.reply {
				t.Errorf("it got %s: %s", reply.Status, body)
			}
		})
	}
}
