package engineapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
)

const (
	// maxMessageBytes and maxBatchCalls are geth's limits.
	maxMessageBytes = 5 << 20
	maxBatchCalls   = 1000
	// idleConnections lets that many wallets call at once without redialling.
	idleConnections = 256
)

// ProxyConfig says what a Proxy stands between.
type ProxyConfig struct {
	// Node takes transactions, for which it needs --forward.
	Node *client.Client
	// HTTP and WebSocket are the URLs of the execution client's ordinary JSON-RPC. Without the second there are no subscriptions.
	HTTP, WebSocket string
	// Ready is Follower.Ready. It answers GET /readyz, and holds back reads until the client has caught up.
	Ready func() error
	Log   *slog.Logger
}

// Proxy is Ethereum's JSON-RPC for wallets, over HTTP and WebSocket. The execution client answers it, but would
// keep a transaction to itself, so the proxy gives those to the node. Run Resend beside it.
type Proxy struct {
	cfg  ProxyConfig
	http *http.Client
	rpc  *rpc.Client
}

// NewProxy connects when it is first used.
func NewProxy(cfg ProxyConfig) (_ *Proxy, err error) {
	p := &Proxy{cfg: cfg, http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: callTimeout, DisableCompression: true}}}
	p.rpc, err = rpc.DialOptions(context.Background(), cfg.HTTP, rpc.WithHTTPClient(p.http))
	return p, err
}

func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	r = r.WithContext(client.OnBehalfOf(r.Context(), append(r.Header.Values("X-Forwarded-For"), host)...))
	w.Header().Set("Access-Control-Allow-Origin", "*")
	switch {
	case r.Method == http.MethodPost:
		p.servePost(w, r)
	case r.Method == http.MethodOptions:
		w.Header().Set("Access-Control-Allow-Headers", "*")
		w.Header().Set("Access-Control-Max-Age", "600")
	case r.Header.Get("Sec-WebSocket-Key") != "":
		p.serveWebSocket(w, r)
	case r.URL.Path != "/readyz":
		http.Error(w, "this is Ethereum's JSON-RPC: POST a call, or open a WebSocket", http.StatusMethodNotAllowed)
	default:
		if err := p.cfg.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ready\n")
	}
}

func (p *Proxy) servePost(w http.ResponseWriter, r *http.Request) {
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessageBytes))
	if err != nil {
		http.Error(w, err.Error(), http.StatusRequestEntityTooLarge)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	m := parseMessage(text)
	if !m.isForClient() {
		_, _ = w.Write(p.answer(r.Context(), m)) // if the caller has gone, nobody is left to tell
		return
	}
	response, err := p.post(r.Context(), m)
	if err != nil {
		w.WriteHeader(http.StatusServiceUnavailable) // so that a balancer tries another
		_, _ = w.Write(m.replyWith(func(call) (any, error) { return nil, err }))
		return
	}
	defer response.Body.Close()
	w.WriteHeader(response.StatusCode)
	_, _ = io.Copy(w, response.Body)
}

func (p *Proxy) post(ctx context.Context, m message) (*http.Response, error) {
	if p.isCatchingUp() {
		return nil, errCatchingUp
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.cfg.HTTP, bytes.NewReader(m.encode()))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	return p.http.Do(request)
}

// answer takes the calls of a message one by one. It is for those that cannot go to the client as they are.
func (p *Proxy) answer(ctx context.Context, m message) []byte {
	return m.replyWith(func(c call) (any, error) { return p.call(ctx, c) })
}

func (p *Proxy) isCatchingUp() bool { return errors.Is(p.cfg.Ready(), api.ErrNotLive) }

func (p *Proxy) call(ctx context.Context, c call) (result any, err error) {
	var params []json.RawMessage
	switch {
	case !c.isServed():
		return nil, api.ErrNoMethod.With("%.80q", c.Method)
	case c.Params != nil && json.Unmarshal(c.Params, &params) != nil:
		return nil, api.ErrInvalidParams.With("give them in a list")
	case c.Method == sendMethod:
		return p.sendRawTransaction(ctx, params)
	case p.isCatchingUp():
		return nil, errCatchingUp
	case c.Method == sendAndWaitMethod:
		if _, err := p.forward(ctx, params); err != nil {
			return nil, err
		}
	}
	args := make([]any, len(params))
	for i, param := range params {
		args[i] = param
	}
	var answer json.RawMessage
	err = p.rpc.CallContext(ctx, &answer, c.Method, args...)
	return answer, err
}
