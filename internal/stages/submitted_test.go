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
	n.SubmitCertificate(c)
	for {
		saved, err := n.CertificateSaved(c)
		if saved {
			break
		}
		if err != nil || !n.step() {
			n.t.Fatal("the certificate is never confirmed:", err)
		}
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

func TestARuleIsNotTakenToHoldForBlocksThatWerePrunedWithoutIt(t *testing.T) {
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
