package engineapi

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/sequencer/inbox"
)

// fakeClient serves the same methods in each namespace. Its pool has three transactions of one byte, which is their nonce.
type fakeClient struct{}

type revert struct{ error }

func (revert) ErrorCode() int { return 3 }
func (revert) ErrorData() any { return "0xdead" }

func (fakeClient) ChainId() string { return "0x7" }
func (fakeClient) Sign() string    { return "signed" }
func (fakeClient) Call() error     { return revert{errors.New("reverted")} }

func (fakeClient) SendRawTransaction(hexutil.Bytes) error      { return errors.New("the client is behind") }
func (fakeClient) SendRawTransactionSync(hexutil.Bytes) string { return "a receipt" }

func (fakeClient) GetRawTransactionByHash(hash common.Hash) hexutil.Bytes { return hash[:1] }

func (fakeClient) Content() any {
	byNonce := map[byte]any{}
	for _, nonce := range []byte{9, 10, 11} {
		byNonce[nonce] = map[string]any{"hash": common.Hash{nonce}}
	}
	return map[string]any{"pending": map[common.Address]any{{}: byNonce}}
}

// proxyRig is a Proxy between a fakeClient and a node that takes any transaction but 0xba.
type proxyRig struct {
	*Proxy
	url        string
	catchingUp atomic.Bool

	mu        sync.Mutex
	elections int // how many more calls find no leader
	taken     []byte
	caller    string
}

func newProxyRig(t *testing.T) *proxyRig {
	serve := func(h http.Handler) string {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		return server.URL
	}
	r, geth := new(proxyRig), rpc.NewServer()
	err := errors.Join(geth.RegisterName("eth", fakeClient{}), geth.RegisterName("txpool", fakeClient{}), geth.RegisterName("admin", fakeClient{}))
	if err != nil {
		t.Fatal(err)
	}
	r.Proxy, err = NewProxy(ProxyConfig{
		Node: client.New(serve(http.HandlerFunc(r.serveNode))), HTTP: serve(geth), WebSocket: serve(geth.WebsocketHandler(nil)),
		Ready: r.ready, Log: slog.Default(),
	})
	if err != nil {
		t.Fatal(err)
	}
	r.url = serve(r.Proxy)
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
		"a read":               {callOf("eth_chainId", ""), []string{`"result":"0x7"`}, nil},
		"a transaction":        {callOf(sendMethod, `"0x01"`), []string{hash}, []byte{1}},
		"one that is awaited":  {callOf(sendAndWaitMethod, `"0x01"`), []string{"a receipt"}, []byte{1}},
		"one that is rejected": {callOf(sendMethod, `"0xba"`), []string{`{"code":-32000,"message":"nonce too low"}`}, nil},
		"one that is not hex":  {callOf(sendMethod, `1`), []string{"-32602"}, nil},
		"a mixed batch": {
			"[" + callOf("eth_call", "") + "," + callOf(sendMethod, `"0x01"`) + "," + callOf("admin_chainId", "") + "," + callOf("eth_chainId", "") + "]",
			[]string{`[{"error":{"code":3,"message":"reverted","data":"0xdead"}`, hash, "-32601", `"result":"0x7"}]`}, []byte{1},
		},
		"the pool":            {callOf("txpool_content", ""), []string{"-32601"}, nil},
		"a key in the client": {callOf("eth_sign", ""), []string{"-32601"}, nil},
		"two methods":         {`{"jsonrpc":"2.0","id":1,"method":"admin_sign","METHOD":"eth_chainId"}`, []string{`"0x7"`}, nil},
		"an empty batch":      {`[]`, []string{"-32600"}, nil},
		"no JSON":             {`{"`, []string{"-32700"}, nil},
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

func TestOnlyTransactionsThatLingerAreSentAgainAndInOrder(t *testing.T) {
	r := newProxyRig(t)
	seen, err := r.resend(t.Context(), nil)
	r.expectTaken(t)
	if err == nil {
		_, err = r.resend(t.Context(), seen)
	}
	if err != nil {
		t.Fatal(err)
	}
	r.expectTaken(t, 9, 10, 11)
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
