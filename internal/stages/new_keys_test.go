package stages_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

var heir = refchain.NewNetwork(2)

// ruledNode has yet to start, and has a genesis with rules keys.
func ruledNode(t *testing.T, w *world, config stages.Config) *node {
	n := newNode(t, w, vfs.NewCrashableMem(), config)
	n.config.Genesis = refchain.NewNetwork(1).Genesis
	refchain.AddRules(n.config.Genesis, 1)
	return n
}

// nextRules is the node's genesis under one more record, which its next start will have.
func (n *node) nextRules(edits ...func(*chain.Record)) *chain.Genesis {
	r := n.config.Genesis.NextRecord()
	for _, edit := range edits {
		edit(r)
	}
	next, err := n.config.Genesis.With(refchain.SignRecord(r, 1))
	if err != nil {
		n.t.Fatal(err)
	}
	n.config.Genesis = next
	return next
}

func (n *node) takeRules(edits ...func(*chain.Record)) {
	n.TakeRules(n.nextRules(edits...), func() {}, func() {})
	n.pass(time.Second)
}

func heirFrom(height uint64) func(*chain.Record) {
	return func(r *chain.Record) {
		r.Sequencers = append(r.Sequencers, chain.Sequencer{FromHeight: height, PublicKey: refchain.Public(heir.SequencerKey)})
	}
}

func finalHeight(height uint64) func(*chain.Record) {
	return func(r *chain.Record) { r.FinalHeight = height }
}

func heirCertifies(b *block) func(*chain.Record) {
	return func(r *chain.Record) {
		r.FinalityKey, r.Certificate = refchain.Public(heir.FinalityKey), chain.SignCertificate(r.Network(), b.ref(), heir.FinalityKey).Encode()
	}
}

// eachWay runs a story for each way in which a node can come by a record.
func eachWay(t *testing.T, story func(t *testing.T, take func(*node, ...func(*chain.Record)))) {
	for name, take := range map[string]func(*node, ...func(*chain.Record)){
		"running": (*node).takeRules,
		"stopped": func(n *node, edits ...func(*chain.Record)) { n.stop(); n.nextRules(edits...); n.mustBoot() },
		"cut":     func(n *node, edits ...func(*chain.Record)) { n.takeRules(edits...); flush(n); n.cutPower() },
	} {
		t.Run(name, func(t *testing.T) { story(t, take) })
	}
}

// rotated is a live node at block 30, whose chain has another key from block 20. It has no certificate above block 10.
func rotated(t *testing.T) (*node, *block) {
	w := newWorld()
	n, tip := ruledNode(t, w, stages.Config{}), w.grow(w.genesis, 30)
	n.mustBoot()
	n.takeRules(heirFrom(20))
	n.signAgain(tip)
	n.announce(tip)
	n.certify(tip.at(10))
	n.wantStale(false)
	return n, tip
}

func TestARetiredKeyTakesNoHeadFromALaterOneThoughTheCertificatesAreHidden(t *testing.T) {
	n, tip := rotated(t)
	n.takeRules(finalHeight(20))
	n.push(n.world.grow(tip.at(15), 3, heavier(1000)).after(15)...)
	n.pass(time.Second)
	n.wantHead(tip)
	n.wantStale(false)
}

func TestACertificateThatIsNotLinkedLetsNoRetiredKeyTakeTheHead(t *testing.T) {
	n, tip := rotated(t)
	n.takeRules(finalHeight(20))
	n.OfferCertificate(n.world.grow(tip, 10).certificate())
	n.push(n.world.grow(tip.at(15), 3, heavier(1000)).after(15)...)
	n.pass(time.Second)
	n.wantHead(tip)
}

// The signers have unwound to below the rotation while the node was cut off.
func TestACertifiedChainWinsThoughItsBlocksOfTheRetiredKeyOutweighTheHead(t *testing.T) {
	for _, certified := range []uint64{20, 40} {
		n, tip := rotated(t)
		n.takeRules(finalHeight(20))
		better := n.world.grow(tip.at(15), 30, heavier(1000))
		n.signAgain(better)
		n.certify(better.at(certified))
		n.announce(better)
		n.wantHead(better)
	}
}

