package feed

import (
	"context"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/util/bytecache"
)

// ancestors has, for each of some removed blocks, one of its ancestors. That stays true whichever chain the head is on.
type ancestors = bytecache.Cache[chain.Hash, *chain.Header]

// newAncestors has room for a thousand.
func newAncestors() *ancestors {
	const maxBytes, entryBytes = 1 << 20, 1 << 10
	return bytecache.New[chain.Hash](maxBytes, func(*chain.Header) int { return entryBytes })
}

func (f *Feed) parent(h *chain.Header) (*chain.Header, error) {
	return f.parents.Load(h.Hash(), func() (*chain.Header, error) { return f.chain.Parent(h) })
}

// fork finds the newest ancestor of the subscriber's removed block that is on the head's chain. All who
// look for it at once share one walk: each notes how far it has come, and goes on from the furthest.
func (c *Changes) fork(ctx context.Context) (*chain.Header, error) {
	f := c.feed
	for lowest, known := c.at, [2]*chain.Header{c.lowest}; ; {
		for _, further := range known {
			if further == nil || further.Height >= lowest.Height {
				continue
			}
			back, err := f.isCanonical(further) // as after a second reorg
			if err != nil {
				return nil, err
			}
			if !back {
				lowest = further
			}
		}
		c.lowest = lowest
		parent, err := f.parent(lowest)
		if err != nil {
			return nil, err
		}
		canonical, err := f.isCanonical(parent)
		if canonical || err != nil {
			return parent, err
		}
		lowest = parent
		known[0], _ = f.walked.Get(c.at.Hash())
		known[1], _ = f.walked.Get(lowest.Hash())
		if known[0] == nil || known[0].Height > lowest.Height {
			f.walked.Put(c.at.Hash(), lowest)
		}
		err = jsonrpc.Yield(ctx)
		if err != nil {
			return nil, err
		}
	}
}
