package stages_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// These tests hold a node to go live only on a proof, whatever the blocks' dates say.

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
	for _, date := range []time.Duration{-24 * time.Hour, -time.Second, 3 * time.Second, 24 * time.Hour} {
		w, n := startUnproved(t, stages.Config{})
		b := w.grow(w.genesis, 1, signedAt(date))
		n.push(b)
		n.wantMode(stages.Syncing)
		n.prove(b, nil, 0)
		n.wantStale(false)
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

func TestAProofLapsesOnceFinalityRetiresItsKey(t *testing.T) {
	for rotation, mode := range map[uint64]stages.Mode{6: stages.Syncing, 7: stages.Live} {
		w, n := startUnproved(t, stages.Config{})
		n.stop()
		n.rotateAt(rotation)
		n.mustBoot()
		final := w.grow(w.genesis, 5)
		n.prove(w.grow(w.genesis, 1, heavier(1)), nil, 0)
		n.certify(final)
		n.announce(final)
		n.wantHead(final)
		n.wantMode(mode)
	}
}

// A mixedDisk leaves a node down, with both copies of its record from an older backup and a state
// that is newer. It returns the head in that backup, and the one at which the node last answered.
type mixedDisk func(t *testing.T) (n *node, recorded, former *block)

var mixedDisks = map[string]mixedDisk{
	"the state is on a shorter branch that is heavier": onAShorterBranch(func(n *node, _ vfs.FS) { n.lose(n.newestLog()) }),
	"and the blocks and the spare manifest are older": onAShorterBranch(func(n *node, older vfs.FS) {
		n.lose("blocks")
		n.putBack(older, "blocks")
		n.putBack(older, "state/manifest.spare")
	}),
	"and it must be emptied": onAShorterBranch(func(n *node, older vfs.FS) {
		n.lose(append(n.logsOfState(), "blocks")...)
		n.putBack(older, "state/manifest.spare")
	}),
	"the state is final": func(t *testing.T) (*node, *block, *block) {
		n, tip, older := stopped(t, 20, 24)
		n.certify(tip.at(20))
		flush(n)
		n.returnBlocksTo(older)
		return n, tip.at(2), tip
	},
	"the state must wait for finality": func(t *testing.T) (*node, *block, *block) {
		n, recorded, _ := stopped(t, 380, 388)
		n.certify(recorded.at(380))
		older, tip := n.snapshotOfDisk(), n.world.grow(recorded, 32, signedAt(-time.Second))
		n.push(tip.at(415).after(388)...)
		n.certify(tip.at(390))
		flush(n)
		n.push(tip.after(415)...)
		n.cutPowerAndLose(headRecord, "blocks")
		n.putBackRecord(older)
		return n, recorded, tip
	},
	"the state is above a gap": func(t *testing.T) (*node, *block, *block) {
		n, recorded, _ := stopped(t, 2, 5)
		tip := n.world.grow(recorded, 395, signedAt(-time.Second))
		n.firstBlock = 1000
		n.announce(tip.at(390))
		n.certify(tip.at(390))
		older := n.snapshotOfDisk()
		n.firstBlock = 0
		n.sync(source(t, n.world, tip.at(390)), tip.at(390), time.Minute)
		flush(n)
		n.push(tip.after(390)...)
		n.wantHead(tip)
		n.returnBlocksTo(older)
		return n, recorded, tip
	},
	"the state has left the final chain": func(t *testing.T) (*node, *block, *block) {
		n, left, older := stopped(t, 5, 5)
		state, tip := n.snapshotOfDisk(), n.world.grow(left.at(2), 6, signedAt(-2*time.Second))
		n.certify(tip.at(6))
		n.announce(tip)
		n.cutPowerAndLose(headRecord, "state", n.newestLog())
		n.putBack(state, "state")
		n.putBackRecord(older)
		return n, tip.at(2), tip
	},
	"the state is below a tip that was left": func(t *testing.T) (*node, *block, *block) {
		n, left, _ := stopped(t, 18, 18)
		tip := n.world.grow(left.at(10), 6, signedAt(-2*time.Second), heavier(100))
		n.announce(tip.at(12))
		n.pass(time.Second)
		older := n.snapshotOfDisk()
		n.announce(tip)
		flush(n)
		n.returnBlocksTo(older)
		n.lose("blocks/FORMAT")
		return n, tip.at(12), tip
	},
	"only the replay finds a loss": func(t *testing.T) (*node, *block, *block) {
		n, recorded, _ := stopped(t, 3, 6)
		older, tip := n.snapshotOfDisk(), n.world.grow(recorded.at(4), 4, signedAt(-time.Second))
		n.announce(tip)
		flush(n)
		n.returnBlocksTo(older)
		n.spoil("blocks", recorded.at(5).Diff.Bytes())
		return n, recorded, tip
	},
}

func onAShorterBranch(harm func(n *node, older vfs.FS)) mixedDisk {
	return func(t *testing.T) (*node, *block, *block) {
		n, long, _ := stopped(t, 7, 8)
		older := n.snapshotOfDisk()
		tip := n.world.grow(long.at(4), 2, signedAt(-time.Second), heavier(100))
		n.announce(tip.parent)
		flush(n)
		n.push(tip)
		n.cutPowerAndLose(headRecord)
		harm(n, older)
		n.putBackRecord(older)
		return n, long, tip
	}
}

// returnBlocksTo leaves the node down, with its blocks and its record from a backup.
func (n *node) returnBlocksTo(older vfs.FS) {
	n.cutPowerAndLose(headRecord, "blocks")
	n.putBack(older, "blocks")
	n.putBackRecord(older)
}

func TestAnOlderRecordBesideANewerStateGivesNoFreshAnswerWithoutAProof(t *testing.T) {
	testmark.Slow(t)
	for name, mixed := range mixedDisks {
		for _, staleStart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", stale start ", staleStart), func(t *testing.T) {
				t.Parallel()
				n, recorded, former := mixed(t)
				n.config.AllowStaleStart = staleStart
				check := func() {
					s := n.Status()
					if s.Mode == stages.Live && !s.Head.Beats(former.Header) && (!staleStart || !s.Stale || recorded.Header.Beats(s.Head)) {
						t.Fatalf("it is live at %s, stale: %t, and its record names %s", s.Head.Ref(), s.Stale, recorded.ref())
					}
				}
				for _, shown := range []*block{recorded, former.parent, former} { // only the first start finds the damage
					n.mustBoot()
					check()
					n.Listen(stages.Listener{Changed: check})
					n.announce(shown)
					n.pass(time.Minute)
					n.fs = n.snapshotOfDisk()
				}
				if final := n.signer.certified; final != nil {
					n.certify(final)
				}
				n.wantHead(n.announceNewBlock(former))
				n.wantStale(false)
			})
		}
	}
}