func TestAHeadWhoseKeyIsRetiredGivesNoAnswerAndItsProofNoLongerCounts(t *testing.T) {
	n, tip := rotated(t)
	forged := n.world.grow(tip.at(15), 3, heavier(1000))
	n.push(forged.after(15)...)
	n.wantHead(forged)
	n.signer.dropsNonces = true
	n.takeRules(finalHeight(20))
	n.push(n.world.grow(forged, 1))
	n.wantWaiting("finalHeight 20 has retired")
	n.certify(tip.at(20))
	n.wantHead(tip)
	n.wantWaiting("waiting for a block signed since")
	n.prove(tip, nil, 0)
	n.wantStale(false)
}

func TestANodeWhoseDiskHangsGivesNothingOfARevokedKey(t *testing.T) {
	w := newWorld()
	n, tip := ruledNode(t, w, stages.Config{}), w.grow(w.genesis, 10)
	n.mustBoot()
	n.announce(tip)
	n.wantStale(false)
	n.stuck[machine.Save] = true
	n.takeRules(heirFrom(11))
	n.wantStale(false)

	n.Expect(n.nextRules(func(r *chain.Record) { r.Sequencers[1].FromHeight = 8 }))
	n.wantWaiting("changes the key of block 8")
	if count := n.servedHeadersBeside(tip); count != 7 {
		t.Errorf("it serves %d headers", count)
	}
}

// servedHeadersBeside counts the blocks of a chain that a client can read by height or by hash.
func (n *node) servedHeadersBeside(tip *block) (count int) {
	for _, b := range tip.after(0) {
		for _, at := range []stages.Selector{{Height: &b.Header.Height}, {Hash: new(b.Header.Hash())}} {
			h, err := n.View().Header(at)
			whole, blockErr := n.View().Block(at)
			if (err == nil && h.Ref() == b.ref()) || (blockErr == nil && whole.Header.Ref() == b.ref()) {
				count++
				break
			}
		}
	}
	return count
}

func TestTheHeadersThatARevocationRemovesAreNotServedByHash(t *testing.T) {
	w := newWorld()
	n, tip := ruledNode(t, w, stages.Config{}), w.grow(w.genesis, 10)
	n.mustBoot()
	n.announce(tip)
	n.takeRules(heirFrom(8))
	n.wantHead(tip.at(7))
	if count := n.servedHeadersBeside(tip); count != 7 {
		t.Errorf("it serves %d headers", count)
	}
}

func TestBlockZeroDoesNotStandInForAHeadWhoseFinalHeaderIsVoid(t *testing.T) {
	n, _ := fooled(t, 20, 10)
	n.mustBoot()
	n.wantWaiting("waiting for a peer that has the final block")
	for _, at := range []stages.Selector{{}, {Finalized: true}} {
		h, err := n.View().Header(at)
		if _, blockErr := n.View().Block(at); !errors.Is(err, stages.ErrUnknown) || !errors.Is(blockErr, stages.ErrUnknown) {
			t.Errorf("it gives %+v, %v, %v", h, err, blockErr)
		}
	}
}

// wantHalfMore has a node that has fetched half of the state reach a tip.
func (n *node) wantHalfMore(from *node, tip *block) {
	n.t.Helper()
	if fetched := n.supply(from, tip, 2*time.Minute); fetched > stateBytes(tip)*2/3 {
		n.t.Errorf("it has fetched %d bytes more, of a state of %d", fetched, stateBytes(tip))
	}
	n.wantState(tip)
}

// halfJoined starts a joiner, and gives it a certificate and half of the state at that block.
func halfJoined(t *testing.T, n *node, certified *block) {
	n.mustBoot()
	n.serve()
	n.certify(certified)
	from := source(t, n.world, certified)
	n.serveChunk(from)
	n.serveChunk(from)
	if flush(n); n.Status().SnapshotShare != 0.5 {
		t.Fatal("it has", n.Status().SnapshotShare)
	}
}

