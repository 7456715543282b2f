package sequencer_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/api"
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

// updatePeer restarts the last peer, at its address, with the genesis of the signers.
func (r *twoSites) updatePeer() {
	r.peerConfig.Genesis, r.peerConfig.Listen = r.genesis, strings.Split(r.peer.Addresses()[0], "/p2p/")[0]
	r.must(r.peer.Close())
	peer, err := node.Start(r.peerConfig)
	r.must(err)
	r.Cleanup(func() { peer.Close() })
	r.peer = peer
}

// missedRotations are the cases of B900 and B975: the pin refuses block 2, for it expects the other key.
var missedRotations = map[string]struct {
	pin, signers *chain.Genesis
	key          ed25519.PrivateKey
}{
	"the pin has missed a rotation":          {network.Genesis, rotatedAt(2), nextKey},
	"the pin has missed that it was put off": {rotatedAt(2), rotatedAt(1_000_000), network.SequencerKey},
}

func TestALoneSignerLosesNoBlockThatItsPinRefusesUntilItIsUpdated(t *testing.T) {
	testmark.Slow(t)
	for name, c := range missedRotations {
		t.Run(name, func(t *testing.T) {
			r := newTwoSites(t)
			r.genesis = c.pin
			pins := r.addressesOfNew(home)
			r.genesis = c.signers
			r.begin(node.Config{Pinned: pins, Hidden: true})
			r.key.Signer = c.key
			refused, err := r.seal(100)
			r.must(err)
			r.await("the pin to refuse it", func(s api.Status) bool { return s.Settling })
			r.updatePeer()
			r.until("the pin to take it", func() bool { return r.peer.Status().Head == refused.Header.Ref() })
			next, err := r.seal(100)
			r.must(err)
			if next.Header.ParentRef() != refused.Header.Ref() {
				t.Errorf("block %s was replaced", refused.Header.Ref())
			}
		})
	}
}

func TestAGroupLosesNoBlockThatItsPinRefusesThoughTheLeadMoves(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	r.genesis = rotatedAt(2)
	hidden := node.Config{Pinned: r.addressesOfNew(home), Hidden: true}
	r.genesis = rotatedAt(1_000_000)
	g := r.startGroup(hidden, hidden)
	r.until("a block that the pin refuses", func() bool { return g.handTo(0).Height >= 2 })
	g.members[0].stop()
	last := g.handTo(1)
	if head := r.peer.Status().Head; head.Height > 1 {
		t.Fatal("the pin has taken block", head)
	}
	r.updatePeer()
	r.until("the pin to follow", func() bool { return r.peer.Status().Head.Height >= last.Height })
	g.wantNothingLost()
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
