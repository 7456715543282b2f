package rpc_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

// longIndex searches as if it had some 80 million blocks, on a disk that takes a millisecond for a page.
type longIndex struct {
	storage.Store
	pages, searches atomic.Int64 // read so far, and under way
}

const longIndexPages = 20_000

var unknownHash = chain.Hash{1}

func (s *longIndex) Find(hash chain.Hash, yield func() error) (uint64, error) {
	s.searches.Add(1)
	defer s.searches.Add(-1)
	for page := 0; hash == unknownHash && page < longIndexPages; page++ {
		time.Sleep(time.Millisecond)
		if s.pages.Add(1); yield == nil {
			continue
		}
		if err := yield(); err != nil {
			return 0, err
		}
	}
	return s.Store.Find(hash, yield)
}

func startWithLongIndex(t *testing.T) (*rig, *longIndex) {
	index := new(longIndex)
	r := start(t, func(c *node.Config) {
		seams.Of(c).Policies = func(cfg *core.Config, _ *p2p.Network) { index.Store, cfg.Store = cfg.Store, index }
	})
	r.step(1)
	return r, index
}

func TestASearchForAHashEndsWithItsCallersBudget(t *testing.T) {
	testmark.Slow(t)
	for _, method := range []string{"tessel_getHeader", "tessel_getBlock", "tessel_getState", "tessel_scanState"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			r, index := startWithLongIndex(t)
			p := params{"block": api.BlockID{Hash: &unknownHash}}
			if method == "tessel_getState" {
				p["keys"] = keys("a")
			}
			if err := r.Call(t.Context(), method, p, new(any)); !errors.Is(err, api.ErrLimit) || index.pages.Load() > 2100 {
				t.Errorf("it has read %d pages, and says: %v", index.pages.Load(), err)
			}
		})
	}
}

func TestASearchForAHashEndsWhenItsCallerHangsUp(t *testing.T) {
	r, index := startWithLongIndex(t)
	call := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"tessel_getHeader","params":{"block":"%s"}}`, unknownHash)
	conn := r.send(r.node.RPCURL(), "/", len(call), call)
	r.await("the search to begin", func(api.Status) bool { return index.pages.Load() > 0 })
	conn.Close()
	before := index.pages.Load()
	r.await("the search to end", func(api.Status) bool { return index.searches.Load() == 0 })
	if after := index.pages.Load() - before; after > 500 {
		t.Errorf("%d pages were read for a caller that had gone", after)
	}
}
