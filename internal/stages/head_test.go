package stages_test

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/ops/feed"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// following is a live node at the tip of a chain.
func following(t *testing.T, length int) (*world, *node, *block) {
	t.Helper()
	w := newWorld()
	tip := w.grow(w.genesis, length)
	n := start(t, w, stages.Config{})
	n.push(tip.after(0)...)
	n.wantHead(tip)
	n.wantMode(stages.Live)
	return w, n, tip
}

func TestATipBlockAndItsCertificateCostOneCommit(t *testing.T) {
	w, n, tip := following(t, 2)
	next, before := w.grow(tip, 1), n.Status().Counters.Commits
	n.OfferCertificate(tip.certificate())
	n.OfferHeaders(next.Header)
	n.pass(300 * time.Millisecond)
	n.push(next)
	n.pass(2 * time.Second)
	n.wantHead(next)
	if n.Status().Counters.Commits != before+1 {
		t.Fatalf("%d commits", n.Status().Counters.Commits-before)
	}
}

func TestATipBlockIsAppliedWhileItIsSavedButPublishedOnlyAfter(t *testing.T) {
	w, n, tip := following(t, 2)
	next := w.grow(tip, 1)
	n.stuck[machine.Save] = true
	n.push(next)
	n.wantHead(tip)
	if n.state.Head() != next.ref() {
		t.Fatal("the state waits for the fsync")
	}
	n.wantMode(stages.Live)
	n.stuck[machine.Save] = false
	n.pass(0)
	n.wantHead(next)
}

func TestAStateAheadOfTheStoreIsUnwoundAfterAPowerCut(t *testing.T) {
	w, n, tip := following(t, 2)
	n.stuck[machine.Save] = true
	n.push(w.grow(tip, 1))
	if err := n.state.Flush(); err != nil {
		t.Fatal(err)
	}
	n.cutPower()
	n.wantHead(tip)
}

func TestBytesThatWereNotSignedAreRefusedAndSpoilNothing(t *testing.T) {
	w, n, tip := following(t, 2)
	next := w.grow(tip, 1)
	if _, err := n.OfferPayload(next.Header, next.Body, tip.Diff); !errors.Is(err, chain.ErrMismatch) {
		t.Fatal(err)
	}
	n.push(next)
	n.wantHead(next)
}

func TestAReorgReportsWhatItRemovedAndFlipsBackWithoutAsking(t *testing.T) {
	w, n, old := following(t, 10)
	rival := w.grow(old.at(4), 7)
	n.announce(rival)
	n.wantHead(rival)
	if removed := n.changes[10].Removed; len(removed) != 6 || removed[0].Ref() != old.at(5).ref() {
		t.Fatalf("removed %d blocks", len(removed))
	}
	back := w.grow(old, 2)
	n.announce(back)
	n.wantHead(back)
}

func TestRemovedBlocksAreServedByHashUntilFinalityPassesThem(t *testing.T) {
	w, n, old := following(t, 10)
	rival := w.grow(old.at(4), 7)
	n.announce(rival)
	n.wantHead(rival)
	serves := func(b *block) bool {
		hash := b.ref().Hash
		got, err := n.View().Block(stages.Selector{Hash: &hash})
		return err == nil && got.Header.Ref() == b.ref()
	}
	if !serves(old) || !serves(old.at(5)) {
		t.Error("a removed block is not served")
	}
	if _, err := n.View().State(stages.Selector{Hash: new(old.ref().Hash)}, nil, false); err == nil {
		t.Error("a query is answered at a removed block")
	}
	n.certify(rival.at(10))
	if serves(old) {
		t.Error("a block is served that finality has passed")
	}
}

func TestAShorterHeavierBranchWinsAndATieGoesToTheLowerHash(t *testing.T) {
	w, n, old := following(t, 6)
	a, b := w.grow(old.at(2), 1, heavier(9)), w.grow(old.at(2), 1, heavier(9))
	if b.Header.Beats(a.Header) {
		a, b = b, a
	}
	n.push(b)
	n.wantHead(b)
	n.push(a)
	n.wantHead(a)
}

type ruleFunc func(*chain.Block) error

func (f ruleFunc) Check(b *chain.Block) error { return f(b) }

