package stages_test

// These tests are about when the record of the former head can be trusted, and what a new block is when it cannot.

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/stages"
)

func TestACopyInWhichNothingIsLostIsAnOldDiskAndBecomesTheNodesOwn(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.moveToACopy()
	n.mustBoot()
	n.pass(0)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(n.newestLog(), "state")
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.announce(tip)
	n.pass(hearingTime)
	n.wantMode(stages.Live)
}

func TestAStartThatNeverAnsweredDoesNotProveAnOlderCopy(t *testing.T) {
	n, tip, older := stopped(t, 2, 8)
	n.fs, n.damaged, n.config.AllowStaleStart = older, true, false
	n.moveToACopy()
	n.mustBoot()
	n.announce(tip.at(4))
	n.cutPowerAndLose("blocks/FORMAT")
	n.config.AllowStaleStart = true
	n.wantOnlyANewBlockToEndTheRefusals(tip)
}

func TestLosingOneCopyOfTheRecordHoldsNoStartBack(t *testing.T) {
	for _, path := range expand(headRecord) {
		n, _, _ := stopped(t, 3, 8)
		n.cutPowerAndLose(path)
		n.mustBoot()
		n.pass(0)
		n.wantMode(stages.Live)
	}
}

// The Tip is saved before its root is checked, so it can be a block that never was the head.
func TestATipOnAnotherBranchThatIsRuledOutDoesNotTakeTheFloorWithIt(t *testing.T) {
	for name, ruleOut := range map[string]func(n *node, head, rival *block){
		"it is invalid":        func(n *node, _, rival *block) { n.announce(rival) },
		"finality excludes it": func(n *node, head, _ *block) { n.certify(head.at(6)) },
	} {
		t.Run(name, func(t *testing.T) {
			n, head, _ := stopped(t, 3, 8)
			rival := n.world.grow(head.at(4), 1, signedAt(-time.Second), heavier(100), wrongRoot)
			if _, err := n.OfferBlock(rival.Block); err != nil {
				t.Fatal(err)
			}
			for n.store.Progress().HighWater.Best().Ref() != rival.ref() {
				if !n.step() {
					t.Fatal("the rival was never the Tip")
				}
			}
			n.wantHead(head)
			n.cutPowerAndLose(n.newestLog())
			n.withheld[head.ref()] = true
			for range 2 {
				n.mustBoot()
				n.mustNotAnswerBelow(head)
				ruleOut(n, head, rival)
				n.announce(head.parent)
				n.pass(time.Minute)
				n.wantHead(head.parent)
				n.fs = n.snapshotOfDisk()
			}
			clear(n.withheld)
			n.makeFinal(n.announceNewBlock(head))
			n.wantMode(stages.Live)
		})
	}
}

// datedDisk shows the files that were written before some moment as written from another on, and the rest from epoch on.
type datedDisk struct {
	vfs.FS
	until, as time.Time
}

type datedFile struct {
	vfs.FileInfo
	at time.Time
}

func (f datedFile) ModTime() time.Time { return f.at }

func (d datedDisk) Stat(name string) (vfs.FileInfo, error) {
	info, err := d.FS.Stat(name)
	switch {
	case err != nil || info.IsDir():
		return info, err
	case info.ModTime().Before(d.until):
		return datedFile{info, d.as}, nil
	}
	return datedFile{info, epoch.Add(info.ModTime().Sub(d.until))}, nil
}

// As after a power cut, on a machine whose clock has no battery.
func TestAClockThatHasGoneBackPassesOffNoLostBlockAsNew(t *testing.T) {
	for _, blocks := range []int{20, 40} { // the second is behind by more than a head may be old
		w := newWorld()
		old := w.grow(w.genesis, 2, signedAt(-time.Second))
		former := w.grow(old, blocks, everyTwoSeconds)
		n := start(t, w, stages.Config{})
		n.announce(old)
		n.push(former.after(2)...)
		n.wantMode(stages.Live)
		n.cutPowerAndLose(headRecord, n.newestLog())
		disk := n.fs
		n.fs = datedDisk{disk, time.Now(), epoch.Add(former.sinceEpoch())}
		n.mustBoot()
		n.fs = disk // the next start finds files that the wrong clock has dated
		n.cutPower()
		n.mustNotAnswerBelow(former)
		for _, b := range former.after(2) {
			n.pass(b.sinceEpoch() - n.now.Sub(epoch))
			n.announceFinal(b)
		}
		n.pass(2 * time.Second)
		n.makeFinal(n.announceNewBlock(former))
		if blocks == 20 {
			n.wantMode(stages.Live)
		} else if reason := n.Status().Reason; !strings.Contains(reason, "clock") {
			t.Errorf("the reason is %q", reason)
		}
	}
}

