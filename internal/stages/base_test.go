package stages_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// prunedFromGenesis is a node without a checkpoint that cannot replay from its own
// blocks. Its head is block 80 of the chain, and block 70 is final. It is stopped.
func prunedFromGenesis(t *testing.T, after func(w *world, head *block) *block) (n, from *node, tip *block) {
	w := newWorld()
	w.ballast = 30
	tip = w.grow(w.genesis, 30, everyTwoSeconds)
	w.ballast = 1
	head := w.grow(tip, 50, everyTwoSeconds)
	n = start(t, w, stages.Config{History: 12, MemoryBytes: 8 << 10, AllowStaleStart: true})
	for _, b := range head.after(0) {
		n.push(b)
		if b.Header.Height > 10 {
			n.certify(b.at(b.Header.Height - 10))
		}
		flush(n)
	}
	if _, err := n.store.Diff(head.at(1).ref()); err == nil {
		t.Fatal("nothing was pruned")
	}
	n.stop()
	tip = after(w, head)
	return n, source(t, w, tip), tip
}

func goesOn(w *world, head *block) *block { return w.grow(head, 20, everyTwoSeconds) }

func (n *node) loseState() {
	if err := n.fs.RemoveAll("state"); err != nil {
		n.t.Fatal(err)
	}
	n.damaged = true
}

func (n *node) wantBaseZero() {
	n.t.Helper()
	if base := n.Status().Base; base.Height != 0 {
		n.t.Fatalf("the base is %s without a checkpoint", base)
	}
}

func TestAStateThatIsFetchedAgainAtACheckedBlockKeepsItsBaseThroughAnyPowerCut(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, from, tip := prunedFromGenesis(t, goesOn)
	keys := first.spoilValues(tip, 1)
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	finish := func(n *node) {
		n.damaged, n.firstBlock = true, 81 // so it cannot replay
		n.mustBoot()
		_, _ = n.View().State(stages.Selector{}, keys, false) // which may find the damage
		n.certify(tip.at(78))
		n.supply(from, tip, 20*time.Second)
		n.wantState(tip)
		n.wantBaseZero()
	}
	finish(first)
	for _, c := range cuts {
		finish(newNode(t, first.world, c.fs, first.config))
	}
}

func TestANodeWithoutACheckpointReplaysRatherThanPassOverRootsThatItHasNotChecked(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		after func(*world, *block) *block
		final uint64
	}{
		"finality has passed its head": {goesOn, 81},
		"its head has lost":            {func(w *world, head *block) *block { return w.grow(head.at(72), 30, signedAt(time.Hour)) }, 75},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, tip := prunedFromGenesis(t, c.after)
			n.loseState()
			n.firstBlock = 60
			for range 2 {
				n.mustBoot()
				n.certify(tip.at(c.final))
				n.supply(from, tip, 2*time.Minute)
				n.wantMode(stages.Syncing)
				if status := n.Status(); status.Head.Height >= 60 || !strings.Contains(status.Reason, "--checkpoint") {
					t.Fatalf("with no archive it is at %s: %s", status.Head.Ref(), status.Reason)
				}
				n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
			}

			given := newNode(t, n.world, n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), n.config)
			given.damaged, given.firstBlock, given.config.Checkpoint = true, 60, tip.at(50).ref()
			given.mustBoot()
			given.supply(from, tip, 20*time.Second)
			given.wantState(tip)

			n.firstBlock = 0
			n.mustBoot()
			n.supply(from, tip, time.Minute)
			n.wantState(tip)
			n.wantBaseZero()
			if applied := n.Status().Counters.BlocksApplied; applied < tip.Header.Height {
				t.Fatalf("it applied only %d blocks", applied)
			}
		})
	}
}

func TestListenersHearOfEveryBlockThatARebuildHasPassed(t *testing.T) {
	w, n, tip := following(t, 40)
	n.certify(tip.at(20))
	n.spoil("blocks", tip.at(1).Diff.Bytes())
	n.withheld[tip.at(1).ref()] = true
	n.spoilState(tip)
	next := w.grow(tip, 20)
	n.changes = nil
	n.certify(next.at(55))
	n.announce(next)
	clear(n.withheld)
	n.sync(n, next, 20*time.Second)
	height := tip.Header.Height
	for _, change := range n.changes {
		for _, h := range change.Added {
			height++
			if h.Height != height {
				t.Fatalf("they heard of block %d in place of %d", h.Height, height)
			}
		}
	}
	n.wantHead(next)
}

func TestAStateKnowsItsBaseWhenTheBlockStoreHasForgottenASkip(t *testing.T) {
	n, from, tip := returning(t, stages.Config{}, true)
	n.stop()
	old := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: seeded(1)})
	n.mustBoot()
	n.certify(tip.at(80))
	n.sync(from, tip, 80*time.Second)
	n.wantHead(tip)
	n.stop()
	if err := n.fs.RemoveAll("blocks"); err != nil {
		t.Fatal(err)
	}
	if _, err := vfs.Clone(old, n.fs, "blocks", "blocks"); err != nil {
		t.Fatal(err)
	}
	n.damaged = true
	n.mustBoot()
	n.certify(tip.at(85))
	n.sync(from, tip, 20*time.Second)
	n.wantHead(tip)
	n.wantBlocks(tip, 1, 15)
	if base := n.Status().Base; base != tip.at(80).ref() {
		t.Fatalf("the base is %s, but the roots below 80 were never checked", base)
	}
}

func TestANodeThatFetchesItsStateAgainIsNotLiveBelowItsFormerHead(t *testing.T) {
	t.Parallel()
	n, from, tip := prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
	n.loseState()
	n.firstBlock = 81 // so it cannot replay
	n.mustBoot()
	n.Listen(stages.Listener{Changed: func() {
		if status := n.Status(); status.Mode == stages.Live && status.Head.Height < 80 {
			t.Fatalf("it is live at %s", status.Head.Ref())
		}
	}})
	n.pass(5 * time.Minute) // so that no block is fresh
	n.certify(tip.at(78))
	n.supply(from, tip, 20*time.Second)
	n.wantState(tip)
}
