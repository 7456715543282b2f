package sequencer_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

var nextKey = refchain.NewNetwork(2).SequencerKey

// rotatedAt is the genesis in which nextKey signs from a height.
func rotatedAt(height uint64) *chain.Genesis {
	g := network.Genesis
	next := chain.Sequencer{FromHeight: height, PublicKey: chain.Bytes(nextKey.Public().(ed25519.PublicKey))}
	return &chain.Genesis{ChainID: g.ChainID, Block0: g.Block0, FinalityKey: g.FinalityKey, Sequencers: append(slices.Clone(g.Sequencers), next)}
}

func TestANewKeySignsThoughEveryPeerHasMissedTheRotation(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	peers := r.addressesOfNew(home)
	r.genesis = rotatedAt(2)
	r.begin(node.Config{Bootstrap: peers})
	r.key.Signer = nextKey
	_, err := r.seal(100)
	r.must(err)
}

func TestOnePinOfThreeWithAnotherRotationHoldsUpNothing(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	r.genesis = rotatedAt(2)
	pins := r.addressesOfNew(home)
	r.genesis = rotatedAt(9) // a roll-out that has yet to reach the signer's node
	pins = append(pins, r.addressesOfNew(home, home)...)
	r.genesis = network.Genesis
	r.begin(node.Config{Pinned: pins, Hidden: true})
	for r.signer.Head().Height < 8 {
		_, err := r.seal(100)
		r.must(err)
	}
}

// The pin would take another block 2 from the old key, wherever the rotation is.
func TestTheOldKeyCanReplaceItsLastBlock(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, rotation := range []uint64{3, 4} {
		t.Run(fmt.Sprint("rotation at ", rotation), func(t *testing.T) {
			r := newTwoSites(t)
			pins := r.addressesOfNew(home)
			r.genesis = rotatedAt(rotation)
			r.begin(node.Config{Pinned: pins, Hidden: true})
			parent := r.signer.Head()
			_, err := r.seal(100)
			r.must(err)
			r.must(r.signer.Unwind(parent))
			if _, err := r.seal(100); err != nil {
				t.Error("block 2 was not replaced:", err)
			}
			r.must(r.signer.Close())
			if err := r.open(t.Context()); err != nil {
				t.Error("the old key could not be opened again:", err)
			}
		})
	}
}
