package node

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// holdTurns keeps a node from reading or sending any message, until the result is called or the test ends.
func holdTurns(t *testing.T, n *Node) (resume func()) {
	ctx, resume := context.WithCancel(t.Context())
	held := make(chan struct{})
	go n.call(func() error {
		close(held)
		<-ctx.Done()
		return nil
	})
	<-held
	return resume
}

func TestWhatAPeerSentDuringAPauseDoesNotShowThatItIsStillThere(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	pin, cfg := run(t, config(vfs.NewMem())), config(vfs.NewMem())
	cfg.Pinned = pin.Addresses()[:1]
	n := run(t, cfg)
	await(t, "a proof, and the pin to be heard", func() bool {
		before := n.Status()
		submitCovering(t, n, before.Challenge)
		return before.State == api.Live && !before.Settling && len(before.Neighbours.Heard) == 1
	})
	head := n.head()
	await(t, "the last block", func() bool { return pin.head().Ref() == head.Ref() })

	resume := holdTurns(t, n)
	time.Sleep(maxSilence + hearingTick) // in which the pin asks for its status
	reconnect := holdTurns(t, pin)
	resume()
	time.Sleep(hearingTick)
	if heard := n.Status().Neighbours.Heard; len(heard) > 0 {
		t.Error("it tells its signer that it hears", heard)
	}

	reconnect()
	await(t, "the pin to be heard again", func() bool { return len(n.Status().Neighbours.Heard) == 1 })
}
