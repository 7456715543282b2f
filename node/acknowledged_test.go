package node

import (
	"crypto/rand"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
)

// ackedBlock is a full block with its segments.
func ackedBlock(t *testing.T, parent *chain.Header) *seal.Sealed {
	transaction, diff := make([]byte, 1_000_000), chain.NewDiff(nil)
	rand.Read(transaction)
	sealed, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: parent, Body: chain.NewBody([][]byte{transaction}, diff), Diff: diff})
	if err != nil {
		t.Fatal(err)
	}
	return sealed
}

// ackedIsKept has a signer submit blocks to a node that has a peer, while its disk misbehaves. The node
// then stops, and starts again on a sound disk. The signer submits again whatever was refused, and goes on.
func ackedIsKept(t *testing.T, count int, fault func(errorfs.Op) error) {
	var faulty atomic.Bool
	cfg := config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if faulty.Load() {
			return fault(op)
		}
		return nil
	})))
	peer := run(t, config(vfs.NewMem()))
	cfg.Bootstrap = peer.Addresses()[:1]
	publisher := run(t, cfg)
	await(t, "a connection", func() bool { return peer.PeerCounts() != api.PeerCounts{} })
	tip := extend(t, publisher, peer)

	var blocks, refused []*seal.Sealed
	for range count {
		blocks = append(blocks, ackedBlock(t, tip))
		tip = blocks[len(blocks)-1].Header
	}
	faulty.Store(true)
	for _, b := range blocks {
		if b.SubmitTo(t.Context(), publisher) != nil {
			refused = append(refused, b)
		}
	}
	stopped := publisher.Close()
	faulty.Store(false)

	publisher = run(t, cfg)
	next := ackedBlock(t, tip)
	for _, b := range append(refused, next) {
		if err := b.SubmitTo(t.Context(), publisher); err != nil {
			t.Fatal(err)
		}
	}
	for deadline := time.Now().Add(15 * time.Second); peer.head().Hash() != next.Header.Hash(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the node stopped with the error %v. It has acknowledged every block up to %d, but its head is %d and its peer's is %d",
				stopped, next.Header.Height, publisher.head().Height, peer.head().Height)
		}
	}
}

func TestAFullDiskLosesNoAcknowledgedBlock(t *testing.T) {
	testmark.Slow(t)
	ackedIsKept(t, 1, func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	})
}

// The second block waits behind the first one's fsync when Close is called.
func TestACleanStopLosesNoAcknowledgedBlock(t *testing.T) {
	testmark.Slow(t)
	ackedIsKept(t, 2, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
}
