package stages_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// These tests are about a node that has no current copy of its head record.

// unwindOffline is `tessel db unwind`, for a node that is down.
func (n *node) unwindOffline(height uint64) {
	n.t.Helper()
	data, err := offline.Open(offline.Options{FS: n.fs, BlocksDir: "blocks", StateDir: "state", Genesis: network.Genesis})
	if err == nil {
		_, err = data.Unwind(n.t.Context(), height)
		err = errors.Join(err, data.Close())
	}
	if err != nil {
		n.t.Fatal(err)
	}
}

func TestANodeWithNoRecordWaitsForItsOperatorWhileTheChainIsStopped(t *testing.T) {
	for _, lost := range [][]string{{headRecord}, {headRecord, "blocks"}, {headRecord, "state"}} {
		n, tip, _ := stopped(t, 3, 8)
		n.cutPowerAndLose(lost...)
		for range 2 {
			n.mustBoot()
			n.mustNotAnswerBelow(n.world.grow(tip, 1))
			n.announceFinal(tip)
			n.pass(24 * time.Hour)
			n.wantHead(tip)
			n.wantWaiting("tessel db unwind")
			n.fs = n.snapshotOfDisk()
		}
		n.unwindOffline(tip.Header.Height)
		n.mustBoot()
		n.pass(0)
		n.wantHead(tip)
		n.wantStale(true)
	}
}

func TestANodeWithNoRecordNeedsOnlyAProofEvenIfItsBlockComesLate(t *testing.T) {
	for _, staleStart := range []bool{false, true} {
		for delay, stale := range map[time.Duration]bool{0: false, 4 * time.Second: true} {
			n, tip, _ := stopped(t, 3, 8)
			n.config.AllowStaleStart, n.config.MaxHeadAge = staleStart, 3*time.Second
			n.cutPowerAndLose(headRecord, "state/manifest")
			n.mustBoot()
			n.signer.dropsNonces = true
			next := n.world.grow(tip, 1)
			n.pass(delay)
			n.push(next)
			if s := n.Status(); s.Mode != stages.Syncing || !s.HeldByLoss || strings.Contains(s.Reason, "--allow-stale-start") {
				t.Fatalf("it is %s: %s", s.Mode, s.Reason)
			}
			n.prove(next, nil, delay)
			n.wantStale(stale)
			n.pass(5 * time.Second)
			n.push(n.world.grow(next, 1))
			n.wantStale(true)
		}
	}
}

func TestANodeThatHasComeBackWithoutItsRecordSavesThatAtOnce(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.cutPowerAndLose(headRecord)
	n.mustBoot()
	n.pushNew(tip)
	n.wantMode(stages.Live)
	n.cutPower()
	n.wantMode(stages.Live)
}

// olderRecords put back the record of block 2 on the disk of a node that was at block 12, with its state at 8.
var olderRecords = map[string]func(n *node, older *vfs.MemFS){
	"the whole directory":            func(n *node, older *vfs.MemFS) { n.fs = older },
	"the whole directory, damaged":   func(n *node, older *vfs.MemFS) { n.fs = older; n.lose("blocks/FORMAT") },
	"the log is lost":                func(n *node, _ *vfs.MemFS) { n.lose(n.newestLog()) },
	"the log and the state are lost": func(n *node, _ *vfs.MemFS) { n.lose(n.newestLog(), "state") },
	"the blocks are lost":            func(n *node, _ *vfs.MemFS) { n.lose("blocks") },
	"the blocks are as old":          olderBlocksAnd(func(*node, vfs.FS) {}),
	"and have lost their manifest":   olderBlocksAnd(func(n *node, _ vfs.FS) { n.lose("blocks/MANIFEST", "blocks/FORMAT") }),
	"and a log has lost its name":    olderBlocksAnd(func(n *node, _ vfs.FS) { _ = n.fs.Rename(n.newestLog(), "blocks/#12") }),
	"and the state must be emptied":  olderBlocksAnd(func(n *node, _ vfs.FS) { n.lose(n.logsOfState()...) }),
	"and the state can be repaired":  olderBlocksAnd(func(n *node, _ vfs.FS) { n.lose("state/manifest") }),
	"and so is one manifest":         olderBlocksAnd(func(n *node, older vfs.FS) { n.putBack(older, "state/manifest") }),
}

