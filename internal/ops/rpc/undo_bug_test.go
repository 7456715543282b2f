package rpc_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/devseq"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// undoBugReorg has subscribers to every key, who read at once, follow a reorg of full
// blocks on an idle node with the default settings.
func undoBugReorg(t *testing.T, depth, subscribers int) {
	r := start(t)
	signer, err := devseq.Open(t.Context(), devseq.Config{Network: network, BlockBytes: chain.MaxPayloadBytes, FinalityLag: 900, FS: vfs.NewMem(), Dir: "state"}, r.signer)
	r.check(err)
	defer signer.Close()
	for range depth + 5 {
		r.check(signer.Step(t.Context()))
	}
	r.await("the tip", func(s api.Status) bool { return s.Head == signer.Head().Ref() && s.State == api.Live })
	var streams []changeStream
	for range subscribers {
		streams = append(streams, r.changes(api.Filter{}))
	}
	tip, err := signer.Reorg(t.Context(), uint64(depth))
	r.check(err)

	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	var all sync.WaitGroup
	began := time.Now()
	for i, stream := range streams {
		all.Go(func() {
			for events := 0; ; events++ {
				event, err := stream.Next(ctx)
				if err != nil {
					t.Errorf("subscriber %d, after %d events and %s: %v", i, events, time.Since(began).Round(time.Second), err)
				}
				if err != nil || event.Hash == tip.Hash {
					return
				}
			}
		})
	}
	all.Wait()
}

// Each holds half of a plan, and waits for the memory that the other holds.
func TestBugTwoSubscribersBlockEachOtherInAReorgOfTwentyBlocks(t *testing.T) {
	testmark.Long(t)
	undoBugReorg(t, 20, 2)
}

// The plan for all of a reorg must fit in an address's memory at once.
func TestBugALoneSubscriberGetsNoUndoInAReorgOfFortyBlocks(t *testing.T) {
	testmark.Long(t)
	undoBugReorg(t, 40, 1)
}

// Events pause while the node leaves a branch that finality has ruled out, and by the
// time that it is live again it has discarded those blocks, and finality has passed the fork.
func TestBugAWaitingSubscriberGetsNoUndoWhenACertificateForcesTheReorg(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	fork := give(r, tr.sign(genesis, 3, 1)...)
	lost := give(r, tr.sign(fork, 5, 100)...)
	stream := r.changes(api.Filter{})
	first := make(chan error, 1)
	go func() {
		event, err := stream.Next(t.Context())
		if err == nil && (event.Type != api.Undo || event.Hash != lost.hash()) {
			t.Errorf("the first event is %+v", event)
		}
		first <- err
	}()

	rival := tr.sign(fork, 12, 1)
	r.check(r.node.ForceCertificate(t.Context(), chain.SignCertificate(network.Genesis.Network(), rival[9].Header.Ref(), network.FinalityKey)))
	for _, b := range rival {
		r.check(r.node.SubmitBlock(t.Context(), b.Block))
		time.Sleep(50 * time.Millisecond)
	}
	if err := <-first; err != nil {
		t.Error(err)
	}
}
