package jsonrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json/jsontext"
	"go.uber.org/goleak"

	"github.com/tessel-network/tessel/api"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type size struct {
	N int `json:"n"`
}

// testMethods has a subscription to whatever is sent on a channel.
func testMethods(news chan any) Methods {
	source := func(ctx context.Context) (event any, err error) {
		_, err = Unmetered(func(ctx context.Context, _ jsontext.Value) (any, error) {
			select {
			case event = <-news:
				failure, _ := event.(error)
				return nil, failure
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})(ctx, nil)
		return event, err
	}
	return Methods{
		"repeat": Typed(func(ctx context.Context, p size) (string, error) {
			n := min(max(p.N, 0), 1<<20)
			return strings.Repeat("x", n), Reserve(ctx, n+len(`""`))
		}),
		"count":  Typed(func(_ context.Context, p size) (*numbers, error) { return &numbers{count: min(p.N, 1<<20)}, nil }),
		"refuse": Typed(func(context.Context, None) (any, error) { return nil, api.ErrNotLive }),
		"break":  Typed(func(context.Context, None) (any, error) { return nil, errors.New("oops") }),
		"panic":  Typed(func(context.Context, None) (any, error) { panic("oops") }),
		"sub":    Typed(func(ctx context.Context, p size) (uint64, error) { return Subscribe(ctx, "news", p.N, source) }),
		"unsub":  Typed(func(ctx context.Context, p size) (bool, error) { return Unsubscribe(ctx, uint64(p.N)), nil }),
	}
}

type fixture struct {
	*testing.T
	server *Server
	news   chan any
	url    string
}

// serve has one worker, so that any wait that keeps it would hang the test.
func serve(t *testing.T, origins ...string) fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	news := make(chan any)
	server := Serve(listener, Config{Methods: testMethods(news), Workers: 1, Timeout: time.Minute, Origins: origins})
	t.Cleanup(server.Close)
	return fixture{t, server, news, "http://" + listener.Addr().String()}
}

func call(method, params string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, method, params)
}

func (f fixture) post(body io.Reader, change ...func(*http.Request)) (int, string) {
	f.Helper()
	request, _ := http.NewRequest(http.MethodPost, f.url, body)
	for _, c := range change {
		c(request)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		f.Fatal(err)
	}
	defer response.Body.Close()
	reply, _ := io.ReadAll(response.Body)
	return response.StatusCode, strings.TrimSpace(string(reply))
}

func (f fixture) dial() *websocket.Conn {
	conn, _, err := websocket.Dial(f.Context(), f.url, nil)
	if err != nil {
		f.Fatal(err)
	}
	conn.SetReadLimit(-1)
	f.Cleanup(func() { conn.CloseNow() })
	return conn
}

// hear sends a message unless it is empty, and expects the next one to contain want.
func (f fixture) hear(conn *websocket.Conn, send, want string) {
	f.Helper()
	if send != "" {
		if err := conn.Write(f.Context(), websocket.MessageText, []byte(send)); err != nil {
			f.Fatal(err)
		}
	}
	if _, got, err := conn.Read(f.Context()); err != nil || !strings.Contains(string(got), want) {
		f.Fatalf("after %.100s got %.200s (%v), want %s", send, got, err, want)
	}
}

const unanswered = `{"jsonrpc":"2.0","method":"repeat"}`

