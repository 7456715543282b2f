package jsonrpc

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/coder/websocket"
)

// text is a string in pieces, each of which waits until it is let go.
type text struct {
	pieces []string
	letGo  chan struct{}
}

func (s *text) AppendPiece(ctx context.Context, b []byte) ([]byte, bool, error) {
	b, s.pieces = append(b, s.pieces[0]...), s.pieces[1:]
	if len(s.pieces) > 0 {
		return b, true, nil
	}
	return b, false, Wait(ctx, s.letGo)
}

// beginText has a subscriber be sent frames of every kind of length, and all but the last.
func (f fixture) beginText() (ws *websocket.Conn, message io.Reader, letGo func()) {
	ws = f.dial()
	f.hear(ws, call("sub", "null"), `"result":1`)
	s := &text{[]string{`"`, strings.Repeat("a", 125), strings.Repeat("b", 126), strings.Repeat("c", 65_536), `end"`}, make(chan struct{})}
	f.news <- s
	_, message, err := ws.Reader(f.Context())
	if err != nil {
		f.Fatal(err)
	}
	return ws, message, func() { close(s.letGo) }
}

func TestAReplyAndAnUnsubscriptionWaitForTheEndOfAMessageInPieces(t *testing.T) {
	for _, request := range []string{call("repeat", "null"), call("unsub", `{"n":1}`)} {
		f := serve(t)
		ws, message, letGo := f.beginText()
		if err := ws.Write(t.Context(), websocket.MessageText, []byte(request)); err != nil {
			t.Fatal(err)
		}
		f.await("both to wait", func() bool {
			f.server.scheduler.mu.Lock()
			defer f.server.scheduler.mu.Unlock()
			return len(f.server.scheduler.sleeping) == 2
		})
		letGo()
		if got, err := io.ReadAll(message); err != nil || !strings.HasSuffix(string(got), `cend"}}`) {
			t.Fatalf("it got %d bytes, and %v", len(got), err)
		}
		f.hear(ws, "", `"id":1,"result"`)
	}
}

func TestASubscriberThatIsEvictedInTheMiddleOfAMessageIsToldWhy(t *testing.T) {
	f := serve(t)
	f.server.callers.mu.Lock()
	f.server.callers.maxConnections = 1
	f.server.callers.mu.Unlock()
	_, message, _ := f.beginText()
	if _, err := io.CopyN(io.Discard, message, 65_536); err != nil {
		t.Fatal(err)
	}
	f.connectFrom(2)
	_, err := io.ReadAll(message)
	if closed, ok := errors.AsType[websocket.CloseError](err); !ok || !strings.Contains(closed.Reason, "room for a new one") {
		t.Errorf("the message ended with %v", err)
	}
}
