package stages_test

import (
	"errors"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// submit hands over a certificate as a signer does, and cuts the power as soon as it is confirmed.
func (n *node) submit(c *chain.Certificate) {
	n.t.Helper()
	if err := n.refusal(c); err != nil {
		n.t.Fatal("the certificate is refused:", err)
	}
	n.cutPower()
}

func TestASubmittedCertificateIsComparedThoughPeersKeepTheDiskBusy(t *testing.T) {
	w, n, tip := following(t, 30)
	n.certify(tip.at(25))
	for height := range uint64(4) {
		n.OfferCertificate(tip.at(5 + height).certificate())
	}
	n.submit(w.grow(tip.at(3), 8).certificate())
	n.wantMode(stages.Halted)
}

func TestASubmittedCertificateBelowOneThatIsNotLinkedYetIsSaved(t *testing.T) {
	w, n, tip := following(t, 5)
	far := w.grow(tip, 20)
	n.OfferCertificate(far.certificate())
	n.pass(0)
	n.submit(w.grow(tip, 8).certificate())
	n.announce(far)
	n.wantMode(stages.Halted)
}

type anyBlock struct{}

func (anyBlock) Check(*chain.Block) error { return nil }

// prunedWithoutARule is a stopped node and its head, which is block 300 and final.
func prunedWithoutARule(t *testing.T) (*node, *block) {
	w := newWorld()
	n := start(t, w, stages.Config{History: 5, MemoryBytes: 8 << 10})
	tip := w.genesis
	for range 30 {
		tip = w.grow(tip, 10)
		n.announce(tip)
		n.certify(tip)
		if err := n.state.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := n.store.Body(tip.at(7).ref()); err == nil {
		t.Fatal("nothing has been pruned")
	}
	n.stop()
	return n, tip
}

func TestARuleIsNotTakenToHoldForBlocksThatWerePrunedWithoutIt(t *testing.T) {
	n, tip := prunedWithoutARule(t)
	n.config.Rule = anyBlock{}
	if err := n.boot(); !errors.Is(err, blockstore.ErrIncompatible) {
		t.Fatal("starting it gave", err)
	}
	if err := errors.Join(n.store.Close(), n.state.Close()); err != nil {
		t.Fatal(err)
	}
	n.config.Checkpoint = tip.ref()
	n.mustBoot()
	n.wantHead(tip)
}

// refusal is the error that a signer gets for a certificate, or nil if that is confirmed.
func (n *node) refusal(c *chain.Certificate) error {
	n.t.Helper()
	submitted := n.SubmitCertificate(c)
	for {
		if saved, err := n.CertificateSaved(submitted); saved || err != nil {
			return err
		}
		if !n.step() {
			n.t.Fatal("the certificate is neither confirmed nor refused")
		}
	}
}

func TestACertificateBelowTheFirstHeaderIsNotConfirmed(t *testing.T) {
	n, _, tip := checkpointedAt20(t)
	n.certify(tip)
	if n.refusal(n.world.grow(tip.at(3), 2).certificate()) == nil {
		t.Error("a conflicting certificate was confirmed, though neither saved nor compared")
	}
}

func TestACertificateThatFindsNoRoomAmongTheRunsIsRefusedUntilItCanBeCompared(t *testing.T) {
	for _, conflicts := range []bool{false, true} {
		w, n, tip := following(t, 5)
		far := w.grow(tip, 60)
		for i := range uint64(9) {
			n.OfferCertificate(far.at(25 + 5*i).certificate())
		}
		n.pass(0)
		rival, first := w.grow(tip, 8).certificate(), far.at(13).certificate()
		if conflicts {
			first = rival
		}
		if n.refusal(first) == nil {
			t.Fatal("a certificate was confirmed, though it was not compared")
		}
		n.announce(far)
		if !conflicts { // or else it has halted without being given the rival again
			if err := n.refusal(first); err != nil {
				t.Fatal(err)
			}
			n.submit(rival)
		}
		n.wantMode(stages.Halted)
	}
}

func TestPeersThatReplayCertificatesDoNotHoldUpASubmittedOne(t *testing.T) {
	_, n, tip := following(t, 30)
	n.certify(tip.at(25))
	submitted := n.SubmitCertificate(tip.at(7).certificate())
	for range 1000 {
		n.OfferCertificate(tip.at(5).certificate())
		if saved, err := n.CertificateSaved(submitted); saved {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		n.step()
	}
	t.Error("it is never confirmed")
}

func TestACheckpointThatIsNotOnTheChainDoesNotVouchForARule(t *testing.T) {
	n, tip := prunedWithoutARule(t)
	n.config.Rule, n.config.Checkpoint = anyBlock{}, n.world.grow(tip.at(290), 20).ref()
	n.mustBoot()
	n.stop()
	n.config.Checkpoint = chain.Ref{}
	if err := n.boot(); !errors.Is(err, blockstore.ErrIncompatible) {
		t.Fatal("without the checkpoint, starting it gave", err)
	}
}

func TestACheckpointThatHasVouchedForARuleCanBeLeftOut(t *testing.T) {
	n, tip := prunedWithoutARule(t)
	n.config.Rule, n.config.Checkpoint = anyBlock{}, tip.ref()
	n.mustBoot()
	tip = n.world.grow(tip, 1)
	n.announce(tip)
	n.certify(tip)
	n.restartWith(chain.Ref{})
	n.wantHead(tip)
}
