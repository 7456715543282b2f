package stages_test

// After a loss the record of the former head may be an older copy. These tests hold a node that cannot
// prove otherwise to wait for a new block and for its peers, and any other node to wait for neither.

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

const hearingTime = 16 * time.Second

// withOlderTail is a node that was at block 8, and is down. Nothing on its disk shows more than block 2.
func withOlderTail(t *testing.T) (*node, *block) {
	n, tip, older := stopped(t, 2, 8)
	n.cutPowerAndLose(headRecord, n.newestLog())
	n.putBack(older, headRecord)
	return n, tip
}

// mustNotAnswerBelow fails as soon as the node, as it now runs, is live at a worse block.
func (n *node) mustNotAnswerBelow(former *block) {
	check := func() {
		if status := n.Status(); status.Mode == stages.Live && former.Header.Beats(status.Head) {
			n.t.Fatalf("it is live at %s, and had answered at %s", status.Head.Ref(), former.ref())
		}
	}
	check()
	n.Listen(stages.Listener{Changed: check})
}

func TestAfterALossAHeaderThatAPeerHasShownRaisesTheFloor(t *testing.T) {
	n, tip := withOlderTail(t)
	n.withheld[tip.at(5).ref()] = true
	for range 2 { // the second start finds no new damage
		n.mustBoot()
		n.mustNotAnswerBelow(tip)
		n.announce(tip)
		n.pass(time.Hour)
		n.wantHead(tip.at(4))
		n.fs = n.snapshotOfDisk()
	}
	clear(n.withheld)
	n.makeFinal(n.announceNewBlock(tip))
	n.wantMode(stages.Live)
}

func TestAfterALossACertificateThatAPeerHasShownRaisesTheFloor(t *testing.T) {
	n, tip := withOlderTail(t)
	n.withheld[tip.ref()] = true
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.certify(tip)
	n.pass(time.Hour)
	n.wantHead(tip.parent)
}

func TestAfterALossALiarWhoComesFirstDoesNotDecideTheFloor(t *testing.T) {
	n, tip := withOlderTail(t)
	for range 2 {
		n.mustBoot()
		n.mustNotAnswerBelow(tip)
		n.pass(time.Hour) // with the network down
		n.announce(tip.parent)
		n.pass(hearingTime - 5*time.Second)
		n.wantHead(tip.parent)
		n.fs = n.snapshotOfDisk()
	}
	n.OfferHeaders(tip.Header)
	n.pass(time.Hour)
	n.serve()
	n.makeFinal(n.announceNewBlock(tip))
	n.wantMode(stages.Live)
}

func TestEveryKindOfLossInACopyHasAStaleStartWaitForANewBlockAndListenToItsPeers(t *testing.T) {
	for name, lose := range map[string]func(n *node, tip *block, older vfs.FS){
		"the tail": func(n *node, _ *block, _ vfs.FS) { n.cutPowerAndLose(headRecord) },
		"the tail since an older copy": func(n *node, _ *block, older vfs.FS) {
			n.cutPowerAndLose(headRecord)
			n.putBack(older, headRecord)
		},
		"a file of the store":           func(n *node, _ *block, _ vfs.FS) { n.cutPowerAndLose("blocks/FORMAT") },
		"a file of the state":           func(n *node, _ *block, _ vfs.FS) { n.cutPowerAndLose("state/checkpoint") },
		"both checkpoints of the state": func(n *node, _ *block, _ vfs.FS) { n.cutPowerAndLose("state/checkpoint", "state/checkpoint.spare") },
		"a header": func(n *node, tip *block, _ vfs.FS) {
			n.stop()
			n.spoil("blocks", tip.at(6).Header.Encode())
		},
		"a block to replay": func(n *node, tip *block, _ vfs.FS) {
			n.stop()
			n.lose("state")
			n.spoil("blocks", tip.at(6).Diff.Bytes())
		},
	} {
		t.Run(name+", in the original, which needs no new block", func(t *testing.T) {
			n, tip, older := stopped(t, 3, 8)
			lose(n, tip, older)
			n.mustBoot()
			n.mustNotAnswerBelow(tip)
			n.announce(tip)
			n.wantMode(stages.Syncing)
			n.pass(hearingTime)
			n.wantMode(stages.Live)
		})
		t.Run(name, func(t *testing.T) {
			n, tip, older := stopped(t, 3, 8)
			lose(n, tip, older)
			n.moveToACopy()
			n.mustBoot()
			n.announce(tip)
			n.pass(time.Minute)
			n.wantHead(tip)
			n.wantMode(stages.Syncing)
			if !n.Status().HeldByLoss {
				t.Error("the status does not put it down to the loss")
			}
			n.fs = n.snapshotOfDisk()
			n.mustBoot()
			n.makeFinal(n.announceNewBlock(tip))
			n.wantMode(stages.Syncing)
			n.pass(hearingTime)
			n.wantMode(stages.Live)
			n.pass(time.Second)
			n.cutPower()
			n.wantMode(stages.Live)
		})
	}
}

