package stages_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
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

func (n *node) suggestsCheckpoint(b *block) bool {
	return strings.Contains(n.Status().Reason, fmt.Sprintf("--checkpoint %d:%s", b.Header.Height, b.Header.Hash()))
}

// atUnreadBase is a new node that has the state at a block whose payload its peer withholds.
func atUnreadBase(t *testing.T, w *world, base *block, config stages.Config) *node {
	config.Checkpoint, config.AllowStaleStart = base.at(10).ref(), true
	n := start(t, w, config)
	n.withheld[base.ref()] = true
	n.certify(base)
	n.OfferChunk(base.ref(), wholeChunk(base), func(error) {})
	n.serve()
	n.wantMode(stages.Syncing)
	n.wantHead(w.genesis)
	return n
}

func TestABaseThatBreaksARuleDoesNotBecomeTheHead(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 75)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), Rule: notAtHeight(75)})
	n.certify(tip)
	n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
	n.serve()
	n.wantMode(stages.Halted)
	n.wantHead(w.genesis)
	if len(n.changes) > 0 {
		t.Fatal("listeners have heard of", n.changes[0].Head.Ref())
	}
	n.cutPower()
	n.wantMode(stages.Halted)
	n.wantHead(w.genesis)
}

func TestABaseIsTheHeadOnlyOnceItsPayloadHasPassed(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, base, stages.Config{})
	n.cutPower()
	n.wantHead(w.genesis)
	clear(n.withheld)
	n.serve()
	n.wantMode(stages.Live)
	n.wantHead(base)
	if _, blocks := n.Held(); len(blocks) != 1 || !blocks[0].Has(75) {
		t.Fatal("it offers", blocks)
	}
	n.cutPower() // with no peer, it judges the payload that it has saved
	n.wantHead(base)
}

func TestAnInvalidBaseIsNotReportedThoughItsPayloadIsWithheld(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, base, stages.Config{Rule: notAtHeight(75)})
	next := w.grow(base, 1)
	n.withheld[next.ref()] = true
	n.announce(next)
	n.pass(15 * time.Second)
	n.wantHead(w.genesis)
}

func TestASkipKeepsItsOldHeadUntilItHasANewOneToShow(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 80, everyTwoSeconds)
	n := start(t, w, stages.Config{})
	n.announce(base.at(20))
	n.firstBlock, n.firstHeader = 81, 70
	n.restartWith(base.at(70).ref())
	n.certify(base)
	skip := func() {
		for range 30 {
			n.announce(base)
			n.OfferChunk(base.ref(), wholeChunk(base), func(error) {})
		}
	}
	skip()
	n.wantHead(base.at(20))
	n.cutPower()
	n.wantHead(base.at(20))
	n.firstBlock = 80
	skip()
	n.wantHead(base)
	n.wantMode(stages.Live)
}

func TestASnapshotWhoseBlockAndItsSuccessorsArePrunedIsBegunAgain(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 200, everyTwoSeconds)
	n := atUnreadBase(t, w, tip.at(75), stages.Config{})
	n.firstBlock = 150
	n.certify(tip.at(190))
	for range 60 {
		n.announce(tip)
		n.OfferChunk(tip.at(190).ref(), wholeChunk(tip.at(190)), func(error) {})
	}
	n.wantHead(tip)
}

func TestABaseThatWasTheCheckpointIsJudgedUnderALowerOne(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := start(t, w, stages.Config{Checkpoint: base.ref(), Rule: notAtHeight(75)})
	n.certify(base)
	n.OfferChunk(base.ref(), wholeChunk(base), func(error) {})
	n.serve()
	n.wantHead(base)
	n.restartWith(base.at(10).ref())
	n.neverLive()
	n.serve()
	n.wantMode(stages.Halted)
	n.wantHead(base)
}