func TestAnInvalidBranchNeverTakesTheHeadAndIsRemembered(t *testing.T) {
	const forbidden = 77 * time.Millisecond
	rule := ruleFunc(func(b *chain.Block) error {
		if b.Header.TimeMs == uint64(epoch.Add(forbidden).UnixMilli()) {
			return errors.New("forbidden")
		}
		return nil
	})
	for name, defect := range map[string]func(*chain.Fields){
		"wrong root":   wrongRoot,
		"no weight":    func(f *chain.Fields) { f.Weight-- },
		"wrong length": func(f *chain.Fields) { f.BodyLen++ },
		"too large":    func(f *chain.Fields) { f.BodyLen = chain.MaxPayloadBytes },
		"embedder":     signedAt(forbidden),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			n := start(t, w, stages.Config{Rule: rule})
			tip := w.grow(w.genesis, 12)
			n.announce(tip)
			broken := w.grow(w.grow(tip.at(2), 8), 1, defect)
			broken.invalid = true
			bad := w.grow(broken, 9)
			n.announce(bad)
			n.wantHead(tip)
			n.wantMode(stages.Live)
			n.cutPower()
			n.OfferHeaders(w.grow(bad, 1).Header)
			if n.Status().Counters.BlocksInvalid > 0 || len(n.needs()) > 0 || len(n.MissingHeaders()) > 0 {
				t.Fatal("the invalid branch is tried again")
			}
			next := w.grow(tip, 1)
			n.push(next)
			n.wantHead(next)
			n.wantMode(stages.Live)
		})
	}
}

func TestAHeaderThatSkipsAHeightIsNotWaitedFor(t *testing.T) {
	w, n, tip := following(t, 3)
	n.push(w.grow(tip, 1, func(f *chain.Fields) { f.Height += 9 }))
	n.wantMode(stages.Live)
	if len(n.MissingHeaders()) > 0 {
		t.Fatal(n.MissingHeaders())
	}
}

func TestAWithheldBestChainDoesNotBlockALighterOne(t *testing.T) {
	w, n, tip := following(t, 3)
	best, honest := w.grow(tip, 2, heavier(100)), w.grow(tip, 8)
	n.withheld[best.parent.ref()] = true
	n.OfferHeaders(best.Header, best.parent.Header)
	for _, b := range honest.after(3) {
		n.OfferHeaders(b.Header)
	}
	if !slices.Equal(n.needs(), []uint64{4, 5}) {
		t.Fatalf("the lighter chain is asked for at once: %v", n.needs())
	}
	n.serve()
	n.serve()
	n.wantHead(honest)
}

func TestPayloadsAreAskedForOnlyWithinTheWindow(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{WindowBytes: 4 << 10})
	tip := w.grow(w.genesis, 30)
	n.withheld[tip.at(1).ref()] = true
	n.announce(tip)
	if len(n.saved) < 3 || len(n.saved) > 6 {
		t.Fatalf("%d blocks of 700 bytes were fetched", len(n.saved))
	}
	clear(n.withheld)
	n.serve()
	n.wantHead(tip)
}

func TestASlowDiskPausesDownloads(t *testing.T) {
	w, n, tip := following(t, 2)
	n.stuck[machine.Save] = true
	n.push(w.grow(tip, 1))
	if n.Busy() {
		t.Fatal("busy at once")
	}
	n.pass(1100 * time.Millisecond)
	if !n.Busy() {
		t.Fatal("not busy")
	}
}

func TestAQueryInTheMiddleOfAShortReorgWaitsForTheNewHead(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 5)
	n := start(t, w, stages.Config{ReaderTimeout: func() <-chan time.Time { return time.After(time.Minute) }})
	n.push(tip.after(0)...)
	rival := w.grow(tip.at(4), 2)
	for _, b := range rival.after(4) {
		n.OfferBlock(b.Block)
	}
	for n.state.Head() == tip.ref() && n.step() {
	}
	if n.Head().Ref() != tip.ref() || n.state.Head() == tip.ref() {
		t.Fatal("the state is not ahead of the head")
	}
	answered := make(chan error, 1)
	go func() {
		_, err := n.View().State(stages.Selector{}, allKeys, false)
		answered <- err
	}()
	select {
	case err := <-answered:
		t.Fatalf("it did not wait: %v", err)
	case <-time.After(50 * time.Millisecond):
	}
	for n.step() { // without moving the clock, which the reader looks at
	}
	if err := <-answered; err != nil {
		t.Error(err)
	}
}

