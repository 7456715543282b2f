package sequencer_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
)

// lostSubmission is a node that no certificate reaches.
type lostSubmission struct{ seal.WatcherNode }

func (lostSubmission) ForceCertificate(context.Context, *chain.Certificate) error {
	return io.ErrUnexpectedEOF
}

func (r *twoSites) watcherOf(signers seal.Settler) *seal.Watcher {
	return &seal.Watcher{Network: r.genesis.Network(), Key: network.FinalityKey, Settler: signers, Dir: r.TempDir()}
}

// This is B1210.
func TestFinalityGoesOnByItselfAfterAnUnansweredCertificateAndAnUnwind(t *testing.T) {
	r := newTwoSites(t)
	r.startOwn(node.Config{})
	r.must(r.open(r.Context()))
	next := func() *chain.Header {
		sealed, err := r.seal(100)
		r.must(err)
		return sealed.Header
	}
	watcher := r.watcherOf(r.signer)
	parent, block := next(), next()
	if err := watcher.Certify(r.Context(), lostSubmission{r.submit}, block.Ref()); !errors.Is(err, api.ErrOutcomeUnknown) {
		t.Fatal("a lost submission gave:", err)
	}
	if r.signer.Unwind(parent) == nil {
		t.Error("the signer has unwound a block whose certificate may be public")
	}
	later := next().Ref()
	r.must(watcher.Certify(r.Context(), r.submit, later))
	r.await("finality", func(s api.Status) bool { return s.Finalized == later })
}

// A slow key, or a slow caller, leaves time for a reorg of which the node has yet to hear.
func TestABlockThatIsUnwoundAfterTheNodesCheckGetsNoCertificate(t *testing.T) {
	r := newTwoSites(t)
	r.startOwn(node.Config{})
	r.must(r.open(r.Context()))
	parent, err := r.seal(100)
	r.must(err)
	removed, err := r.seal(100)
	r.must(errors.Join(err, r.signer.Unwind(parent.Header)))
	r.must(r.submit.CheckCertifiable(r.Context(), removed.Header.Ref(), chain.Ref{}))

	watcher := r.watcherOf(r.signer)
	if err := watcher.Certify(r.Context(), r.submit, removed.Header.Ref()); !errors.Is(err, api.ErrRejected) || watcher.Last != (chain.Ref{}) {
		t.Fatalf("it got %v, and has signed block %s", err, watcher.Last)
	}
	rival, err := r.seal(100)
	r.must(err)
	r.must(watcher.Certify(r.Context(), r.submit, rival.Header.Ref()))
}

// This is B1543: the node hears most of its pins, and cannot tell the cut from a quiet chain.
func TestAWatcherAtAMemberThatIsCutOffSignsNothing(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	pins := r.addressesOfNew(home, home, away)
	g := r.startGroup(node.Config{Pinned: pins, Hidden: true}, node.Config{Pinned: pins[2:], Hidden: true})
	m := g.members[0]
	r.until("a proof", func() bool { return m.node.Status().State == api.Live })
	r.cut.Store(true)
	r.until("the others to go on", func() bool { return max(g.lastOf(1).Height, g.lastOf(2).Height) > g.lastOf(0).Height+5 })
	head := m.node.Status().Head
	r.must(m.client.CheckCertifiable(r.Context(), head, chain.Ref{}))

	watcher := r.watcherOf(m.Group)
	ctx, cancel := context.WithTimeout(r.Context(), 3*time.Second)
	defer cancel()
	if err := watcher.Certify(ctx, m.client, head); err == nil || watcher.Last != (chain.Ref{}) || m.node.Certificate() != nil {
		t.Fatalf("it got %v, and has signed block %s", err, watcher.Last)
	}
	r.cut.Store(false)
	r.until("a certificate", func() bool { return watcher.Certify(r.Context(), m.client, head) == nil })
	r.until("finality beyond the cut", func() bool { return g.members[1].node.Status().Finalized == head })
}
