package stages_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// planned is the real state with a test's plan. If that spills, a window in
// memory is one block.
type planned struct {
	*storage.OnDisk
	node *node
}

func (p planned) Plan(uint64) statedb.Plan { return p.node.plan }

func (p planned) Work() (diffBytes, liveBytes int64) {
	diffBytes, liveBytes = p.OnDisk.Work()
	return diffBytes, max(liveBytes, p.node.size)
}

func (p planned) Stats() statedb.Stats {
	stats := p.OnDisk.Stats()
	stats.DiskBytes = max(stats.DiskBytes, p.node.size+stats.UndoBytes)
	return stats
}

func (p planned) WindowBytes() int {
	if p.node.plan.SpillBytes > 0 {
		return 1
	}
	return p.OnDisk.WindowBytes()
}

func (p planned) Apply(ctx context.Context, blocks statedb.Blocks) error {
	from := p.Head().Height
	err := p.OnDisk.Apply(ctx, blocks)
	if count := p.Head().Height - from; p.node.plan.SpillBytes > 0 && count > 1 {
		p.node.spills = append(p.node.spills, count)
	}
	return err
}

// spilling makes a node whose windows are more blocks than its usual headers.
func spilling(t testing.TB, w *world, fs vfs.FS) *node {
	n := newNode(t, w, fs, stages.Config{WindowHeaders: 12, MemoryBytes: 8 << 10, History: 6, Readers: 3})
	n.plan = statedb.Plan{SpillBytes: 1 << 30, SpillBlocks: 30}
	return n
}

func catchUp(n *node, tip *block) {
	n.OfferCertificate(tip.at(tip.Header.Height - 5).certificate())
	for range 4 {
		n.announce(tip)
		n.pass(stages.GatherTime)
	}
}

// serveUntil serves a node with its state held up, and lets one job of the state's
// through at a time, until something holds.
func serveUntil(n *node, tip *block, holds func(stages.Status) bool) {
	n.OfferCertificate(tip.at(tip.Header.Height - 5).certificate())
	for range 20 {
		n.stuck[machine.Apply] = true
		n.announce(tip)
		n.pass(stages.GatherTime)
		if holds(n.Status()) {
			return
		}
		head := n.Head()
		for n.stuck[machine.Apply] = false; n.Head() == head && n.step(); {
		}
	}
	n.t.Fatalf("stuck at %+v", n.Status())
}

func TestSpilledWindowsReachBeyondTheUsualHeadersAndHistoryIsStillPruned(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 200), spilling(t, w, vfs.NewCrashableMem())
	n.mustBoot()
	serveUntil(n, tip, func(s stages.Status) bool { return s.Head.Height > 100 })
	if _, err := n.store.Diff(tip.at(20).ref()); slices.Max(n.spills) != 30 || err == nil || n.Status().Saved.Diffs == 200 {
		t.Fatalf("windows of %v, old diffs give %v, and %+v are saved", n.spills, err, n.Status().Saved)
	}
	n.stuck[machine.Apply] = false
	catchUp(n, tip)
	n.wantHead(tip)
}

func TestAWrongRootInASpilledWindowHaltsJustBelowIt(t *testing.T) {
	w := newWorld()
	bad := w.grow(w.grow(w.genesis, 50), 1, wrongRoot)
	tip, n := w.grow(bad, 60), spilling(t, w, vfs.NewCrashableMem())
	n.mustBoot()
	serveUntil(n, tip, func(s stages.Status) bool { return s.Window.Last > bad.Header.Height })
	n.stuck[machine.Apply] = false
	for range 2 {
		catchUp(n, tip)
		n.wantHead(bad.parent)
		n.wantMode(stages.Halted)
		n.cutPower()
	}
}

func TestAPowerCutAtAnyDurableWriteAmidSpilledWindowsLosesNothingSaved(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	w := newWorld()
	var cuts []cut
	tip, first := w.grow(w.genesis, 70), spilling(t, w, nil)
	cutEverywhere(first, vfs.NewCrashableMem(), new(int), &cuts)
	first.mustBoot()
	serveUntil(first, tip, func(s stages.Status) bool { return s.Window.Last == 65 })
	first.stuck[machine.Apply] = false
	catchUp(first, tip)
	for i, c := range cuts {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			n := spilling(t, w, c.fs)
			n.promises = c.promises
			n.mustBoot()
			n.cutPower()
			catchUp(n, tip)
			defer w.forget(n.pushNew(tip))
			n.wantMode(stages.Live)
		})
	}
}