// bulky is a write that is worth a pass by itself.
func bulky(key []byte) []byte {
	return chain.Write{Key: key, Value: make([]byte, chain.MaxValueBytes)}.Append(nil)
}

// segmentsOf returns three segments, each worth a pass, whose writes come to a
// block's diff once the later have replaced the earlier. Genesis has none.
func segmentsOf(b *block) [][]byte {
	if b == nil || b.Diff.Len() == 0 {
		return make([][]byte, 3)
	}
	w := slices.Collect(b.Diff.Writes())
	return [][]byte{
		slices.Concat(bulky(w[0].Key), bulky(w[1].Key)),
		w[0].Append(bulky(w[2].Key)),
		w[2].Append(w[1].Append(bulky(w[1].Key))),
	}
}

// stream hands over the first segments of an attempt on a block's parent.
func (n *node) stream(b *block, attempt uint64, segments [][]byte) {
	for i, writes := range segments {
		n.Speculate(b.parent.ref(), attempt, i, writes)
	}
}

// pushAlreadyApplied checks that a block becomes the head with no more of its entries written.
func (n *node) pushAlreadyApplied(b *block) {
	n.t.Helper()
	n.pass(0)
	n.wantHead(b.parent)
	before := n.state.Stats().ValueBytes
	n.push(b)
	n.wantHead(b)
	if wrote := n.state.Stats().ValueBytes - before; wrote > 0 {
		n.t.Fatalf("block %s wrote %d bytes that should have been applied early", b.ref(), wrote)
	}
}

func TestAStreamedBlockIsAppliedEarlyButCountsOnlyOnceItIsSigned(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	next := w.grow(w.genesis, 4)
	n.push(next.parent.after(0)...)
	for i, writes := range segmentsOf(next) {
		n.Speculate(next.parent.ref(), 7, i, writes)
		n.pass(0)
		n.checkAnswers()
	}
	if saved := n.Status().Saved.Diffs; saved != 3 || n.state.Head() != next.parent.ref() {
		t.Fatalf("%d diffs are saved, and the state is at %s", saved, n.state.Head())
	}
	n.pushAlreadyApplied(next)
}

func TestSegmentsWaitForTheirParent(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	next := w.grow(w.genesis, 3)
	n.stream(next, 1, segmentsOf(next))
	n.push(next.parent.after(0)...)
	n.pushAlreadyApplied(next)
}

func TestTheAttemptThatBeganLastIsFollowedAndReplaysAreIgnored(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	next := w.grow(w.genesis, 1)
	for i, writes := range segmentsOf(next) {
		n.Speculate(w.genesis.ref(), 9, i, bulky([]byte("abandoned")))
		n.pass(0)
		n.Speculate(w.genesis.ref(), 2, i, writes)
		n.pass(0)
	}
	n.stream(next, 2, segmentsOf(next)[:2])
	n.pushAlreadyApplied(next)
}

func TestAStreamThatLiesOrIsNeverSignedHoldsNothingUp(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	lied := w.grow(w.genesis, 1)
	n.stream(lied, 1, segmentsOf(w.grow(lied, 1)))
	n.push(lied)
	n.wantHead(lied)

	withheld, rival := w.grow(lied, 1, heavier(5)), w.grow(lied, 1)
	n.stream(withheld, 1, segmentsOf(withheld))
	n.push(rival)
	n.wantHead(rival)

	// A reorg takes the parent from under an open block.
	orphan := w.grow(rival, 1)
	n.stream(orphan, 1, segmentsOf(orphan))
	n.push(withheld, orphan)
	n.wantHead(withheld)

	bad := w.grow(withheld, 1, wrongRoot)
	n.stream(bad, 1, segmentsOf(bad))
	n.push(bad)
	n.wantHead(withheld)
}

func TestAPowerCutForgetsWhatWasAppliedSpeculatively(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	lost := w.grow(w.genesis, 3)
	n.push(lost.parent.after(0)...)
	n.stream(lost, 1, segmentsOf(lost))
	n.pass(0)
	flush(n)
	n.cutPower()
	n.wantHead(lost.parent)
	other := w.grow(lost.parent, 1)
	n.push(other)
	n.wantHead(other)
}

