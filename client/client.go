// Package client calls a Tessel node over JSON-RPC.
//
// A Client reports what the node says. A Verifier believes only what the
// chain's genesis lets it check, and so can use a node that it does not trust.
//
// A node's refusals are *api.Error values: test them with errors.Is against
// api.ErrNotLive, api.ErrUnknown and the rest.
package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/redact"
	"github.com/tessel-network/tessel/internal/util/unixsock"
	"github.com/tessel-network/tessel/segment"
)

const (
	// maxReplyBytes is above anything that an honest node sends for one call.
	maxReplyBytes = 32 << 20
	// maxReplyCommas bounds the items of a reply's lists, each of which takes far more memory than text. A block has fewer than it has bytes.
	maxReplyCommas = 1 << 20
	// idleConnections lets that many goroutines call at once without redialling.
	idleConnections = 128
	// idleTimeout is below the node's, so that we hang up first and never send
	// a call on a connection that is being closed.
	idleTimeout = 30 * time.Second
)

// Client calls one node. It is safe for concurrent use.
type Client struct {
	url, query string // may hold credentials, so messages use String
	http       *http.Client
	keys       sync.Map // for Verifiers: the *knownKeys of each keysID
}

// New returns a client of the node at a URL, or at HOST:PORT. It connects when
// it is first used.
func New(address string) *Client {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	transport := &http.Transport{MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: idleTimeout}
	base, _, _ := strings.Cut(address, "?")
	return &Client{url: strings.TrimSuffix(base, "/"), query: address[len(base):], http: &http.Client{Transport: transport}}
}

// NewAdmin returns a client of a node's admin socket.
func NewAdmin(socket string) *Client {
	c := New("localhost")
	c.http.Transport.(*http.Transport).DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return unixsock.Dial(ctx, socket)
	}
	return c
}

// String is the node's address, without any password or key that it holds.
func (c *Client) String() string { return redact.URL(c.url + c.query) }

// withoutURL takes out of an error the URL that net/http puts in. A failure to connect names the host anyway.
func (c *Client) withoutURL(err error) error {
	wrapped, ok := errors.AsType[*url.Error](err)
	switch {
	case !ok:
		return err
	case wrapped.Op == "parse": // its cause quotes a part
		return fmt.Errorf("%s is not a valid URL; in a password, write / as %%2F, # as %%23 and so on", c)
	}
	return wrapped.Err
}

// Close hangs up idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

type request struct {
	Version string `json:"jsonrpc"`
	ID      int    `json:"id"`
	Method  string `json:"method"`
	Params  any    `json:"params,omitzero"`
}

type reply struct {
	Result jsontext.Value `json:"result"`
	Error  *api.Error     `json:"error"`
}

// isAnswer tells a node's reply from other JSON, such as a proxy's refusal. Every method
// has a result, which only two may leave null, and every error has a code.
func (r reply) isAnswer(method string) bool {
	if r.Error != nil {
		return r.Error.Code != 0
	}
	return len(r.Result) > 0 && (r.Result.Kind() != 'n' || method == getCertificate || method == getRules)
}

const (
	getCertificate = "tessel_getCertificate"
	getRules       = "tessel_getRules"
)

// Call calls any method. Params and result may be nil.
func (c *Client) Call(ctx context.Context, method string, params, result any) error {
	call, err := json.Marshal(request{"2.0", 1, method, params})
	if err != nil {
		return err
	}
	status, body, err := c.post(ctx, "/", "application/json", call)
	if err != nil {
		return err
	}
	var r reply
	switch {
	case bytes.Count(body, []byte(",")) > maxReplyCommas, json.Unmarshal(body, &r) != nil, !r.isAnswer(method), r.Error == nil && status != http.StatusOK:
		return fmt.Errorf("%s did not answer as a node does: HTTP %d: %s", c, status, excerpt(body))
	case r.Error != nil:
		return printableRefusal(r.Error)
	case result == nil:
		return nil
	}
	return json.Unmarshal(r.Result, result)
}

func (c *Client) post(ctx context.Context, path, contentType string, body []byte) (status int, _ []byte, _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+path+c.query, bytes.NewReader(body))
	if err != nil {
		return 0, nil, c.withoutURL(err)
	}
	req.Header.Set("Content-Type", contentType)
	if callers, ok := ctx.Value(callersKey{}).(string); ok {
		req.Header.Set("X-Forwarded-For", callers)
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return 0, nil, c.withoutURL(err)
	}
	defer resp.Body.Close()
	body, err = io.ReadAll(io.LimitReader(resp.Body, maxReplyBytes))
	return resp.StatusCode, body, err
}

func call[R any](ctx context.Context, c *Client, method string, params any) (result R, err error) {
	err = c.Call(ctx, method, params, &result)
	return result, err
}

// Status says what the node is doing.
func (c *Client) Status(ctx context.Context) (api.Status, error) {
	return call[api.Status](ctx, c, "tessel_status", nil)
}

// Report is Status with the progress of sync, the peers and a diagnosis.
func (c *Client) Report(ctx context.Context) (api.Report, error) {
	return call[api.Report](ctx, c, "tessel_report", nil)
}

// Header fetches a header.
func (c *Client) Header(ctx context.Context, at api.BlockID) (*chain.Header, error) {
	header, err := call[api.Header](ctx, c, "tessel_getHeader", map[string]any{"block": at})
	if err != nil {
		return nil, err
	}
	return header.Decode()
}