// joiner has yet to start, with a checkpoint at block 10 of 100.
func joiner(t *testing.T) (*node, *block) {
	w := newWorld()
	w.ballast = 4
	tip := w.grow(w.genesis, 100, everyTwoSeconds)
	return ruledNode(t, w, stages.Config{Checkpoint: tip.at(10).ref(), WindowHeaders: 16, AllowStaleStart: true}), tip
}

func TestANewFinalityKeyCostsNoSavedDownload(t *testing.T) {
	for _, certified := range []uint64{60, 90} {
		eachWay(t, func(t *testing.T, take func(*node, ...func(*chain.Record))) {
			n, tip := joiner(t)
			halfJoined(t, n, tip.at(60))
			take(n, heirCertifies(tip.at(certified)))
			n.wantHalfMore(source(t, n.world, tip), tip)
		})
	}
}

func TestANewFinalityKeyCostsNoSavedHeader(t *testing.T) {
	eachWay(t, func(t *testing.T, take func(*node, ...func(*chain.Record))) {
		w := newWorld()
		w.transactionBytes = 20
		n, tip := ruledNode(t, w, stages.Config{AllowStaleStart: true}), w.grow(w.genesis, 4300)
		n.mustBoot()
		n.OfferCertificate(tip.at(4200).certificate())
		var headers []*chain.Header
		for _, b := range tip.at(4200).after(0) {
			headers = append(headers, b.Header)
		}
		n.OfferHeaders(headers...)
		n.pass(time.Second)
		take(n, heirCertifies(tip))
		if entries, err := n.store.Entries(1, 4200); len(entries) != 4200 || n.Status().Saved.Headers != 4200 {
			t.Errorf("it has %d headers, and reports %d: %v", len(entries), n.Status().Saved.Headers, err)
		}
	})
}

// The former key has certified a rival, which is lower than the new key's block. The node has all of its state, and would have its blocks.
func TestNothingIsBuiltOnAFormerKeysRivalWhileItIsInDoubt(t *testing.T) {
	for _, checkpoint := range []bool{true, false} {
		eachWay(t, func(t *testing.T, take func(*node, ...func(*chain.Record))) {
			n, tip := joiner(t)
			rival := n.world.grow(tip.at(30), 30, everyTwoSeconds)
			n.damaged, n.firstBlock = true, 1000
			if checkpoint {
				halfJoined(t, n, rival)
				n.supply(source(t, n.world, rival), rival, 3*time.Second)
			} else {
				n.config.Checkpoint = chain.Ref{}
				n.mustBoot()
				n.certify(rival)
			}
			n.firstHeader, n.firstBlock = 80, 0
			take(n, heirCertifies(tip.at(90)))
			n.Listen(stages.Listener{Changed: func() {
				if s := n.Status(); s.Mode == stages.Halted || tip.at(s.Finalized.Height).ref() != s.Finalized.Ref() || tip.at(s.Base.Height).ref() != s.Base {
					t.Fatalf("it is %s (%s), with block %s final and %s as its base", s.Mode, s.Reason, s.Finalized.Ref(), s.Base)
				}
			}})
			n.push(rival.after(0)...)
			n.hear(tip, 2*time.Minute)
			n.wantMode(stages.Syncing)
			n.firstHeader = 0
			n.supply(source(t, n.world, tip), tip, 2*time.Minute)
			n.wantState(tip)
		})
	}
}

