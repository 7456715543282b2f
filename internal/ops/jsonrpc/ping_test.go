package jsonrpc

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// pingBehind sends calls that wait until two pings have been answered, and expects their results.
func pingBehind(t *testing.T, calls int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ponged := make(chan struct{})
	wait := func(ctx context.Context, _ jsontext.Value) (any, error) { return true, Wait(ctx, ponged) }
	defer Serve(listener, Config{Methods: Methods{"wait": wait}, Workers: 1, Timeout: time.Minute}).Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	ws, _, err := websocket.Dial(ctx, "http://"+listener.Addr().String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer ws.CloseNow()
	for i := range calls {
		if err := ws.Write(ctx, websocket.MessageText, []byte(call("wait", "null"+strings.Repeat(" ", 20*i)))); err != nil {
			t.Fatal(err)
		}
	}
	go func() {
		for range 2 {
			if ws.Ping(ctx) != nil {
				return
			}
		}
		close(ponged)
	}()
	for range calls {
		if _, reply, err := ws.Read(ctx); err != nil || !strings.Contains(string(reply), `"result":true`) {
			t.Fatalf("it got %q: %v", reply, err)
		}
	}
}

func TestAPingIsAnsweredWhileACallWaits(t *testing.T) {
	testmark.Slow(t)
	pingBehind(t, 1)
}

func TestAPingIsAnsweredBehindACallThatIsYetToBeRead(t *testing.T) {
	testmark.Slow(t)
	pingBehind(t, 2)
	pingBehind(t, 30)
}
