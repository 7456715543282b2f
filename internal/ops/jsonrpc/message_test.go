package jsonrpc

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/api"

	"github.com/coder/websocket"
)

// text is a string in pieces, the last of which may wait until it is let go.
type text struct {
	pieces []string
	letGo  chan struct{}
}

func (s *text) Piece(ctx context.Context) (_ Piece, err error) {
	last := len(s.pieces) == 1
	if last && s.letGo != nil {
		err = Wait(ctx, s.letGo)
	}
	return func(b []byte) ([]byte, int) { return append(b, s.pieces[0]...), len(s.pieces) - 1 }, err
}

func (s *text) Advance() { s.pieces = s.pieces[1:] }

// numbers is an array that counts from zero, in pieces that end somewhere else each time. It may fail from some number on.
type numbers struct{ count, failsFrom, at, end int }

func (n *numbers) Piece(context.Context) (Piece, error) {
	if n.failsFrom > 0 && n.at >= n.failsFrom {
		return nil, api.ErrPruned
	}
	n.end = min(n.at+1+rand.N(min(n.at+1, 40_000)), n.count)
	return func(b []byte) ([]byte, int) {
		if n.at == 0 {
			b = append(b, "[0"...)
		}
		for i := max(n.at, 1); i < n.end; i++ {
			b = strconv.AppendInt(append(b, ','), int64(i), 10)
		}
		if n.end == n.count {
			return append(b, ']'), 0
		}
		return b, 2 * (n.count - n.end)
	}, nil
}

func (n *numbers) Advance() { n.at = n.end }

// recorder is a framer whose kernel takes any amount of what it is offered.
type recorder struct{ bytes.Buffer }

func (*recorder) claim(context.Context, *task) error { return nil }
func (*recorder) unclaim(*task)                      {}

func (*recorder) openFrame(b []byte, _ int, _, _ bool) []byte { return b }
func (*recorder) closeFrame(b []byte, _ int, _ bool) []byte   { return b }

func (r *recorder) offer(p part) (int, error) {
	return r.Write(p.bytes[:min(p.end, 1+rand.N(unsentBytes))])
}

func counting(count int) string {
	all := make([]int, count)
	for i := range all {
		all[i] = i
	}
	text, _ := json.Marshal(all)
	return string(text)
}

func TestPiecesAddUpToTheWholeWhereverTheKernelStopsTakingThem(t *testing.T) {
	c := bareConn(t)
	c.task.enter()
	for range 100 {
		var got recorder
		before, count := strings.Repeat(" ", rand.N(FreeBytes+500)), 1+rand.N(1<<rand.N(17))
		out := message{task: &c.task, to: &got, unsent: bytes.NewBufferString(before)}
		if err := errors.Join(out.writeValue(c.ctx, &numbers{count: count}), out.flush(c.ctx, true)); err != nil || got.String() != before+counting(count) {
			t.Fatalf("%d numbers after %d bytes came out wrong: %v", count, len(before), err)
		}
	}
}

func TestAResultThatFailsIsAnErrorUntilItHasBegunAndThenNeverLooksWhole(t *testing.T) {
	f := serve(t)
	f.server.methods["fail"] = Typed(func(_ context.Context, p size) (*numbers, error) {
		return &numbers{count: 1 << 20, failsFrom: p.N}, nil
	})
	if _, reply := f.post(strings.NewReader(call("fail", `{"n":10}`))); !strings.HasPrefix(reply, `{"jsonrpc":"2.0","id":1,"error":{"code":-32004`) {
		t.Errorf("it got %.200s", reply)
	}
	reply, err := http.ReadResponse(bufio.NewReader(f.ask(1, "fail", `{"n":100000}`)), nil)
	if err == nil {
		_, err = io.ReadAll(reply.Body)
	}
	if err != io.ErrUnexpectedEOF {
		t.Errorf("it ended with %v", err)
	}
}

func TestASubscriberIsToldWhyItsEventBrokeOffAmidAFrame(t *testing.T) {
	f := serve(t)
	ws := f.dial()
	f.hear(ws, call("sub", "null"), `"result":1`)
	f.news <- &numbers{count: 1 << 20, failsFrom: 500_000}
	if _, _, err := ws.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusTryAgainLater || !strings.Contains(err.Error(), api.ErrPruned.Message) {
		t.Errorf("it ended with %v", err)
	}
}