func TestACopyIsTheNodesOwnFromItsFirstAnswer(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.moveToACopy()
	n.mustBoot()
	for n.Status().Mode != stages.Live {
		if !n.step() {
			t.Fatal(n.Status().Reason)
		}
	}
	n.cutPowerAndLose("state/checkpoint")
	n.mustBoot()
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

func TestATipThatFinalityRulesOutLeavesItsFinalAncestorsAsAFloor(t *testing.T) {
	n, head, _ := stopped(t, 3, 8)
	final := n.world.grow(head.parent, 2, signedAt(-2*time.Second))
	n.cutPowerAndLose()
	n.spoil("blocks", head.at(6).Diff.Bytes())
	n.withheld[head.at(6).ref()] = true
	for range 2 {
		n.mustBoot()
		n.mustNotAnswerBelow(head.parent)
		n.certify(final)
		n.announce(final)
		n.pass(time.Minute)
		n.fs = n.snapshotOfDisk()
	}
	clear(n.withheld)
	n.announce(final)
	n.wantMode(stages.Live)
}

// rotateAt has the next start take another key for some heights, and the first again from a later one, if any.
func (n *node) rotateAt(heights ...uint64) {
	n.config.Genesis = refchain.NewNetwork(1).Genesis
	for i, height := range heights {
		key := refchain.NewNetwork(uint64(2 - i%2)).Genesis.Sequencers[0].PublicKey
		n.config.Genesis.Sequencers = append(n.config.Genesis.Sequencers, chain.Sequencer{FromHeight: height, PublicKey: key})
	}
	n.damaged = true // a rotation may lower the head
}

func TestATipWhoseKeyIsRetiredLeavesADamagedNodeWaiting(t *testing.T) {
	n, head, _ := stopped(t, 3, 8)
	n.cutPowerAndLose(n.newestLog(), "state")
	n.rotateAt(8)
	for range 2 {
		n.mustBoot()
		n.mustNotAnswerBelow(head.parent)
		n.announce(head.at(6))
		n.pass(time.Minute)
		n.fs = n.snapshotOfDisk()
	}
}

func TestATipAboveARetiredBlockHoldsNoSoundNodeBack(t *testing.T) {
	n, head, _ := stopped(t, 3, 8)
	n.stop()
	n.rotateAt(5, 7)
	n.mustBoot()
	n.pass(time.Second)
	n.wantHead(head.at(4))
	n.wantMode(stages.Live)
}

func TestAStateAboveARetiredBlockIsNoLossInACopy(t *testing.T) {
	n, head, _ := stopped(t, 3, 30)
	flush(n)
	n.stop()
	n.moveToACopy()
	n.rotateAt(5, 7)
	n.mustBoot()
	n.pass(time.Second)
	n.wantHead(head.at(4))
	n.wantMode(stages.Live)
}

func TestANodeThatHasComeBackFromALossSavesThatAtOnce(t *testing.T) {
	n, tip := withOlderTail(t)
	n.mustBoot()
	n.announce(tip)
	tip = n.world.grow(tip, 1, signedAt(time.Second))
	n.push(tip)
	n.makeFinal(tip)
	n.wantMode(stages.Live)
	n.cutPower()
	n.wantMode(stages.Live)
}

func TestAKillWhileAReorgIsLinkedIsNotTakenForALoss(t *testing.T) {
	n, old, _ := stopped(t, 50, 50)
	n.certify(old.at(10))
	flush(n)
	final := n.world.grow(old.at(10), 50, signedAt(-2*time.Second))
	n.firstHeader, n.firstBlock = 29, 100
	n.certify(final)
	n.pass(time.Second)
	n.cutPower()
	n.firstHeader, n.firstBlock = 0, 0
	n.announce(final)
	n.pass(time.Minute)
	n.wantHead(final)
	n.wantMode(stages.Live)
}
