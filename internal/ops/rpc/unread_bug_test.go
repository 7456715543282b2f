package rpc_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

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

// docs/threat-model.md: an unread reply is "closed when another caller needs the room".
func TestBugUnreadChangesFromOtherAddressesKeepACallerFromBlocks(t *testing.T) {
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
			t.Logf("after %.1f s: %v (%s)", time.Since(began).Seconds(), err, lockoutHeld(r))
		}
	}
	if refused > 0 {
		t.Errorf("%d of %d calls of tessel_getBlock were refused", refused, asked)
	}
}

// Together they need many times the budget, so each block goes through the queue.
func TestSubscribersThatReadAreNotClosedHoweverManyWaitForMemory(t *testing.T) {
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