func TestPingsAreAnsweredAmidAnEventAndDoNotTearIt(t *testing.T) {
	f := serve(t)
	ws := f.dial()
	f.hear(ws, call("sub", "null"), `"result":1`)
	var pongs atomic.Int32
	go func() {
		for ws.Ping(t.Context()) == nil {
			pongs.Add(1)
		}
	}()
	for want := counting(300_000); pongs.Load() < 10; f.hear(ws, "", want) {
		f.news <- &numbers{count: 300_000}
	}
}

// frameCounter adds up what a client copies if it joins each frame to all before.
type frameCounter struct {
	recorder
	copied int
}

func (c *frameCounter) openFrame(b []byte, length int, _, _ bool) []byte {
	c.copied += c.Len() + length
	return b
}

func TestALongMessageHasFewFrames(t *testing.T) {
	c, got := bareConn(t), new(frameCounter)
	out := message{task: &c.task, to: got, unsent: new(bytes.Buffer)}
	if err := out.writeValue(c.ctx, &numbers{count: 1 << 20}); err != nil || got.copied > 2*frameGrowth*got.Len() {
		t.Errorf("%d bytes were copied for %d (%v)", got.copied, got.Len(), err)
	}
}

func TestALongReplyToHTTP10EndsWithTheConnection(t *testing.T) {
	f := serve(t)
	reply, body := f.exchange(f.connectFrom(1), strings.Replace(rawPost("", call("count", `{"n":100000}`)), "1.1", "1.0", 1))
	if reply.TransferEncoding != nil || !strings.Contains(body, counting(100_000)) {
		t.Errorf("it got %+v", reply)
	}
}

// Their events come to several times the memory.
func TestSubscribersThatStopAmidAnEventHoldNothingAndKeepNobodyWaitingAndCanAllFinish(t *testing.T) {
	const crowd, count = 30, 300_000
	f := serveWith(t, Config{MemoryBytes: LeastMemoryBytes})
	f.server.methods["sub"] = Typed(func(ctx context.Context, _ None) (uint64, error) {
		return Subscribe(ctx, "news", 0, func(context.Context) (any, error) { return &numbers{count: count}, nil })
	})
	var stopped []*websocket.Conn
	for range crowd {
		stopped = append(stopped, f.dial())
		f.hear(stopped[len(stopped)-1], call("sub", "null"), `"result":1`)
	}
	f.await("all to stall", func() bool {
		all := true
		f.server.callers.each(func(c *conn) { all = all && c.stalled(time.Now()) })
		return all
	})
	if usage := f.server.Usage(); usage != (Usage{Connections: crowd}) {
		t.Errorf("%+v", usage)
	}
	f.hear(f.dial(), repeat(1<<20), `"result"`)
	want := counting(count)
	for _, ws := range stopped {
		f.hear(ws, "", want)
		ws.CloseNow()
	}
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
		f.await("both to wait", func() bool { return running("(*text).Piece") && running("(*socket).claim") })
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

// greedyText needs all memory for its last piece.
type greedyText struct{ *text }

func (s greedyText) Piece(ctx context.Context) (Piece, error) {
	piece, err := s.text.Piece(ctx)
	if err == nil && len(s.pieces) == 1 {
		err = Reserve(ctx, budgetBytes)
	}
	return piece, err
}

func TestALargeReplyHoldsNoMemoryThatTheNotificationAheadOfItNeeds(t *testing.T) {
	f := serve(t)
	ws := f.dial()
	f.hear(ws, call("sub", "null"), `"result":1`)
	s := &text{[]string{`"` + strings.Repeat("a", 2*FreeBytes), `end"`}, make(chan struct{})}
	f.news <- greedyText{s}
	f.await("it to wait", func() bool { return running("(*text).Piece") })
	if err := ws.Write(t.Context(), websocket.MessageText, []byte(repeat(1<<20))); err != nil {
		t.Fatal(err)
	}
	f.await("the reply to wait", func() bool { return running("(*socket).claim") })
	close(s.letGo)
	f.hear(ws, "", `aend"}}`)
	f.hear(ws, "", `"result":"xxx`)
}

func TestNotificationsPassABatchThatWaitsAndHasSentNothing(t *testing.T) {
	f := serve(t)
	waiting, ws := f.waitForEver(), f.dial()
	f.hear(ws, call("sub", "null"), `"result":1`)
	if err := ws.Write(t.Context(), websocket.MessageText, []byte("["+call("count", `{"n":1}`)+","+call("wait", "null")+"]")); err != nil {
		t.Fatal(err)
	}
	f.await("it to wait", func() bool { return waiting() == 1 })
	f.news <- "passed"
	f.hear(ws, "", "passed")
}

// running reports whether any goroutine is within a function.
func running(function string) bool {
	stacks := make([]byte, 1<<20)
	return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte(function))
}