func TestLaterBlocksDoNotMakeAnUnjudgedStateTheBaseAndTheSuggestedCheckpointDoes(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	tip := w.grow(base, 2)
	n := atUnreadBase(t, w, base, stages.Config{})
	for range 40 {
		n.announce(tip)
		n.pass(time.Minute)
	}
	n.wantHead(w.genesis)
	if status := n.Status(); status.Base.Height > 0 || !n.suggestsCheckpoint(base) {
		t.Fatalf("its base is %s, and it says: %s", status.Base, status.Reason)
	}
	n.restartWith(base.ref())
	n.announce(tip)
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

func TestAWithheldBlockIsPassedOverOnceTheNextIsFinalAndIsStillJudged(t *testing.T) {
	for _, valid := range []bool{true, false} {
		for steps := 0; steps < 40; steps++ { // before a power cut
			w := newWorld()
			withheld := w.grow(w.genesis, 15)
			tip := w.grow(withheld, 5)
			config := stages.Config{Rule: notAtHeight(15)}
			if valid {
				config.Rule = nil
			}
			n := atUnreadBase(t, w, withheld, config)
			n.announce(tip)
			n.OfferCertificate(tip.at(18).certificate())
			for range steps {
				n.step()
			}
			n.cutPower()
			n.certify(tip.at(18))
			n.wantHead(tip)
			n.wantMode(stages.Live)
			if base := n.Status().Base; base != tip.at(16).ref() {
				t.Fatal("the base is", base)
			}
			clear(n.withheld)
			n.serve()
			if !valid {
				n.wantMode(stages.Halted)
			} else if n.wantMode(stages.Live); len(n.Status().Gaps) > 0 || n.Status().Counters.Damaged > 0 {
				t.Fatalf("it has the gaps %v, and %d reports of damage", n.Status().Gaps, n.Status().Counters.Damaged)
			}
		}
	}
}

func TestAnInvalidBlockAfterAWithheldOneDoesNotBecomeTheBase(t *testing.T) {
	w := newWorld()
	withheld := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, withheld, stages.Config{Rule: notAtHeight(76)})
	n.certify(w.grow(withheld, 3))
	n.wantMode(stages.Halted)
	n.wantHead(w.genesis)
	if base := n.store.Progress().Base; base.Height > 0 {
		t.Fatal("it has saved the base", base)
	}
}

func TestThePayloadOfTheBaseIsAskedForWithTheFirstChunk(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	from := source(t, w, base)
	n := start(t, w, stages.Config{Checkpoint: base.at(10).ref()})
	n.certify(base)
	for side := range 2 {
		at, chunk := from.chunk(75, proof.Prefix{}.Child(side))
		n.OfferChunk(at, chunk, func(error) {})
		n.serve()
		n.firstBlock = 76 // the peer prunes it
	}
	n.wantHead(base)
}

func TestANodeSeeksThePayloadOfItsCheckpointForPeersThatTakeItsState(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, base, stages.Config{})
	n.restartWith(base.ref())
	n.serve()
	n.wantMode(stages.Live)
	clear(n.withheld)
	n.serve()
	if _, blocks := n.Held(); !slices.Contains(blocks, wire.Span{First: 75, Last: 75}) {
		t.Fatal("it offers", blocks)
	}
}

func TestTheBaseThatIsOfferedToPeersIsServedAndIsFetchedAgainIfItIsDamaged(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := start(t, w, stages.Config{Checkpoint: base.ref()})
	n.sync(source(t, w, base), base, time.Minute)
	n.wantHeld(wire.Span{First: 75, Last: 75})
	n.wantBlocks(base, 75, 75)
	n.spoil("blocks", base.Body.Bytes())
	if _, err := n.View().Block(stages.Selector{}); err == nil {
		t.Fatal("a damaged block is served")
	}
	n.announce(base)
	n.certify(base)
	n.wantBlocks(base, 75, 75)
}

func TestAWithheldPayloadThatComesAfterAPowerCutWithdrawsNoBase(t *testing.T) {
	const most = 20
	for steps := range most + 1 {
		w := newWorld()
		withheld := w.grow(w.genesis, 15)
		tip := w.grow(withheld, 5)
		n := atUnreadBase(t, w, withheld, stages.Config{})
		n.announce(tip)
		n.pass(2 * time.Second)
		n.OfferCertificate(tip.at(18).certificate())
		for range steps {
			if !n.step() {
				n.pass(100 * time.Millisecond)
			}
		}
		reported := n.Status().Base
		clear(n.withheld)
		n.cutPower()
		n.certify(tip.at(18))
		n.wantHead(tip)
		if base := n.Status().Base; (reported.Height > 0 || steps == most) && base != reported {
			t.Errorf("after %d steps its base was %s, and is now %s", steps, reported, base)
		}
	}
}

// atUnjudgedBase is a node whose base was its checkpoint, which has been lowered. Its peer withholds that payload.
func atUnjudgedBase(t *testing.T, w *world, base *block, config stages.Config) *node {
	n := atUnreadBase(t, w, base, config)
	for _, checkpoint := range []*block{base, base.at(10)} {
		n.restartWith(checkpoint.ref())
		n.serve()
		n.wantHead(base)
	}
	return n
}

