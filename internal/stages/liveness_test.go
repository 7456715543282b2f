package stages_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

// muchLater dates a block more than six seconds after those of the usual world, and after its parent.
func muchLater(f *chain.Fields) { signedAt(time.Duration(f.Height) * 7 * time.Second)(f) }

func TestANodeSyncsUntilItAdoptsAHeadSignedAfterItStarted(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	old := w.grow(w.genesis, 2, signedAt(-time.Second))
	n.announce(old)
	n.wantMode(stages.Syncing)

	n.pass(2 * time.Minute)
	late := w.grow(old, 1, signedAt(time.Second))
	n.release(late, false) // before the nonce has reached the signer
	n.push(late)
	n.wantMode(stages.Syncing)

	fresh := w.grow(late, 2, signedAt(2*time.Minute))
	n.OfferHeaders(fresh.parent.Header, fresh.Header)
	n.wantMode(stages.Syncing)
	n.push(fresh.parent)
	n.wantMode(stages.Live)
}

func TestADistantNodeOnAFastChainGoesLiveAndStaysLive(t *testing.T) {
	const interval, lag = 200 * time.Millisecond, 8
	w := newWorld()
	n := start(t, w, stages.Config{})
	tip := w.genesis
	for height := uint64(1); height < 100; height++ {
		n.pass(interval)
		tip = w.grow(tip, 1, signedAt(time.Duration(height)*interval))
		n.OfferHeaders(tip.Header)
		if height > lag {
			n.push(tip.at(height - lag))
			n.wantMode(stages.Live)
		}
	}
}

func TestAHeaderThatLeadsNowhereHoldsUpAStartForTenSeconds(t *testing.T) {
	w := newWorld()
	absurd := func(f *chain.Fields) { f.Height, f.Weight, f.Parent = 1<<60, 1<<60, chain.Hash{1} }
	n := start(t, w, stages.Config{})
	n.OfferHeaders(w.grow(w.genesis, 1, absurd, signedAt(time.Hour)).Header)
	tip := w.genesis
	for second := range 20 {
		tip = w.grow(tip, 1, signedAt(time.Duration(second)*time.Second))
		n.push(tip)
		if second < 10 {
			n.wantMode(stages.Syncing)
		} else {
			n.wantMode(stages.Live)
		}
		n.pass(time.Second)
	}
}

func TestAStartWaitsUntilItsHeadIsKnownToAgreeWithFinality(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	tip := w.grow(w.genesis, 3)
	n.OfferCertificate(tip.certificate())
	n.push(tip.at(1))
	n.wantMode(stages.Syncing)
	n.OfferHeaders(tip.parent.Header, tip.Header)
	n.wantMode(stages.Live)
}

func TestTheRefusalForAHeadThatMayContradictFinalityDoesNotLapse(t *testing.T) {
	for name, count := range map[string]int{"a certificate below the head": 2, "one just above it": 7, "one far above it": 20} {
		t.Run(name, func(t *testing.T) {
			w, n, heavy := following(t, 10)
			final := w.grow(heavy.at(4), count)
			n.OfferCertificate(final.certificate())
			n.pass(time.Minute) // and the headers that would show the fork are withheld
			n.wantMode(stages.Syncing)
			n.config.AllowStaleStart = true
			n.cutPower()
			n.pass(time.Minute)
			n.wantMode(stages.Syncing)
			n.announce(final)
			n.wantHead(final)
			n.wantMode(stages.Live)
		})
	}
}

func TestAStaleStartWaitsUntilANewCheckpointIsFinal(t *testing.T) {
	w, n, tip := following(t, 10)
	n.config.AllowStaleStart, n.config.Checkpoint = true, tip.at(5).ref()
	n.stop()
	n.mustBoot()
	if s := n.Status(); s.Mode == stages.Live && s.Finalized.Height < 5 {
		t.Errorf("it is live with block %d final", s.Finalized.Height)
	}
	n.pass(time.Second)
	n.wantMode(stages.Live)

	n.config.Checkpoint = w.grow(tip.at(8), 3).ref()
	n.cutPower()
	n.pass(time.Minute)
	n.wantMode(stages.Syncing)
}

func TestANodeNeverBeginsToAnswerAtAHeadFromBeforeItsStart(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	old := w.grow(w.genesis, 70, signedAt(-time.Second))
	n.OfferHeaders(old.Header)
	n.push(w.grow(w.genesis, 1))
	n.announce(old)
	n.wantHead(old)
	n.wantMode(stages.Syncing)
}

func TestAStaleStartMayBeAllowed(t *testing.T) {
	start(t, newWorld(), stages.Config{AllowStaleStart: true}).wantMode(stages.Live)
}