func TestAPowerCutAnywhereInAChangeOfTheFinalityKeyKeepsOnlyATrueDownload(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, wrong := range []bool{false, true} {
		first, tip := joiner(t)
		certified, from := tip.at(60), source(t, first.world, tip)
		if wrong {
			certified = first.world.grow(tip.at(30), 30, everyTwoSeconds)
		}
		var cuts []cut
		cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
		first.damaged = wrong
		halfJoined(t, first, certified)
		cuts = nil
		first.takeRules(heirCertifies(tip.at(90)))
		first.serve()
		for _, c := range cuts {
			n := newNode(t, first.world, c.fs, first.config)
			n.config.Genesis = first.config.Genesis
			if err := n.open(); err != nil { // it may make its stages again before it has recovered, which takes time
				t.Fatal(err)
			}
			if wrong {
				n.supply(from, tip, 10*time.Second)
				n.wantState(tip)
			} else {
				n.wantHalfMore(from, tip)
			}
		}
	}
}

func TestARecordAmidASkipCostsNeitherTheHeadNorTheDownload(t *testing.T) {
	for _, peerHasHeaders := range []bool{true, false} {
		for _, change := range []string{"finality key", "final height", "revocation"} {
			t.Run(fmt.Sprint(change, ", headers ", peerHasHeaders), func(t *testing.T) {
				eachWay(t, func(t *testing.T, take func(*node, ...func(*chain.Record))) {
					w := newWorld()
					w.ballast = 4
					n := ruledNode(t, w, stages.Config{})
					from, tip := n.leaveAndReturn(peerHasHeaders)
					n.certify(tip.at(80))
					n.announce(tip.at(84))
					n.pass(31 * time.Second)
					n.serveChunk(from)
					n.serveChunk(from)
					if flush(n); n.Status().SnapshotShare != 0.5 {
						t.Fatal("it has", n.Status().SnapshotShare)
					}
					switch change {
					case "finality key":
						take(n, heirCertifies(tip.at(88)))
					case "final height":
						take(n, heirFrom(86), finalHeight(86))
					default:
						n.damaged = true // so that the void blocks may go
						take(n, heirFrom(83))
					}
					if s := n.Status(); s.Head.Height != 20 || s.Finalized.Height < 15 {
						t.Errorf("its head is %s, and %s is final", s.Head.Ref(), s.Finalized.Ref())
					}
					n.signAgain(tip)
					if fetched := n.supply(from, tip, 2*time.Minute); fetched > stateBytes(tip)*2/3 {
						t.Errorf("it has fetched %d bytes more, of a state of %d", fetched, stateBytes(tip))
					}
					n.wantHead(tip)
				})
			})
		}
	}
}

func TestAStateThatCannotUndoAVoidHeadDoesNotWaitForItToBeFinal(t *testing.T) {
	w := newWorld()
	w.ballast = 100
	n, tip := ruledNode(t, w, stages.Config{AllowStaleStart: true}), w.grow(w.genesis, 60)
	n.mustBoot()
	n.announce(tip)
	n.certify(tip.at(50))
	n.stop()
	n.removeAll(".history")
	n.damaged, n.size = true, largeStateBytes
	n.mustBoot()
	n.takeRules(heirFrom(56))
	n.pass(5 * time.Second)
	n.wantState(tip.at(55))
}

// The second record comes at each step of the first one's aftermath, in which the stages are made again twice.
func TestASecondRecordIsTakenWhileAFormerKeysRivalIsBeingForgotten(t *testing.T) {
	for steps := range 12 {
		n, tip := joiner(t)
		n.damaged = true
		halfJoined(t, n, n.world.grow(tip.at(30), 30, everyTwoSeconds))
		n.takeRules(heirCertifies(tip.at(90)))
		var headers []*chain.Header
		for _, b := range tip.at(90).after(60) {
			headers = append(headers, b.Header)
		}
		n.OfferHeaders(headers...)
		for range steps {
			n.step()
		}
		taken := false
		n.TakeRules(n.nextRules(finalHeight(90)), func() {}, func() { taken = true })
		n.pass(time.Second)
		n.supply(source(t, n.world, tip), tip, 10*time.Second)
		if n.wantState(tip); !taken || !n.HasTaken(n.config.Genesis.Record().ID()) {
			t.Fatalf("after %d steps it has not taken the second record", steps)
		}
	}
}
