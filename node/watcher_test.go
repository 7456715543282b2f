package node

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
)

// interrupted is a node to which something happens between a watcher's check and its submission.
type interrupted struct {
	seal.WatcherNode
	by func() error
}

func (n interrupted) ForceCertificate(ctx context.Context, c *chain.Certificate) error {
	if err := n.by(); err != nil {
		return err
	}
	return n.WatcherNode.ForceCertificate(ctx, c)
}

// carelessSigner settles anything, as one on an old disk may. The node's check is then all that is left.
var carelessSigner = seal.SettlerFunc(func(context.Context, chain.Ref) error { return nil })

func watcherIn(dir string) *seal.Watcher {
	return &seal.Watcher{Network: keys.Genesis.Network(), Key: keys.FinalityKey, Settler: carelessSigner, Dir: dir}
}

func TestAWatcherSignsNoRivalOfACertificateThatMayBePublic(t *testing.T) {
	n, dir := run(t, config(vfs.NewMem())), t.TempDir()
	parent, replaced := prove(t, n), extend(t, n)
	if err := watcherIn(dir).Certify(t.Context(), interrupted{n, func() error { return io.ErrUnexpectedEOF }}, replaced.Ref()); !errors.Is(err, api.ErrOutcomeUnknown) {
		t.Fatal("the submission was lost, and it got:", err)
	}
	rivals := submitBranch(t, n, parent, 2, 5)
	await(t, "the reorg", func() bool { return n.Status().Head == rivals[1].Ref() })
	for _, h := range append(rivals, parent) {
		if watcherIn(dir).Certify(t.Context(), n, h.Ref()) == nil {
			t.Errorf("block %s was certified", h.Ref())
		}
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

func TestAWatcherWithTheWrongKeySettlesNothingAndIsNotBound(t *testing.T) {
	n, dir := run(t, config(vfs.NewMem())), t.TempDir()
	block := prove(t, n).Ref()
	mistaken := watcherIn(dir)
	mistaken.Key = keys.SequencerKey
	mistaken.Settler = seal.SettlerFunc(func(context.Context, chain.Ref) error {
		t.Error("it has settled a block that it cannot certify")
		return nil
	})
	if err := mistaken.Certify(t.Context(), n, block); !errors.Is(err, chain.ErrMismatch) || errors.Is(err, api.ErrOutcomeUnknown) {
		t.Fatalf("the wrong key got %v", err)
	}
	must(t, watcherIn(dir).Certify(t.Context(), n, block))
}

// The wrapper hides the node's status, in which a node of 695a081f names no key.
func TestACertificateThatIsRefusedForItsKeyDoesNotBindTheWatcher(t *testing.T) {
	n, dir := run(t, config(vfs.NewMem())), t.TempDir()
	block := prove(t, n).Ref()
	mistaken := watcherIn(dir)
	mistaken.Key = keys.SequencerKey
	if err := mistaken.Certify(t.Context(), struct{ seal.WatcherNode }{n}, block); !errors.Is(err, chain.ErrMismatch) || errors.Is(err, api.ErrRejected) {
		t.Fatalf("the wrong key got %v", err)
	}
	must(t, watcherIn(dir).Certify(t.Context(), n, block))
}

// This is B3302. Signers that are restored forget what they have settled, and a second watcher then certifies a rival.
func TestAWatcherIsNotToldToForceACertificateThatWouldHaltEveryNode(t *testing.T) {
	n, first := run(t, config(vfs.NewMem())), watcherIn(t.TempDir())
	parent, _, unsent := prove(t, n), extend(t, n), extend(t, n)
	_, err := first.Finalize(unsent.Ref())
	must(t, err)
	rivals := submitBranch(t, n, parent, 3, 5)
	await(t, "the reorg", func() bool { return n.Status().Head == rivals[2].Ref() })
	for i, advice := range []string{"unless a rival has been certified", "never submit"} {
		must(t, watcherIn("").Certify(t.Context(), n, rivals[i].Ref()))
		await(t, "finality", func() bool { return n.Status().Finalized == rivals[i].Ref() })
		if err := first.Certify(t.Context(), n, rivals[2].Ref()); err == nil || !strings.Contains(err.Error(), advice) || strings.Contains(err.Error(), "force its") != (i == 0) {
			t.Errorf("with block %s final it got: %v", rivals[i].Ref(), err)
		}
		if err := first.Certify(t.Context(), n, unsent.Ref()); err == nil || !strings.Contains(err.Error(), "halt every node") {
			t.Errorf("for its last block, with block %s final, it got: %v", rivals[i].Ref(), err)
		}
	}
	must(t, watcherIn(t.TempDir()).Certify(t.Context(), n, rivals[2].Ref()))
}

func TestAWatcherWithAnOldDirGoesOnAtANodeThatBeganFromALaterCheckpoint(t *testing.T) {
	testmark.Slow(t)
	source, old := run(t, config(vfs.NewMem())), t.TempDir()
	prove(t, source)
	must(t, watcherIn(old).Certify(t.Context(), source, extend(t, source).Ref()))
	for range 10 {
		extend(t, source)
	}
	block := extend(t, source).Ref()
	must(t, watcherIn(t.TempDir()).Certify(t.Context(), source, block))
	cfg := config(vfs.NewMem())
	cfg.Bootstrap, cfg.Checkpoint = source.Addresses()[:1], &block
	n := run(t, cfg)
	await(t, "the checkpoint's state and certificate", func() bool { return n.Status().Finalized == block && n.Certificate() != nil })
	next := prove(t, n).Ref()
	must(t, watcherIn(old).Certify(t.Context(), n, next))
}