func olderBlocksAnd(harm func(n *node, older vfs.FS)) func(*node, *vfs.MemFS) {
	return func(n *node, older *vfs.MemFS) {
		n.lose("blocks")
		n.putBack(older, "blocks")
		harm(n, older)
	}
}

// withOlderRecord is a node that is down. Every block is dated after its next start.
func withOlderRecord(t *testing.T, harm func(*node, *vfs.MemFS)) (n *node, former *block) {
	w := newWorld()
	n, former = start(t, w, stages.Config{}), w.grow(w.genesis, 12, everyTwoSeconds)
	n.announce(former.at(2))
	older := n.snapshotOfDisk()
	n.announce(former.at(8))
	flush(n)
	n.push(former.after(8)...)
	n.wantHead(former)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(headRecord)
	n.putBack(older, headRecord)
	harm(n, older)
	n.syncDirectories()
	return n, former
}

// misleadUpTo is a liar who shows some old blocks, each at its date and with its certificate,
// then a lighter branch that is new, and then the headers of all the rest.
func (n *node) misleadUpTo(former *block) {
	for _, b := range former.at(5).after(0) {
		n.pass(max(b.sinceEpoch()-n.now.Sub(epoch), 0))
		n.announceFinal(b)
	}
	n.announceNewBlock(former.at(5))
	n.pass(time.Minute)
	n.withheld[former.ref()] = true
	n.announce(former)
	n.pass(time.Hour)
	clear(n.withheld)
}

func TestAnOlderRecordTakesNoAnswerBackEvenIfTheStartIsCutShort(t *testing.T) {
	testmark.Slow(t)
	for name, harm := range olderRecords {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, former := withOlderRecord(t, harm)
			for _, disk := range append([]*vfs.MemFS{first.snapshotOfDisk()}, first.startsCutShort()...) {
				n := newNode(t, first.world, disk, first.config)
				n.damaged = true
				n.mustBoot()
				n.release(former, false)
				n.mustNotAnswerBelow(former)
				n.misleadUpTo(former)
				n.wantHead(n.announceNewBlock(former))
				n.wantStale(false)
			}
		})
	}
}

func TestAnOlderDirectoryThatIsPutBackAndStartedStaleAnswersOnlyAsStale(t *testing.T) {
	for name, harm := range olderRecords {
		t.Run(name, func(t *testing.T) {
			n, former := withOlderRecord(t, harm)
			n.config.AllowStaleStart = true
			n.mustBoot()
			n.mustNotAnswerBelow(former.at(2))
			n.Listen(stages.Listener{Changed: func() {
				if s := n.Status(); s.Mode == stages.Live && !s.Head.Beats(former.Header) {
					n.wantStale(true)
				}
			}})
			if strings.HasPrefix(name, "the whole directory") { // the others may notice, and refuse
				n.wantHead(former.at(2))
				n.wantStale(true)
			}
			n.misleadUpTo(former)
			n.announceNewBlock(former)
			n.wantStale(false)
		})
	}
}

func TestARecordThatTheBlocksShowToBeOlderCountsAsLost(t *testing.T) {
	for name, harm := range map[string]func(n *node, older vfs.FS){
		"the log": func(*node, vfs.FS) {},
		"the index alone": func(n *node, older vfs.FS) {
			newer, pages := n.snapshotOfDisk(), n.filesEndingIn("blocks", ".page")
			n.lose("blocks", "state")
			n.putBack(older, "blocks")
			for _, page := range pages {
				n.putBack(newer, page)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, tip, older := stopped(t, 2, 5)
			n.stop()
			n.cutPowerAndLose(headRecord)
			harm(n, older)
			n.putBackRecord(older)
			const page = "blocks/00000000.page"
			first := n.snapshotOfDisk()
			for _, disk := range append([]*vfs.MemFS{n.snapshotOfDisk()}, n.startsCutShort()...) {
				changed := func(path string) bool { return !maps.Equal(filesIn(t, first, path), filesIn(t, disk, path)) }
				n := newNode(t, n.world, disk, n.config)
				n.damaged = true
				if name == "the index alone" && changed(page) && !slices.ContainsFunc(expand(headRecord), changed) {
					n.mustBoot() // the replay has written the index again, which leaves just an old disk
					n.wantHead(tip.at(2))
					n.wantStale(true)
					continue
				}
				n.wantRefusalsUpTo(tip)
				n.announceFinal(tip)
				n.wantWaiting("lost the record")
				n.pushNew(tip)
				n.wantMode(stages.Live)
			}
		})
	}
}

