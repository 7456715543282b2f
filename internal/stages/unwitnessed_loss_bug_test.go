package stages_test

// In these tests a node has found a loss, and the record of its former head was lost or put back with it.
// It may always refuse then, so that another node has the same disk does not excuse an answer.

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
)

// losesItsLastBlocks has a node answer at a later block than its head, and lose those blocks along with the tail that names them.
func (n *node) losesItsLastBlocks(head, former *block) {
	log, older := n.newestLog(), n.snapshotOfDisk()
	n.push(former.after(head.Header.Height)...)
	n.wantHead(former)
	n.cutPowerAndLose(headRecord, log)
	n.putBackRecord(older)
}

func TestBugAnOlderTailTakesAnswersBackIfNoPeerShowsALaterBlock(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	former := n.world.grow(tip, 2, signedAt(-time.Second))
	n.losesItsLastBlocks(tip, former)
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.announce(tip)
	n.pass(time.Minute)
}

func TestBugAnOlderTailTakesAnswersBackIfNoPeerStandsByTheLaterHeader(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	former := n.world.grow(tip, 1, signedAt(-time.Second))
	n.losesItsLastBlocks(tip, former)
	n.withheld[former.ref()] = true
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.announce(tip)
	n.OfferHeaders(former.Header)
	n.pass(time.Minute)
}

// The clock is behind in both lives, so no file shows that.
func TestBugAClockThatIsBehindTakesAnswersBackIfOnlyALiarIsHeard(t *testing.T) {
	w := newWorld()
	old := w.grow(w.genesis, 2, signedAt(-time.Second))
	former := w.grow(old, 20, everyTwoSeconds) // by the next start's clock, 6 to 44 s after it
	n := start(t, w, stages.Config{})
	n.announce(old)
	n.push(former.after(2)...)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(headRecord, n.newestLog())
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	for _, b := range former.after(2) {
		n.pass(b.sinceEpoch() - n.now.Sub(epoch))
		n.announceFinal(b)
	}
}

func TestBugALighterBranchThatIsNewTakesAnswersBackIfOnlyALiarIsHeard(t *testing.T) {
	n, tip := withOlderTail(t)
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.announceNewBlock(tip.at(4))
	n.pass(time.Minute)
}

// Here the node has its proof, but its state was on a branch whose header it has lost.
func TestALighterBranchThatIsNewDoesNotSettleAStateOnAnUnknownBranch(t *testing.T) {
	n, long, _ := stopped(t, 2, 8)
	older := n.snapshotOfDisk()
	short := n.world.grow(long.at(4), 1, signedAt(-time.Second), heavier(100))
	n.announce(short)
	flush(n)
	newer := n.snapshotOfDisk()
	n.fs = older
	n.cutPowerAndLose("blocks/FORMAT", "state")
	if _, err := vfs.Clone(newer, n.fs, "state", "state", vfs.CloneSync); err != nil {
		t.Fatal(err)
	}
	n.mustBoot()
	n.mustNotAnswerBelow(short)
	n.announceNewBlock(long)
	n.pass(time.Minute)
}

// The directory has its proof, as a rename moves no change time inside it.
func TestBugADamagedDirectoryThatIsRenamedBackTakesAnswersBackIfOnlyALiarIsHeard(t *testing.T) {
	n, tip, older := stopped(t, 2, 8)
	n.fs = older
	n.cutPowerAndLose("blocks/FORMAT")
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.announce(tip.at(4))
	n.pass(time.Minute)
}

func TestBugANewerStateBelowATipThatWasLeftIsNoWitness(t *testing.T) {
	n, old, _ := stopped(t, 18, 18)
	former := n.world.grow(old.at(10), 6, signedAt(-2*time.Second), heavier(100))
	n.announce(former.at(12))
	n.pass(time.Second)
	older := n.snapshotOfDisk()
	n.announce(former)
	n.pass(time.Second)
	n.wantHead(former)
	flush(n)
	newer := n.snapshotOfDisk()
	n.fs = older
	n.cutPowerAndLose("blocks/FORMAT", "state")
	if _, err := vfs.Clone(newer, n.fs, "state", "state", vfs.CloneSync); err != nil {
		t.Fatal(err)
	}
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.announce(former.at(12))
	n.pass(time.Minute)
}
