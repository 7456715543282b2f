package rpc_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

func TestAnIdleNodeWithLittleMemoryServesABlockOfManySmallWrites(t *testing.T) {
	testmark.Slow(t)
	r := start(t, func(c *node.Config) { c.MemoryBytes = 256 << 20 })
	state := map[string][]byte{}
	var writes []chain.Write
	for i := range 104_000 {
		w := chain.Write{Key: []byte{byte(i >> 16), byte(i >> 8), byte(i)}, Value: []byte{1}}
		writes, state[string(w.Key)] = append(writes, w), w.Value
	}
	diff := chain.NewDiff(writes)
	draft := seal.Draft{Parent: network.Genesis.Block().Header, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(state), Uncoded: true}
	b := r.seal(draft)
	give(r, &signed{Block: b.Block})
	if _, err := r.Client.Block(t.Context(), api.AtHeight(1)); err != nil {
		t.Error(err)
	}
}

// Each took memory for the bytes of the diff, and then waited for more for its writes.
func TestFollowersDoNotBlockEachOtherAtABlockOfManySmallWrites(t *testing.T) {
	testmark.Slow(t)
	const followers, count = 8, 104_000
	r := start(t, func(c *node.Config) { c.MemoryBytes = 256 << 20 })
	genesis, state := network.Genesis.Block().Header, map[string][]byte{}
	var writes []chain.Write
	for i := range count {
		w := chain.Write{Key: []byte{byte(i >> 16), byte(i >> 8), byte(i)}, Value: []byte{1}}
		writes, state[string(w.Key)] = append(writes, w), w.Value
	}
	diff := chain.NewDiff(writes)
	draft := seal.Draft{Parent: genesis, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(state), Uncoded: true}
	b := r.seal(draft)
	give(r, &signed{Block: b.Block})

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var all sync.WaitGroup
	var passed atomic.Int32
	for range followers {
		all.Go(func() {
			f := &client.Follower{Nodes: []*client.Client{r.Client}, Applied: []chain.Ref{genesis.Ref()}}
			defer f.Close()
			if _, err := f.Next(ctx); err == nil {
				passed.Add(1)
			}
		})
	}
	if all.Wait(); passed.Load() < followers {
		t.Errorf("%d of %d have passed the block", passed.Load(), followers)
	}
}

// The blocks are more than the node's cache holds, and the replies are read in turn, a little at a time.
func TestBlocksAndPagesThatAreReadSlowlyAreExactAndHoldNoMemory(t *testing.T) {
	testmark.Slow(t)
	tr, genesis := newTree(start(t, leastMemory))
	blocks, _ := tr.largeValues(genesis, 10)
	var small []chain.Write
	for i := range 3000 {
		small = append(small, chain.Write{Key: fmt.Append(nil, "small", i), Value: bytes.Repeat([]byte{byte(i)}, 200)})
	}
	blocks = append(blocks, tr.signWrites(blocks[9], small))
	tip := give(tr.rig, blocks...)
	calls := []string{`"tessel_scanState","params":{"block":"latest"}`, `"tessel_scanState","params":{"block":"latest","prefix":"0x73"}`}
	for _, b := range blocks {
		calls = append(calls, fmt.Sprintf(`"tessel_getBlock","params":{"block":%d}`, b.Header.Height))
	}
	var bodies []io.Reader
	for _, call := range calls {
		reply, err := http.ReadResponse(bufio.NewReader(tr.postFrom("127.0.0.1", `{"jsonrpc":"2.0","id":1,"method":`+call+`}`)), nil)
		tr.check(err)
		bodies = append(bodies, reply.Body)
	}
	if held := usage(tr.rig); !strings.Contains(held, "held_bytes 0") {
		t.Error(held)
	}
	texts := make([]bytes.Buffer, len(bodies))
	for more := true; more; {
		more = false
		for i, body := range bodies {
			_, err := io.CopyN(&texts[i], body, 100_000)
			more = more || err == nil
		}
	}
	for i, prefix := range []string{"", "s"} {
		var reply struct {
			Result api.ScanPage `json:"result"`
		}
		tr.check(json.Unmarshal(texts[i].Bytes(), &reply))
		want := maps.Clone(tip.state)
		maps.DeleteFunc(want, func(key string, _ []byte) bool { return !strings.HasPrefix(key, prefix) })
		for page, err := reply.Result, error(nil); ; page, err = tr.ScanState(t.Context(), api.ScanQuery{Cursor: page.Cursor}) {
			tr.check(err)
			for _, entry := range page.Entries {
				if !bytes.Equal(entry.Value, want[string(entry.Key)]) {
					t.Fatalf("key %x has a wrong value, or came twice", entry.Key)
				}
				delete(want, string(entry.Key))
			}
			if page.Cursor == nil {
				break
			}
		}
		if len(want) > 0 {
			t.Errorf("the scan of %q missed %d keys", prefix, len(want))
		}
	}
	for i, b := range blocks {
		if want, err := json.Marshal(api.BlockOf(b.Block)); err != nil || !bytes.Contains(texts[2+i].Bytes(), want) {
			t.Errorf("block %d came out wrong (%v)", b.Header.Height, err)
		}
	}
}