var exchanges = []struct{ request, reply string }{
	{call("repeat", `{"n":2}`), `{"jsonrpc":"2.0","id":1,"result":"xx"}`},
	{`{"jsonrpc":"2.0","id":"a","method":"repeat","params":[]}`, `"id":"a","result":""`},
	{`{"jsonrpc":"2.0","id":null,"method":"repeat"}`, `"id":null,"result":""`},
	{`{"jsonrpc":"2.0","id":18446744073709551617,"method":"repeat"}`, `"id":18446744073709551617,`},
	{`[` + call("repeat", `{"n":1}`) + `,` + unanswered + `,7]`, `[{"jsonrpc":"2.0","id":1,"result":"x"},{"jsonrpc":"2.0","id":null,"error":{"code":-32600`},
	{call("refuse", "null"), `"error":{"code":-32001,"message":"not live"}`},
	{call("break", "null"), `-32603`},
	{call("nothing", "null"), `-32601`},
	{call("repeat", `{"m":1}`), `"code":-32602,"message":"invalid parameters: unknown name \"m\""`},
	{call("repeat", `{"n":"1"}`), `n has the wrong type`},
	{call("repeat", `[1]`), `by name`},
	{`{"id":1,"method":"repeat"}`, `"id":1,"error":{"code":-32600`},
	{`{"jsonrpc":"2.0","id":{},"method":"repeat"}`, `"id":null,"error":{"code":-32600`},
	{`{"jsonrpc":`, `-32700`},
	{`[1,`, `-32700`},
	{` `, `-32700`},
	{`[]`, `-32600`},
	{call("repeat", strings.Repeat(`{"a":`, maxDepth)), `at most 16 levels`},
	{`["\\",` + strings.Repeat("[", maxDepth), `at most 16 levels`},
	{`{"jsonrpc":"2.0","method":"repeat","id":"\"` + strings.Repeat("[", 2*maxDepth) + `"}`, `"result":""`},
	{call("repeat", "["+strings.Repeat("0,", maxValues)+"0]"), `at most 20000 values`},
	{`[` + strings.Repeat(unanswered+",", MaxBatchCalls) + unanswered + `]`, `-32005`},
	{`[` + strings.Repeat(call("repeat", `{"n":1000000}`)+",", 20) + `1]`, `reply is too large`},
}

func TestBothTransportsAnswerAsTheStandardSays(t *testing.T) {
	f := serve(t)
	conn := f.dial()
	for _, e := range exchanges {
		if _, reply := f.post(strings.NewReader(e.request)); !strings.Contains(reply, e.reply) {
			t.Errorf("%.100s got %.200s, want %s", e.request, reply, e.reply)
		}
		f.hear(conn, e.request, e.reply)
	}
	for _, request := range []string{unanswered, "[" + unanswered + "]"} {
		if _, reply := f.post(strings.NewReader(request)); reply != "" {
			t.Errorf("%s got %s, want nothing", request, reply)
		}
	}
}

func FuzzEveryReplyIsJSON(f *testing.F) {
	for _, e := range exchanges {
		f.Add([]byte(e.request))
	}
	server := &Server{methods: testMethods(nil), timeout: time.Minute}
	server.scheduler = newScheduler(1)
	server.callers = newCallerTable(server.scheduler, 1)
	server.memory = newPools(budgetBytes)
	near, _ := socketPair(f)
	c, err := server.newConn(near)
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		var got recorder
		c.task.enter()
		defer c.task.end()
		c.task.beginMessage()
		out := message{task: &c.task, to: &got, unsent: new(bytes.Buffer)}
		server.answer(c.ctx, &out, request, new(outcome))
		if err := out.flush(c.ctx, true); err != nil || got.Len() > 0 && !jsontext.Value(got.Bytes()).IsValid() {
			t.Fatalf("%.200s, %v", got.Bytes(), err)
		}
	})
}

func TestAnOversizedRequestIsRefusedWhetherOrNotItSaysItsLength(t *testing.T) {
	f := serve(t)
	padded := func(n int) string { return call("repeat", "null") + strings.Repeat(" ", n-len(call("repeat", "null"))) }
	if _, reply := f.post(strings.NewReader(padded(MaxRequestBytes))); !strings.Contains(reply, "result") {
		t.Errorf("at the limit: %s", reply)
	}
	expectContinue := func(r *http.Request) { r.Header.Set("Expect", "100-continue") }
	for _, body := range []io.Reader{strings.NewReader(padded(MaxRequestBytes + 1)), io.MultiReader(strings.NewReader(padded(MaxRequestBytes + 1)))} {
		if _, reply := f.post(body, expectContinue); !strings.Contains(reply, "-32005") {
			t.Errorf("over the limit: %s", reply)
		}
	}
}

