package engineapi

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/sequencer/inbox"
)

// fakeClient serves the same methods in each namespace.
type fakeClient struct{ process, loggedMiB *atomic.Int64 }

type revert struct{ error }

func (revert) ErrorCode() int { return 3 }
func (revert) ErrorData() any { return "0xdead" }

func (fakeClient) ChainId() string { return "0x7" }
func (fakeClient) Sign() string    { return "signed" }
func (fakeClient) Call() error     { return revert{errors.New("reverted")} }

func (fakeClient) SendRawTransaction(hexutil.Bytes) error { return errors.New("the client is behind") }

// GetTransactionReceipt has one only for the transaction 0x01.
func (fakeClient) GetTransactionReceipt(hash common.Hash) (string, error) {
	if hash != crypto.Keccak256Hash([]byte{1}) {
		return "", errors.New("the client is stopping")
	}
	return "a receipt", nil
}

func (fakeClient) GetBlockByNumber(rpc.BlockNumber, bool) any { return map[string]any{"number": "0x1"} }

// GetTransactionCount has a transaction in its pool, which the sequencer may not have.
func (fakeClient) GetTransactionCount(_ common.Address, at string) hexutil.Uint64 {
	return map[string]hexutil.Uint64{"latest": 9, "pending": 10}[at]
}

func (c fakeClient) NewFilter(any) string { return fmt.Sprint(c.process.Load()) }

func (c fakeClient) NewBlockFilter() string { return c.NewFilter(nil) }

// GetBlockByHash has one block.
func (fakeClient) GetBlockByHash(hash common.Hash, _ bool) *struct{} {
	return map[common.Hash]*struct{}{{1}: {}}[hash]
}

// Logs notifies without end, and counts the MiB that have been taken from it. As in geth, that waits for the socket.
func (c fakeClient) Logs(ctx context.Context) (*rpc.Subscription, error) {
	notifier, _ := rpc.NotifierFromContext(ctx)
	subscription := notifier.CreateSubscription()
	go func() {
		for c.loggedMiB.Load() == 0 { // until the test has the subscription's id, since the server buffers all before that
			time.Sleep(time.Millisecond)
		}
		for notifier.Notify(subscription.ID, strings.Repeat("0", 1<<20)) == nil {
			c.loggedMiB.Add(1)
		}
	}()
	return subscription, nil
}

func (c fakeClient) GetFilterChanges(id string) error {
	if id != c.NewFilter(nil) {
		return errors.New("filter not found")
	}
	return nil
}

func (fakeClient) TraceCall() string { return "a trace" }
func (fakeClient) SetHead() string   { return "moved" }

func (fakeClient) Echo(value any) any { return value }

func (fakeClient) GetCode() string { return strings.Repeat("0", 9_000_000) }

// NewHeads notifies at once.
func (fakeClient) NewHeads(ctx context.Context) (*rpc.Subscription, error) {
	notifier, ok := rpc.NotifierFromContext(ctx)
	if !ok {
		return nil, rpc.ErrNotificationsUnsupported
	}
	subscription := notifier.CreateSubscription()
	return subscription, notifier.Notify(subscription.ID, "a head")
}

func (fakeClient) Content() string         { return "its pool" }
func (fakeClient) FillTransaction() string { return "a nonce from its pool" }

// proxyRig is a Proxy between a fakeClient and a node that takes any transaction but 0xba.
type proxyRig struct {
	*Proxy
	url        string
	catchingUp atomic.Bool
	restarts   atomic.Int64 // of the client
	loggedMiB  atomic.Int64

	mu        sync.Mutex
	elections int   // how many more calls find no leader
	verdict   error // on any other
	taken     []byte
	caller    string
}

