package node

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestANodeThatHasNotCaughtUpApprovesNoCertificate(t *testing.T) {
	testmark.Slow(t)
	t.Run("it is on an old disk", func(t *testing.T) {
		t.Parallel()
		fs := vfs.NewCrashableMem()
		n := run(t, config(fs))
		final, replaced := extend(t, n), extend(t, n)
		must(t, n.SubmitCertificate(t.Context(), certificateOf(final)))
		backup := config(fs.CrashClone(vfs.CrashCloneCfg{}))
		must(t, n.SubmitCertificate(t.Context(), certificateOf(submitBranch(t, n, final, 1, 5)[0])))

		backup.AllowStaleStart = true
		restored := run(t, backup)
		wantRefusal(t, restored, replaced.Ref(), "has not caught up")
		must(t, restored.SubmitCertificate(t.Context(), certificateOf(final)))
	})
	for name, proved := range map[string]bool{"it has lost its peers since its proof": true, "it has a signer, and neither peers nor a proof": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peer, cfg := run(t, config(vfs.NewMem())), config(vfs.NewMem())
			cfg.Pinned = peer.Addresses()[:1]
			peer.Close()
			n := run(t, cfg)
			b := *child(n.head())
			fields := b.Header.Fields
			if proved {
				fields.Challenge, fields.TimeMs = n.Status().Challenge, fields.TimeMs-uint64(2*maxSilence.Milliseconds())
			}
			b.Header = fields.Sign(keys.SequencerKey)
			must(t, n.SubmitBlock(t.Context(), &b))
			await(t, "the block", func() bool { s := n.Status(); return s.Head.Height == 1 && (s.State == api.Live) == proved })
			wantRefusal(t, n, b.Header.Ref(), "caught up")

			await(t, "a block that shows the node to be current", func() bool {
				submitCovering(t, n, n.Status().Challenge)
				return n.SubmitCertificate(t.Context(), certificateOf(b.Header)) == nil
			})
		})
	}
}

func TestACertifiedBlockIsNotApprovedAfterAPreviousOneOfAnotherBranch(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	previous, block := extend(t, n), extend(t, n)
	must(t, n.SubmitCertificate(t.Context(), certificateOf(block)))
	must(t, n.CheckCertifiable(t.Context(), block.Ref(), previous.Ref()))
	if err := n.CheckCertifiable(t.Context(), block.Ref(), chain.Ref{Height: 1, Hash: chain.Hash{1}}); !errors.Is(err, api.ErrRejected) {
		t.Errorf("it got %v", err)
	}
}

// quietPair is a node and its one neighbour, whose head is a block that one of them was given over maxSilence ago.
func quietPair(t *testing.T, given func(n, neighbour *Node) *Node) (n, source *Node, head *chain.Header) {
	neighbour, cfg := run(t, config(vfs.NewMem())), config(vfs.NewMem())
	cfg.Bootstrap = neighbour.Addresses()[:1]
	n = run(t, cfg)
	source = given(n, neighbour)
	await(t, "a proof", func() bool {
		submitCovering(t, source, source.Status().Challenge)
		return n.Status().State == api.Live
	})
	head = source.head()
	await(t, "the last block", func() bool { return n.head().Ref() == head.Ref() })
	must(t, n.CheckCertifiable(t.Context(), head.Ref(), chain.Ref{}))
	time.Sleep(maxSilence + 4*hearingTick)
	return n, source, head
}

func TestANodeThatIsCutOffWithANeighbourApprovesNoCertificate(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, source, head := quietPair(t, func(_, neighbour *Node) *Node { return neighbour })
	wantRefusal(t, n, head.Ref(), "caught up")
	submitCovering(t, source, source.Status().Challenge)
	must(t, n.SubmitCertificate(t.Context(), certificateOf(head)))
}

func TestASignersNodeWithoutPinsThatIsCutOffWithANeighbourApprovesNoCertificate(t *testing.T) {
	testmark.KnownBug(t, "B1543")
	n, _, head := quietPair(t, func(n, _ *Node) *Node { return n })
	wantRefusal(t, n, head.Ref(), "caught up")
}

func TestOldBlocksThatComeLateDoNotLetANodeApproveACertificate(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, source, head := quietPair(t, func(_, neighbour *Node) *Node { return neighbour })
	extendBy := func(later time.Duration) {
		b := *child(n.head())
		fields := b.Header.Fields
		fields.TimeMs = n.head().TimeMs + uint64(later.Milliseconds())
		b.Header = fields.Sign(keys.SequencerKey)
		must(t, source.SubmitBlock(t.Context(), &b))
		await(t, "the block", func() bool { return n.head().Ref() == b.Header.Ref() })
	}
	extendBy(time.Millisecond)
	wantRefusal(t, n, head.Ref(), "caught up")

	extendBy(time.Hour) // so by the wall clock no block is old
	must(t, n.CheckCertifiable(t.Context(), head.Ref(), chain.Ref{}))
	time.Sleep(maxSilence + time.Second)
	extendBy(time.Millisecond)
	wantRefusal(t, n, head.Ref(), "caught up")
}

func TestASignersNodeApprovesACertificateOnAQuietChainBesideAHeaderThatNobodyCanLink(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, _, head := quietPair(t, func(n, _ *Node) *Node { return n })
	stray := child(child(head).Header)
	go n.SubmitBlock(t.Context(), stray)
	await(t, "the header", func() bool { return n.Status().Best.Height == stray.Header.Height })
	must(t, n.SubmitCertificate(t.Context(), certificateOf(head)))
}

func TestAHaltedNodeDoesNotSayThatABlockDescendsFromItsRival(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	block, rival := extend(t, n).Ref(), chain.Ref{Height: 1, Hash: chain.Hash{1}}
	must(t, n.SubmitCertificate(t.Context(), certificateFor(block)))
	_ = n.ForceCertificate(t.Context(), certificateFor(rival)) // which halts it
	await(t, "the halt to be saved", func() bool {
		return n.Status().State == api.Halted && n.CheckCertifiable(t.Context(), rival, chain.Ref{}) == nil
	})
	if err := n.CheckCertifiable(t.Context(), block, rival); !errors.Is(err, api.ErrRejected) {
		t.Errorf("it got %v", err)
	}
}

func TestASignersNodeThatHasLostMostOfItsPeersSinceItsLastBlockApprovesNoCertificate(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n := run(t, config(vfs.NewMem()))
	addPeer := func() *Node {
		cfg := config(vfs.NewMem())
		cfg.Pinned, cfg.Hidden = n.Addresses()[:1], true
		return run(t, cfg)
	}
	peers := []*Node{addPeer(), addPeer(), addPeer()}
	await(t, "a proof among three peers", func() bool {
		before := n.Status()
		submitCovering(t, n, before.Challenge)
		return before.Peers.Inbound == len(peers) && before.State == api.Live && !before.Settling
	})
	head := n.head()
	time.Sleep(maxSilence + 4*hearingTick)
	must(t, n.CheckCertifiable(t.Context(), head.Ref(), chain.Ref{}))

	peers[0].Close()
	peers[1].Close()
	await(t, "two peers to leave", func() bool { return n.PeerCounts().Inbound == 1 })
	wantRefusal(t, n, head.Ref(), "caught up")
	addPeer()
	await(t, "an approval among two peers", func() bool { return n.CheckCertifiable(t.Context(), head.Ref(), chain.Ref{}) == nil })
}