// The signer has not heard of the certificate, and a liar relays the nonce and hides that.
func TestTheRecordedCertificateBindsAgainstAProof(t *testing.T) {
	for _, lost := range expand(headRecord) {
		n, heavy, _ := stopped(t, 3, 10)
		light := n.world.grow(heavy.at(4), 2, signedAt(-time.Second))
		n.certify(light)
		n.wantHead(light)
		n.cutPowerAndLose("blocks", "state", lost)
		n.config.AllowStaleStart = false
		n.mustBoot()
		next := n.world.grow(heavy, 1)
		n.prove(next, nil, 0)
		for _, b := range next.after(0) {
			n.push(b)
			n.pass(time.Minute)
			if s := n.Status(); s.Mode == stages.Live {
				t.Fatalf("it answers at %s", s.Head.Ref())
			}
		}
		n.wantHead(n.announceNewBlock(light))
		n.wantMode(stages.Live)
	}
}

func TestASignerThatCoversANonceOnALighterBranchDoesNotOverrideTheRecord(t *testing.T) {
	n, former, _ := stopped(t, 3, 10)
	n.certify(former.at(2))
	n.cutPowerAndLose("blocks")
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.prove(n.announceNewBlock(former.at(4)), nil, 0)
	n.wantWaiting("regaining block 10")
	n.announce(former)
	n.wantMode(stages.Live)
}

// This is why no start can always tell an older record: see journal/head-record.md.
func TestAnOlderRecordAndALostLogCanLeaveTheVeryBytesOfAnOldDiskThatLostItsLog(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	log, older := n.newestLog(), n.snapshotOfDisk()
	n.push(n.world.grow(tip, 2, signedAt(-time.Second)).after(8)...)
	if head := n.Status().Head; head.Height != 10 {
		t.Fatal(head)
	}
	n.cutPowerAndLose(headRecord, log)
	n.putBackRecord(older)
	if err := older.Remove(log); err != nil {
		t.Fatal(err)
	}
	if got, want := filesIn(t, n.fs, ""), filesIn(t, older, ""); len(got) < 3 || !maps.Equal(got, want) {
		t.Fatalf("the disks differ:\n%s\n%s", n.fs, older)
	}
}

func TestACopyFromBeforeADeepReorgTakesNoAnswerBack(t *testing.T) {
	w := newWorld()
	w.transactionBytes = 32
	long := w.grow(w.genesis, 100, signedAt(-time.Second))
	rival := w.grow(long.at(20), 2, signedAt(-time.Second), heavier(1000))
	n := start(t, w, stages.Config{WindowHeaders: trunkWindow, UnfinalHeaders: trunkUnfinal, AllowStaleStart: true})
	n.pour(long.after(0))
	flush(n)
	n.moveToACopy() // which may be from before a reorg to the rival
	n.cutPowerAndLose("state/manifest")
	n.withheld[rival.ref()] = true
	n.config.AllowStaleStart = false
	n.mustBoot()
	n.mustNotAnswerBelow(rival)
	n.announce(rival)
	n.announceNewBlock(long)
	n.pass(time.Minute)
	clear(n.withheld)
	n.serve()
	n.wantHead(rival)
	n.announceNewBlock(rival)
	n.wantMode(stages.Live)
}

// The clock is behind in both lives, so no file shows that.
func TestAClockThatIsBehindTakesNoAnswerBackIfOnlyALiarIsHeard(t *testing.T) {
	w := newWorld()
	old := w.grow(w.genesis, 2, signedAt(-time.Second))
	former := w.grow(old, 20, everyTwoSeconds) // by the next start's clock, 6 to 44 s after it
	n := start(t, w, stages.Config{})
	n.announce(old)
	n.push(former.after(2)...)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(headRecord, n.newestLog())
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	for _, b := range former.after(2) {
		n.pass(b.sinceEpoch() - n.now.Sub(epoch))
		n.announceFinal(b)
	}
}

