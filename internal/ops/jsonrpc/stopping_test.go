package jsonrpc

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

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

func TestAStopFinishesABatchWhoseReplyHasBegun(t *testing.T) {
	testmark.Slow(t)
	for name, c := range map[string]struct {
		unrepeatable []string
		want         error
	}{
		"a query":       {nil, errStopping},
		"a transaction": {[]string{"wait"}, errMayHaveActed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, begun := serveWith(t, Config{Unrepeatable: c.unrepeatable}), make(chan struct{})
			f.server.methods["wait"] = Typed(func(ctx context.Context, _ None) (bool, error) {
				close(begun)
				return false, Wait(ctx, make(chan struct{}))
			})
			conn := f.connectFrom(1)
			_, _ = io.WriteString(conn, rawPost("", "["+repeat(2*FreeBytes)+","+call("wait", "null")+","+repeat(1)+"]"))
			<-begun
			f.server.Close()
			_ = conn.SetDeadline(time.Time{}) // the stop may have outlasted it
			const open = `{"jsonrpc":"2.0","id":1,`
			answered := "[" + open + `"result":"` + strings.Repeat("x", 2*FreeBytes) + `"},`
			rest := open + `"error":` + string(encodeError(c.want)) + "}," + open + `"error":` + string(encodeError(errStopping)) + "}]"
			if _, body := f.exchange(conn, ""); strings.TrimSpace(body) != answered+rest {
				t.Errorf("after the first answer came %.300q", strings.TrimPrefix(body, answered[:len(answered)-1]))
			}
		})
	}
}

func TestAStopFinishesALargeReplyThatIsStillBeingRead(t *testing.T) {
	testmark.KnownBug(t, "B5510")
	const replyBytes, bytesPerSecond = 8 << 20, 1 << 20
	f := serve(t)
	conn := f.connectFrom(1)
	_ = conn.SetDeadline(time.Time{})
	_, _ = io.WriteString(conn, rawPost("", "["+strings.Repeat(repeat(replyBytes/8)+",", 7)+repeat(replyBytes/8)+"]"))
	read, err := io.CopyN(io.Discard, conn, 1)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		f.server.Close()
	}()
	for err == nil && read < replyBytes {
		time.Sleep(time.Second / 16)
		var n int64
		n, err = io.CopyN(io.Discard, conn, min(bytesPerSecond/16, replyBytes-read))
		read += n
	}
	if <-stopped; err != nil {
		t.Errorf("after %d bytes: %v", read, err)
	}
}