func TestARestartAmidSpilledWindowsDoesNotWaitForThemAndKnowsWhatIsSaved(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 200), spilling(t, w, vfs.NewCrashableMem())
	n.mustBoot()
	serveUntil(n, tip, func(s stages.Status) bool { return len(n.spills) > 1 && s.Saved.Diffs > s.Head.Height+50 })
	before := n.Status()
	n.plan.SpillBlocks = 5 // as if the disk had filled meanwhile
	n.cutPower()
	n.wantHead(tip.at(before.Head.Height))
	if n.Status().Saved != before.Saved {
		t.Fatalf("%+v were saved, and now %+v", before.Saved, n.Status().Saved)
	}
	n.pass(time.Minute) // with no peer
	n.wantHead(tip.at(before.Saved.Diffs))
}

func TestTheStatusMovesWithinAWindowInMemoryOrSpilled(t *testing.T) {
	for spills, least := range []float64{0.95, 1} { // in memory, each block's part is rounded down
		w := newWorld()
		tip, n := w.grow(w.genesis, 100), spilling(t, w, vfs.NewCrashableMem())
		n.mustBoot()
		serveUntil(n, tip, func(s stages.Status) bool { return s.Window.Last > 0 && (s.Window.Plan.SpillBytes > 0) == (spills > 0) })
		before, job := n.Status(), n.queues[machine.Apply][0]
		job.run()
		n.pass(2 * time.Second)
		if s := n.Status(); len(n.spills) != spills || s.Head != before.Head || s.ApplyingSince.IsZero() || before.Window.Share != 0 ||
			s.Window.Share < least || s.Window.Share > 1 || s.Window.Bytes == 0 ||
			s.Bytes.Replayed != before.Bytes.Replayed+uint64(s.Window.Share*float64(s.Window.Bytes)) {
			t.Fatalf("from %+v to %+v", before, s)
		}
	}
}

func TestTooLittleDiskIsGivenAsTheReason(t *testing.T) {
	for want, plan := range map[string]statedb.Plan{"too small for the state": {LackingBytes: 5e9}, "for want of disk": {CrampedBytes: 5e9}} {
		w := newWorld()
		tip, n := w.grow(w.genesis, 100, everyTwoSeconds), spilling(t, w, vfs.NewCrashableMem())
		n.plan = plan
		n.mustBoot()
		serveUntil(n, tip, func(s stages.Status) bool { return s.Window.Plan == plan })
		if reason := n.Status().Reason; !strings.Contains(reason, want) || !strings.Contains(reason, "GB") {
			t.Errorf("the reason is %q", reason)
		}
		n.stuck[machine.Apply] = false
		catchUp(n, tip)
		if w := n.Status().Window; w != (stages.Window{}) {
			t.Errorf("at the tip: %+v", w)
		}
	}
}

func TestWhatCatchUpLeavesToPruneGoesWithinAFewSmallBlocks(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 300), spilling(t, w, vfs.NewCrashableMem())
	n.config.MemoryBytes, n.config.WindowHeaders, n.plan.SpillBlocks = 64<<10, 300, 300
	n.mustBoot()
	serveUntil(n, tip, func(s stages.Status) bool { return s.Window.Last == 295 })
	n.stuck[machine.Apply] = false
	catchUp(n, tip)
	n.push(w.grow(tip, 4).after(300)...)
	if _, err := n.store.Diff(tip.at(20).ref()); err == nil {
		t.Fatal("old blocks are still on disk")
	}
}

func TestTheLastFinalBlocksAreOneWindowAndThoseAboveThemAnother(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 60), start(t, w, stages.Config{})
	n.OfferHeaders(tip.Header)
	n.OfferCertificate(tip.at(20).certificate())
	n.stuck[machine.Apply] = true
	n.serve()
	n.stuck[machine.Apply] = false
	n.pass(stages.GatherTime)
	n.wantHead(tip)
	if len(n.changes) != 3 || n.Finalized().Height != 20 { // the first job was stuck with what had come
		t.Fatalf("the head moved %d times, and %d is final", len(n.changes), n.Finalized().Height)
	}
	rival := w.grow(tip.at(20), 41)
	n.announce(rival)
	n.wantHead(rival)
}

