package rpc_test

import (
	"errors"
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
	"github.com/tessel-network/tessel/proof"
)

// grownState has some steps to take before it can give a proof or a chunk.
type grownState struct {
	storage.State
	steps atomic.Int64
}

func (s *grownState) isUnfinished() bool {
	if s.steps.Add(-1) < 0 {
		return false
	}
	time.Sleep(100 * time.Millisecond)
	return true
}

func (s *grownState) Read(at chain.Ref, keys [][]byte, prove bool, waiter statedb.Waiter) (values, proofs [][]byte, err error) {
	if prove && s.isUnfinished() {
		return nil, nil, statedb.ErrUnfinished
	}
	return s.State.Read(at, keys, prove, waiter)
}

func (s *grownState) ExportInSteps(at chain.Ref, prefix proof.Prefix, maxBytes int) (*proof.Chunk, error) {
	if s.isUnfinished() {
		return nil, statedb.ErrUnfinished
	}
	return s.State.ExportInSteps(at, prefix, maxBytes)
}

func TestALongReadEndsWithItsCallersBudgetAndTheNextCallGoesOn(t *testing.T) {
	testmark.Slow(t)
	for method, p := range map[string]params{"tessel_getState": {"keys": keys("a"), "proof": true}, "tessel_scanState": {"block": 1}} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			grown := new(grownState)
			r := start(t, func(c *node.Config) {
				seams.Of(c).Policies = func(cfg *core.Config, _ *p2p.Network) { grown.State, cfg.State = cfg.State, grown }
			})
			r.step(1)
			grown.steps.Store(30)
			err := r.Call(t.Context(), method, p, new(any))
			if !errors.Is(err, api.ErrLimit) || grown.steps.Load() < 9 {
				t.Fatalf("with %d steps to go it says: %v", grown.steps.Load(), err)
			}
			for calls := 0; errors.Is(err, api.ErrLimit) && calls < 30; calls++ {
				err = r.Call(t.Context(), method, p, new(any))
			}
			r.check(err)
		})
	}
}