func TestAnOldHeadIsStaleButStillAnswers(t *testing.T) {
	_, n, _ := following(t, 2)
	for _, want := range []bool{false, true} {
		n.pass(40 * time.Second)
		if answer, err := n.View().State(stages.Selector{}, allKeys, true); err != nil || answer.Stale != want || n.Status().Stale != want {
			t.Fatal(answer.Stale, err)
		}
	}
}

func TestQueriesAreRefusedOnlyForAChainThatIsFarAheadInBlocksOrInTime(t *testing.T) {
	const forkTime = time.Millisecond
	for _, c := range []struct {
		name        string
		fork, count int
		after       time.Duration
		want        stages.Mode
	}{
		{"three blocks in an hour", 5, 3, time.Hour, stages.Live},
		{"four blocks in six seconds", 5, 4, 6 * time.Second, stages.Live},
		{"four blocks in more", 5, 4, 6*time.Second + time.Millisecond, stages.Syncing},
		{"64 blocks at once", 5, 64, 0, stages.Live},
		{"65 blocks at once", 5, 65, 0, stages.Syncing},
		{"one higher, but four to apply", 2, 4, 7 * time.Second, stages.Syncing},
		{"a rival of three", 3, 3, 7 * time.Second, stages.Live},
		{"a quick rival of 65", 2, 65, 0, stages.Syncing},
	} {
		for _, attached := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, attached %t", c.name, attached), func(t *testing.T) {
				w, n, tip := following(t, 5)
				first := w.grow(tip.at(uint64(c.fork)), 1, signedAt(forkTime))
				blocks := w.grow(first, c.count-1, signedAt(forkTime+c.after)).after(uint64(c.fork))
				if !attached {
					blocks = blocks[1:]
				}
				for _, b := range blocks {
					n.OfferHeaders(b.Header)
				}
				n.wantMode(c.want)
			})
		}
	}
}

func TestABurstAfterAQuietSpellIsNoReasonToRefuse(t *testing.T) {
	for span, want := range map[time.Duration]stages.Mode{6 * time.Second: stages.Live, 6*time.Second + time.Millisecond: stages.Syncing} {
		w, n, head := following(t, 5)
		first := w.grow(head, 1, signedAt(time.Hour))
		n.OfferHeaders(headersOf(w.grow(first, 9, signedAt(time.Hour+span)).after(5))...)
		n.wantMode(want)
	}
}

func TestTheRefusalIsTimedFromTheFirstBlockToUndoAndEndsThreeBlocksFromTheTip(t *testing.T) {
	w, n, fork := following(t, 5)
	n.push(w.grow(fork, 2, signedAt(7*time.Second)).after(5)...)
	rival := w.grow(fork, 4, signedAt(14*time.Second))
	for _, b := range rival.after(5) {
		n.OfferHeaders(b.Header)
	}
	n.wantMode(stages.Syncing)
	n.push(rival.after(5)...)

	ahead := w.grow(rival, 5, signedAt(time.Minute))
	for _, b := range w.grow(ahead, 3, signedAt(2*time.Minute)).after(9) {
		n.OfferHeaders(b.Header)
	}
	n.push(ahead.parent.after(9)...)
	n.wantMode(stages.Syncing)
	n.push(ahead)
	n.wantMode(stages.Live)
}

func TestAWithheldChainCostsTenSecondsAndOnlyItsDataRenewsThem(t *testing.T) {
	w, n, tip := following(t, 5)
	withheld := w.grow(tip, 6, muchLater)
	for _, b := range withheld.after(5) {
		n.OfferHeaders(b.Header)
	}
	n.pass(9 * time.Second)
	withheld = w.grow(withheld, 1, muchLater)
	n.OfferHeaders(withheld.Header)
	n.wantMode(stages.Syncing)
	n.pass(time.Second)
	n.wantMode(stages.Live)

	for _, b := range w.grow(tip, 8).after(5) { // a lighter chain goes on, and overtakes it
		n.push(b)
		n.wantMode(stages.Live)
	}
	withheld = w.grow(withheld, 1, heavier(9), muchLater)
	n.OfferHeaders(withheld.Header)
	n.wantMode(stages.Live)

	n.push(withheld.at(9))
	n.wantMode(stages.Syncing)
	n.pass(10 * time.Second)
	n.wantMode(stages.Live)
}

func TestAnotherChainsDataDoesNotRenewTheRefusalForAWithheldOne(t *testing.T) {
	w, n, tip := following(t, 5)
	for _, b := range w.grow(tip, 6, heavier(100), muchLater).after(6) { // with a gap at 6
		n.OfferHeaders(b.Header)
	}
	n.pass(10 * time.Second)
	n.wantMode(stages.Live)

	honest := w.grow(tip, 6, muchLater)
	blocks := honest.after(5)
	slices.Reverse(blocks)
	n.push(blocks...)
	n.wantHead(honest)
	n.wantMode(stages.Live)
}