func newProxyRig(t *testing.T) *proxyRig {
	r, geth := new(proxyRig), rpc.NewServer()
	geth.SetBatchLimits(maxBatchCalls, 0)
	err := errors.Join(geth.RegisterName("eth", fakeClient{&r.restarts, &r.loggedMiB}), geth.RegisterName("debug", fakeClient{}), geth.RegisterName("txpool", fakeClient{}), geth.RegisterName("admin", fakeClient{}))
	if err != nil {
		t.Fatal(err)
	}
	r.Proxy, err = NewProxy(ProxyConfig{
		Node: client.New(serve(t, http.HandlerFunc(r.serveNode))), HTTP: serve(t, geth), WebSocket: serve(t, geth.WebsocketHandler(nil)),
		Ready: r.ready,
	})
	if err != nil {
		t.Fatal(err)
	}
	r.url = serve(t, r.Proxy)
	return r
}

func (r *proxyRig) ready() error {
	if r.catchingUp.Load() {
		return new(Follower).Ready()
	}
	return errors.New("the node is stale")
}

func (r *proxyRig) serveNode(w http.ResponseWriter, request *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	inbox.Handler{Accept: func(_ context.Context, transaction []byte) error {
		if r.elections--; r.elections >= 0 {
			return api.ErrNotLive
		} else if transaction[0] == 0xba {
			return errors.New("nonce too low")
		} else if r.verdict != nil {
			return r.verdict
		}
		r.taken, r.caller = append(r.taken, transaction...), request.Header.Get("X-Forwarded-For")
		return nil
	}}.ServeHTTP(w, request)
}

func (r *proxyRig) expectTaken(t *testing.T, want ...byte) {
	t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(r.taken, want) {
		t.Errorf("the node has taken %v, want %v", r.taken, want)
	}
}

func (r *proxyRig) byHTTP(t *testing.T, message string) (string, error) {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, r.url, strings.NewReader(message))
	request.Header.Set("X-Forwarded-For", "192.0.2.1")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	return string(reply), err
}

func (r *proxyRig) byWebSocket(t *testing.T, message string) (string, error) {
	conn, _, err := websocket.Dial(t.Context(), r.url, nil)
	if err != nil {
		return "", err
	}
	defer conn.CloseNow()
	if err := conn.Write(t.Context(), websocket.MessageText, []byte(message)); err != nil {
		return "", err
	}
	_, reply, err := conn.Read(t.Context())
	return string(reply), err
}

func callOf(method, params string) string {
	return `{"jsonrpc":"2.0","id":1,"method":"` + method + `","params":[` + params + `]}`
}