// logsOfState lists all of its files but the manifests.
func (n *node) logsOfState() []string {
	logs := slices.DeleteFunc(n.filesEndingIn("state", ""), func(path string) bool { return strings.Contains(path, "manifest") })
	if len(logs) == 0 {
		n.t.Fatal("the state has no logs")
	}
	return logs
}

// In these tests a reorg leaves the state's checkpoint on a branch that has lost, and whose headers no peer has.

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

// spoiler changes a copy of a file's contents. Nil deletes the file.
type spoiler struct {
	name   string
	change func(data []byte) []byte
}

// spoilers has the crudest first.
var spoilers = []spoiler{
	{"deleted", nil},
	{"emptied", func([]byte) []byte { return nil }},
	{"cut", func(data []byte) []byte { return data[:len(data)/2] }},
	{"flipped", func(data []byte) []byte { data[len(data)/2] ^= 1; return data }},
	{"zeroed", func(data []byte) []byte { clear(data); return data }},
	{"cut to 200", func(data []byte) []byte { return data[:min(200, len(data)-1)] }},
	{"flipped at the end", func(data []byte) []byte { data[len(data)-1] ^= 1; return data }},
}

type fileHarm struct {
	path string
	spoiler
}

func (h fileHarm) String() string { return h.path + " " + h.name }

