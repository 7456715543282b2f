package node

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/seal"
)

// interrupted is a node to which something happens between a watcher's check and its submission.
type interrupted struct {
	seal.WatcherNode
	by func() error
}

func (n interrupted) SubmitCertificate(ctx context.Context, c *chain.Certificate) error {
	if err := n.by(); err != nil {
		return err
	}
	return n.WatcherNode.SubmitCertificate(ctx, c)
}

// certifyAmidAReorg has a reorg replace a block that is being certified, and then has a new watcher with the same Dir certify its rival.
func certifyAmidAReorg(t *testing.T, certifiedBefore bool, lost error) error {
	cfg := config(vfs.NewMem())
	cfg.Submit = "127.0.0.1:0"
	n := run(t, cfg)
	own, dir := client.New(n.SubmitURL()), t.TempDir()
	defer own.Close()
	watcher := func() *seal.Watcher {
		return &seal.Watcher{Network: keys.Genesis.Network(), Key: keys.FinalityKey, Dir: dir}
	}
	lower, parent, replaced := extend(t, n), extend(t, n), extend(t, n)
	if certifiedBefore {
		must(t, watcher().Certify(t.Context(), own, parent.Ref()))
	}
	var rival *chain.Header
	reorg := func() error {
		rival = submitBranch(t, n, parent, 1, 5)[0]
		await(t, "the reorg", func() bool { return n.Status().Head == rival.Ref() })
		return lost
	}
	if watcher().Certify(t.Context(), interrupted{own, reorg}, replaced.Ref()) == nil {
		t.Fatal("a removed block was certified")
	}
	if certifiedBefore && watcher().Certify(t.Context(), own, lower.Ref()) == nil {
		t.Fatal("the watcher has forgotten its earlier certificate")
	}
	return watcher().Certify(t.Context(), own, rival.Ref())
}

func TestAReorgDuringCertifyDoesNotStopFinality(t *testing.T) {
	must(t, certifyAmidAReorg(t, false, nil))
	must(t, certifyAmidAReorg(t, true, nil))
}

func TestAWatcherSignsNoRivalOfACertificateThatMayBePublic(t *testing.T) {
	if certifyAmidAReorg(t, true, io.ErrUnexpectedEOF) == nil {
		t.Error("the rival was certified")
	}
}

// stoppingNode stops just before a second submission. It has taken the first, whose answer was lost.
type stoppingNode struct {
	*client.Client
	node *Node
}

func (n stoppingNode) SubmitCertificate(ctx context.Context, c *chain.Certificate) error {
	_ = n.Client.SubmitCertificate(ctx, c)
	n.node.Close()
	n.Close()
	return n.Client.SubmitCertificate(ctx, c)
}

// twoNodes hands a certificate to an embedded node, and to one that is down.
type twoNodes struct {
	*Node
	down *client.Client
}

func (n twoNodes) SubmitCertificate(ctx context.Context, c *chain.Certificate) error {
	return errors.Join(n.Node.SubmitCertificate(ctx, c), n.down.SubmitCertificate(ctx, c))
}

// onRename is a disk that calls a function as a watcher saves its certificate.
type onRename struct {
	vfs.FS
	do func()
}

func (fs onRename) Rename(from, to string) error {
	fs.do()
	return fs.FS.Rename(from, to)
}

func TestACertificateBindsTheWatcherUnlessItIsKnownToHaveReachedNobody(t *testing.T) {
	for _, reached := range []string{"nobody", "the node at a first try", "an embedded node"} {
		cfg := config(vfs.NewMem())
		cfg.Submit = testport.Address(t)
		n := run(t, cfg)
		block, own := extend(t, n).Ref(), client.New(n.SubmitURL())
		watcher := seal.Watcher{Network: keys.Genesis.Network(), Key: keys.FinalityKey, Dir: t.TempDir()}
		var through seal.WatcherNode = own
		switch reached {
		case "nobody":
			watcher.FS = onRename{vfs.Default, func() { n.Close(); own.Close() }}
		case "an embedded node":
			through = twoNodes{n, client.NewAdmin(watcher.Dir + "/absent")}
		default:
			through = stoppingNode{own, n}
		}
		if watcher.Certify(t.Context(), through, block) == nil {
			t.Fatal("a node that is down took the certificate")
		}
		if _, err := watcher.Finalize(chain.Ref{Height: block.Height, Hash: chain.Hash{1}}); (err == nil) != (reached == "nobody") {
			t.Errorf("a rival got %v; the certificate has reached %s", err, reached)
		}
	}
}

func TestFinalityGoesOnByItselfAfterAnUnansweredCertificateAndAReorg(t *testing.T) {
	testmark.KnownBug(t, "B1210")
	n := run(t, config(vfs.NewMem()))
	watcher := seal.Watcher{Network: keys.Genesis.Network(), Key: keys.FinalityKey}
	parent, replaced := extend(t, n), extend(t, n)
	_ = watcher.Certify(t.Context(), interrupted{n, func() error { return io.ErrUnexpectedEOF }}, replaced.Ref())
	rival := submitBranch(t, n, parent, 1, 5)[0]
	await(t, "the reorg", func() bool { return n.Status().Head == rival.Ref() })
	if err := watcher.Certify(t.Context(), n, replaced.Ref()); err != nil && watcher.Certify(t.Context(), n, rival.Ref()) != nil {
		t.Error("neither block can be certified:", err)
	}
}

func TestASubmissionThatIsCutShortIsNotCalledARefusal(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 { // until one is not saved by the time that the node looks
		block := extend(t, n)
		if err := n.ForceCertificate(ended, certificateOf(block)); err != nil {
			await(t, "finality", func() bool { return n.Status().Finalized == block.Ref() })
			if !errors.Is(err, api.ErrOutcomeUnknown) {
				t.Error("the certificate took effect, and its submission gave:", err)
			}
			return
		}
	}
	t.Error("no submission was cut short")
}

func TestACertificateThatIsRefusedForItsKeyDoesNotBindTheWatcher(t *testing.T) {
	n, dir := run(t, config(vfs.NewMem())), t.TempDir()
	block := extend(t, n).Ref()
	mistaken := seal.Watcher{Network: keys.Genesis.Network(), Key: keys.SequencerKey, Dir: dir}
	if err := mistaken.Certify(t.Context(), n, block); !errors.Is(err, chain.ErrMismatch) {
		t.Fatalf("the wrong key got %v", err)
	}
	right := seal.Watcher{Network: keys.Genesis.Network(), Key: keys.FinalityKey, Dir: dir}
	must(t, right.Certify(t.Context(), n, block))
}