func TestEachCallGoesToTheNodeOrToTheClientOrNowhere(t *testing.T) {
	hash := `"result":"` + crypto.Keccak256Hash([]byte{1}).Hex()
	for name, c := range map[string]struct {
		message string
		want    []string
		taken   []byte
	}{
		"a read":              {callOf("eth_chainId", ""), []string{`"result":"0x7"`}, nil},
		"a transaction":       {callOf(sendMethod, `"0x01"`), []string{hash}, []byte{1}},
		"one that is awaited": {callOf(sendAndWaitMethod, `"0x01"`), []string{"a receipt"}, []byte{1}},
		"one whose receipt the client cannot give": {callOf(sendAndWaitMethod, `"0x02",50`), []string{`"code":4`, crypto.Keccak256Hash([]byte{2}).Hex()}, []byte{2}},
		"one with a bad time to wait":              {callOf(sendAndWaitMethod, `"0x01","0x10"`), []string{"-32602"}, nil},
		"a pending nonce":                          {callOf(nonceMethod, `"`+common.Address{}.Hex()+`","pending"`), []string{`"result":"0x9"`}, nil},
		"one that is rejected":                     {callOf(sendMethod, `"0xba"`), []string{`{"code":-32000,"message":"nonce too low"}`}, nil},
		"one that is not hex":                      {callOf(sendMethod, `1`), []string{"-32602"}, nil},
		"a mixed batch": {
			"[" + callOf("eth_call", "") + "," + callOf(sendMethod, `"0x01"`) + "," + callOf("admin_chainId", "") + "," + callOf("eth_chainId", "") + "]",
			[]string{`[{"jsonrpc":"2.0","id":1,"error":{"code":3,"message":"reverted","data":"0xdead"}`, hash, "-32601", `"result":"0x7"}]`}, []byte{1},
		},
		"one with braces in strings": {
			batchOf(2, callOf("eth_echo", `{"}\\":"\"}{{"}`), pendingNonceCall), []string{`{"}\\":"\"}{{"}},{"jsonrpc"`, `{"}\\":"\"}{{"}},{"id"`}, nil,
		},
		"a transaction with options": {callOf(sendMethod, `"0x01",{}`), []string{hash}, []byte{1}},
		"a filter of blocks":         {callOf(newBlockFilterMethod, ""), []string{`"result":"0"`}, nil},
		"the pool":                   {callOf("txpool_content", ""), []string{"-32601"}, nil},
		"a trace":                    {callOf("debug_traceCall", ""), []string{"-32601"}, nil},
		"pending, with an escape":    {callOf("eth_echo", `"p\u0065nding"`), []string{`"result":"latest"`}, nil},
		"a transaction to fill in":   {callOf("eth_fillTransaction", ""), []string{"-32601"}, nil},
		"a filter of the pool":       {callOf("eth_newPendingTransactionFilter", ""), []string{"-32601", `\"eth_newPendingTransactionFilter`}, nil},
		"a subscription to the pool": {callOf("eth_subscribe", `"newPendingTransactions",true`), []string{"-32601", `\"eth_subscribe`}, nil},
		"the pending block":          {callOf("eth_echo", `"pending"`), []string{`"result":"latest"`}, nil},
		"the same, as an object":     {callOf("eth_echo", `{"blockNumber":"pending"}`), []string{`"result":"latest"`}, nil},
		"a key in the client":        {callOf("eth_sign", ""), []string{"-32601"}, nil},
		"two methods":                {`{"jsonrpc":"2.0","id":1,"method":"admin_sign","METHOD":"eth_chainId"}`, []string{`"0x7"`}, nil},
		"an empty batch":             {`[]`, []string{"-32600"}, nil},
		"no JSON":                    {`{"`, []string{"-32700"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			for _, send := range []func(*proxyRig, *testing.T, string) (string, error){(*proxyRig).byHTTP, (*proxyRig).byWebSocket} {
				r := newProxyRig(t)
				reply, err := send(r, t, c.message)
				for _, want := range c.want {
					if !strings.Contains(reply, want) {
						t.Errorf("got %s, %v; want %s in it", reply, err, want)
					}
				}
				r.expectTaken(t, c.taken...)
			}
		})
	}
}

func TestOnlyTheTagOfAReadAtThePendingBlockChanges(t *testing.T) {
	const params = `{"data":"pending"},"pending",null,{}`
	if got, want := string(parse([]byte(callOf("eth_call", params))).encode()), callOf("eth_call", `{"data":"pending"},"latest",null,{}`); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestATransactionOutlastsAnElectionAndCountsAsItsSenders(t *testing.T) {
	r := newProxyRig(t)
	r.elections = 2
	if reply, err := r.byHTTP(t, callOf(sendMethod, `"0x01"`)); !strings.Contains(reply, "result") {
		t.Error(reply, err)
	}
	r.expectTaken(t, 1)
	if r.caller != "192.0.2.1, 127.0.0.1" {
		t.Errorf("the node was told that it is from %q", r.caller)
	}
}

func TestATransactionIsNotSentAgainOnceItsWalletHasGoneOrItsOutcomeIsUnknown(t *testing.T) {
	for _, verdict := range []*api.Error{api.ErrNotLive, api.ErrOutcomeUnknown} {
		ctx, hangUp := context.WithCancel(t.Context())
		var sends atomic.Int64
		node := inbox.Handler{Accept: func(context.Context, []byte) error {
			if sends.Add(1); verdict == api.ErrNotLive {
				hangUp()
			}
			return verdict
		}}
		proxy, err := NewProxy(ProxyConfig{Node: client.New(serve(t, node)), HTTP: newProxyRig(t).cfg.HTTP})
		check(t, err)
		_, err = proxy.send(ctx, call{Method: sendMethod, Params: encode([]any{transfer(0)})}, time.Now())
		if hangUp(); err == nil || sends.Load() != 1 {
			t.Errorf("after %q it was sent %d times: %v", verdict, sends.Load(), err)
		}
	}
}

func TestAClientThatHasNotCaughtUpIsNotRead(t *testing.T) {
	r := newProxyRig(t)
	r.catchingUp.Store(true)
	for _, send := range []func(*testing.T, string) (string, error){r.byHTTP, r.byWebSocket} {
		if reply, err := send(t, callOf("eth_chainId", "")); !strings.Contains(reply, "-32001") {
			t.Error(reply, err)
		}
	}
	response, err := http.Get(r.url + "/readyz")
	if err != nil || response.StatusCode != http.StatusServiceUnavailable {
		t.Fatal(response, err)
	}
	response.Body.Close()
}

func TestTransactionsHoldUpNoReadOnTheirWebSocketAndKeepTheirOrder(t *testing.T) {
	r := newProxyRig(t)
	conn, _, err := websocket.Dial(t.Context(), r.url, nil)
	check(t, err)
	defer conn.CloseNow()
	expectReply := func(want string) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, reply, err := conn.Read(ctx); !strings.Contains(string(reply), want) {
			t.Errorf("got %s, %v; want %s in it", reply, err, want)
		}
	}
	r.mu.Lock() // so the node hangs
	for _, message := range []string{callOf(sendAndWaitMethod, `"0x02",60000`), callOf(sendAndWaitMethod, `"0x03",60000`), callOf(sendMethod, `"0x04"`), callOf("eth_chainId", "")} {
		err = errors.Join(err, conn.Write(t.Context(), websocket.MessageText, []byte(message)))
	}
	expectReply(`"0x7"`)
	r.mu.Unlock()
	check(t, err)
	expectReply(crypto.Keccak256Hash([]byte{4}).Hex())
	r.expectTaken(t, 2, 3, 4)
}

