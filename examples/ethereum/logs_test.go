package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
)

// geth's index loses a block's logs only in a race, so this shows that it is not asked.
func TestWalletsGetGethsLogsWithoutItsIndex(t *testing.T) {
	p := newArchiveProvider(t)
	emitter := p.deploy(program.New().Op(vm.CALLVALUE).Push(0).Push(0).Op(vm.LOG1).Bytes())
	p.send(&emitter, 1, nil)
	p.advance(2)
	p.send(&emitter, 2, nil)
	last := p.send(&emitter, 1, nil)
	behind, _ := url.Parse(p.toHTTP.target.Load().(string))
	var byRange atomic.Int64
	front, err := p.serve(0, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		byRange.Add(int64(bytes.Count(body, []byte("eth_getLogs")) - bytes.Count(body, []byte("blockHash"))))
		r.Body = io.NopCloser(bytes.NewReader(body))
		httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, r)
	}))
	p.check(err)
	p.toHTTP.target.Store(front)
	endpoint := p.startProxy()
	p.awaitHead(p.dial(endpoint))
	type criteria = map[string]any
	for _, c := range []struct {
		criteria
		logs int // or -1 for an error
	}{
		{criteria{"fromBlock": "0x0", "address": emitter}, 3},
		{criteria{"fromBlock": "earliest", "toBlock": "latest", "topics": []any{word(1)}}, 2},
		{criteria{"fromBlock": "0x0", "toBlock": "0x1", "address": emitter}, 0},
		{criteria{"address": emitter}, 1},
		{criteria{"blockHash": last.BlockHash}, 1},
		{criteria{"fromBlock": "0x2", "toBlock": "0x1"}, -1},
		{criteria{"fromBlock": "0x0", "toBlock": "0xffff"}, -1},
	} {
		for _, at := range []string{endpoint, "ws" + endpoint[len("http"):]} {
			var got, want []json.RawMessage
			err, refusal := p.dial(at).Client().Call(&got, "eth_getLogs", c.criteria), p.dial(behind.String()).Client().Call(&want, "eth_getLogs", c.criteria)
			if (err == nil) != (refusal == nil) || !reflect.DeepEqual(got, want) || (err == nil && len(got) != c.logs) {
				t.Errorf("for %v it gives %d logs, %v; geth gives %d, %v", c.criteria, len(got), err, len(want), refusal)
			}
		}
	}
	if byRange.Load() != 0 {
		t.Errorf("geth was asked for %d ranges", byRange.Load())
	}
}