func TestNoQueryIsAnsweredAtABaseUntilItsPayloadHasPassed(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnjudgedBase(t, w, base, stages.Config{})
	n.announce(w.grow(base, 2))
	want := func(want error) {
		t.Helper()
		n.wantMode(stages.Live)
		for _, at := range []stages.Selector{{Finalized: true}, {Height: &base.Header.Height}, {Hash: new(base.ref().Hash)}} {
			if _, err := n.View().State(at, allKeys, false); !errors.Is(err, want) {
				t.Fatalf("a query at the base gets %v, not %v", err, want)
			}
		}
	}
	want(stages.ErrUnknown)
	n.restartWith(n.config.Checkpoint)
	n.serve()
	want(stages.ErrUnknown)
	clear(n.withheld)
	n.serve()
	want(nil)
	if _, blocks := n.Held(); !slices.ContainsFunc(blocks, func(s wire.Span) bool { return s.Has(75) }) {
		t.Fatal("a peer that takes its state would need the base, but it offers", blocks)
	}
}

func TestABaseIsStillJudgedOnceFinalityHasPassedIt(t *testing.T) {
	for _, restart := range []bool{false, true} {
		w := newWorld()
		base := w.grow(w.genesis, 75)
		tip := w.grow(base, 5)
		n := atUnjudgedBase(t, w, base, stages.Config{Rule: notAtHeight(75)})
		n.announce(tip)
		n.certify(tip)
		if restart {
			n.cutPower()
			n.serve()
		}
		n.wantMode(stages.Live)
		clear(n.withheld)
		n.serve()
		n.wantMode(stages.Halted)
	}
}

func TestABaseIsAskedForOnlyUntilItIsSavedOrWouldBePruned(t *testing.T) {
	for _, history := range []uint64{0, 10} {
		w := newWorld()
		base := w.grow(w.genesis, 75)
		n := atUnjudgedBase(t, w, base, stages.Config{History: history, MemoryBytes: 64 << 10})
		n.withheld[base.ref()] = history > 0
		tip := base
		for range 10 {
			tip = w.grow(tip, 50)
			n.announce(tip)
			n.certify(tip)
		}
		n.cutPower()
		n.pass(0)
		if needs := n.needs(); len(needs) > 0 {
			t.Fatal("with a history of", history, "it asks for", needs)
		}
	}
}

func TestAnUnreadBaseIsTheHeadAgainIfItsSuccessorsAreRuledOut(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	tip, rival := w.grow(base, 5), w.grow(base, 1, heavier(1))
	n := atUnjudgedBase(t, w, base, stages.Config{})
	n.announce(tip)
	n.wantHead(tip)
	n.withheld[rival.ref()] = true
	n.certify(rival)
	n.wantHead(base)
	n.wantMode(stages.Syncing)
	n.cutPower()
	n.wantHead(base)
	n.wantMode(stages.Syncing)
}

func TestNoChangeOfCheckpointTakesBackAnUnreadBase(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, base, stages.Config{})
	for _, checkpoint := range []chain.Ref{base.ref(), {}, base.ref(), base.at(10).ref()} {
		n.restartWith(checkpoint)
		n.serve()
		n.wantHead(base)
	}
	n.wantMode(stages.Syncing)
}

func TestASkipToAnUnreadBaseIsNotTakenBack(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	base := tip.at(80)
	n := start(t, w, stages.Config{})
	n.announce(tip.at(20))
	n.firstBlock, n.firstHeader = 82, 70
	n.restartWith(base.ref())
	n.certify(base)
	for range 30 {
		n.announce(tip)
		n.OfferChunk(base.ref(), wholeChunk(base), func(error) {})
		n.pass(time.Second)
	}
	n.config.Checkpoint = tip.at(70).ref()
	n.cutPower()
	n.wantHead(base)
	n.wantMode(stages.Syncing)
}

func TestTheBaseIsOfferedWhileItIsTheHeadAndOnDisk(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, base, stages.Config{})
	wantOffered := func() {
		t.Helper()
		n.serve()
		if _, blocks := n.Held(); len(blocks) != 1 || !blocks[0].Has(75) {
			t.Fatal("it offers", blocks)
		}
	}
	clear(n.withheld)
	wantOffered()
	n.restartWith(base.ref())
	wantOffered()
}

// The node stopped at block 20, and has a checkpoint at 70. Block 80 is final. It asks for
// the state at 80 or later, and a peer sends the true state at block 30.
func TestAPeerCannotPutTheBaseBelowTheCheckpoint(t *testing.T) {
	n, from, tip := returning(t, stages.Config{}, true)
	n.certify(tip.at(80))
	n.pass(31 * time.Second)
	if _, missing := n.MissingState(); len(missing) == 0 {
		t.Fatal("it has not skipped")
	}
	at, chunk := from.chunk(30, proof.Prefix{})
	n.OfferChunk(at, chunk, func(error) {})
	n.serve()
	if base := n.Status().Base.Height; base != 0 && base < 70 {
		t.Errorf("the base is %d, below the checkpoint", base)
	}
}
