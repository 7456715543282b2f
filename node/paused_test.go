package node

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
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
	wantRefusal(t, n, head.Ref(), "caught up")

	reconnect()
	await(t, "the pin to be heard again", func() bool { return len(n.Status().Neighbours.Heard) == 1 })
	await(t, "an approval", func() bool { return n.CheckCertifiable(t.Context(), head.Ref(), chain.Ref{}) == nil })
}

func TestAnOldHeadDoesNotLowerTheUsualNumberOfPeers(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	for signedAgo, want := range map[time.Duration]int{time.Minute: 6, time.Second: 0} {
		must(t, n.call(func() error {
			n.usualPeers = usualPeers{count: 6}
			if n.noteUsualPeers(chain.Ref{Height: 1}, signedAgo); n.usualPeers.count != want {
				t.Errorf("with a head of %s ago it counts %d peers as usual, and not %d", signedAgo, n.usualPeers.count, want)
			}
			return nil
		}))
	}
}

func TestASignersNodeThatRestartsWithoutMostOfItsPeersApprovesNoCertificate(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	cfg := config(vfs.NewMem())
	n := run(t, cfg)
	join := func(peer Config) *Node {
		before := n.PeerCounts().Inbound
		peer.Pinned, peer.Hidden = n.Addresses()[:1], true
		joined := run(t, peer)
		await(t, "a peer to join", func() bool { return n.PeerCounts().Inbound > before })
		return joined
	}
	near, far := config(vfs.NewMem()), config(vfs.NewMem())
	for _, stopped := range []*Node{join(near), join(far), join(config(vfs.NewMem())), n} {
		stopped.Close()
	}

	n = run(t, cfg)
	join(near)
	head := extend(t, n).Ref() // with no proof, as when a member hands over its old blocks
	time.Sleep(maxSilence + hearingTick)
	wantRefusal(t, n, head, "half of its peers")
	join(far)
	await(t, "an approval among two peers", func() bool { return n.CheckCertifiable(t.Context(), head, chain.Ref{}) == nil })
}