func TestASequencerThatNeverSignsCostsBoundedMemoryAndDisk(t *testing.T) {
	const boundBytes = 24 << 20 // a tenth of what is streamed
	w := newWorld()
	n := start(t, w, stages.Config{})
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	for attempt := range 20 {
		unknown := chain.Ref{Height: 1, Hash: chain.Hash{byte(attempt)}}
		for index := range 100 {
			n.Speculate(w.genesis.ref(), uint64(attempt), index, bulky([]byte{byte(index)}))
			n.Speculate(unknown, uint64(attempt), index, bulky([]byte{byte(index)}))
			n.pass(0)
		}
	}
	// The disk is in memory too.
	written := n.state.Stats().WrittenBytes
	if held := heap() - before - written; written > boundBytes || held > boundBytes {
		t.Fatalf("wrote %d bytes, and holds %d", written, held)
	}
	next := w.grow(w.genesis, 2)
	n.push(next.parent)
	n.stream(next, 1, segmentsOf(next))
	n.pushAlreadyApplied(next)
}

var later = signedAt(time.Second)

func (n *node) applied() uint64 { return n.Status().Counters.BlocksApplied }

func TestANewBranchIsValidatedAsItArrivesAndUnseenUntilItWins(t *testing.T) {
	w, n, old := following(t, 10)
	rival := w.grow(old.at(2), 9, later)
	n.push(rival.at(9).after(2)...)
	n.wantHead(old)
	n.wantMode(stages.Live)
	if n.applied() != 10+7 || n.state.Head() != old.ref() {
		t.Fatalf("%d blocks were applied, and the state is at %s", n.applied(), n.state.Head())
	}
	n.push(rival.after(9)...)
	n.wantHead(rival)
	if n.applied() != 10+9 {
		t.Fatalf("%d blocks were applied", n.applied())
	}
}

func TestABadBlockInANewBranchIsFoundBeforeTheBranchCanCostAnyQueries(t *testing.T) {
	w, n, old := following(t, 10)
	rival := w.grow(w.grow(w.grow(old.at(2), 2, later), 1, later, wrongRoot), 9, later)
	n.push(rival.at(5).after(2)...)
	for _, b := range rival.after(5) {
		n.OfferHeaders(b.Header)
	}
	n.pass(0)
	n.wantHead(old)
	n.wantMode(stages.Live)
}

func TestALighterBranchOlderThanTheHeadCostsNoValidation(t *testing.T) {
	w, n, old := following(t, 10)
	n.push(w.grow(old, 1, later))
	n.push(w.grow(old.at(2), 5).after(2)...)
	if n.applied() != 11 {
		t.Fatalf("%d blocks were applied", n.applied())
	}
}

func TestTheHeadMovesOnBesideAHalfValidatedBranchWhichMayStillWin(t *testing.T) {
	w, n, old := following(t, 10)
	rival, next := w.grow(old.at(4), 9, later), w.grow(old, 1)
	n.push(rival.at(8).after(4)...)
	n.push(next)
	n.wantHead(next)
	n.push(rival.after(8)...)
	n.wantHead(rival)
}

func TestABlockThatWasLostAsTheHeadIsMissedWhenItsBranchWinsAgain(t *testing.T) {
	w := newWorld()
	lost := w.grow(w.genesis, 11, signedAt(time.Second))
	n := start(t, w, stages.Config{})
	n.announce(lost)
	n.withheld[lost.ref()], n.damaged = true, true
	n.spoil("blocks", lost.Diff.Bytes())
	if n.readAll(lost) {
		t.Fatal("the damage was not found")
	}
	rival := w.grow(lost.parent, 1, signedAt(time.Second), heavier(2))
	n.announce(rival)
	n.pass(time.Minute)
	best := w.grow(lost, 6, signedAt(n.now.Sub(epoch)), heavier(1000))
	n.push(best.after(11)...)
	n.pass(time.Minute)
	rival = w.grow(rival, 2, signedAt(n.now.Sub(epoch)))
	n.push(rival.after(11)...)
	n.wantHead(rival)
	n.wantMode(stages.Live)
	clear(n.withheld)
	n.serve()
	n.wantHead(best)
	n.wantMode(stages.Live)
}

