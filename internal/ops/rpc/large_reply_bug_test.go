package rpc_test

import (
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

func TestBugAnIdleNodeWithLittleMemoryServesABlockOfManySmallWrites(t *testing.T) {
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
