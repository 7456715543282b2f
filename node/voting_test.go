package node

import (
	"errors"
	"sync"
	"testing"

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
		final, replaced := prove(t, n), extend(t, n)
		must(t, n.SubmitCertificate(t.Context(), certificateOf(final)))
		backup := config(fs.CrashClone(vfs.CrashCloneCfg{}))
		must(t, n.SubmitCertificate(t.Context(), certificateOf(submitBranch(t, n, final, 1, 5)[0])))

		backup.AllowStaleStart = true
		restored := run(t, backup)
		wantRefusal(t, restored, replaced.Ref(), "has not caught up")
		must(t, restored.SubmitCertificate(t.Context(), certificateOf(final)))
	})
	t.Run("it has fallen behind since its proof", func(t *testing.T) {
		t.Parallel()
		cfg, peerCfg, slow := config(vfs.NewMem()), config(vfs.NewMem()), make(holdsUp)
		cfg.Rule = slow
		n := run(t, cfg)
		release := sync.OnceFunc(func() { close(slow) })
		defer release()
		head := prove(t, n)
		block, err := n.Block(api.AtHeight(1))
		must(t, err)
		peer := run(t, peerCfg)
		must(t, peer.SubmitBlock(t.Context(), block))
		tip := submitBranch(t, peer, head, 100, 1)[99]
		peer.Close()
		peerCfg.Pinned = n.Addresses()[:1]
		run(t, peerCfg)
		await(t, "the refusal of queries", func() bool { return n.Status().State == api.Syncing })
		wantRefusal(t, n, head.Ref(), "it is syncing")

		release()
		await(t, "the tip", func() bool { return n.Status().Head == tip.Ref() })
		must(t, n.SubmitCertificate(t.Context(), certificateOf(head)))
	})
	t.Run("it has a signer, and no proof", func(t *testing.T) {
		t.Parallel()
		peer, cfg := run(t, config(vfs.NewMem())), config(vfs.NewMem())
		cfg.Pinned = peer.Addresses()[:1]
		peer.Close()
		n := run(t, cfg)
		b := child(n.head())
		must(t, n.SubmitBlock(t.Context(), b))
		await(t, "the block", func() bool { return n.Status().Head == b.Header.Ref() })
		wantRefusal(t, n, b.Header.Ref(), "caught up")

		await(t, "a block that shows the node to be current", func() bool {
			submitCovering(t, n, n.Status().Challenge)
			return n.SubmitCertificate(t.Context(), certificateOf(b.Header)) == nil
		})
	})
}

// holdsUp is a rule that takes until it is closed for any block but the first.
type holdsUp chan struct{}

func (r holdsUp) Check(b *chain.Block) error {
	if b.Header.Height > 1 {
		<-r
	}
	return nil
}

func TestACertifiedBlockIsNotApprovedAfterAPreviousOneOfAnotherBranch(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	previous, block := prove(t, n), extend(t, n)
	must(t, n.SubmitCertificate(t.Context(), certificateOf(block)))
	must(t, n.CheckCertifiable(t.Context(), block.Ref(), previous.Ref()))
	if err := n.CheckCertifiable(t.Context(), block.Ref(), chain.Ref{Height: 1, Hash: chain.Hash{1}}); !errors.Is(err, api.ErrRejected) {
		t.Errorf("it got %v", err)
	}
}

func TestANodeApprovesACertificateBesideAHeaderThatNobodyCanLink(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	head := prove(t, n)
	stray := child(child(head).Header)
	go n.SubmitBlock(t.Context(), stray)
	await(t, "the header", func() bool { return n.Status().Best.Height == stray.Header.Height })
	must(t, n.SubmitCertificate(t.Context(), certificateOf(head)))
}

func TestAHaltedNodeDoesNotSayThatABlockDescendsFromItsRival(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	block, rival := prove(t, n).Ref(), chain.Ref{Height: 1, Hash: chain.Hash{1}}
	must(t, n.SubmitCertificate(t.Context(), certificateFor(block)))
	_ = n.ForceCertificate(t.Context(), certificateFor(rival)) // which halts it
	await(t, "the halt to be saved", func() bool {
		return n.Status().State == api.Halted && n.CheckCertifiable(t.Context(), rival, chain.Ref{}) == nil
	})
	if err := n.CheckCertifiable(t.Context(), block, rival); !errors.Is(err, api.ErrRejected) {
		t.Errorf("it got %v", err)
	}
}