func TestAStartThatIsCutShortAmidSpilledWindowsStillRegainsTheFormerHead(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 150), start(t, w, stages.Config{})
	catchUp(n, tip)
	if n.state.Durable().Height > 0 {
		t.Fatal("there is nothing to replay")
	}
	disk := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.fs, n.plan = disk, statedb.Plan{SpillBytes: 1 << 30, SpillBlocks: 30}
	if err := n.open(); err != nil {
		t.Fatal(err)
	}
	for len(n.spills) < 3 && n.step() {
	}
	if n.recovered() || n.state.Durable().Height == 0 {
		t.Fatalf("after windows of %v the state is durable at %s", n.spills, n.state.Durable())
	}
	n.cutPower()
	n.wantHead(tip)
}

func TestAStateFromBeforeTheLastSpilledWindowsIsReplayedBeforeAHeadIsReported(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 200), spilling(t, w, vfs.NewCrashableMem())
	n.config.History = 0
	n.mustBoot()
	serveUntil(n, tip, func(s stages.Status) bool { return s.Head.Height > 20 })
	old := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	serveUntil(n, tip, func(s stages.Status) bool { return s.Head.Height > 100 })
	n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	if err := n.fs.RemoveAll("state"); err != nil {
		t.Fatal(err)
	}
	if _, err := vfs.Clone(old, n.fs, "state", "state"); err != nil {
		t.Fatal(err)
	}
	n.mustBoot() // which checks that the head has not fallen
}

func TestBlocksThatAreWorthASpillAreGatheredWhileTheyComeButNoLongerThanItTakes(t *testing.T) {
	for name, c := range map[string]struct {
		leastBytes     int64
		comesFor, want time.Duration
	}{
		"too few for a spill": {1 << 40, time.Hour, stages.GatherTime},
		"they keep coming":    {1, time.Hour, 6 * stages.GatherTime},
		"they stop coming":    {1, 2 * stages.GatherTime, 3 * stages.GatherTime},
	} {
		w := newWorld()
		tip, n := w.grow(w.genesis, 300), newNode(t, w, vfs.NewCrashableMem(), stages.Config{})
		n.plan = statedb.Plan{SpillBytes: 1 << 30, SpillBlocks: 1000, SpillTime: 6 * stages.GatherTime, LeastSpillBytes: c.leastBytes}
		n.mustBoot()
		n.firstBlock = tip.Header.Height + 1
		n.OfferCertificate(tip.certificate())
		n.announce(tip)
		n.push(tip.at(1))
		n.pass(stages.GatherTime) // the first batch brings the plan
		n.wantHead(tip.at(1))
		waited := time.Duration(0)
		for next := uint64(2); n.Head().Height == 1; waited += time.Second {
			if waited < c.comesFor {
				n.push(tip.at(next))
				next++
			}
			n.pass(time.Second)
		}
		if waited != c.want {
			t.Errorf("%s: the head moved after %v", name, waited)
		}
	}
}

// The job of a reorg ends on a branch that a certificate has ruled out meanwhile. So the state goes back to the fork, and
// applies the head's blocks again in spilled windows. None of those is a height that the head has not passed.
func TestARestartKeepsAHeadThatTheStateIsCatchingUpWith(t *testing.T) {
	w, n, head := following(t, 60)
	n.certify(head.at(5))
	n.plan = statedb.Plan{SpillBytes: 1 << 30, SpillBlocks: 10}
	n.stuck[machine.Apply] = true
	n.push(w.grow(head.at(5), 1, heavier(100)))
	n.certify(head)
	n.stuck[machine.Apply] = false
	for len(n.spills) == 0 || n.Status().Finalized.Height <= 5 {
		if !n.step() {
			t.Fatalf("the state is not replayed: %+v", n.Status())
		}
	}
	n.stuck[machine.Apply] = true
	n.pass(time.Second)
	if at := n.state.Durable().Height; at <= 5 || at >= 40 {
		t.Fatal("the state is durable at", at)
	}
	n.wantHead(head)
	n.cutPower()
	n.wantHead(head)
}