func TestTheTransactionsOfABatchShareOneWaitForALeader(t *testing.T) {
	r := newProxyRig(t)
	r.elections = 4
	m := parse([]byte(batchOf(4, callOf(sendMethod, `"0x01"`))))
	m.arrived = m.arrived.Add(-leaderWait)
	for _, a := range r.act(t.Context(), m, nil) {
		if !errors.Is(a.err, api.ErrNotLive) {
			t.Error(a.err)
		}
	}
}

var pendingNonceCall = callOf(nonceMethod, `"`+common.Address{}.Hex()+`","pending"`)

func TestABatchWithAPendingNonceCanSubscribeAndUnsubscribe(t *testing.T) {
	conn, _, err := websocket.Dial(t.Context(), newProxyRig(t).url, nil)
	check(t, err)
	defer conn.CloseNow()
	exchange := func(message, wantReply string) (id string) {
		check(t, conn.Write(t.Context(), websocket.MessageText, []byte(message)))
		for _, want := range []string{wantReply, `"subscription":("\w+").*a head`} {
			_, got, err := conn.Read(t.Context())
			found := regexp.MustCompile(want).FindSubmatch(got)
			if found == nil {
				t.Fatalf("got %s, %v; want %s", got, err, want)
			}
			id = string(found[1])
		}
		return id
	}
	subscribe := callOf("eth_subscribe", `"newHeads"`)
	id := exchange(subscribe, `"result":("\w+")`)
	for range 2 {
		id = exchange(batchOf(1, callOf("eth_unsubscribe", id), pendingNonceCall, subscribe, callOf("eth_unsubscribe", id)), `"result":true.*"0x9".*"result":("\w+").*subscription not found`)
	}
}

func TestTheReadsOfABatchWithAPendingNonceGoToTheClientTogether(t *testing.T) {
	r, admit := newProxyRig(t), func() error { return nil }
	var trips atomic.Int64 // each is admitted once, whereas Ready is also asked whenever the client is slow
	r.cfg.Admit = func() (func() error, error) { trips.Add(1); return admit, nil }
	reply, err := r.byHTTP(t, batchOf(maxBatchCalls-1, callOf("eth_chainId", ""), pendingNonceCall))
	if len(parse([]byte(reply)).calls) != maxBatchCalls || strings.Count(reply, `"0x7"`) != maxBatchCalls-1 || trips.Load() > 2 {
		t.Errorf("after %d trips to the client it got %.200s, %v", trips.Load(), reply, err)
	}
}