func TestOnlyNamedOriginsMayCallFromABrowser(t *testing.T) {
	f := serve(t, "https://wallet.example")
	for _, c := range []struct {
		host, origin string
		want         int
	}{
		{"localhost:1", "", 200},
		{"[::1]:1", "http://[::1]:1", 200},
		{"127.0.0.1:1", "https://wallet.example", 200},
		{"wallet.example", "", 200},
		{"127.0.0.1:1", "https://evil.example", 403},
		{"127.0.0.1:1", "null", 403},
		{"rebound.example:1", "http://rebound.example:1", 403},
	} {
		got, _ := f.post(strings.NewReader(call("repeat", "null")), func(r *http.Request) {
			r.Host = c.host
			r.Header.Set("Origin", c.origin)
		})
		if got != c.want {
			t.Errorf("%+v got %d", c, got)
		}
	}
	if _, _, err := websocket.Dial(t.Context(), f.url, &websocket.DialOptions{HTTPHeader: http.Header{"Origin": {"https://evil.example"}}}); err == nil {
		t.Error("a foreign page opened a WebSocket")
	}
}

func TestSubscriptionsAreOrderedBoundedAndCanEnd(t *testing.T) {
	f := serve(t)
	if _, reply := f.post(strings.NewReader(call("sub", "null"))); !strings.Contains(reply, "WebSocket") {
		t.Errorf("over HTTP: %s", reply)
	}
	conn := f.dial()
	f.hear(conn, call("sub", "null"), `"result":1`)
	for i := range 100 {
		f.news <- i
		f.hear(conn, "", fmt.Sprintf(`"method":"news","params":{"subscription":1,"result":%d}`, i))
	}
	f.hear(conn, call("unsub", `{"n":1}`), `true`)
	select {
	case f.news <- "unheard":
		t.Error("the subscription still runs")
	default:
	}
	for range MaxSubscriptions {
		f.hear(conn, call("sub", "null"), `"id":1,"result"`)
	}
	f.hear(conn, call("sub", "null"), `-32005`)
}

// hearCutOff expects a subscription's error, and then a close that says the same.
func (f fixture) hearCutOff(conn *websocket.Conn, reason string) {
	f.Helper()
	f.hear(conn, "", reason)
	_, _, err := conn.Read(f.Context())
	if websocket.CloseStatus(err) != websocket.StatusTryAgainLater || !strings.Contains(err.Error(), reason) {
		f.Errorf("it was closed with %v", err)
	}
}

func TestASubscriptionThatFailsSaysWhyAndCloses(t *testing.T) {
	f := serve(t)
	conn := f.dial()
	f.hear(conn, call("sub", "null"), `"result":1`)
	f.news <- api.ErrNotLive
	f.hearCutOff(conn, "not live")
}

func TestAPanicEndsOnlyItsOwnConnection(t *testing.T) {
	f := serve(t)
	if response, err := http.Post(f.url, "", strings.NewReader(call("panic", "null"))); err == nil {
		t.Errorf("it got %s", response.Status)
	}
	f.hear(f.dial(), call("repeat", `{"n":1}`), `"x"`)
}

func (f fixture) await(what string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatal("gave up waiting for " + what)
		}
	}
}

func socketPair(t testing.TB) (near, far socketConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err1 := net.Dial("tcp", listener.Addr().String())
	accepted, err2 := listener.Accept()
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		dialled.Close()
		accepted.Close()
	})
	return accepted.(socketConn), dialled.(socketConn)
}

func TestAllOfAConnectionsSubscriptionsStopTogetherWhenItEnds(t *testing.T) {
	f := serve(t)
	var begun, stopped atomic.Int64
	f.server.methods["sub"] = Typed(func(ctx context.Context, _ None) (uint64, error) {
		return Subscribe(ctx, "news", 0, func(ctx context.Context) (any, error) {
			begun.Add(1)
			err := Wait(ctx, make(chan struct{}))
			stopped.Add(1)
			_ = Wait(context.WithoutCancel(ctx), t.Context().Done()) // as if it were far back in the queue
			return nil, err
		})
	})
	ws := f.dial()
	for range MaxSubscriptions {
		f.hear(ws, call("sub", "null"), `"result"`)
	}
	f.await("every subscription to begin", func() bool { return begun.Load() == MaxSubscriptions })
	ws.CloseNow()
	f.await("every subscription to be stopped", func() bool { return stopped.Load() == MaxSubscriptions })
}
