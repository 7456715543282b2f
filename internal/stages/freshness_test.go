package stages_test

// These tests hold a node to go live only on a proof, whatever the blocks' dates say.

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

// startUnproved starts a node that gets only the proofs that the test gives it.
func startUnproved(t *testing.T, config stages.Config) (*world, *node) {
	w := newWorld()
	n := start(t, w, config)
	n.signer.dropsNonces = true
	return w, n
}

func (n *node) wantWaiting(reason string) {
	n.t.Helper()
	n.wantMode(stages.Syncing)
	if got := n.Status().Reason; !strings.Contains(got, reason) {
		n.t.Fatalf("the reason is %q, which lacks %q", got, reason)
	}
}

func (n *node) wantStale(stale bool) {
	n.t.Helper()
	n.wantMode(stages.Live)
	answer, err := n.View().State(stages.Selector{}, allKeys, false)
	if err != nil || answer.Stale != stale || n.Status().Stale != stale {
		n.t.Fatalf("the answer is stale: %t, and the status: %t; %v", answer.Stale, n.Status().Stale, err)
	}
}

// pushNew signs a block on the head, which must be the given one, and has the node adopt it.
// The node must lack nothing else, as the new block might also end a refusal that should have ended by itself.
func (n *node) pushNew(head *block) *block {
	n.t.Helper()
	n.wantHead(head)
	if !strings.HasPrefix(n.Status().Reason, "waiting for a block signed since") {
		n.wantMode(stages.Live)
	}
	next := n.world.grow(head, 1, signedAt(n.now.Sub(epoch)+time.Millisecond))
	n.push(next)
	n.wantHead(next)
	return next
}

func TestNoBlockFromBeforeTheStartMakesANodeLiveWhateverItsDate(t *testing.T) {
	t.Parallel()
	for name, learn := range map[string]func(n *node, tip *block){
		"it had seen none":       func(*node, *block) {},
		"it had them all":        func(n *node, tip *block) { n.announce(tip) },
		"it had their headers":   func(n *node, tip *block) { n.OfferHeaders(headersOf(tip.after(1))...) },
		"it had the last alone":  func(n *node, tip *block) { n.push(tip) },
		"it had a certificate":   func(n *node, tip *block) { n.OfferCertificate(tip.certificate()) },
		"it gets the checkpoint": func(n *node, tip *block) { n.config.Checkpoint = tip.ref() },
	} {
		for _, dates := range [][2]time.Duration{{-time.Second, -time.Second}, {5 * time.Second, 5 * time.Second}, {30 * time.Second, -time.Second}, {2 * time.Hour, 2 * time.Hour}} {
			t.Run(fmt.Sprint(name, dates), func(t *testing.T) {
				w := newWorld()
				tip := w.grow(w.grow(w.genesis, 5, signedAt(dates[0])), 1, signedAt(dates[1]))
				n := start(t, w, stages.Config{})
				n.release(tip, true) // for the nonce of this first run
				n.push(tip.at(1))
				learn(n, tip)
				n.stop()
				n.mustBoot()
				next := w.grow(tip, 1, signedAt(time.Second))
				n.mustNotAnswerBelow(next)
				for _, b := range tip.after(1) {
					n.announceFinal(b)
					n.pass(15 * time.Second)
				}
				n.pass(max(dates[0], 0))
				n.wantHead(tip)
				n.push(next)
				n.wantMode(stages.Live)
			})
		}
	}
}

func TestAProofMakesANodeLiveAtOnceHoweverItsBlockIsDated(t *testing.T) {
	for date, stale := range map[time.Duration]bool{-24 * time.Hour: true, -time.Second: false, 3 * time.Second: false, 24 * time.Hour: false} {
		w, n := startUnproved(t, stages.Config{})
		b := w.grow(w.genesis, 1, signedAt(date))
		n.push(b)
		n.wantMode(stages.Syncing)
		n.prove(b, nil, 0)
		n.wantStale(stale)
		if n.NeedsProof() {
			t.Error("it wants another proof")
		}
	}
}

func TestANewRivalOfASavedBlockThatIsDatedAheadEndsTheWait(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	n.push(w.grow(w.genesis, 1, signedAt(time.Hour)))
	n.cutPower()
	n.push(w.grow(w.genesis, 1, signedAt(time.Second), heavier(1)))
	n.wantMode(stages.Live)
}

func TestAWaitingNodeSaysWhatIsMissing(t *testing.T) {
	w, n := startUnproved(t, stages.Config{})
	n.wantWaiting("no peer")
	n.Heard()
	n.pass(0)
	n.wantWaiting("no new block has arrived")
	plain := w.grow(w.genesis, 1)
	n.push(plain)
	n.wantWaiting("the signer must be upgraded")
	tip := w.grow(plain, 2, func(f *chain.Fields) { f.Challenge[0] = 1 })
	n.push(tip.parent)
	n.wantWaiting("none covers its nonce")
	n.prove(tip, plain, 0)
	n.wantWaiting("reaching block 3")
	n.push(tip)
	n.pass(time.Hour)
	n.wantWaiting(fmt.Sprintf("block %s to be final", plain.ref()))
	n.OfferCertificate(plain.certificate())
	n.pass(0)
	n.wantMode(stages.Live)
}

