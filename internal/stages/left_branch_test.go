package stages_test

// In these tests a reorg leaves the state's checkpoint on a branch that has lost, and whose headers no peer has.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// onABranchThatWillLose is a live node with its checkpoint at its head, block 18. Only the first log has those blocks.
func onABranchThatWillLose(t *testing.T) (n *node, old *block, firstLog string) {
	n, old, _ = stopped(t, 18, 18)
	firstLog = n.newestLog()
	n.stop()
	return n, old, firstLog
}

// cutsWhile starts the node, and returns what a power cut would have left at each durable write of a story, and at its end.
func (n *node) cutsWhile(story func()) (cuts []cut) {
	disk, telling := n.fs.(*vfs.MemFS), false
	keep := func() {
		cuts = append(cuts, cut{fs: disk.CrashClone(vfs.CrashCloneCfg{}), promises: n.promises.clone()})
	}
	n.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if telling && isDurableWrite(op) {
			keep()
		}
		return nil
	}))
	n.mustBoot()
	n.pass(time.Second)
	telling = true
	story()
	keep()
	n.fs, telling = disk, false
	return cuts
}

// wantBackWithoutANewBlock starts a damaged node whose peer has only one chain, and first withholds its end.
func (n *node) wantBackWithoutANewBlock(former, tip *block) {
	n.t.Helper()
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.withheld[tip.ref()] = true
	n.announce(tip.parent)
	n.pass(time.Minute)
	clear(n.withheld)
	n.announce(tip)
	n.pass(time.Minute)
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

func TestAPowerCutAnywhereInAReorgAndOneLossNeedNoNewBlock(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, length := range []int{2, 11, 14, 17} { // from block 4, so far shorter than the old branch, shorter, as long, and longer
		n, old, firstLog := onABranchThatWillLose(t)
		tip := n.world.grow(old.at(4), length, signedAt(-2*time.Second), heavier(100))
		cuts := n.cutsWhile(func() { n.announce(tip) })
		for i, c := range cuts {
			for _, lost := range []string{firstLog, "blocks"} {
				t.Run(fmt.Sprintf("%d blocks, cut %d, without %s", length, i, lost), func(t *testing.T) {
					n := newNode(t, n.world, c.fs, n.config)
					n.cutPowerAndLose(lost)
					n.wantBackWithoutANewBlock(n.world.blocks[c.head.Ref()], tip)
				})
			}
		}
	}
}

// The second branch is higher than the state, and the third lower.
func TestTheStatesBlockStaysNamedThroughALongerBranchAndARestart(t *testing.T) {
	n, old, firstLog := onABranchThatWillLose(t)
	n.mustBoot()
	n.announce(n.world.grow(old.at(16), 5, signedAt(-2*time.Second), heavier(10)))
	n.cutPower()
	tip := n.world.grow(old.at(8), 4, signedAt(-3*time.Second), heavier(100))
	n.announce(tip)
	n.wantHead(tip)
	n.cutPowerAndLose(firstLog)
	n.wantBackWithoutANewBlock(tip, tip)
}

func TestACheckpointAtAnyMomentOfAReorgNeedsNoNewBlockAfterALoss(t *testing.T) {
	t.Parallel()
	for steps, busy := 0, true; busy; steps++ {
		n, old, _ := stopped(t, 14, 18)
		tip := n.world.grow(old.at(12), 1, signedAt(-2*time.Second), heavier(100))
		if _, err := n.OfferBlock(tip.Block); err != nil {
			t.Fatal(err)
		}
		for range steps {
			busy = n.step()
		}
		flush(n)
		n.pass(time.Second)
		n.wantHead(tip)
		n.cutPowerAndLose("blocks")
		n.wantBackWithoutANewBlock(tip, tip)
	}
}

// The state is on the former head's own chain, which loses while the node is down.
func TestAReorgWhileADamagedNodeIsDownNeedsNoNewBlock(t *testing.T) {
	for _, state := range []uint64{14, 18} {
		n, old, _ := stopped(t, state, 18)
		tip := n.world.grow(old.at(4), 1, signedAt(-2*time.Second), heavier(100))
		n.cutPowerAndLose("blocks")
		n.wantBackWithoutANewBlock(old, tip)
		n.cutPowerAndLose("blocks/FORMAT")
		n.wantBackWithoutANewBlock(tip, tip)
	}
}

func TestAnOlderDirectoryWithAStateFromALaterReorgTakesNoAnswerBack(t *testing.T) {
	for _, length := range []int{3, 9} {
		n, old, firstLog := onABranchThatWillLose(t)
		n.mustBoot()
		second := n.world.grow(old.at(12), length, signedAt(-2*time.Second), heavier(10))
		n.announce(second)
		older := n.snapshotOfDisk()
		former := n.world.grow(old, 1, signedAt(-time.Second), heavier(1000))
		n.announce(former)
		n.wantHead(former)
		flush(n)
		newer := n.snapshotOfDisk()
		n.fs = older
		n.cutPowerAndLose(firstLog, "state")
		n.putBack(newer, "state")
		n.config.AllowStaleStart = false
		for range 3 {
			n.mustBoot()
			n.mustNotAnswerBelow(former)
			n.announce(second)
			n.pass(time.Minute)
			n.fs = n.snapshotOfDisk()
		}
	}
}

// The pending block that left the state's block had yet to be judged, so that block was still the head.
func TestANamedBlockIsNoExcuseToAnswerBelowItOnceTheTipProvesInvalid(t *testing.T) {
	t.Parallel()
	n, old, firstLog := onABranchThatWillLose(t)
	invalid := n.world.grow(old.at(12), 1, signedAt(-2*time.Second), heavier(100), wrongRoot)
	for i, c := range n.cutsWhile(func() { n.announce(invalid) }) {
		for _, lost := range []string{firstLog, "blocks"} {
			t.Run(fmt.Sprintf("cut %d, without %s", i, lost), func(t *testing.T) {
				n := newNode(t, n.world, c.fs, n.config)
				n.cutPowerAndLose(lost)
				for range 2 {
					n.mustBoot()
					n.mustNotAnswerBelow(old)
					n.announce(old.at(15))
					n.announce(invalid)
					n.pass(time.Minute)
					n.fs = n.snapshotOfDisk()
				}
			})
		}
	}
}

func TestAnInvalidBlockThatWasTheTipForAMomentDoesNotTakeTheFormerHeadsPlace(t *testing.T) {
	n, former, _ := stopped(t, 3, 8)
	n.cutPowerAndLose("blocks")
	n.mustBoot()
	n.announce(former.at(5))
	n.announce(n.world.grow(former.at(4), 1, signedAt(-2*time.Second), heavier(100), wrongRoot))
	n.cutPowerAndLose()
	n.wantBackWithoutANewBlock(former, former)
}

// Each story is of forks, invalid blocks, certificates, power cuts at any write, and single losses,
// after which the only peer may keep blocks back.
func TestHarmedNodesAmidReorgsNeverAnswerBelowTheirFormerHead(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 851))
			n, best, _ := stopped(t, uint64(3+rng.IntN(6)), 8)
			n.stop()
			final, former := n.world.genesis, best
			watch := func() {
				if status := n.Status(); status.Mode == stages.Live {
					if former.Header.Beats(status.Head) && !n.ruledOut(former.ref()) {
						t.Fatalf("it is live at %s, and had answered at %s", status.Head.Ref(), former.ref())
					}
					former = n.world.blocks[status.Head.Ref()]
				}
			}
			for step := range 12 {
				var cuts []*vfs.MemFS
				var formers []*block
				disk := n.snapshotOfDisk()
				keep := func() { cuts, formers = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{})), append(formers, former) }
				n.fs, n.damaged = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if isDurableWrite(op) {
						keep()
					}
					return nil
				})), true
				n.mustBoot()
				watch()
				n.Listen(stages.Listener{Changed: watch})
				cuts, formers = nil, nil
				for turn := range 1 + rng.IntN(3) {
					fork := best.at(final.Header.Height + rng.Uint64N(best.Header.Height-final.Header.Height+1))
					signed, outweigh := signedAt(-time.Duration(1001+3*step+turn)*time.Millisecond), heavier(best.Header.Weight-fork.Header.Weight)
					switch rng.IntN(10) {
					case 0, 1:
						n.announce(fork)
					case 2, 3:
						n.announce(n.world.grow(fork, 1, signed, outweigh, wrongRoot))
					case 4, 5:
						best = n.world.grow(fork, 1+rng.IntN(5), signed, outweigh)
						n.announce(best)
					case 6:
						if fork.Header.Height > 0 {
							final = fork
							n.certify(final)
						}
					case 7:
						n.announce(best)
						flush(n)
					case 8: // a lighter branch becomes final
						best = n.world.grow(fork, 1+rng.IntN(3), signed)
						final = best.at(fork.Header.Height + 1)
						n.certify(final)
						n.announce(best)
					case 9: // a branch wins only with a later block, which is invalid
						valid := n.world.grow(fork, 1+rng.IntN(3), signed)
						if valid.Header.Beats(best.Header) {
							best = valid
						}
						n.announce(n.world.grow(valid, 1, signed, outweigh, wrongRoot))
					}
				}
				keep()
				at := max(rng.IntN(len(cuts)), rng.IntN(2)*(len(cuts)-1))
				n.fs, former = cuts[at], formers[at]
				logs := n.filesEndingIn("blocks", ".log")
				slices.Sort(logs) // a directory in memory is listed in no order
				if losses := append(logs, "blocks", "blocks", "state", "blocks/FORMAT"); rng.IntN(2) == 0 {
					n.cutPowerAndLose(losses[rng.IntN(len(losses))])
				}
			}
		})
	}
}