func TestAfterALossANodeThatKnowsNobodyDoesNotWaitForPeers(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.moveToACopy()
	n.cutPowerAndLose("state/checkpoint")
	n.mustBoot()
	tip = n.world.grow(tip, 1, signedAt(time.Second))
	n.push(tip)
	n.makeFinal(tip)
	n.wantMode(stages.Live)
}

func TestAfterALossAHeaderThatLeadsNowhereHoldsANodeBackOnlyUntilItIsSettled(t *testing.T) {
	for name, settle := range map[string]func(n *node, tip, bait *block){
		"it turns out invalid": func(n *node, _, bait *block) {
			clear(n.withheld)
			n.announce(bait)
		},
		"finality excludes it": func(n *node, tip, _ *block) { n.certify(tip) },
		"the chain outweighs it": func(n *node, tip, _ *block) {
			n.announce(n.world.grow(tip, 1, signedAt(time.Minute), heavier(100)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, tip := withOlderTail(t)
			tip = n.world.grow(tip, 1, signedAt(time.Second))
			bait := n.world.grow(tip, 1, heavier(100), wrongRoot, signedAt(-time.Second))
			n.withheld[bait.ref()] = true
			n.mustBoot()
			n.OfferHeaders(bait.Header)
			n.announceFinal(tip)
			n.pass(time.Minute)
			n.serve()
			tip = n.world.grow(tip, 1, signedAt(time.Minute))
			n.push(tip)
			n.wantHead(tip)
			n.wantMode(stages.Syncing)
			settle(n, tip, bait)
			n.wantMode(stages.Live)
		})
	}
}

func TestAnOlderTailIsNoFloorIfTheStateIsOneBlockAheadOfIt(t *testing.T) {
	n, tip, older := stopped(t, 3, 8)
	n.cutPowerAndLose(headRecord, n.newestLog())
	n.putBack(older, headRecord)
	n.wantOnlyANewBlockToEndTheRefusals(tip)
}

func TestAnOlderTailIsNoFloorIfTheStateHasLeftTheFinalChain(t *testing.T) {
	w := newWorld()
	final := w.grow(w.genesis, 6, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.announce(final.at(2))
	older := n.snapshotOfDisk()
	n.announce(w.grow(final.at(2), 3, signedAt(-2*time.Second)))
	flush(n)
	state := n.snapshotOfDisk()
	n.certify(final)
	tip := w.grow(final, 2, signedAt(-time.Second))
	n.announce(tip)
	n.cutPowerAndLose(headRecord, "state", n.newestLog())
	n.putBack(older, headRecord)
	n.putBack(state, "state")
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.certify(final)
	n.fs = n.snapshotOfDisk()
	n.wantOnlyANewBlockToEndTheRefusals(tip)
}

func TestAnOlderTailIsNoFloorIfTheStateIsOnAShorterBranchThatIsHeavier(t *testing.T) {
	n, long, _ := stopped(t, 2, 8)
	older := n.snapshotOfDisk()
	short := n.world.grow(long.at(4), 1, signedAt(-time.Second), heavier(100))
	n.announce(short)
	flush(n)
	tip := n.world.grow(short, 1, signedAt(-time.Second))
	n.push(tip)
	n.cutPowerAndLose(headRecord, n.newestLog())
	n.putBack(older, headRecord)
	for range 2 { // the second start finds the state elsewhere
		n.mustBoot()
		n.mustNotAnswerBelow(tip)
		n.announce(long)
		n.wantHead(long)
		flush(n)
		n.fs = n.snapshotOfDisk()
	}
	n.wantOnlyANewBlockToEndTheRefusals(tip)
}

func TestAnOlderTailIsNoFloorIfADamagedLogGoesOnBeyondIt(t *testing.T) {
	n, tip, older := stopped(t, 2, 5)
	log, shorter := n.newestLog(), n.snapshotOfDisk()
	tip = n.world.grow(tip, 2, signedAt(-time.Second))
	n.push(tip.after(5)...)
	n.cutPowerAndLose(headRecord, log, "blocks/FORMAT")
	n.putBack(shorter, log)
	n.putBack(older, headRecord)
	n.wantOnlyANewBlockToEndTheRefusals(tip)
}

// One node went further than the other, but the two have the same bytes on disk and
// hear the same from their peers. Only the second has regained its former head.
func TestTwoDisksWithTheSameBytesAreToldApart(t *testing.T) {
	further, tip, _ := stopped(t, 3, 8)
	old := newNode(t, further.world, further.snapshotOfDisk(), further.config)
	log := further.newestLog()
	unheard := further.world.grow(tip, 2, signedAt(-time.Second))
	further.push(unheard.after(8)...)
	further.wantHead(unheard)
	further.cutPowerAndLose(headRecord, log)
	further.putBackRecord(old.fs)
	old.cutPowerAndLose(log)
	if !maps.Equal(filesIn(t, further.fs, ""), filesIn(t, old.fs, "")) {
		t.Fatal("the disks differ")
	}

	for n, want := range map[*node]stages.Mode{old: stages.Live, further: stages.Syncing} {
		n.mustBoot()
		n.announce(tip)
		n.pass(time.Hour)
		n.wantHead(tip)
		n.wantMode(want)
	}
}

// cutsAtEverySync has the node's next start gather what a power cut would leave at each fsync.
func (n *node) cutsAtEverySync() *[]*vfs.MemFS {
	disk, cuts := n.fs.(*vfs.MemFS), new([]*vfs.MemFS)
	n.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			*cuts = append(*cuts, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	return cuts
}

func TestNoPowerCutHasASoundDiskWaitForItsPeers(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip, _ := stopped(t, 3, 4)
	n.fs = n.snapshotOfDisk()
	cuts := n.cutsAtEverySync()
	n.mustBoot()
	tip = n.world.grow(tip, 8, signedAt(-time.Second))
	n.push(tip.after(4)...)
	flush(n)
	n.certify(n.world.grow(tip.at(6), 2, signedAt(-2*time.Second)))
	n.stop()
	for _, disk := range *cuts {
		first := newNode(t, n.world, disk, n.config)
		again := first.cutsAtEverySync()
		first.mustBoot()
		for _, disk := range *again {
			second := newNode(t, n.world, disk, n.config)
			second.mustBoot()
			if second.Status().HeldByLoss || second.Status().Counters.Damaged > 0 {
				t.Fatalf("a sound disk is taken for a damaged one: %s", second.Status().Reason)
			}
		}
	}
}

func TestAPowerCutWhileARetiredKeyDropsALongBranchIsNotTakenForALoss(t *testing.T) {
	n, _, _ := stopped(t, 30, 30)
	n.stop()
	rotated := refchain.NewNetwork(1).Genesis
	next := chain.Sequencer{FromHeight: 5, PublicKey: refchain.NewNetwork(2).Genesis.Sequencers[0].PublicKey}
	rotated.Sequencers = append(rotated.Sequencers, next)
	n.config.Genesis = rotated
	n.damaged = true // a rotation may lower the head
	cuts := n.cutsAtEverySync()
	n.mustBoot()
	n.pass(time.Minute)
	n.wantMode(stages.Live)
	for _, n.fs = range *cuts {
		n.mustBoot()
		n.pass(time.Minute)
		n.wantMode(stages.Live)
	}
}

func TestANodeThatHasLostItsFloorDoesNotAdviseAStaleStart(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.cutPowerAndLose(headRecord, n.newestLog())
	n.config.AllowStaleStart = false
	n.mustBoot()
	n.announce(tip)
	if s := n.Status(); strings.Contains(s.Reason, "--allow-stale-start") || !strings.Contains(s.Reason, "db unwind") || !s.HeldByLoss {
		t.Errorf("the reason is %q", s.Reason)
	}
}