func TestAProofThatNamesAnotherFinalBlockIsNotMet(t *testing.T) {
	w, n := startUnproved(t, stages.Config{})
	ours, theirs := w.grow(w.genesis, 4), w.grow(w.genesis, 3)
	n.announce(ours)
	n.certify(ours.at(2))
	n.prove(theirs, theirs.at(2), 0)
	n.wantWaiting("to be final")
}

func TestAnyOneProofSufficesThoughTheOthersNeverCome(t *testing.T) {
	for _, before := range []int{0, 1, 50} {
		w, n := startUnproved(t, stages.Config{})
		tip := w.grow(w.genesis, 2)
		n.push(tip.parent)
		proveInVain := func(count int) {
			for i := range count {
				n.prove(w.grow(tip.parent, 1, heavier(uint64(100+i)), wrongRoot), nil, 0)
			}
		}
		proveInVain(before)
		n.prove(tip, nil, 0)
		proveInVain(50)
		if n.wantMode(stages.Syncing); !n.NeedsProof() {
			t.Fatal("it has stopped asking")
		}
		n.push(tip)
		n.wantStale(false)
	}
}

func TestAProvedHeaderThatFinalityRulesOutDoesNotLetALighterHeadAnswer(t *testing.T) {
	n, former, _ := stopped(t, 3, 12)
	n.cutPowerAndLose(headRecord, "blocks", "state")
	n.config.AllowStaleStart = false
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	heavy := n.world.grow(former.at(4), 1, heavier(100))
	n.withheld[heavy.ref()] = true
	n.announce(heavy)
	n.wantWaiting("reaching block 5")
	n.certify(former.at(5))
	n.pass(time.Minute)
	n.wantHead(former.at(5))
	n.announceNewBlock(former)
	n.wantMode(stages.Live)
}

func TestAProofThatWasHeldBackLeavesAnswersStaleUntilAPromptOneIsMet(t *testing.T) {
	w, n := startUnproved(t, stages.Config{})
	tip := w.grow(w.genesis, 2, signedAt(2*time.Hour))
	n.pass(time.Hour)
	n.push(tip.parent)
	n.prove(tip.parent, nil, time.Minute+time.Millisecond)
	if n.wantStale(true); !n.NeedsProof() {
		t.Fatal("it has stopped asking")
	}
	n.prove(tip, nil, time.Minute)
	n.wantStale(true)
	n.push(tip)
	n.wantStale(false)
}

func TestAStaleStartAnswersAsStaleUntilItHasAProof(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{AllowStaleStart: true})
	head := w.grow(w.genesis, 1, signedAt(time.Hour))
	n.push(head)
	n.wantStale(false)
	n.cutPower()
	n.wantStale(true)
	n.pushNew(head)
	n.wantStale(false)
}

func TestABlockThatIsDatedAheadAgesFromWhenItsHeaderWasFirstSeen(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	tip := w.grow(w.genesis, 2, signedAt(2*time.Hour))
	n.pass(5 * time.Second)
	n.push(tip.parent)
	n.pass(10 * time.Second)
	n.OfferHeaders(tip.Header)
	n.pass(40 * time.Second)
	n.push(tip)
	n.pass(20 * time.Second)
	n.wantStale(false)
	for height, age := range map[uint64]time.Duration{1: 70 * time.Second, 2: time.Minute} {
		if answer, err := n.View().State(stages.Selector{Height: &height}, allKeys, false); err != nil || answer.Age != age {
			t.Errorf("block %d is %v old: %v", height, answer.Age, err)
		}
	}
	told := false
	n.Listen(stages.Listener{Changed: func() { told = n.Status().Stale }})
	n.pass(time.Millisecond)
	if n.wantStale(true); !told {
		t.Error("the listeners have not heard of it")
	}
}

// The signer has given the unlinked chain up as invalid.
func TestNeitherAnUnlinkedHeaderNorASkewKeepsANodeSyncing(t *testing.T) {
	for _, ahead := range []time.Duration{0, 3 * time.Second} {
		for _, date := range []time.Duration{-time.Second, time.Hour} {
			w := newWorld()
			head := w.grow(w.genesis, 1, signedAt(-time.Minute))
			n := start(t, w, stages.Config{})
			n.push(head, w.grow(head, 500, signedAt(date), wrongRoot))
			n.stop()
			n.mustBoot()
			for range 5 { // until the refusal for a heavier chain lapses
				n.pass(2 * time.Second)
				head = w.grow(head, 1, signedAt(n.now.Sub(epoch)+ahead))
				n.push(head)
			}
			n.wantHead(head)
			n.wantStale(false)
		}
	}
}
