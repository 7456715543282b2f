package stages_test

// These tests hold the stages to report, and to act on, only what a restart would find again.

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
)

// The first start takes the state back from the unsaved block, but only in memory.
func TestABlockThatBecomesFinalAfterItWasAppliedAndLostIsNotTheHead(t *testing.T) {
	w, n, tip := following(t, 10)
	next := w.grow(tip, 1)
	n.stuck[machine.Save] = true
	n.push(next)
	flush(n)
	n.cutPower()
	n.OfferHeaders(next.Header)
	n.OfferCertificate(next.certificate())
	n.pass(time.Second)
	n.cutPower()
	n.wantHead(tip)
	n.announce(next)
	n.wantHead(next)
}

func TestTheHeadLeavesARuledOutBranchOnlyOnceTheCertificateIsSaved(t *testing.T) {
	w, n, heavy := following(t, 10)
	light := w.grow(heavy.at(4), 2)
	n.push(light.after(4)...)
	n.stuck[machine.Save] = true
	n.OfferCertificate(light.certificate())
	n.pass(time.Minute)
	n.wantHead(heavy)
	n.wantMode(stages.Unwinding)
	n.stuck[machine.Save] = false
	n.pass(0)
	n.wantHead(light)
	n.wantMode(stages.Live)
}

func TestEveryKindOfHaltIsReportedOnlyOnceAPowerCutWouldKeepIt(t *testing.T) {
	for name, contradict := range map[string]func(n *node, tip *block){
		"a rival certificate": func(n *node, tip *block) { n.OfferCertificate(n.world.grow(tip.at(4), 1).certificate()) },
		"a higher certificate on another chain": func(n *node, tip *block) {
			rival := n.world.grow(tip.at(4), 2)
			n.OfferHeaders(rival.Header)
			n.OfferCertificate(rival.certificate())
		},
		"a final block that is invalid": func(n *node, tip *block) {
			bad := n.world.grow(tip, 1, wrongRoot)
			n.OfferCertificate(bad.certificate())
			n.push(bad)
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, n, tip := following(t, 10)
			n.certify(tip.at(5))
			n.stuck[machine.Save] = true
			contradict(n, tip)
			n.pass(0)
			n.wantMode(stages.Syncing)
			n.stuck[machine.Save] = false
			for n.Status().Mode != stages.Halted && n.step() {
			}
			n.wantMode(stages.Halted)
			n.cutPower()
			n.wantMode(stages.Halted)
		})
	}
}

func TestACleanStopSavesWhatIsQueued(t *testing.T) {
	w, n, tip := following(t, 10)
	tip = w.grow(tip, 2)
	n.stuck[machine.Save] = true
	n.push(tip.after(10)...) // the first one's job never runs, and the second has none
	n.OfferCertificate(tip.certificate())
	n.Stop()
	if err := errors.Join(n.Close(), n.state.Close(), n.store.Close()); err != nil {
		t.Fatal(err)
	}
	n.mustBoot()
	if s := n.Status(); s.Finalized.Ref() != tip.ref() {
		t.Fatalf("the head is %s, and %s is final", s.Head.Ref(), s.Finalized.Ref())
	}
}

func TestAStaleStartRefusesAfterALossUntilItIsBackAtItsFormerHead(t *testing.T) {
	for name, lose := range map[string]func(n *node, tip *block){
		"a block is damaged after a power cut": func(n *node, tip *block) {
			n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
			n.spoil("blocks", tip.at(9).Header.Encode())
			n.spoil("blocks", tip.at(9).Diff.Bytes())
		},
		"all blocks are lost": func(n *node, _ *block) {
			n.stop()
			if err := n.fs.RemoveAll("blocks"); err != nil {
				n.t.Fatal(err)
			}
		},
	} {
		for _, final := range []uint64{0, 4} {
			t.Run(name, func(t *testing.T) {
				w := newWorld()
				tip := w.grow(w.genesis, 11, signedAt(-time.Second))
				n := start(t, w, stages.Config{AllowStaleStart: true})
				n.announce(tip.parent)
				if final > 0 {
					n.certify(tip.at(final))
				}
				n.push(tip)
				n.wantMode(stages.Live)
				lose(n, tip)
				n.damaged, n.withheld[tip.at(9).ref()] = true, true
				for range 2 { // the second start finds no new damage
					n.mustBoot()
					n.pass(2 * time.Minute)
					n.certify(tip.at(max(final, 1)))
					n.announce(tip.at(8))
					n.wantMode(stages.Syncing)
					n.stop()
				}
				n.mustBoot()
				clear(n.withheld)
				n.announce(tip)
				n.wantHead(tip)
				n.wantMode(stages.Live)
			})
		}
	}
}

func TestAFormerHeadThatIsRuledOutHoldsNoStartBack(t *testing.T) {
	for name, ruleOut := range map[string]func(n *node, tip *block) *block{
		"by finality": func(n *node, tip *block) *block {
			light := n.world.grow(tip.at(0), 1)
			n.certify(light)
			return light
		},
		"as invalid": func(n *node, tip *block) *block {
			n.announce(n.world.grow(n.world.grow(tip, 1, wrongRoot), 5))
			return tip
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, n, tip := following(t, 10)
			flush(n)
			head := ruleOut(n, tip)
			n.config.AllowStaleStart = true
			n.cutPower()
			n.wantHead(head)
			n.wantMode(stages.Live)
		})
	}
}

func TestAReturningNodeThatHearsNothingNewSkipsAfterThirtySeconds(t *testing.T) {
	n, _, tip := returning(t, stages.Config{}, true)
	n.certify(tip.at(80))
	n.announce(tip)
	n.cutPower()
	n.pass(31 * time.Second)
	if s := n.Status(); !s.Snapshot {
		t.Fatalf("it is %s (%s)", s.Mode, s.Reason)
	}
}

func TestAStaleStartWhoseBlocksAreAnOlderCopyDoesNotAnswerFromThePast(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.announce(tip.at(10))
	older := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.announce(tip)
	n.stop()
	err := n.fs.RemoveAll("blocks")
	if _, copyErr := vfs.Clone(older, n.fs, "blocks", "blocks"); errors.Join(err, copyErr) != nil {
		t.Fatal(err, copyErr)
	}
	n.damaged = true
	n.mustBoot()
	n.wantHead(tip.at(10))
	n.wantMode(stages.Syncing)
	n.announce(tip)
	n.wantMode(stages.Live)
}
