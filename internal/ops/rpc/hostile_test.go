package rpc_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

// send opens a connection, and writes the first bytes of a POST of some length.
func (r *rig) send(url, path string, length int, body string) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	r.check(err)
	r.Cleanup(func() { conn.Close() })
	// The node may cut a connection off while it is being written to.
	_, _ = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, length, body)
	return conn
}

func TestStalledUploadsDoNotBlockARealSubmission(t *testing.T) {
	testmark.Slow(t)
	source, r := start(t), start(t)
	source.openSequencer(chain.MaxPayloadBytes)
	source.step(2)
	almostAll := strings.Repeat(" ", chain.MaxPayloadBytes-1)
	for range 150 { // together, more than all uploads may hold
		r.send(r.node.SubmitURL(), "/block", chain.MaxPayloadBytes, almostAll[:1000])
		r.send(r.node.SubmitURL(), "/", chain.MaxPayloadBytes, almostAll)
	}
	first, err := source.Block(t.Context(), api.AtHeight(1))
	r.check(err)
	second, err := source.Block(t.Context(), api.AtHeight(2))
	r.check(err)
	r.check(errors.Join(
		r.signer.SubmitBlock(t.Context(), first),
		r.signer.Call(t.Context(), "tessel_submitBlock", params{"block": chain.Bytes(api.PackBlock(second))}, nil),
	))
	r.await("both blocks", func(s api.Status) bool { return s.Head == second.Header.Ref() })
}

func TestARebindingNameIsRefusedOnAPortThatListensEverywhere(t *testing.T) {
	r := start(t, func(c *node.Config) { c.RPC, c.RPCOrigins = "0.0.0.0:0", []string{"https://rpc.example"} })
	for host, want := range map[string]int{
		"rebound.example:7341": http.StatusForbidden,
		"rebound.:7341":        http.StatusForbidden,
		"rpc.example":          http.StatusOK,
		"127.0.0.1:7341":       http.StatusOK,
		"tessel":               http.StatusOK, // a container, or a proxy's name for its upstream
	} {
		request, _ := http.NewRequest(http.MethodGet, r.node.RPCURL()+"/livez", nil)
		request.Host, request.Close = host, true
		response, err := http.DefaultClient.Do(request)
		r.check(err)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("%s got %s", host, response.Status)
		}
	}
}

// slowState takes a while for each key, as proofs at an old block do, and counts.
type slowState struct {
	storage.State
	keys    atomic.Int64 // read so far
	readers atomic.Int64 // at work now
	most    atomic.Int64 // readers ever at work at once
}

const slowKey = 10 * time.Millisecond

func (s *slowState) Read(at chain.Ref, keys [][]byte, prove bool, waiter statedb.Waiter) (values, proofs [][]byte, err error) {
	now := s.readers.Add(1)
	defer s.readers.Add(-1)
	for most := s.most.Load(); now > most && !s.most.CompareAndSwap(most, now); {
		most = s.most.Load()
	}
	for range keys {
		time.Sleep(slowKey)
		s.keys.Add(1)
	}
	return s.State.Read(at, keys, prove, waiter)
}

func startSlow(t *testing.T, cores int) (*rig, *slowState) {
	slow := new(slowState)
	r := start(t, func(c *node.Config) {
		c.Cores = cores
		seams.Of(c).Policies = func(cfg *core.Config, _ *p2p.Network) { slow.State, cfg.State = cfg.State, slow }
	})
	r.step(1)
	return r, slow
}

const slowBatchKeys = 400

func (r *rig) sendSlowBatch() net.Conn {
	const call = `{"jsonrpc":"2.0","id":1,"method":"tessel_getState","params":{"keys":["0x01","0x02","0x03","0x04"],"proof":true}}`
	batch := "[" + strings.Repeat(call+",", slowBatchKeys/4-1) + call + "]"
	return r.send(r.node.RPCURL(), "/", len(batch), batch)
}

func TestSlowQueriesNeverTakeEveryCoreNorKeepOthersOut(t *testing.T) {
	const cores = 4
	r, slow := startSlow(t, cores)
	for range 64 {
		r.sendSlowBatch()
	}
	r.await("the batches to be under way", func(api.Status) bool { return slow.keys.Load() > 100 })
	r.step(1)
	r.expect(nil, "tessel_getState", params{"keys": keys("a")})
	if most := slow.most.Load(); most >= cores {
		t.Errorf("%d queries read at once, on %d cores", most, cores)
	}
}

// running reports whether any goroutine is within a function.
func running(function string) bool {
	stacks := make([]byte, 1<<20)
	return strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), function)
}

func TestWorkStopsWhenItsCallerHangsUp(t *testing.T) {
	r, slow := startSlow(t, 4)
	conn := r.sendSlowBatch()
	r.await("the batch to begin", func(api.Status) bool { return slow.keys.Load() > 0 })
	conn.Close()
	before := slow.keys.Load()
	r.await("the batch to end", func(api.Status) bool { return !running("jsonrpc.(*Server).answer") })
	if after := slow.keys.Load() - before; after > 10 {
		t.Errorf("%d keys were read for a caller that had gone", after)
	}
}

func TestARequestThatOverspendsIsToldSo(t *testing.T) {
	r, slow := startSlow(t, 4)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	many := make([]chain.Bytes, 1000)
	for i := range many {
		many[i] = chain.Bytes(fmt.Sprint(i))
	}
	_, err := r.State(ctx, api.Query{Keys: many, Proof: true})
	if !errors.Is(err, api.ErrLimit) || !strings.Contains(err.Error(), "ask for less") {
		t.Errorf("after %d slow keys it got %v", slow.keys.Load(), err)
	}
}

func TestABatchWaitsNoLongerThanOneOfItsCallsMay(t *testing.T) {
	r := start(t)
	r.step(1)
	const wait = `{"jsonrpc":"2.0","id":1,"method":"tessel_getState","params":{"keys":[],"minHeight":99,"waitMs":500}}`
	batch := "[" + strings.Repeat(wait+",", 99) + wait + "]"
	conn := r.send(r.node.RPCURL(), "/", len(batch), batch)
	r.check(conn.SetReadDeadline(time.Now().Add(25 * time.Second))) // half of what the waits add up to
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	r.check(err)
	defer reply.Body.Close()
	if text, _ := io.ReadAll(reply.Body); strings.Count(string(text), "-32002") != 100 {
		t.Errorf("it got %.300s", text)
	}
}
