package stages_test

// These tests are about when the record of the former head can be trusted, and what a new block is when it cannot.

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

func TestACopyInWhichNothingIsLostIsAnOldDiskAndBecomesTheNodesOwn(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.config.KnowsPeers = hasBootstraps
	n.moveToACopy()
	n.mustBoot()
	n.pass(0)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(n.newestLog(), "state")
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.announce(tip)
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

func TestLosingAStampAloneHoldsNoStartBack(t *testing.T) {
	for _, path := range blockstore.StampPaths("blocks") {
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
			for n.store.Progress().Tip.Ref() != rival.ref() {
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
			n.announceNewBlock(head)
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
		n := start(t, w, stages.Config{KnowsPeers: hasBootstraps})
		n.announce(old)
		n.push(former.after(2)...)
		n.wantMode(stages.Live)
		n.cutPowerAndLose(tailFile, n.newestLog())
		disk := n.fs
		n.fs = datedDisk{disk, time.Now(), epoch.Add(former.sinceEpoch())}
		n.mustBoot()
		n.fs = disk // the next start finds files that the wrong clock has dated
		n.cutPower()
		n.mustNotAnswerBelow(former)
		for _, b := range former.after(2) {
			n.pass(b.sinceEpoch() - n.now.Sub(epoch))
			n.announce(b)
		}
		n.pass(2 * time.Second)
		n.announceNewBlock(former)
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
