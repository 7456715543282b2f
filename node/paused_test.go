package node

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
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

// restartWithOnePeerOfThree returns a node that has just restarted, and a function that brings back a second peer.
func restartWithOnePeerOfThree(t *testing.T) (n *Node, bringBack func()) {
	cfg := config(vfs.NewMem())
	n = run(t, cfg)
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
	return n, func() { join(far) }
}

func TestASignersNodeThatRestartsWithoutMostOfItsPeersApprovesNoCertificate(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, bringBack := restartWithOnePeerOfThree(t)
	head := extend(t, n).Ref() // with no proof, as when a member hands over its old blocks
	time.Sleep(maxSilence + hearingTick)
	wantRefusal(t, n, head, "half of its peers")
	bringBack()
	await(t, "an approval among two peers", func() bool { return n.CheckCertifiable(t.Context(), head, chain.Ref{}) == nil })
}

// submitAged gives a node that has stopped settling its next block, with no proof and with a date that is age ago.
func submitAged(t *testing.T, n *Node, age time.Duration) chain.Ref {
	await(t, "the node to settle", func() bool { return !n.Status().Settling })
	diff := chain.NewDiff(nil)
	b, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: n.head(), Time: time.Now().Add(-age), Body: chain.NewBody(nil, diff), Diff: diff})
	must(t, err)
	must(t, n.SubmitBlock(t.Context(), b.Block))
	await(t, "the block", func() bool { return n.head().Ref() == b.Header.Ref() })
	return b.Header.Ref()
}

func TestARestartedSignersNodeWithoutMostOfItsPeersRefusesAnOldBlockAtOnce(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, bringBack := restartWithOnePeerOfThree(t)
	head := submitAged(t, n, time.Minute)
	wantRefusal(t, n, head, "half of its peers")
	bringBack()
	await(t, "an approval among two peers", func() bool { return n.CheckCertifiable(t.Context(), head, chain.Ref{}) == nil })
}

func TestARestartedSignersNodeWithASlowClockAndWithoutMostOfItsPeersRefusesAnOldBlockAtOnce(t *testing.T) {
	testmark.KnownRace(t, "B1543") // it shows for only 10 s
	t.Parallel()
	n, _ := restartWithOnePeerOfThree(t)
	wantRefusal(t, n, submitAged(t, n, 0), "half of its peers") // by a slow clock, an old block is new
}

func TestPeersThatHaveLeftDoNotStopTheFinalityOfASignerThatGivesNoProofs(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, clockAhead := range map[string]time.Duration{"right clock": 0, "fast clock": time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, _ := restartWithOnePeerOfThree(t)
			approves := func() bool {
				head := submitAged(t, n, clockAhead)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				return n.CheckCertifiable(ctx, head, chain.Ref{}) == nil
			}
			for began := time.Now(); !approves(); {
				if time.Since(began) > 10*relearnAfter {
					t.Fatal("blocks keep coming, and it approves none")
				}
			}
		})
	}
}

func TestTheSignersClockIsNotLearntWhileOldBlocksComeFasterThanTheyWereSigned(t *testing.T) {
	var c signersClock
	now := time.Now()
	date := now.Add(-time.Hour)
	follow := func(d, pace time.Duration) {
		for range d / hearingTick {
			now, date = now.Add(hearingTick), date.Add(pace*hearingTick)
			c.age(now, uint64(date.UnixMilli()))
		}
	}
	follow(10*time.Minute, 2)
	if follow(maxSilence, 0); !c.learning(now) {
		t.Error("it trusts its estimate 10 s after the last old block")
	}
	if follow(relearnAfter, 1); c.learning(now) {
		t.Error("it does not trust its estimate after 30 s of blocks at the chain's pace")
	}
}

func TestANodeThatCatchesUpToAnOldBlockAfterItsStartApprovesNoCertificate(t *testing.T) {
	testmark.KnownRace(t, "B1543") // it shows for only 10 s
	t.Parallel()
	neighbour, cfg := run(t, config(vfs.NewMem())), config(vfs.NewMem())
	first := submitAged(t, neighbour, time.Hour)
	cfg.Bootstrap = neighbour.Addresses()[:1]
	n := run(t, cfg)
	await(t, "the first block", func() bool { return n.head().Ref() == first })
	time.Sleep(2 * time.Second) // for its nonce to reach the neighbour
	diff := chain.NewDiff(nil)
	b, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: n.head(), Body: chain.NewBody(nil, diff), Diff: diff, Challenge: neighbour.Status().Challenge})
	must(t, err)
	time.Sleep(2 * maxSilence)
	must(t, neighbour.SubmitBlock(t.Context(), b.Block))
	await(t, "the block", func() bool { return n.head().Ref() == b.Header.Ref() })
	wantRefusal(t, n, b.Header.Ref(), "caught up")
}
