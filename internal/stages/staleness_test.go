package stages_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/stages/view"
)

func (n *node) wantStaleness(why view.Staleness) {
	n.t.Helper()
	if n.wantStale(why != view.NotStale); n.Status().Staleness != why {
		n.t.Fatalf("it says %q", n.Status().Unready())
	}
}

// proveNew has the node adopt a block that covers a nonce which it has just drawn.
func (n *node) proveNew(b *block) *block {
	n.t.Helper()
	n.push(b)
	n.prove(b, nil, 0)
	n.wantHead(b)
	return b
}

// withMaxFinalAge is a new node whose genesis allows an hour.
func withMaxFinalAge(t *testing.T, w *world, config stages.Config) *node {
	n := newNode(t, w, vfs.NewCrashableMem(), config)
	n.rotateAt(1000)
	n.config.Genesis.MaxFinalAge = chain.Duration(time.Hour)
	n.mustBoot()
	return n
}

// finalAt is such a node, whose head is final and bears a date.
func finalAt(t *testing.T, date time.Duration) (*world, *node, *block) {
	w := newWorld()
	n := withMaxFinalAge(t, w, stages.Config{})
	head := n.proveNew(w.grow(w.genesis, 1, signedAt(date)))
	n.certify(head)
	return w, n, head
}

func TestAChainWithNoCertificateIsAsOldAsItsFirstBlock(t *testing.T) {
	w := newWorld()
	n := withMaxFinalAge(t, w, stages.Config{})
	n.pass(2 * time.Hour)
	head := n.proveNew(w.grow(w.genesis, 1, signedAt(2*time.Hour)))
	n.wantStaleness(view.OldFinality)
	n.certify(head)
	n.wantStaleness(view.NotStale)
}

func TestACheckpointCountsAsFinalityOfItsOwnDate(t *testing.T) {
	for date, want := range map[time.Duration]view.Staleness{-time.Minute: view.NotStale, -2 * time.Hour: view.OldFinality} {
		w := newWorld()
		base := w.grow(w.genesis, 5, signedAt(date))
		n := withMaxFinalAge(t, w, stages.Config{Checkpoint: base.ref()})
		n.announce(base)
		for from := source(t, w, base); n.Status().Head.Height == 0; {
			n.serveChunk(from)
			n.serve()
		}
		n.proveNew(w.grow(base, 1, signedAt(n.now.Sub(epoch))))
		n.wantStaleness(want)
	}
}

func TestAFinalBlockThatIsDatedAheadAgesFromWhenItWasSeen(t *testing.T) {
	w, n, head := finalAt(t, 1000*time.Hour)
	n.pass(time.Hour)
	n.proveNew(w.grow(head, 1))
	n.wantStaleness(view.OldFinality)
}

func TestACertificateWhoseHeaderIsWithheldMakesFinalityNoNewer(t *testing.T) {
	w, n, head := finalAt(t, -2*time.Hour)
	n.OfferCertificate(w.grow(head, 1, signedAt(0)).certificate())
	n.pass(time.Second)
	if s := n.Status(); s.Staleness != view.OldFinality || s.DatedFinal.Header.Ref() != head.ref() {
		t.Errorf("it says %q", s.Unready())
	}
}

func TestRenewedProofsKeepANodeFreshOnBlocksWithOldDates(t *testing.T) {
	w, n, head := following(t, 1)
	n.signer.dropsNonces = true
	proofs := 0
	for range 300 {
		head = w.grow(head, 1, signedAt(-time.Hour))
		asked := n.NeedsProof()
		if n.push(head); asked {
			n.prove(head, nil, 2*time.Second)
			proofs++
		}
		n.pass(2 * time.Second)
		n.wantStale(false)
	}
	if proofs > 21 {
		t.Errorf("it asked for %d proofs in ten minutes", proofs)
	}

	for range 30 { // now its peers pass on blocks, and no nonce
		head = w.grow(head, 1, signedAt(-time.Hour))
		n.push(head)
		n.pass(2 * time.Second)
	}
	n.wantStaleness(view.OldHead)
	n.prove(head, nil, 61*time.Second)
	n.wantStaleness(view.OldHead)
	n.prove(w.grow(head, 1), nil, 0) // which the head does not meet
	n.wantStaleness(view.OldHead)
}

func TestOnAChainThatHasStoppedNoProofIsAskedForOrHelps(t *testing.T) {
	w, n, head := following(t, 1)
	head = n.proveNew(w.grow(head, 1, signedAt(n.now.Sub(epoch))))
	n.wantNoAskingFor(2 * time.Minute)
	n.prove(head, nil, 0)
	n.wantStaleness(view.OldHead)
}

func (n *node) wantNoAskingFor(d time.Duration) {
	n.t.Helper()
	for range d / time.Second {
		if n.pass(time.Second); n.NeedsProof() {
			n.t.Fatal("it asks for a proof")
		}
	}
}

// Every block takes a moment to arrive, so its date makes it stale just before the time for which it has been held does.
func TestTheLagOfAChainsLastBlockMakesNoNodeAskForAProof(t *testing.T) {
	for _, lag := range []time.Duration{20 * time.Millisecond, 2 * time.Second} {
		w, n, head := following(t, 1)
		n.push(w.grow(head, 1, signedAt(n.now.Sub(epoch)-lag)))
		n.wantNoAskingFor(2 * time.Minute)
		n.wantStaleness(view.OldHead)
	}
}
