package engineapi

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"log"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/sequencer/group"
)

// forkedBuilder has a client whose chain leaves the node's above one height. The node has pruned the blocks below another.
func forkedBuilder(t *testing.T, fork, lowest uint64) (_ *builder, calls *atomic.Int64) {
	calls = new(atomic.Int64)
	headerAt := func(number uint64) *types.Header { return &types.Header{Number: new(big.Int).SetUint64(number)} }
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked call
		check(t, json.NewDecoder(r.Body).Decode(&asked))
		calls.Add(1)
		var ofNode struct{ Block uint64 }
		if asked.Method == "eth_getBlockByHash" {
			w.Write(replyTo(asked.ID, struct{}{}, nil))
		} else if number := new(hexutil.Uint64); asked.decodeParams(number, new(bool)) {
			hash := map[bool]common.Hash{true: headerAt(uint64(*number)).Hash()}[uint64(*number) <= fork]
			w.Write(replyTo(asked.ID, map[string]any{"number": number, "hash": hash}, nil))
		} else if check(t, json.Unmarshal(asked.Params, &ofNode)); ofNode.Block < lowest {
			w.Write(replyTo(asked.ID, nil, api.ErrPruned))
		} else {
			encoded, _ := rlp.EncodeToBytes([]any{headerAt(ofNode.Block), []any{}, []any{}})
			w.Write(replyTo(asked.ID, map[string]any{"header": map[string]any{"height": ofNode.Block}, "transactions": []chain.Bytes{encoded}}, nil))
		}
	}))
	e, err := NewEngine(url, [32]byte{})
	check(t, err)
	return &builder{engine: e, node: client.New(url)}, calls
}

func TestAForkAtAnyDepthIsFoundInAFewCalls(t *testing.T) {
	const top = 7000
	for _, c := range []struct{ fork, lowest uint64 }{{top, 0}, {top - 1, 0}, {1234, 0}, {1, 0}, {0, 0}, {5000, 5000}, {4999, 5000}} {
		b, calls := forkedBuilder(t, c.fork, c.lowest)
		head, at, err := b.lastShared(t.Context(), top)
		if c.fork < c.lowest && errors.Is(err, api.ErrPruned) {
			continue
		} else if err != nil || head.Height != c.fork || at.number != c.fork || calls.Load() > 80 {
			t.Errorf("for %+v it found %d after %d calls: %v", c, head.Height, calls.Load(), err)
		}
	}
}

func TestOneMemberAtTwoAddressesIsTakenOnlyAtItsOwn(t *testing.T) {
	var keys []ed25519.PrivateKey
	var listed []group.Member
	for range 3 {
		public, key, _ := ed25519.GenerateKey(nil)
		keys, listed = append(keys, key), append(listed, group.Member{Key: public, Address: "127.0.0.1:1"})
	}
	caller, err := newMembers(group.Config{Key: keys[0], Members: listed})
	check(t, err)
	called, err := newMembers(group.Config{Key: keys[1], Members: listed})
	check(t, err)
	others := *caller.others.Load()
	for i := range others {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.TLS, server.EnableHTTP2, server.Config.ErrorLog = called.tls, true, log.New(io.Discard, "", 0)
		server.StartTLS()
		defer server.Close()
		others[i].Address = strings.TrimPrefix(server.URL, "https://")
	}
	for i, url := range caller.urls() {
		response, err := caller.client.Get(url)
		if (err == nil) != (i == 0) {
			t.Errorf("at the address of member %d: %v", i+1, err)
		} else if err == nil {
			response.Body.Close()
		}
	}
}