func TestStateIsAnsweredFromFinalizedToHeadOnly(t *testing.T) {
	w, n, tip := following(t, 9)
	n.certify(tip.at(4))
	n.OfferHeaders(w.grow(tip, 1).Header)
	for height := range uint64(12) {
		answer, err := n.View().State(stages.Selector{Height: &height}, allKeys, false)
		if height < 4 || height > 9 {
			if !errors.Is(err, map[bool]error{true: stages.ErrPruned, false: stages.ErrUnknown}[height < 4]) {
				t.Errorf("height %d: %v", height, err)
			}
		} else if err != nil || answer.Header.Ref() != tip.at(height).ref() {
			t.Errorf("height %d: %v", height, err)
		}
	}
}

func TestAnInvalidBlockDoesNotProlongTheWaitForAWithheldChain(t *testing.T) {
	w, n, tip := following(t, 5)
	n.OfferHeaders(w.grow(tip, 6, heavier(9), muchLater).Header)
	light := w.grow(tip, 3)
	n.push(light.after(5)...)
	n.push(w.grow(w.genesis, 1, heavier(20))) // the head is now short and heavy
	n.pass(9 * time.Second)
	n.push(w.grow(light, 1, heavier(20), muchLater, wrongRoot))
	n.wantMode(stages.Syncing)
	n.pass(time.Second)
	n.wantMode(stages.Live)
}

func TestASyncingNodeSaysWhyItsDownloadIsStuck(t *testing.T) {
	n := start(t, newWorld(), stages.Config{})
	before := n.Status().Reason
	n.Stuck("nobody has it")
	if n.Status().Reason != before+"; nobody has it" {
		t.Errorf("the reason is %q", n.Status().Reason)
	}
	n.Stuck("")
	if n.Status().Reason != before {
		t.Errorf("the reason is still %q", n.Status().Reason)
	}
}

func TestFinalHeadersBeyondTheWindowKeepANodeSyncing(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{WindowHeaders: 12})
	burst := w.grow(w.genesis, 30, signedAt(time.Second))
	tip := w.grow(burst, 20, signedAt(time.Minute))
	n.OfferCertificate(tip.certificate())
	for len(n.MissingHeaders()) > 0 {
		n.serveHeaders(n.MissingHeaders()[0], tip)
		n.pass(time.Millisecond)
	}
	n.push(burst.at(12).after(0)...)
	if n.Status().Head.Height == 0 {
		t.Fatal("it has applied nothing")
	}
	for height := uint64(13); height < 18; height++ {
		n.wantMode(stages.Syncing)
		n.pass(4 * time.Second)
		n.push(burst.at(height)) // which renews the refusal
	}
}

func TestFinalBlocksAtTheTipAreNotKeptWaitingForABatch(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	tip := w.grow(w.genesis, 6, everyTwoSeconds)
	n.OfferCertificate(tip.certificate())
	for _, b := range tip.after(0) {
		n.OfferHeaders(b.Header)
	}
	n.push(tip.at(4).after(0)...)
	n.wantHead(tip.at(4))
	n.wantMode(stages.Live)
}

func (n *node) offerHeaders(blocks []*block) {
	for _, b := range blocks {
		n.OfferHeaders(b.Header)
	}
}

func TestAWithheldChainDoesNotHideADistantOneThatIsBeingFetched(t *testing.T) {
	for name, c := range map[string]struct {
		withheld int
		fork     uint64
	}{
		"one heavy header, and a deep reorg":         {1, 10},
		"one heavy header, and a chain that goes on": {1, 30},
		"a heavy chain, and a chain that goes on":    {5, 30},
	} {
		t.Run(name, func(t *testing.T) {
			w, n, tip := following(t, 30)
			n.offerHeaders(w.grow(tip, c.withheld, muchLater, heavier(1000)).after(30))
			n.pass(11 * time.Second)
			n.wantMode(stages.Live)
			honest := w.grow(tip.at(c.fork), 26, everyTwoSeconds).after(c.fork)
			n.offerHeaders(honest)
			for _, b := range honest[:15] {
				n.push(b)
				n.wantMode(stages.Syncing)
				n.pass(2 * time.Second)
				n.wantMode(stages.Syncing)
			}
			n.push(honest[15:]...)
			n.wantHead(honest[25])
			n.pass(10 * time.Second)
			n.wantMode(stages.Live)
		})
	}
}