func (r *proxyRig) expect(t *testing.T, message, want string) {
	t.Helper()
	for _, send := range []func(*testing.T, string) (string, error){r.byHTTP, r.byWebSocket} {
		if reply, err := send(t, message); !strings.Contains(reply, want) {
			t.Errorf("got %.200s, %v; want %s in it", reply, err, want)
		}
	}
}

func TestTheClientIsCheckedAgainOnlyAfterItHasRestarted(t *testing.T) {
	r, read := newProxyRig(t), callOf("eth_chainId", "")
	r.cfg.Admit = func() (func() error, error) { return func() error { return nil }, nil }
	r.expect(t, read, "0x7")
	r.catchingUp.Store(true)
	r.expect(t, read, "0x7")
	r.restarts.Add(1)
	r.expect(t, read, "-32001")
	r.catchingUp.Store(false)
	r.restarts.Add(1)
	r.expect(t, read, "0x7")
}

func TestAnAnswerIsWithheldIfTheNodeHasObjectedMeanwhile(t *testing.T) {
	r := newProxyRig(t)
	r.cfg.Admit = func() (func() error, error) { return func() error { return errCatchingUp }, nil }
	for _, read := range []string{callOf("eth_chainId", ""), pendingNonceCall, callOf(newFilterMethod, "{}")} {
		r.expect(t, read, "-32001")
	}
}

func TestTheLongestBatchIsAnsweredThoughTheWitnessTakesAPlace(t *testing.T) {
	reply, err := newProxyRig(t).byHTTP(t, batchOf(maxBatchCalls-1, callOf("eth_chainId", ""), callOf("eth_echo", `"last"`)))
	if strings.Count(reply, `"0x7"`) != maxBatchCalls-1 || !strings.HasSuffix(reply, `"last"}]`) {
		t.Errorf("got %.200s, %v", reply, err)
	}
}

func TestACallThatIsNestedToTheLimitIsNotTakenForAClientThatIsDown(t *testing.T) {
	for depth := 9995; depth < 10_000; depth++ {
		if reply, err := newProxyRig(t).byHTTP(t, callOf("eth_chainId", strings.Repeat("[", depth)+strings.Repeat("]", depth))); !strings.Contains(reply, "-32602") && !strings.Contains(reply, "-32700") {
			t.Errorf("at a depth of %d: %s, %v", depth, reply, err)
		}
	}
}

func TestRepliesAreCutApartWhereverTheirPartsEnd(t *testing.T) {
	objects := []string{`{"a":"\\"}`, `{"b":{"\"}":[{}]}}`, `{}`}
	for size := 1; size < 9; size++ {
		var parts []io.Reader
		for part := range slices.Chunk([]byte("[ "+strings.Join(objects, ",\n")+"]"), size) {
			parts = append(parts, strings.NewReader(string(part)))
		}
		r := &replies{Reader: bufio.NewReader(io.MultiReader(parts...))}
		for _, want := range objects {
			var got strings.Builder
			if n, err := r.copyNext(&got); got.String() != want || n != len(want) || err != nil {
				t.Errorf("in parts of %d: got %s, %v; want %s", size, &got, err, want)
			}
		}
	}
}

func TestAProviderMayServeTracesButNothingThatMovesTheClient(t *testing.T) {
	r := newProxyRig(t)
	r.served, _ = servedMethods([]string{"debug"})
	r.expect(t, callOf("debug_traceCall", ""), "a trace")
	r.expect(t, callOf("debug_setHead", ""), "-32601")
	r.expect(t, callOf("eth_chainId", ""), "-32601")
	if _, err := NewProxy(ProxyConfig{Namespaces: []string{"eth", "admin"}}); err == nil {
		t.Error("admin was accepted")
	}
}

func batchOf(times int, call string, more ...string) string {
	return "[" + strings.Join(append(slices.Repeat([]string{call}, times), more...), ",") + "]"
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func serve(t *testing.T, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL
}

var usualMethods, _ = servedMethods(nil)

func parse(text []byte) message { return parseMessage(text, usualMethods) }