// The node has all its blocks, and was answering beside this header before it stopped.
func TestAHeaderThatNobodySuppliesKeepsNoDamagedNodeRefusingOnAStoppedChain(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	invalid := n.world.grow(tip, 1, wrongRoot, signedAt(-time.Second))
	n.withheld[invalid.ref()] = true
	n.announce(invalid)
	n.wantMode(stages.Live)
	n.cutPowerAndLose("state/manifest")
	n.mustBoot()
	n.announce(tip)
	n.pass(time.Hour)
	n.wantMode(stages.Live)
}

// The node needs no stale start for that, and follows every new block meanwhile.
func TestAHeaderThatNobodySuppliesKeepsNoDamagedNodeRefusingOnARunningChain(t *testing.T) {
	runningBesideAHeavyHeader(t, "state/manifest").wantMode(stages.Live)
}

// Finality is stalled here.
func TestAHeaderThatNobodySuppliesKeepsNoNodeRefusingThatHasLostItsRecord(t *testing.T) {
	runningBesideAHeavyHeader(t, "state/manifest", headRecord).wantMode(stages.Live)
}

func TestAHeaderThatNobodySuppliesHoldsNoSoundNodeBackOnARunningChain(t *testing.T) {
	runningBesideAHeavyHeader(t).wantMode(stages.Live)
}

// runningBesideAHeavyHeader is a node that has restarted without some files, and then had a new block every 2 s for two minutes.
func runningBesideAHeavyHeader(t *testing.T, lost ...string) *node {
	n, tip, _ := stopped(t, 3, 8)
	heavy := n.world.grow(tip.parent, 1, heavier(1000), signedAt(-time.Second), wrongRoot) // or the signer would build on it
	n.withheld[heavy.ref()] = true
	n.announce(heavy)
	n.wantMode(stages.Live)
	n.config.AllowStaleStart = false
	n.cutPowerAndLose(lost...)
	n.mustBoot()
	n.Heard()
	for range 60 {
		n.pass(2 * time.Second)
		tip = n.world.grow(tip, 1, signedAt(n.now.Sub(epoch)))
		n.push(tip)
		n.wantHead(tip)
	}
	return n
}

// Nobody supplies its ancestors, so the node cannot see that finality has ruled it out.
func TestALoneOldHeaderHoldsNoNodeBackThatHasLostItsRecord(t *testing.T) {
	n, tip, _ := stopped(t, 2, 8)
	n.cutPowerAndLose(headRecord, n.newestLog())
	lone := n.world.grow(tip.at(4), 200, signedAt(-time.Second))
	for _, b := range lone.after(4) {
		delete(n.world.blocks, b.ref())
	}
	n.mustBoot()
	n.OfferHeaders(lone.Header)
	n.announceFinal(n.world.grow(tip, 1, signedAt(time.Second)))
	n.pass(time.Minute)
	n.wantMode(stages.Live)
}
