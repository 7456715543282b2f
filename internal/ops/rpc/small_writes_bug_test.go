package rpc_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// Each took memory for the bytes of the diff, and then waited for more for its writes.
func TestBugFollowersDoNotBlockEachOtherAtABlockOfManySmallWrites(t *testing.T) {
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
