package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
)

// The timeout outlasts the longest pause, so that answers given on waking are judged too.
var web = &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func send(url string, c call) call {
	c.Sent = now()
	if err := exchange(url, &c); err != nil {
		c.Failure = err.Error()
	}
	c.Got = now()
	return c
}

func exchange(url string, c *call) error {
	if strings.HasPrefix(c.Method, "/") {
		reply, err := web.Get(url + c.Method)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		text, err := io.ReadAll(reply.Body)
		c.Code, c.Message = reply.StatusCode, string(text)
		return err
	}
	id := ids.Add(1)
	text, err := post(url, c.request(id))
	if err != nil {
		return err
	}
	return c.read(text, id)
}

func post(url string, body []byte) ([]byte, error) {
	response, err := web.Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// ids numbers all calls, so that a reply meant for another is noticed.
var ids atomic.Int64

func (c *call) request(id int64) json.RawMessage {
	return encode(map[string]any{"jsonrpc": "2.0", "id": id, "method": c.Method, "params": c.Params})
}

type reply struct {
	JSONRPC string
	ID      int64
	Result  json.RawMessage
	Error   struct {
		Code    int
		Message string
	}
}

// notAReply begins the failure of a call whose response came whole, which no fault excuses.
const notAReply = "not its JSON-RPC reply"

func garbled(failure string) bool { return strings.HasPrefix(failure, notAReply) }

func (c *call) read(text []byte, id int64) error {
	var r reply
	if json.Unmarshal(text, &r) != nil {
		return fmt.Errorf("%s: %.100s", notAReply, text)
	}
	return c.take(r, id)
}

func (c *call) take(r reply, id int64) error {
	if r.JSONRPC != "2.0" || r.ID != id || (r.Result == nil) == (r.Error.Code == 0) {
		return fmt.Errorf("%s: call %d got id %d, %.100s, %v", notAReply, id, r.ID, r.Result, r.Error)
	}
	c.Result, c.Code, c.Message = r.Result, r.Error.Code, r.Error.Message
	return nil
}

func statusOf(url string) (c call, s status) {
	c = send(url, call{Method: "tessel_status"})
	_ = json.Unmarshal(c.Result, &s) // the checks judge its shape
	return c, s
}

// witness fetches a block and those of its ancestors that the record lacks, all
// or none. It cannot wait for the end, as finality discards losing branches.
func (r *run) witness(id blob, namedBy string) bool {
	known := func() bool { _, ok := r.witnessed.Load(id); return ok || id == "" }
	if known() {
		return true
	}
	r.witnessing.Lock()
	defer r.witnessing.Unlock()
	var found []sighting
	for !known() {
		ask := call{Method: "tessel_getBlock", Params: params{Block: encode(id)}}
		c := send(r.net.Sequencer.RPC, ask)
		if !c.ok() {
			c = send(namedBy, ask)
		}
		var b block
		if json.Unmarshal(c.Result, &b) != nil || b.Header.Hash != id {
			return false
		}
		found, id = append(found, sighting{c.Got, b}), b.Header.Parent
		if b.Header.Height == 0 {
			break
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range slices.Backward(found) {
		r.rec.Blocks = append(r.rec.Blocks, s)
		r.witnessed.Store(s.Block.Header.Hash, true)
	}
	return true
}

// query is one client of one node.
func (r *run) query(ctx context.Context, node int, rng *rand.Rand) {
	url := r.net.Nodes[node].RPC
	before, s := statusOf(url)
	for sleep(ctx, time.Duration(rng.Int64N(int64(2*r.gap)+1))) {
		if (s.State != "live" && rng.IntN(2) == 0) || now()-before.Got > 200 {
			before, s = statusOf(url)
		}
		p := probe{Node: node, Before: before, Ask: send(url, r.draw(rng, s))}
		p.After, s = statusOf(url)
		before = p.After
		r.witness(s.Head.Hash, url)
		r.mu.Lock()
		r.rec.Probes = append(r.rec.Probes, p)
		r.mu.Unlock()
	}
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// wrongCalls must get the same error in every state.
var wrongCalls = []call{
	{Method: "tessel_nothing", WantCode: -32601},
	{Method: "dev_pause", WantCode: -32601},
	{Method: "admin_banPeer", WantCode: -32601},
	{Method: "tessel_getHeader", Params: params{Depth: 1}, WantCode: -32602},
	{Method: "tessel_getHeader", Params: params{Block: encode(-1)}, WantCode: -32602},
	{Method: "tessel_getHeader", Params: params{Block: encode("0x12")}, WantCode: -32602},
	{Method: "tessel_getBlock", Params: params{Block: encode("pending")}, WantCode: -32602},
	{Method: "tessel_getBlock", Params: params{Block: encode(hash("no such block"))}, WantCode: -32002},
	{Method: "tessel_getHeader", Params: params{Block: encode(1 << 50)}, WantCode: -32002},
}

// draw favours what is likeliest to be wrong: recent writes of any branch, and
// the ends of the range that a node must answer.
func (r *run) draw(rng *rand.Rand, s status) call {
	r.mu.Lock()
	defer r.mu.Unlock()
	some := func() block {
		n := len(r.rec.Blocks)
		return r.rec.Blocks[n-1-rng.IntN(min(n, pick(rng, 3, 40, n)))].Block
	}
	p := params{Block: pick(rng, nil, encode("latest"), encode("finalized"), encode(some().Header.Hash),
		encode(some().Header.Hash), encode(some().Header.Height), encode(s.Finalized.Height+rng.Int64N(2)),
		encode(max(0, s.Head.Height+1-rng.Int64N(r.rec.FinalityLag+4))))}
	switch rng.IntN(20) {
	case 0:
		return pick(rng, wrongCalls...)
	case 1:
		forged := "tessel/finality\x02" + r.rec.Genesis.network() + be(s.Head.Height+1, 8) + zero + some().Header.Signature
		return call{Method: "tessel_submitCertificate", Params: params{Certificate: forged}, WantCode: -32601}
	case 2, 3, 4:
		return call{Method: pick(rng, "/readyz", "/readyz", "/readyz", "/livez")}
	case 5, 6:
		return call{Method: "tessel_getHeader", Params: p}
	case 7:
		return call{Method: "tessel_getBlock", Params: p}
	}
	p.Keys = []blob{ownKey(rng)}
	for range rng.IntN(6) {
		if diff := some().Diff; len(diff) > 0 {
			p.Keys = append(p.Keys, pick(rng, diff...).Key)
		}
	}
	p.Proof, p.MaxAgeMs = rng.IntN(3) == 0, pick[int64](rng, 0, 0, 0, 0, 300, 3000)
	return call{Method: "tessel_getState", Params: p}
}

// ownKey is one of the few keys that the audit writes, the shortest and longest allowed among them.
func ownKey(rng *rand.Rand) blob {
	return blob(strings.Repeat(pick(rng, "\x00", "a", "\xff"), pick(rng, 1, 2, 256)))
}

// busyKey is one of the keys that a signer's large blocks write, few enough that every branch writes most.
func busyKey(rng *rand.Rand) blob { return "k" + be(rng.Int64N(4000), 2) }

// subscribe records one subscription, until the node or the run ends.
func (r *run) subscribe(ctx context.Context, node int, url string, opened func()) {
	conn, _, err := websocket.Dial(ctx, url, nil)
	if err != nil {
		return
	}
	defer conn.CloseNow()
	conn.SetReadLimit(1 << 24)
	request := `{"jsonrpc":"2.0","id":1,"method":"tessel_subscribe","params":{"topic":"heads"}}`
	if conn.Write(ctx, websocket.MessageText, []byte(request)) != nil {
		return
	}
	if _, _, err := conn.Read(ctx); err != nil {
		return
	}
	s := &stream{Node: node, Open: span{From: now()}}
	opened()
	for {
		_, raw, err := conn.Read(ctx)
		if err != nil {
			break
		}
		var message struct {
			Params struct{ Result json.RawMessage }
		}
		var n note
		_ = json.Unmarshal(raw, &message) // the checks judge its shape
		_ = json.Unmarshal(message.Params.Result, &n)
		s.Notes = append(s.Notes, message.Params.Result)
		r.witness(n.Hash, url)
	}
	s.Open.To = now()
	if node >= 0 {
		r.mu.Lock()
		r.rec.Streams = append(r.rec.Streams, s)
		r.mu.Unlock()
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
