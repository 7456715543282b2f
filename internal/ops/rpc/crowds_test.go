package rpc_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

// sendWaitingBatch sends one batch of queries that each wait 30 s for a height that never comes,
// padded with spaces, and then says nothing more.
func sendWaitingBatch(r *rig, from string, size int) net.Conn {
	const wait = `{"jsonrpc":"2.0","id":1,"method":"tessel_getState","params":{"keys":[],"minHeight":99999999,"waitMs":30000}}`
	body := "[" + strings.Repeat(wait+",", 99) + wait + "]"
	body += strings.Repeat(" ", max(0, size-len(body)))
	defer time.Sleep(15 * time.Millisecond)
	return r.postFrom(from, body)
}

// postFrom sends a request, and reads nothing.
func (r *rig) postFrom(from, body string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
	conn, err := dialer.Dial("tcp", strings.TrimPrefix(r.node.RPCURL(), "http://"))
	r.check(err)
	r.Cleanup(func() { conn.Close() })
	_, _ = fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	return conn
}

func usage(r *rig) string {
	resp, err := http.Get(r.node.SubmitURL() + "/metrics")
	r.check(err)
	defer resp.Body.Close()
	defer http.DefaultClient.CloseIdleConnections()
	text, _ := io.ReadAll(resp.Body)
	return strings.Join(regexp.MustCompile(`(?m)^tessel_rpc_(held_bytes|connections) .*$`).FindAllString(string(text), -1), ", ")
}

// expectServedBeside has an honest caller at 127.0.0.1 read a block, and follow one key.
func expectServedBeside(t *testing.T, r *rig, attack func()) {
	r.openSequencer(chain.MaxPayloadBytes)
	r.step(1)
	changes, err := r.Changes(t.Context(), api.Filter{Keys: []chain.Bytes{[]byte("one key")}})
	r.check(err)
	defer changes.Close()

	attack()
	time.Sleep(3 * time.Second) // far over the second after which silence is to count as a stall
	t.Log(usage(r))
	r.step(1)

	var both sync.WaitGroup
	both.Go(func() {
		for range 3 {
			if _, err := r.Block(t.Context(), api.Latest); err != nil {
				t.Errorf("tessel_getBlock: %v", err)
			}
		}
	})
	both.Go(func() {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := changes.Next(ctx); err != nil {
			t.Errorf("a subscription to one key: %v", err)
		}
	})
	both.Wait()
}

// Behind a proxy, as in deploy/nginx.conf, all callers have one address.
func TestSilentRequestsKeepNobodyBehindAProxyFromBlocksAndChanges(t *testing.T) {
	testmark.Slow(t)
	r := start(t)
	expectServedBeside(t, r, func() {
		for range 10 {
			sendWaitingBatch(r, "127.0.0.1", 1_250_000)
		}
	})
}

func TestSilentRequestsFromOtherAddressesKeepNobodyFromBlocksAndChanges(t *testing.T) {
	testmark.Slow(t)
	r := start(t)
	expectServedBeside(t, r, func() {
		for i := range 200 {
			sendWaitingBatch(r, fmt.Sprint("127.7.0.", 1+i), 128<<10)
		}
	})
}

// Waiting queries are not the only way: subscriptions hold memory for as long as they last.
func TestIdleSubscriptionsKeepNobodyBehindAProxyFromBlocksAndChanges(t *testing.T) {
	testmark.Slow(t)
	r := start(t)
	expectServedBeside(t, r, func() {
		const subscribe = `{"jsonrpc":"2.0","id":1,"method":"tessel_subscribe","params":{"topic":"heads"}}`
		for range 1000 {
			ws, _, err := websocket.Dial(t.Context(), r.node.RPCURL(), nil)
			r.check(err)
			r.Cleanup(func() { ws.CloseNow() })
			_ = ws.Write(t.Context(), websocket.MessageText, []byte("["+strings.Repeat(subscribe+",", 7)+subscribe+"]"))
		}
	})
}

// docs/rpc.md: "Work stops when the caller hangs up."
func TestAWaitingBatchGivesBackItsMemoryWhenItsCallerHangsUp(t *testing.T) {
	testmark.Slow(t)
	r := start(t)
	r.step(1)
	for i := range 20 {
		sendWaitingBatch(r, fmt.Sprint("127.7.0.", 1+i), 128<<10).Close()
	}
	for range 5 {
		r.step(1) // each wakes the waiters
		time.Sleep(time.Second)
	}
	if held := usage(r); !strings.Contains(held, "held_bytes 0") {
		t.Errorf("5 s and five blocks after every caller hung up: %s", held)
	}
}

// subscribeAndNeverRead asks for every change after a block.
func subscribeAndNeverRead(r *rig, from string, after chain.Hash) { subscribeFrom(r, from, after) }