func (h fileHarm) apply(n *node) {
	if h.change == nil {
		n.remove(h.path)
		return
	}
	data, _ := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(h.path) // it was listed
	data = h.change(slices.Clone(data))
	file, err := n.fs.Create(h.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(data)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil {
		n.t.Fatal(err)
	}
}

// harmsTo lists every way to spoil some number of the files.
func harmsTo(paths []string, count int, kinds []spoiler) (all [][]fileHarm) {
	if count == 0 {
		return [][]fileHarm{nil}
	}
	for i, path := range paths {
		for _, rest := range harmsTo(paths[i+1:], count-1, kinds) {
			for _, kind := range kinds {
				all = append(all, append([]fileHarm{{path, kind}}, rest...))
			}
		}
	}
	return all
}

func (n *node) filesWithData(dirs ...string) (paths []string) {
	for _, dir := range dirs {
		names, _ := n.fs.List(dir)
		for _, name := range names {
			path := n.fs.PathJoin(dir, name)
			if info, err := n.fs.Stat(path); err == nil && !info.IsDir() && info.Size() > 0 {
				paths = append(paths, path)
			}
		}
	}
	slices.Sort(paths)
	return paths
}

// youngLives are what a new node goes through, up to its answer at a block.
var youngLives = map[string]func(n *node, former *block){
	"first life":          func(n *node, b *block) { n.push(b.after(0)...) },
	"first life, killed":  func(n *node, b *block) { n.push(b.after(0)...); n.fs = afterKill(n.fs.(*vfs.MemFS)) },
	"first life, stopped": func(n *node, b *block) { n.push(b.after(0)...); n.stop() },
	"after an idle life":  func(n *node, b *block) { n.stop(); n.mustBoot(); n.push(b.after(0)...) },
	"after an idle cut":   func(n *node, b *block) { n.cutPower(); n.push(b.after(0)...) },
	"after a stop":        func(n *node, b *block) { n.push(b.at(2).after(0)...); n.stop(); n.mustBoot(); n.push(b.after(2)...) },
	"after a cut":         func(n *node, b *block) { n.push(b.at(2).after(0)...); n.cutPower(); n.push(b.after(2)...) },
	"idle after a cut":    func(n *node, b *block) { n.push(b.after(0)...); n.cutPower() },
}

// wantNoAnswerTakenBack harms some files of a young node in every way, and starts it twice after each.
func wantNoAnswerTakenBack(t *testing.T, life string, count int, kinds []spoiler, dirs ...string) {
	w := newWorld()
	former := w.grow(w.genesis, 6, signedAt(-time.Second))
	sound := start(t, w, stages.Config{AllowStaleStart: true})
	youngLives[life](sound, former)
	sound.wantHead(former)
	sound.cutPowerAndLose()
	for _, harms := range harmsTo(sound.filesWithData(dirs...), count, kinds) {
		t.Run(fmt.Sprint(harms), func(t *testing.T) {
			n := newNode(t, w, sound.snapshotOfDisk(), sound.config)
			n.damaged = true
			for _, harm := range harms {
				harm.apply(n)
			}
			n.syncDirectories()
			for range 2 { // the second start finds no new damage
				n.mustBoot()
				n.mustNotAnswerBelow(former)
				n.announce(former.at(4))
				n.pass(time.Minute)
				n.fs = n.snapshotOfDisk()
			}
		})
	}
}

var allHarms = flag.Bool("all-harms", false, "harm every file of a young node in every way, which takes minutes")

// B955.
func TestNoTwoOrThreeHarmsTakeBackAnAnswerOfAYoungNode(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for life := range youngLives {
		dirs, kindsByCount := []string{"", "blocks"}, map[int][]spoiler{2: spoilers[1:2]}
		if *allHarms {
			dirs, kindsByCount = append(dirs, "state"), map[int][]spoiler{1: spoilers, 2: spoilers, 3: spoilers[:4]}
		} else if life == "first life" {
			kindsByCount = map[int][]spoiler{2: spoilers[:2], 3: spoilers[:2]}
		}
		for count, kinds := range kindsByCount {
			t.Run(fmt.Sprint(count, " ", life), func(t *testing.T) {
				t.Parallel()
				wantNoAnswerTakenBack(t, life, count, kinds, dirs...)
			})
		}
	}
}

// young is a node that has answered and lost power, with its state on disk still at block 0. It has also lost its head record.
func young(t *testing.T) (n *node, former *block) {
	w := newWorld()
	former = w.grow(w.genesis, 8, signedAt(-time.Second))
	n = start(t, w, stages.Config{AllowStaleStart: true})
	n.push(former.after(0)...)
	n.wantHead(former)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(headRecord)
	return n, former
}

// cutsOfAStart lists what a start can leave of a disk, if it is killed or loses power before a durable write or at its end.
func cutsOfAStart(t *testing.T, w *world, disk *vfs.MemFS) (disks []*vfs.MemFS) {
	for skew := range 3 { // cutEverywhere keeps none, half and all of what was not synced, in turn
		cuts := make([]cut, skew)
		n, fs := newNode(t, w, nil, stages.Config{AllowStaleStart: true}), afterKill(disk)
		n.damaged = true
		cutEverywhere(n, fs, new(int), &cuts)
		n.mustBoot()
		for _, c := range cuts[skew:] {
			disks = append(disks, c.fs)
		}
		disks = append(disks, fs.CrashClone(vfs.CrashCloneCfg{}))
	}
	return disks
}

// B924.
func TestAYoungNodeThatLosesAllButItsStateIsNoNewOne(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(n *node){
		"nothing is left of the store":  func(n *node) { n.lose("blocks") },
		"the state has only its spare":  func(n *node) { n.lose("blocks", "state/manifest") },
		"the newest log is left, empty": func(n *node) { n.empty(n.newestLog()) },
	} {
		t.Run(name, func(t *testing.T) {
			n, former := young(t)
			harm(n)
			disk := n.snapshotOfDisk()
			for i, fs := range append(cutsOfAStart(t, n.world, disk), disk) {
				t.Run(fmt.Sprint(i), func(t *testing.T) {
					n := newNode(t, n.world, fs, n.config)
					n.damaged = true
					n.mustBoot()
					n.mustNotAnswerBelow(former)
					n.announce(former.at(4))
					n.pass(time.Minute)
				})
			}
		})
	}
}

func TestAYoungNodeThatLostAllButItsStateAnswersOnceANewBlockIsFinal(t *testing.T) {
	n, former := young(t)
	n.lose("blocks")
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.pass(time.Minute)
	n.announceFinal(n.world.grow(former, 1, signedAt(n.now.Sub(epoch))))
	n.wantMode(stages.Live)
}

func TestAFirstStartThatIsCutShortAnywhereLeavesANewNode(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 2, signedAt(-time.Second))
	for i, first := range cutsOfAStart(t, w, vfs.NewCrashableMem()) {
		disks := []*vfs.MemFS{first}
		if i%16 == 0 {
			disks = append(disks, cutsOfAStart(t, w, first)...)
		}
		for j, fs := range disks {
			n := newNode(t, w, fs, stages.Config{AllowStaleStart: true})
			n.mustBoot()
			damaged := n.Status().Counters.Damaged > 0
			n.push(tip.after(0)...)
			if mode := n.Status().Mode; damaged || mode != stages.Live {
				t.Fatalf("after cuts %d and %d damage found: %t, and the node is %s\n%s", i, j, damaged, mode, &n.log)
			}
		}
	}
}