// No block is invalid and no head is ruled out, and the chain has stopped at each start.
func TestHarmedNodesAmidReorgsComeBackWithoutANewBlock(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 851))
			n, best, _ := onABranchThatWillLose(t)
			final := n.world.genesis
			for step := range 6 {
				cuts := n.cutsWhile(func() {
					for turn := range 1 + rng.IntN(3) {
						fork := best.at(final.Header.Height + rng.Uint64N(best.Header.Height-final.Header.Height+1))
						if rng.IntN(4) == 0 && fork.Header.Height > 0 {
							final = fork
							n.certify(final)
						}
						signed := signedAt(-time.Duration(1001+3*step+turn) * time.Millisecond)
						best = n.world.grow(fork, 1+rng.IntN(16), signed, heavier(best.Header.Weight-fork.Header.Weight))
						n.announce(best)
						if rng.IntN(3) == 0 {
							flush(n)
						}
					}
				})
				c := cuts[rng.IntN(len(cuts))]
				n.fs = c.fs
				logs := n.filesEndingIn("blocks", ".log")
				slices.Sort(logs)
				losses := append(logs, "blocks", "blocks", "state", "blocks/FORMAT", "blocks/MANIFEST", "state/manifest", expand(headRecord)[step%2])
				n.cutPowerAndLose(losses[rng.IntN(len(losses))])
				n.mustBoot()
				n.mustNotAnswerBelow(n.world.blocks[c.head.Ref()])
				n.announce(best)
				n.wantMode(stages.Live)
				n.wantHead(best)
				n.fs = n.snapshotOfDisk()
			}
		})
	}
}