// Block fetches a block.
func (c *Client) Block(ctx context.Context, at api.BlockID) (*chain.Block, error) {
	block, err := call[api.Block](ctx, c, "tessel_getBlock", map[string]any{"block": at})
	if err != nil {
		return nil, err
	}
	return block.Decode()
}

// Certificate fetches the highest that the node has saved, or nil. It does not check the signature,
// and the node may not have the block.
func (c *Client) Certificate(ctx context.Context) (*chain.Certificate, error) {
	found, err := call[*api.Certificate](ctx, c, getCertificate, nil)
	if err != nil || found == nil {
		return nil, err
	}
	return chain.DecodeCertificate(found.Certificate)
}

// State queries the state.
func (c *Client) State(ctx context.Context, q api.Query) (api.Answer, error) {
	return call[api.Answer](ctx, c, "tessel_getState", q)
}

// Get reads keys at a block, and names that block. The value of an absent key is nil.
// It believes the node; Verifier.Get checks proofs.
func (c *Client) Get(ctx context.Context, at api.BlockID, keys ...[]byte) (chain.Ref, [][]byte, error) {
	answer, err := c.State(ctx, queryFor(at, keys))
	if err != nil {
		return chain.Ref{}, nil, err
	}
	if len(answer.Values) != len(keys) {
		return chain.Ref{}, nil, fmt.Errorf("%s answered with %d values for %d keys", c, len(answer.Values), len(keys))
	}
	return chain.Ref{Height: answer.Height, Hash: answer.Hash}, valuesOf(answer), nil
}

func queryFor(at api.BlockID, keys [][]byte) api.Query {
	query := api.Query{Block: at}
	for _, key := range keys {
		query.Keys = append(query.Keys, key)
	}
	return query
}

func valuesOf(answer api.Answer) [][]byte {
	values := make([][]byte, len(answer.Values))
	for i, value := range answer.Values {
		if value != nil {
			values[i] = *value
		}
	}
	return values
}

// SubmitBlock hands the node a sealed block to publish, by the quickest way, and returns once
// the node has durably saved it. After an error the block may be public, and must be submitted again.
// A node accepts submissions only on its --submit port and its admin socket.
func (c *Client) SubmitBlock(ctx context.Context, b *chain.Block) error {
	return c.upload(ctx, "/block", api.PackBlock(b))
}

// SubmitSegment hands the node a segment to publish.
func (c *Client) SubmitSegment(ctx context.Context, s *segment.Segment) error {
	return c.upload(ctx, "/segment", s.Encode())
}

// SubmitHeader is SubmitBlock for the block whose segments were the last to be
// submitted. It fails with api.ErrUnknown if the node does not have them all.
func (c *Client) SubmitHeader(ctx context.Context, h *chain.Header) error {
	return c.upload(ctx, "/block", h.Encode())
}

func (c *Client) upload(ctx context.Context, path string, encoded []byte) error {
	status, body, err := c.post(ctx, path, "application/octet-stream", encoded)
	if err != nil || status == http.StatusNoContent {
		return err
	}
	return c.refusal("take the upload", status, body)
}

// refusal reads a failed reply from one of the paths that carry plain bytes.
func (c *Client) refusal(action string, status int, body []byte) error {
	refused := new(api.Error)
	if json.Unmarshal(body, refused) != nil || refused.Code == 0 {
		return fmt.Errorf("%s did not %s: HTTP %d: %s", c, action, status, excerpt(body))
	}
	return printableRefusal(refused)
}

// CheckCertifiable fails with api.ErrRejected if the node would refuse a certificate for a block, or if the block does not
// descend from previous, which is the last that the caller has certified, or zero. seal.Watcher asks before it signs.
func (c *Client) CheckCertifiable(ctx context.Context, block, previous chain.Ref) error {
	passed, err := call[bool](ctx, c, "tessel_checkCertifiable", map[string]chain.Ref{"block": block, "previous": previous})
	if err == nil && !passed {
		return fmt.Errorf("%s did not answer as a node does: its result is false", c)
	}
	return err
}

// SubmitCertificate hands the node a finality certificate to publish, and returns once the node has durably
// saved it. The node refuses a new one unless its block is on the head's chain, and agrees with what is final.
func (c *Client) SubmitCertificate(ctx context.Context, certificate *chain.Certificate) error {
	return c.submitCertificate(ctx, certificate, false)
}

// ForceCertificate is SubmitCertificate without that check, for a block that the signers have settled, or must go back to. It cannot
// be undone: a certificate for a hash that is no block stops the chain, and one that contradicts what is final halts every node.
func (c *Client) ForceCertificate(ctx context.Context, certificate *chain.Certificate) error {
	return c.submitCertificate(ctx, certificate, true)
}

func (c *Client) submitCertificate(ctx context.Context, certificate *chain.Certificate, force bool) error {
	final, err := call[chain.Ref](ctx, c, "tessel_submitCertificate", struct {
		Certificate chain.Bytes `json:"certificate"`
		Force       bool        `json:"force,omitzero"`
	}{certificate.Encode(), force})
	if err == nil && final != certificate.Block {
		return fmt.Errorf("%s did not answer as a node does: it was given a certificate for block %s, and names block %s", c, certificate.Block, final)
	}
	return err
}