func TestEveryRemovedBlockIsServedHoweverDeepTheReorg(t *testing.T) {
	for name, c := range map[string]struct {
		depth  int
		config stages.Config
	}{
		"more than are kept as headers": {4400, stages.Config{}},
		"below the headers in memory":   {400, stages.Config{WindowHeaders: 16, UnfinalHeaders: 100}},
	} {
		t.Run(name, func(t *testing.T) {
			if c.depth > 1000 {
				testmark.Long(t)
			}
			w := newWorld()
			w.transactionBytes = 32
			fork := w.grow(w.genesis, 2)
			old, rival := w.grow(fork, c.depth), w.grow(fork, 3, heavier(10_000))
			n := start(t, w, c.config)
			for _, tip := range []*block{old, rival} {
				n.announce(tip)
				n.wantHead(tip)
			}
			served := func() (count int) {
				for _, b := range old.after(2) {
					if got, err := n.View().Block(stages.Selector{Hash: new(b.ref().Hash)}); err == nil && got.Header.Ref() == b.ref() {
						count++
					}
				}
				return count
			}
			if count := served(); count != c.depth {
				t.Errorf("%d of %d removed blocks are served", count, c.depth)
			}
			n.certify(rival)
			if count := served(); count > c.depth-3 {
				t.Errorf("%d blocks are served, though finality has passed three", count)
			}
		})
	}
}

// The node is at block 20, with 10 final, when it skips to a checkpoint at 70.
func TestASkipTellsOfTheBlocksThatHaveGone(t *testing.T) {
	for _, c := range []struct {
		name        string
		gone        int
		firstHeader uint64 // that the peer has
		listed      bool
	}{
		{"the headers show the reorg", 5, 0, true},
		{"the headers show that there was none", 0, 0, true},
		{"nothing shows the reorg", 5, 70, false},
		{"nothing shows that there was none", 0, 70, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 90, everyTwoSeconds)
			old := w.grow(tip.at(uint64(20-c.gone)), c.gone)
			n := start(t, w, stages.Config{})
			n.announce(old)
			n.certify(tip.at(10))
			n.stop()
			n.config.Checkpoint, n.firstBlock, n.firstHeader = tip.at(70).ref(), 70, c.firstHeader
			n.mustBoot()
			n.wantHead(old)
			n.changes, n.announced = nil, old.Header
			events := feed.New(stages.Applied{View: n.View()})
			changes, err := events.Changes(t.Context(), api.Filter{}, tip.at(10).ref(), nil)
			if err != nil {
				t.Fatal(err)
			}
			n.certify(tip.at(80))
			n.sync(source(t, w, tip), tip, 80*time.Second)
			n.wantHead(tip)
			if first := n.changes[0]; first.Unlisted == c.listed || (!first.Unlisted && len(first.Removed) != c.gone) {
				t.Errorf("listeners heard %+v", first)
			}
			if slices.ContainsFunc(n.changes[1:], func(c stages.HeadChange) bool { return c.Unlisted }) {
				t.Error("a later move was not listed")
			}
			n.wantMode(stages.Live)
			wantEnded(t, changes, old.ref())
		})
	}
}

// wantEnded fails unless a subscriber to changes is told that the node cannot take it on from a block.
func wantEnded(t *testing.T, changes *feed.Changes, at chain.Ref) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if event, err := changes.Next(ctx); !errors.Is(err, api.ErrPruned) {
		t.Errorf("a subscriber to changes at %s was sent %+v: %v", at, event, err)
	}
}

// The node's head, block 20 of a branch that loses, is its checkpoint. It then skips to a right one.
func TestASkipFromAWrongCheckpointTellsOfTheBlocksThatHaveGone(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	rival := w.grow(tip.at(5), 15, heavier(1))
	n := start(t, w, stages.Config{})
	n.certify(tip.at(5))
	n.restartWith(rival.ref())
	n.announce(rival)
	n.firstBlock, n.firstHeader = 80, 70
	n.restartWith(tip.at(70).ref())
	n.wantHead(rival)
	n.changes, n.announced = nil, rival.Header
	n.certify(tip.at(80))
	for range 30 {
		n.announce(tip)
		n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	}
	n.wantHead(tip)
	isRival := func(h *chain.Header) bool { return h.Ref() == rival.ref() }
	if !slices.ContainsFunc(n.changes, func(c stages.HeadChange) bool { return c.Unlisted || slices.ContainsFunc(c.Removed, isRival) }) {
		t.Errorf("no listener has heard that block %s has gone", rival.ref())
	}
}