func TestWhatIsNotANodesOwnInTheStatesDirectoryShowsNoLoss(t *testing.T) {
	n := newNode(t, newWorld(), vfs.NewCrashableMem(), stages.Config{AllowStaleStart: true})
	for _, name := range []string{"state/lost+found", "state/.snapshot"} {
		if err := n.fs.MkdirAll(name, 0o755); err != nil {
			t.Fatal(err)
		}
	}
	n.mustBoot()
	n.push(n.world.grow(n.world.genesis, 1).after(0)...)
	n.wantMode(stages.Live)
}

func (n *node) empty(path string) {
	for _, path := range expand(path) {
		file, err := n.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil || file.Close() != nil {
			n.t.Fatal(err)
		}
	}
	n.lose() // syncs the directory
}

// losesItsFirstLog has a node answer, lose power, and start with its only log empty. On disk its state is at block 0, and it has no index.
func losesItsFirstLog(t *testing.T, harm func(n *node)) {
	w := newWorld()
	former := w.grow(w.genesis, 8, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.push(former.after(0)...)
	n.wantHead(former)
	n.wantMode(stages.Live)
	n.cutPowerAndLose()
	harm(n)
	n.empty(n.newestLog())
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.announce(former.at(4))
	n.pass(time.Minute)
}

// B955.
func TestAYoungNodeNoticesAnEmptyLogBesideADamagedRecord(t *testing.T) {
	losesItsFirstLog(t, func(n *node) {
		for _, path := range expand(headRecord) {
			n.flip(path, func(int) int { return 20 })
		}
	})
}

func TestAYoungNodeNoticesAnEmptyLogBesideASoundRecord(t *testing.T) {
	losesItsFirstLog(t, func(*node) {})
}

func TestAStartThatIsCutShortForgetsNoDamagedRecordOfAYoungNode(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{nil, {"blocks/MANIFEST", "blocks/00000001.log"}} {
		w := newWorld()
		former := w.grow(w.genesis, 8, signedAt(-time.Second))
		n := start(t, w, stages.Config{AllowStaleStart: true})
		n.push(former.after(0)...)
		n.cutPowerAndLose(lost...)
		n.empty(headRecord)
		n.empty(n.newestLog())
		for i, fs := range cutsOfAStart(t, w, n.snapshotOfDisk()) {
			t.Run(fmt.Sprint(lost, i), func(t *testing.T) {
				n := newNode(t, w, fs, n.config)
				n.damaged = true
				n.mustBoot()
				n.mustNotAnswerBelow(former)
				n.announce(former.at(4))
				n.pass(time.Minute)
			})
		}
	}
}

// The state was never saved, so only the record, which is there and fails its checksum, shows that the node is not new.
func TestAnUnreadableRecordBesideNoBlocksIsNotTakenForANewNode(t *testing.T) {
	w := newWorld()
	former := w.grow(w.genesis, 8, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.announce(former)
	n.wantMode(stages.Live)
	n.cutPowerAndLose("blocks")
	for _, path := range expand(headRecord) {
		data, err := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
		if err != nil {
			t.Fatal(err)
		}
		data[0] ^= 1
	}
	n.mustBoot()
	for range 2 {
		n.pass(time.Minute)
		if s := n.Status(); s.Mode == stages.Live {
			t.Fatalf("it answers at block %d, after %d", s.Head.Height, former.Header.Height)
		}
		n.cutPower()
	}
	n.pass(time.Minute)
	n.announceFinal(w.grow(former, 1, signedAt(time.Minute)))
	n.pass(time.Minute)
	n.wantMode(stages.Live)
}
