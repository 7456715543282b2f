package rpc_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
)

func TestACertificateAloneEndsAWaitForAFinalizedHeight(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	tip := give(r, tr.sign(genesis, 3, 1)...)
	longest := uint64(30_000)
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second) // which only a query that is not woken needs
	defer cancel()
	answered := make(chan error, 1)
	go func() {
		answer, err := r.State(ctx, api.Query{Keys: keys("a"), Block: api.Finalized, MinHeight: 3, WaitMs: &longest})
		if err == nil && answer.Hash != tip.hash() {
			err = errors.New("it was answered at another block")
		}
		answered <- err
	}()
	r.await("the query to wait", func(api.Status) bool { return running("jsonrpc.Wait") })
	finalize(r, tip)
	r.check(<-answered)
}

func TestAFollowerGivesUpOnAFilterThatIsTooLargeToSend(t *testing.T) {
	r := start(t)
	r.step(1)
	for name, filter := range map[string]api.Filter{
		"many keys":     {Keys: slices.Repeat([]chain.Bytes{make([]byte, 32)}, 30_000)},
		"short keys":    {Keys: slices.Repeat(keys("a"), 30_000)},
		"a long prefix": {Prefixes: []chain.Bytes{make([]byte, 1<<20)}},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		f := client.Follower{Nodes: []*client.Client{r.Client}, Filter: filter, Applied: []chain.Ref{network.Genesis.Block().Header.Ref()}}
		f.Retrying = func(err error) {
			t.Errorf("%s: it tries again after %v", name, err)
			cancel()
		}
		if _, err := f.Next(ctx); !errors.Is(err, api.ErrInvalidParams) {
			t.Errorf("%s: %v", name, err)
		}
		cancel()
	}
}
