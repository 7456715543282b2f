package node

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

func TestAMovedChainHasNoBlock0(t *testing.T) {
	for name, root := range map[string]chain.Hash{"with a state": {}, "without one": {1}} {
		cfg := config(vfs.NewMem())
		cfg.Genesis = movedGenesis(root)
		n := run(t, cfg)
		want := func(at api.BlockID, refusal error) {
			if b, err := n.Block(at); !errors.Is(err, refusal) {
				t.Errorf("%s, block %v is %v: %v", name, at, b, err)
			}
		}
		if root == (chain.Hash{}) {
			await(t, "the first block", func() bool { return n.head().Height > 0 })
		} else {
			want(api.Latest, api.ErrUnknown)
			want(api.Finalized, api.ErrUnknown)
		}
		want(api.AtHeight(0), api.ErrPruned)
		want(api.AtHash(cfg.Genesis.Origin().Header.Hash()), api.ErrPruned)
		want(api.AtHeight(100), nil)
	}
}

func TestAChainCanMoveAtTheGreatestHeight(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.Genesis = movedGenesis(chain.Hash{})
	cfg.Genesis.Block0.Height = 1 << 52
	n, peerConfig := run(t, cfg), config(vfs.NewMem())
	peerConfig.Genesis, peerConfig.Pinned = cfg.Genesis, n.Addresses()[:1]
	await(t, "the first block", func() bool { return n.head().Height > 0 })
	extend(t, n, run(t, peerConfig))
}

type signedBlocksOnly struct{ t *testing.T }

func (r signedBlocksOnly) Check(b *chain.Block) error {
	if b.Header.IsFirst() {
		r.t.Error("the rule was given the first block")
	}
	return nil
}

func TestARuleIsNotGivenAMovedChainsFirstBlock(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.Genesis, cfg.Rule = movedGenesis(chain.Hash{}), signedBlocksOnly{t}
	n := run(t, cfg)
	await(t, "its payload", func() bool { return n.core.Stages.View().Status().Counters.PayloadBytesSaved > 0 })
	n.Close()
	run(t, cfg) // a start judges the base
}
