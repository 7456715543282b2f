package stages_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
)

// B870: the higher certificate may replace the lower in the progress before the lower is in its file.
func TestNoPowerCutLosesACertificateThatHasJustBeenOvertaken(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 80)
	rival := w.grow(tip.at(11), 1, heavier(1))
	n := start(t, w, stages.Config{})
	n.OfferCertificate(tip.at(12).certificate())
	n.stop()
	cuts := n.cutsWhile(func() {
		n.stuck[machine.Chore] = true // another chore, or only a slower fsync
		n.OfferCertificate(tip.at(20).certificate())
		n.pass(time.Second)
		n.stuck[machine.Chore] = false
		n.pass(time.Second)
	})
	for i, cut := range cuts {
		n := newNode(t, w, cut.fs, stages.Config{Checkpoint: tip.at(70).ref()})
		n.mustBoot()
		n.certify(rival)
		if mode := n.Status().Mode; mode != stages.Halted {
			t.Errorf("after cut %d of %d the node is %s", i+1, len(cuts), mode)
		}
	}
}

// B870: a certificate whose block was applied is held only as a header, which a pruning node must not give up when it skips.
func TestACertificateForARivalOfAnAppliedBlockHaltsAfterASkip(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{History: 5}) // it had the certificate for 15
	n.OfferCertificate(w.grow(tip.at(14), 1, heavier(1)).certificate())
	n.pass(time.Second)
	n.wantMode(stages.Halted)
}

// wantHaltOnARivalOf starts a disk with a checkpoint, and gives it a certificate for a rival of a block.
func wantHaltOnARivalOf(t *testing.T, w *world, disk vfs.FS, checkpoint, b *block) {
	t.Helper()
	n := newNode(t, w, disk, stages.Config{Checkpoint: checkpoint.ref()})
	n.mustBoot()
	n.OfferCertificate(w.grow(checkpoint.at(b.Header.Height-1), 1, heavier(1)).certificate())
	n.pass(time.Second)
	if mode := n.Status().Mode; mode != stages.Halted {
		t.Errorf("with a certificate for a rival of block %d the node is %s", b.Header.Height, mode)
	}
}

func TestOvertakenCertificatesOutlastAnyStallOfTheirFilesInBoundedRoom(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 200)
	n := start(t, w, stages.Config{})
	n.stuck[machine.Chore] = true
	for _, b := range tip.at(100).after(0) {
		n.OfferCertificate(b.certificate())
		n.pass(time.Second)
	}
	saved := n.store.Progress()
	if len(saved.Overtaken) > 65 {
		t.Fatalf("the progress lists %d overtaken certificates", len(saved.Overtaken))
	}
	for _, height := range []uint64{1, 30, saved.Certificate.Block.Height - 1, saved.Certificate.Block.Height} {
		wantHaltOnARivalOf(t, w, n.snapshotOfDisk(), tip, tip.at(height))
	}

	n.stuck[machine.Chore] = false
	n.pass(2 * time.Second)
	n.OfferCertificate(tip.at(101).certificate())
	n.pass(2 * time.Second)
	if saved = n.store.Progress(); saved.Certificate.Block.Height != 101 || len(saved.Overtaken) > 1 {
		t.Fatalf("the progress has the certificate for %s, and %d overtaken ones", saved.Certificate.Block, len(saved.Overtaken))
	}
}

func TestAnOvertakenCertificateOutlastsASecondPowerCut(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 80)
	n := start(t, w, stages.Config{})
	for _, height := range []uint64{12, 20, 75} {
		n.stuck[machine.Chore] = true
		n.OfferCertificate(tip.at(height).certificate())
		n.pass(time.Second)
		n.fs, n.config.Checkpoint = n.snapshotOfDisk(), tip.at(height+2).ref()
		if err := n.open(); err != nil {
			t.Fatal(err)
		}
	}
	for _, height := range []uint64{12, 20, 75} {
		wantHaltOnARivalOf(t, w, n.snapshotOfDisk(), tip, tip.at(height))
	}
}

