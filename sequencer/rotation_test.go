package sequencer_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

var nextKey = refchain.NewNetwork(2).SequencerKey

// rotatedAt is the genesis in which nextKey signs from a height.
func rotatedAt(height uint64) *chain.Genesis {
	g := network.Genesis
	next := chain.Sequencer{FromHeight: height, PublicKey: chain.Bytes(nextKey.Public().(ed25519.PublicKey))}
	return &chain.Genesis{ChainID: g.ChainID, Block0: g.Block0, FinalityKey: g.FinalityKey, Sequencers: append(slices.Clone(g.Sequencers), next)}
}

func TestANewKeySignsOnlyOnceThePinsWouldTakeItsBlock(t *testing.T) {
	testmark.Long(t)
	r := newTwoSites(t)
	pins := r.addressesOfNew(home)
	r.genesis = rotatedAt(2)
	r.begin(node.Config{Pinned: pins, Hidden: true}) // the old key's last block needs no rotation

	r.key.Signer = nextKey
	if err := r.wantNothingSigned(time.Minute); !errors.Is(err, sequencer.ErrNodeBehind) || !strings.Contains(err.Error(), "genesis file") {
		t.Error("it failed with", err)
	}

	r.must(r.peer.Close())
	r.peerConfig.Genesis, r.peerConfig.Listen = r.genesis, strings.Split(pins[0], "/p2p/")[0]
	r.await("the pin's going", func(s api.Status) bool { return s.Settling })
	pin, err := node.Start(r.peerConfig)
	r.must(err)
	defer pin.Close()
	r.await("the pin", func(s api.Status) bool { return !s.Settling })
	_, err = r.seal(100)
	r.must(err)
	if !r.within(time.Minute, func() bool { return pin.Status().Head.Height == 2 }) {
		t.Error("the pin has not taken the new key's block")
	}
}

// The rotation was put off from block 2 to block 9, and the pin was not told.
func TestASignerDoesNotCountAPinWhoseRotationItDoesNotKnow(t *testing.T) {
	testmark.Long(t)
	r := newTwoSites(t)
	r.genesis = rotatedAt(2)
	pins := r.addressesOfNew(home)
	r.genesis = rotatedAt(9)
	r.begin(node.Config{Pinned: pins, Hidden: true})
	if err := r.wantNothingSigned(time.Minute); !errors.Is(err, sequencer.ErrNodeBehind) || !strings.Contains(err.Error(), "genesis file") {
		t.Error("it failed with", err)
	}
}

// The pin would take block 2, but not block 3.
func TestNoBatchIsSignedThatRunsIntoAPinsRotation(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	r.genesis = rotatedAt(3)
	pins := r.addressesOfNew(home)
	r.genesis = network.Genesis
	r.begin(node.Config{Pinned: pins, Hidden: true})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	draft := seal.Draft{Diff: chain.NewDiff(nil)}
	draft.Body = chain.NewBody(nil, draft.Diff)
	if sealed, err := r.signer.Extend(ctx, draft, draft); len(sealed) > 0 {
		t.Fatalf("it signed %d blocks: %v", len(sealed), err)
	}
	_, err := r.signer.Extend(t.Context(), draft)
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