func TestManyWithheldChainsShareTenSecondsUntilFinalityHasPassedThem(t *testing.T) {
	w, n, tip := following(t, 5)
	var refused time.Duration
	for range 10 {
		n.offerHeaders(w.grow(tip, 4, muchLater).after(tip.Header.Height))
		for range 4 {
			if n.Status().Mode != stages.Live {
				refused += time.Second
			}
			n.pass(time.Second)
		}
		tip = w.grow(tip, 1, heavier(5))
		n.push(tip)
		n.wantMode(stages.Live)
	}
	if refused != 10*time.Second {
		t.Fatalf("it refused for %v", refused)
	}

	for range 4 {
		tip = w.grow(tip, 1)
		n.push(tip)
	}
	n.OfferCertificate(tip.certificate())
	n.pass(time.Second)
	n.offerHeaders(w.grow(tip, 4, muchLater).after(tip.Header.Height))
	n.pass(9 * time.Second)
	n.wantMode(stages.Syncing)
}

func TestCatchingUpLeavesTheWholeBudgetForTheNextDistantChain(t *testing.T) {
	w, n, tip := following(t, 5)
	for range 3 {
		from := tip.Header.Height
		tip = w.grow(tip, 4, muchLater)
		n.offerHeaders(tip.after(from))
		n.pass(9 * time.Second)
		n.wantMode(stages.Syncing)
		n.push(tip.after(from)...)
		n.wantMode(stages.Live)
	}
}

// B921. A block that is saved while there is no state is not recorded by its own commit.
func TestANodeThatHasRebuiltItsStateDoesNotRefuseAgainForTheNextBlock(t *testing.T) {
	w, n, tip := following(t, 10)
	n.certify(tip.at(8))
	n.spoilState(tip)
	next := w.grow(tip, 1, everyTwoSeconds)
	var modes []stages.Mode
	n.Listen(stages.Listener{Changed: func() { modes = append(modes, n.Status().Mode) }})
	n.OfferHeaders(next.Header)
	n.push(next)
	n.pass(time.Second)
	n.wantHead(next)
	if modes = slices.Compact(modes); !slices.Equal(modes, []stages.Mode{stages.Syncing, stages.Live}) {
		t.Fatal("it was", modes)
	}
}

// B922.
func TestANodeWhoseFirstLifeSavedNothingHasItsProof(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 5, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.cutPowerAndLose("blocks/FORMAT")
	n.wantBackWithoutANewBlock(w.genesis, tip)
}

// B923. The node cannot tell its former head, but that was no better than the pending block.
func TestATipThatIsRuledOutStillBoundsTheFormerHeadAfterARestart(t *testing.T) {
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
	n.cutPowerAndLose(n.newestLog())
	n.withheld[head.ref()] = true
	for range 3 {
		n.mustBoot()
		n.mustNotAnswerBelow(head)
		n.certify(head.at(6))
		n.announce(head.parent)
		n.pass(time.Minute)
		n.wantHead(head.parent)
		n.fs = n.snapshotOfDisk()
	}
	clear(n.withheld)
	n.wantBackWithoutANewBlock(head, n.world.grow(head, 1, signedAt(-time.Second), heavier(100)))
}

func TestAFetchedBaseAgesFromItsHeaderAndNotFromTheStart(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 20, signedAt(2*time.Hour))
	n := start(t, w, stages.Config{Checkpoint: base.at(5).ref()})
	n.pass(5 * time.Minute)
	before := n.now
	n.certify(base)
	n.announce(base)
	after := n.now
	n.pass(10 * time.Second)
	for from := source(t, w, base); n.Status().Head.Height == 0; {
		n.serveChunk(from)
		n.serve()
	}
	if answer, err := n.View().State(stages.Selector{}, allKeys, false); err != nil || answer.Age < n.now.Sub(after) || answer.Age > n.now.Sub(before) || answer.Stale {
		t.Errorf("the base is %v old, and stale: %t; %v", answer.Age, answer.Stale, err)
	}
}

func TestABurstIsNoReasonToRefuseThoughItsHeadersComeOutOfOrder(t *testing.T) {
	for span, want := range map[time.Duration]stages.Mode{6 * time.Second: stages.Live, 6*time.Second + time.Millisecond: stages.Syncing} {
		w, n, head := following(t, 5)
		first := w.grow(head, 1, signedAt(time.Hour))
		n.OfferHeaders(first.Header)
		n.OfferHeaders(w.grow(first, 4, signedAt(time.Hour+span)).Header)
		n.wantMode(want)
	}
}

func TestANewHeaderDoesNotDateAChainThatIsKnownToPassItBy(t *testing.T) {
	w, n, head := following(t, 5)
	n.OfferHeaders(w.grow(head, 1, signedAt(time.Hour)).Header)
	n.OfferHeaders(headersOf(w.grow(w.grow(head, 1), 4, signedAt(time.Hour)).after(6))...)
	n.wantMode(stages.Syncing)
}
