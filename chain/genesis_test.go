package chain_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestAChainMayBeginWithAStateAtHeightZero(t *testing.T) {
	testmark.KnownBug(t, "B1769")
	key := make(chain.Bytes, ed25519.PublicKeySize)
	g := chain.Genesis{ChainID: 1, FinalityKey: key, Sequencers: []chain.Sequencer{{PublicKey: key}}}
	g.Block0.StateRoot = chain.Hash{1}
	if err := g.Validate(); err != nil {
		t.Error(err)
	}
}
