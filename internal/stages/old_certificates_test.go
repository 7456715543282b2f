package stages_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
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

func TestAHaltOnTwoCertificatesOutlastsTheLossOfTheKeptOne(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 80)
	n := start(t, w, stages.Config{Checkpoint: tip.at(70).ref()})
	n.certify(tip)
	n.certify(tip.at(12))
	n.certify(w.grow(tip.at(11), 1, heavier(1)))
	n.wantMode(stages.Halted)
	if err := n.fs.RemoveAll("blocks.certificates"); err != nil {
		t.Fatal(err)
	}
	for _, checkpoint := range []uint64{72, 74} {
		n.restartWith(tip.at(checkpoint).ref())
		n.serve()
		n.wantMode(stages.Halted)
	}
}

func TestAStartComparesAKeptCertificateBeforeItAnswers(t *testing.T) {
	for _, rival := range []bool{true, false} {
		w := newWorld()
		tip := w.grow(w.genesis, 80)
		n := start(t, w, stages.Config{Checkpoint: tip.at(70).ref(), AllowStaleStart: true})
		n.certify(tip)
		n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
		n.serve()
		n.wantMode(stages.Live)
		kept, want := tip.at(12), stages.Live
		if rival {
			kept, want = w.grow(tip.at(11), 1, heavier(1)), stages.Halted
		}
		n.certify(kept)
		n.restartWith(tip.at(5).ref())
		if rival {
			n.neverLive()
		}
		n.serve()
		n.wantMode(want)
	}
}

// More come at once than the node looks up, on a still chain, where no commit records what it has applied.
func TestAFloodOfCertificatesForAppliedHeightsWritesNoFile(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 100)
	n := start(t, w, stages.Config{})
	n.announce(tip)
	n.certify(tip.at(90))
	for height := range uint64(89) {
		n.OfferCertificate(tip.at(height + 1).certificate())
	}
	n.pass(time.Second)
	if names, _ := n.fs.List("blocks.certificates"); len(names) > 0 {
		t.Fatal("it has written", names)
	}
}

func TestKeptCertificatesAreDeletedOnceTheirStretchIsApplied(t *testing.T) {
	testmark.Slow(t)
	w := newWorld()
	w.transactionBytes = 32
	tip := w.grow(w.genesis, 1030)
	n := start(t, w, stages.Config{})
	n.firstBlock = 2000
	n.certify(tip.at(10))
	n.certify(tip.at(20))
	if kept, _ := n.store.UncomparedHeights(); !kept.Has(10) {
		t.Fatal("the overtaken certificate is not kept")
	}
	n.push(tip.parent.after(0)...)
	n.certify(tip.parent)
	n.push(tip)
	n.pass(time.Second)
	if kept, err := n.store.UncomparedHeights(); len(kept) > 0 || err != nil {
		t.Fatal("certificates are still kept at", kept, err)
	}
}

func TestACertificateForARivalOfABlockInAGapHaltsOnceTheGapIsFilled(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{})
	n.OfferCertificate(w.grow(tip.at(49), 1, heavier(1)).certificate())
	n.fillGap(tip)
	n.wantMode(stages.Halted)
}

func TestNoFloodOfTrueCertificatesOrRestartHidesARivalInAGap(t *testing.T) {
	for _, rival := range []bool{true, false} {
		w := newWorld()
		tip := w.grow(w.genesis, 90, everyTwoSeconds)
		n := skipped(t, w, tip, stages.Config{})
		for _, b := range tip.at(69).after(15) {
			if b.Header.Height == 50 && rival {
				b = w.grow(tip.at(49), 1, heavier(1))
			}
			n.OfferCertificate(b.certificate())
		}
		n.pass(time.Second)
		n.wantMode(stages.Live)
		n.cutPower()
		n.fillGap(tip)
		if halted := n.Status().Mode == stages.Halted; halted != rival {
			t.Fatal("with a rival:", rival, "; halted:", halted)
		}
		if left, err := n.store.UncomparedHeights(); !rival && (len(left) > 0 || err != nil) {
			t.Fatal("certificates are still kept at", left, err)
		}
	}
}

func TestTwoOldCertificatesForOneHeightBelowTheFirstHeaderHalt(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 80)
	n := start(t, w, stages.Config{Checkpoint: tip.at(70).ref()})
	n.certify(tip)
	n.certify(tip.at(12))
	n.cutPower()
	n.certify(w.grow(tip.at(11), 1, heavier(1)))
	n.wantMode(stages.Halted)
	n.restartWith(tip.at(72).ref())
	n.wantMode(stages.Halted)
}

func TestACertificateForARivalHaltsThoughItCameInACrowd(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90)
	rival := w.grow(tip.at(49), 1, heavier(1))
	for name, crowd := range map[string]func(*node){
		"of old ones": func(n *node) {
			n.certify(tip)
			for _, b := range append(tip.at(10).after(0), rival) {
				n.OfferCertificate(b.certificate())
			}
		},
		"of lower runs": func(n *node) {
			for _, b := range append(tip.after(60), rival) {
				n.OfferCertificate(b.certificate())
			}
		},
		"of higher runs": func(n *node) {
			for _, b := range append(tip.at(30).after(0), rival, tip) {
				n.OfferCertificate(b.certificate())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, w, stages.Config{})
			crowd(n)
			n.announce(tip)
			n.wantMode(stages.Halted)
		})
	}
}
