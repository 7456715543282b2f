package stages_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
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

func (n *node) hasOnDisk(b *block) bool {
	n.t.Helper()
	entries, err := n.store.Entries(b.Header.Height, b.Header.Height)
	if err != nil {
		n.t.Fatal(err)
	}
	for _, e := range entries {
		if e.Header.Ref() == b.ref() {
			return e.Parts.Has(blockstore.Whole)
		}
	}
	return false
}

// The commit that is under way moves the head, and so has pages folded, while the rival waits for the next.
func TestABlockAtAnyDepthIsNotCalledSavedBeforeItIs(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	for _, depth := range []uint64{1, trunkUnfinal, trunkUnfinal + trunkWindow, 300} {
		rival := n.world.grow(tip.at(tip.Header.Height-depth-1), 1)
		tip = n.world.grow(tip, 1)
		receipt := n.submitBlocks(tip, rival)
		for stepped := true; stepped; stepped = n.step() {
			n.stuck[machine.Save] = n.saved[tip.ref()]
			if fate, _ := receipt.Fate(); fate != stages.Saving || n.hasOnDisk(rival) {
				t.Fatalf("the fate of a block that is not on disk is %v, or it was saved first", fate)
			}
		}
		n.wantHead(tip)
		n.stuck[machine.Save] = false
		tip = n.world.grow(tip, 2*trunkWindow)
		n.pour(tip.after(n.Head().Height))
		if fate, _ := receipt.Fate(); fate != stages.Saved || !n.hasOnDisk(rival) {
			t.Fatalf("in the end its fate is %v", fate)
		}
	}
}

func TestABlockAtAFoldedHeightIsConfirmedThoughAReorgLowersTheHead(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	winner := n.world.grow(tip.at(40), 2, heavier(1000))
	top := n.world.grow(winner, 2)
	n.gather(winner)
	n.stuck[machine.Save] = true
	receipt := n.submitBlocks(top)
	n.stuck[machine.Apply] = false
	for stuck := true; ; stuck = false {
		n.stuck[machine.Save] = stuck
		for stepped := true; stepped; stepped = n.step() {
			fate, _ := receipt.Fate()
			if fate != stages.Saving && (fate != stages.Saved || !n.hasOnDisk(top)) {
				t.Fatalf("its fate is %v", fate)
			}
		}
		if !stuck {
			break
		}
	}
	n.pass(time.Second)
	if fate, _ := receipt.Fate(); fate != stages.Saved || n.Head().Height >= top.Header.Height {
		t.Fatalf("its fate is %v, or the head has not gone down", fate)
	}
	if _, err := n.OfferBlock(top.at(43).Block); err != nil {
		t.Fatal(err)
	}
	n.pass(time.Second)
	n.wantHead(top)
}

func TestTheFinalizedBlockIsNotConfirmedWhileItsLostPayloadIsBeingSavedAgain(t *testing.T) {
	_, n, tip := following(t, 20)
	final := tip.at(10)
	n.certify(final)
	n.spoil("blocks", final.Body.Bytes())
	if _, err := n.View().Block(stages.Selector{Finalized: true}); err == nil {
		t.Fatal("the damage was not noticed")
	}
	n.Heard()
	n.pass(5 * time.Second)

	n.stuck[machine.Save] = true
	receipt, err := n.Submit(final.Block)
	n.pass(time.Second)
	if fate, _ := receipt.Fate(); err != nil || fate != stages.Saving {
		t.Fatalf("before any fsync its fate is %d: %v", fate, err)
	}
	n.stuck[machine.Save] = false
	n.pass(0)
	if fate, err := receipt.Fate(); fate != stages.Settled {
		t.Fatalf("after the fsync its fate is %d: %v", fate, err)
	}
	n.cutPower()
	n.wantBlocks(tip, 10, 10)
}