func subscribeFrom(r *rig, from string, after chain.Hash) *websocket.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
	transport := &http.Transport{DialContext: dialer.DialContext}
	ws, _, err := websocket.Dial(r.Context(), r.node.RPCURL(), &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}})
	r.check(err)
	r.Cleanup(func() { ws.CloseNow() })
	const subscribe = `{"jsonrpc":"2.0","id":1,"method":"tessel_subscribe","params":{"topic":"changes","after":["0x%x"],"finalized":{"height":0,"hash":"%s"}}}`
	r.check(ws.Write(r.Context(), websocket.MessageText, fmt.Appendf(nil, subscribe, after[:], network.Genesis.Block().Header.Hash())))
	return ws
}

func TestUnreadChangesFromOtherAddressesKeepNoCallerFromBlocks(t *testing.T) {
	testmark.Long(t)
	getBlocksBesideACrowd(t, subscribeAndNeverRead)
}

// Each of this crowd asks again as soon as it is refused.
func TestUnreadBlocksFromOtherAddressesKeepNoCallerFromBlocks(t *testing.T) {
	testmark.Long(t)
	getBlocksBesideACrowd(t, func(r *rig, from string, _ chain.Hash) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		conn, err := dialer.Dial("tcp", strings.TrimPrefix(r.node.RPCURL(), "http://"))
		r.check(err)
		r.Cleanup(func() { conn.Close() })
		const call = `{"jsonrpc":"2.0","id":1,"method":"tessel_getBlock"}`
		_, err = conn.Write(bytes.Repeat(fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(call), call), 20))
		r.check(err)
	})
}

func getBlocksBesideACrowd(t *testing.T, join func(r *rig, from string, after chain.Hash)) {
	r := start(t, func(c *node.Config) { c.MemoryBytes = jsonrpc.LeastMemoryBytes })
	r.step(1)
	after := r.sequencer.Head().Ref().Hash
	r.openSequencer(chain.MaxPayloadBytes)
	r.step(3)
	_, err := r.Block(t.Context(), api.Latest)
	r.check(err)

	for i := range 400 {
		join(r, fmt.Sprintf("127.7.%d.%d", i/200, 1+i%200), after)
	}
	asked, refused := 0, 0
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
		asked++
		if _, err := r.Block(t.Context(), api.Latest); err != nil {
			refused++
			t.Logf("after %.1f s: %v (%s)", time.Since(began).Seconds(), err, usage(r))
		}
	}
	if refused > 0 {
		t.Errorf("%d of %d calls of tessel_getBlock were refused", refused, asked)
	}
}

// Together they need many times the budget.
func TestSubscribersThatReadAreNotClosedHoweverManyTheyAre(t *testing.T) {
	testmark.Long(t)
	r := start(t, leastMemory)
	r.step(1)
	after := r.sequencer.Head().Ref().Hash
	r.openSequencer(chain.MaxPayloadBytes)
	r.step(3)
	var all sync.WaitGroup
	for i := range 100 {
		ws := subscribeFrom(r, fmt.Sprintf("127.7.0.%d", 1+i%50), after)
		ws.SetReadLimit(-1)
		all.Go(func() {
			for range 1 + 3 {
				_, message, err := ws.Reader(t.Context())
				if err == nil {
					_, err = io.Copy(io.Discard, message)
				}
				if err != nil {
					t.Errorf("subscriber %d: %v", i, err)
					return
				}
			}
		})
	}
	all.Wait()
	if _, err := r.Block(t.Context(), api.Latest); err != nil {
		t.Error(err)
	}
}

// Answers of large values are made whole, so these callers do take turns.
func TestUnreadAnswersFromOtherAddressesOnlyDelayALargeQuery(t *testing.T) {
	testmark.Long(t)
	tr, genesis := newTree(start(t, leastMemory))
	blocks, written := tr.largeValues(genesis, 2)
	tip := give(tr.rig, blocks...)
	var query api.Query
	for _, w := range written {
		query.Keys = append(query.Keys, w.Key)
	}
	call, err := json.Marshal(params{"jsonrpc": "2.0", "id": 1, "method": "tessel_getState", "params": query})
	tr.check(err)
	_, err = tr.State(t.Context(), query)
	tr.check(err)
	for i := range 200 {
		tr.postFrom(fmt.Sprint("127.7.0.", 1+i), string(call))
	}
	tr.await("the crowd to have the memory", func(api.Status) bool { return !strings.Contains(usage(tr.rig), "held_bytes 0") })
	var answer api.Answer
	for tries := 0; answer.Values == nil && tries < 3; tries++ { // each waits for 4 s, and the crowd would stay for a minute
		answer, err = tr.State(t.Context(), query)
	}
	tr.check(err)
	for i, key := range query.Keys {
		if !bytes.Equal(*answer.Values[i], tip.state[string(key)]) {
			t.Fatalf("key %x has a wrong value", key)
		}
	}
}