func TestNoFloodOfReplaysCrowdsOutAnOvertakenCertificate(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 1)
	at := func(height uint64, hash byte) *chain.Certificate { // the stages leave signatures to their callers
		c := *tip.certificate()
		c.Block = chain.Ref{Height: height, Hash: chain.Hash{hash}}
		return &c
	}
	n := start(t, w, stages.Config{})
	n.OfferCertificate(at(10_000, 1))
	n.pass(time.Second)
	n.stuck[machine.Chore] = true
	for height := range uint64(4200) {
		n.OfferCertificate(at(height+1, 1))
	}
	n.OfferCertificate(at(20_000, 1))
	n.pass(time.Second)
	n.stuck[machine.Chore] = false
	n.pass(5 * time.Second)
	n.restartWith(at(15_000, 1).Block)
	n.OfferCertificate(at(10_000, 2))
	n.pass(time.Second)
	n.wantMode(stages.Halted)
}

// The node has the headers up to its highest certificate, and then begins at a checkpoint above them.
func TestTheHighestCertificateIsKeptIfItIsOvertakenBelowTheBase(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.firstBlock = 70
	n.certify(tip.at(20))
	n.stop()
	n = newNode(t, w, n.fs, stages.Config{Checkpoint: tip.at(70).ref(), AllowStaleStart: true})
	n.firstBlock, n.firstHeader = 70, 70
	n.mustBoot()
	for range 5 {
		n.announce(tip)
		n.OfferChunk(tip.at(70).ref(), wholeChunk(tip.at(70)), func(error) {})
	}
	n.wantHead(tip)
	n.certify(tip.at(80))
	n.stop()
	wantHaltOnARivalOf(t, w, n.snapshotOfDisk(), tip.at(70), tip.at(20))
}

func TestAPrunedNodeComparesCertificatesWithItsHeadersFromBeforeEverySkip(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 190, everyTwoSeconds)
	n := skipped(t, w, tip.at(90), stages.Config{History: 5})
	n.firstBlock, n.firstHeader = 180, 170
	n.restartWith(tip.at(170).ref())
	n.certify(tip.at(180))
	for range 30 {
		n.announce(tip)
		n.OfferChunk(tip.at(180).ref(), wholeChunk(tip.at(180)), func(error) {})
	}
	n.wantHead(tip)
	for _, height := range []uint64{12, 15, 70, 75, 80} {
		n.OfferCertificate(tip.at(height).certificate())
		n.pass(time.Second)
		if height == 70 { // it lacks its parent
			n.wantNotServed(height)
		} else if h, err := n.View().Header(stages.Selector{Height: &height}); err != nil || h.Ref() != tip.at(height).ref() {
			t.Errorf("the header at %d is %v: %v", height, h, err)
		}
		if _, err := n.View().Block(stages.Selector{Height: &height}); !errors.Is(err, stages.ErrPruned) {
			t.Errorf("block %d: %v", height, err)
		}
	}
	n.wantMode(stages.Live)
	if p := n.store.Progress(); !p.Gaps.Has(16) || !p.Gaps.Has(169) || len(n.MissingHeaders()) != 1 || len(p.Earlier) != 2 {
		t.Fatalf("the node has the gaps %v, seeks %v, and has the earlier runs %v", p.Gaps, n.MissingHeaders(), p.Earlier)
	}
	if left, err := n.store.UncomparedHeights(); len(left) > 0 || err != nil {
		t.Fatal("certificates are still kept at", left, err)
	}
	n.stop()
	for _, height := range []uint64{1, 12, 15, 70, 75, 80} {
		wantHaltOnARivalOf(t, w, n.snapshotOfDisk(), tip.at(170), tip.at(height))
	}
}

func TestAPrunedNodeRepairsAHeaderFromBeforeASkipToCompareACertificate(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{History: 5})
	n.stop()
	n.loseBlock(tip.at(11), false)
	n.loseBlock(tip.at(12), false)
	clear(n.withheld)
	n.mustBoot()
	n.certify(w.grow(tip.at(10), 1, heavier(1)))
	n.wantMode(stages.Live)
	n.fillGap(tip)
	n.wantMode(stages.Halted)
}
