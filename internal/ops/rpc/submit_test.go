package rpc_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/node"
)

func TestThePublicPortAcceptsNoSubmission(t *testing.T) {
	source, r := start(t), start(t)
	source.step(1)
	block, err := source.Block(t.Context(), api.Latest)
	r.check(err)
	final := chain.SignCertificate(block.Header.Network, block.Header.Ref(), network.FinalityKey)
	r.expect(api.ErrNoMethod, "tessel_submitBlock", params{"block": chain.Bytes(api.PackBlock(block))})
	r.expect(api.ErrNoMethod, "tessel_submitCertificate", params{"certificate": chain.Bytes(final.Encode())})
	if err := r.SubmitBlock(t.Context(), block); !errors.Is(err, api.ErrNoMethod) {
		t.Errorf("POST /block: %v", err)
	}
}

// countedPropagation counts the blocks that a node publishes.
type countedPropagation struct {
	core.Propagation
	published *atomic.Int64
}

func (p countedPropagation) Publish(b *chain.Block) {
	p.published.Add(1)
	p.Propagation.Publish(b)
}

func TestABlockThatIsAlreadyHeldIsNotPublishedAgain(t *testing.T) {
	const blocks = 2 * finalityLag // so that some are final
	var published atomic.Int64
	r := start(t, func(c *node.Config) {
		seams.Of(c).Policies = func(cfg *core.Config, _ *p2p.Network) {
			cfg.Propagation = func(c *core.Core) core.Propagation { return countedPropagation{core.Relay(c), &published} }
		}
	})
	r.step(blocks)
	for height := range uint64(blocks) {
		block, err := r.Block(t.Context(), api.AtHeight(height+1))
		r.check(err)
		r.check(r.admin.SubmitBlock(t.Context(), block))
	}
	if got := published.Load(); got != blocks {
		t.Errorf("%d blocks were published %d times", blocks, got)
	}
}
