package stages_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// story is a run of events that a node may be told again from any point.
type story struct {
	world  *world
	config stages.Config
	steps  []func(*node)
	end    *block
}

func (s story) tell(n *node, from int) {
	for _, step := range s.steps[from:] {
		step(n)
	}
}

func flush(n *node) {
	if n.fatal != nil {
		return
	}
	if err := n.state.Flush(); !n.damaged || !errors.Is(err, statedb.ErrCorrupt) { // the stages will find that for themselves
		n.fatal = err
	}
}

func stories(t *testing.T) map[string]story {
	w := newWorld()
	main := w.grow(w.genesis, 44)
	rival := w.grow(main.at(38), 7, signedAt(2*time.Millisecond))
	back := w.grow(main, 3)
	light := w.grow(back.at(41), 2)
	end := w.grow(light, 12)
	announce := func(b *block) func(*node) { return func(n *node) { n.announce(b) } }
	certify := func(b *block) func(*node) { return func(n *node) { n.certify(b) } }
	small := stages.Config{WindowHeaders: 12, MemoryBytes: 8 << 10, History: 6, Slice: blockstore.Slice{Blocks: 2, Every: 8, Index: 1}}

	from := source(t, w, end)
	fromCheckpoint := small
	fromCheckpoint.Checkpoint = end.at(20).ref()
	var snapshot []func(*node)
	for height := uint64(40); height < 48; height += 2 {
		snapshot = append(snapshot, certify(end.at(height)), announce(end.at(height+3)), func(n *node) { n.serveChunk(from) })
	}
	snapshot = append(snapshot, func(n *node) {
		for range 4 { // any that a crash has lost
			n.serveChunk(from)
		}
		n.announce(end)
	})
	return map[string]story{
		"sync, reorgs, unwind and pruning": {w, small, []func(*node){
			certify(main.at(36)), announce(main), flush,
			func(n *node) { n.push(rival.at(41).after(38)...) }, flush,
			announce(rival), flush, announce(back), flush,
			announce(w.grow(w.grow(back.at(45), 1, wrongRoot), 3)),
			certify(light), announce(end), certify(end.at(52)),
		}, end},
		"snapshot": {w, fromCheckpoint, snapshot, end},
	}
}

// cut is what a power cut has left.
type cut struct {
	fs *vfs.MemFS
	promises
	step int
}

// cutEverywhere makes a node keep what a power cut would leave before each of its
// writes, in turn with none, half and all of what was not synced.
func cutEverywhere(n *node, fs *vfs.MemFS, step *int, cuts *[]cut) {
	rng := rand.New(rand.NewPCG(3, 4))
	n.fs = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isDurableWrite(op) {
			clone := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(*cuts) % 3), RNG: rng})
			*cuts = append(*cuts, cut{clone, n.promises.clone(), *step})
		}
		return nil
	}))
}

func isDurableWrite(op errorfs.Op) bool {
	return slices.Contains([]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRename, errorfs.OpRemove}, op.Kind)
}

func TestAPowerCutAtAnyDurableWriteLosesNothingSaved(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, s := range stories(t) {
		var cuts []cut
		step, first := 0, newNode(t, s.world, nil, s.config)
		cutEverywhere(first, vfs.NewCrashableMem(), &step, &cuts)
		first.mustBoot()
		for ; step < len(s.steps); step++ {
			s.steps[step](first)
		}
		first.wantHead(s.end)
		t.Logf("%s: %d cuts", name, len(cuts))
		for i, c := range cuts {
			t.Run(fmt.Sprint(name, "/", i), func(t *testing.T) {
				var again []cut
				n := newNode(t, s.world, nil, s.config)
				n.promises = c.promises
				cutEverywhere(n, c.fs, &c.step, &again)
				n.mustBoot()
				inRecovery := slices.Clone(again)
				for _, c := range inRecovery {
					second := newNode(t, s.world, c.fs, s.config)
					second.promises = c.promises
					second.mustBoot()
				}
				n.fs = c.fs
				n.cutPower()
				s.tell(n, c.step)
				defer s.world.forget(n.pushNew(s.end))
				n.wantMode(stages.Live)
			})
		}
	}
}

func TestAFullDiskOrFailedFsyncStopsTheNodeAndLosesNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	faults := map[string]func(errorfs.Op) error{
		"full": func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		},
		"fsync": func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				return syscall.EIO
			}
			return nil
		},
	}
	for kind, fault := range faults {
		for name, s := range stories(t) {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				for at, struck := 0, true; struck; at++ {
					struck = false
					t.Run(fmt.Sprint(at), func(t *testing.T) { struck = failOnce(t, s, fault, at) })
				}
			})
		}
	}
}

// failOnce fails one write of a story, and reports whether there were that many.
func failOnce(t *testing.T, s story, fault func(errorfs.Op) error, at int) bool {
	fs := vfs.NewCrashableMem()
	var injected error
	n := newNode(t, s.world, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if err := fault(op); err != nil {
			at--
			if at == -1 {
				injected = err
				return err
			}
		}
		return nil
	})), s.config)
	step, err := 0, n.boot()
	for err == nil && step < len(s.steps) {
		s.steps[step](n)
		if n.fatal == nil {
			step++
		}
		err = n.fatal
	}
	if !errors.Is(err, injected) {
		t.Fatalf("the disk failed with %v, and the node with %v", injected, err)
	}
	n.fs = fs
	n.cutPower()
	s.tell(n, step)
	n.wantHead(s.end)
	return injected != nil
}

func TestFlippedBytesAreNeverServedAndAreFetchedAgain(t *testing.T) {
	testmark.Slow(t)
	w := newWorld()
	tip := w.grow(w.genesis, 40)
	next := w.grow(tip, 1)
	clean := start(t, w, stages.Config{WindowHeaders: 12, MemoryBytes: 8 << 10})
	clean.certify(tip.at(30))
	clean.announce(tip)
	clean.stop()
	for _, dir := range []string{"blocks", "state"} {
		names, _ := clean.fs.List(dir)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "LOCK") }) {
			info, _ := clean.fs.Stat(dir + "/" + name)
			for offset := int64(7); offset < info.Size(); offset += max(info.Size()/24, 97) {
				t.Run(fmt.Sprint(dir, "/", name, "/", offset), func(t *testing.T) {
					fs := clean.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
					data, _ := fs.UnsafeGetFileDataBuffer(dir + "/" + name)
					data[offset] ^= 0x10
					n := newNode(t, w, fs, clean.config)
					n.damaged = true
					n.mustBoot()
					for range 3 {
						n.announce(next)
						n.readAll(next)
					}
					n.wantHead(next)
					if !n.readAll(next) {
						t.Fatal("the damage is still there")
					}
					n.wantMode(stages.Live)
				})
			}
		}
	}
}

// readAll reads a chain as peers and clients do, and reports whether all of it
// was there.
func (n *node) readAll(tip *block) bool {
	found := 0
	for _, b := range tip.after(0) {
		n.ReadHeaders(tip.ref(), b.Header.Height, 1, func(headers []*chain.Header) {
			found += len(headers)
			if len(headers) > 0 && !slices.Equal(headers[0].Encode(), b.Header.Encode()) {
				n.t.Fatalf("served a wrong header for %s", b.ref())
			}
		})
		n.ReadPayloads([]wire.Want{{Block: b.ref(), Body: true, Diff: true}}, 0, func(bodies []*chain.Body, diffs []*chain.Diff) {
			found += len(bodies)
			if len(bodies) > 0 && (bodies[0].Hash() != b.Body.Hash() || diffs[0].Hash() != b.Diff.Hash()) {
				n.t.Fatalf("served a wrong payload for %s", b.ref())
			}
		})
		n.pass(0)
	}
	return found == 2*int(tip.Header.Height)
}

func TestADamagedBlockIsNoLongerWantedOnceFinalityRulesItOut(t *testing.T) {
	w, n, tip := following(t, 4)
	n.damaged, n.withheld[tip.ref()] = true, true
	names, _ := n.fs.List("blocks")
	for _, name := range names {
		data, _ := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer("blocks/" + name)
		if i := bytes.Index(data, tip.Body.Bytes()); i >= 0 {
			data[i]++
		}
	}
	if _, err := n.View().Block(stages.Selector{}); !errors.Is(err, stages.ErrUnknown) {
		t.Fatal(err)
	}
	n.pass(2 * time.Minute)
	if !slices.Equal(n.needs(), []uint64{4}) {
		t.Fatalf("a client found damage, and the node wants %v", n.needs())
	}
	n.certify(w.grow(tip.parent, 2))
	if len(n.needs()) > 0 {
		t.Fatal(n.needs())
	}
}

// These tests hold the stages to report, and to act on, only what a restart would find again.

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

func TestAPowerCutAsASkipBeginsKeepsAHeadWhoseStateWasNeverFlushed(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := start(t, w, stages.Config{})
	n.announce(tip.at(20))
	n.certify(tip.at(15))
	n.config.Checkpoint, n.firstBlock, n.firstHeader = tip.at(70).ref(), 70, 70
	n.cutPower()
	n.announce(tip)
	n.stuck[machine.Apply] = true
	n.pass(time.Minute)
	if len(n.store.Progress().Earlier) == 0 || n.state.Durable().Height > 0 {
		t.Fatal("the skip is not saved, or the state is")
	}
	n.cutPower()
	n.wantHead(tip.at(20))
	if status := n.Status(); status.Finalized.Height != 15 || status.Saved.Diffs != 20 {
		t.Fatalf("%+v", status)
	}
	n.sync(source(t, w, tip), tip, 90*time.Second)
	n.wantHead(tip)
}

func TestAReorgDuringRecoveryDoesNotEndItBelowTheFormerHead(t *testing.T) {
	for _, fork := range []uint64{39, 20, 0} {
		t.Run(fmt.Sprint("fork at ", fork), func(t *testing.T) {
			w, n, head := following(t, 40)
			rival := w.grow(head.at(fork), 1, heavier(100))
			n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
			n.plan.SpillBytes = 1 << 30 // so that it replays one block at a time
			if err := n.open(); err != nil {
				t.Fatal(err)
			}
			n.stuck[machine.Save] = true
			n.push(rival)
			if !n.recovered() {
				t.Fatal("recovery waits for a block that has come since the start")
			}
			n.wantHead(head)
			n.stuck[machine.Save] = false
			n.pass(0)
			n.wantHead(rival)
		})
	}
}

func TestAStartEndsThoughACertificateComesDuringEveryCommit(t *testing.T) {
	_, n, head := following(t, 60)
	n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	if err := n.open(); err != nil {
		t.Fatal(err)
	}
	n.stuck[machine.Save] = true
	for height := uint64(1); !n.recovered(); height++ {
		if height == 20 {
			t.Fatal("the start waits for finality that has come since")
		}
		n.OfferCertificate(head.at(height).certificate())
		n.pass(100 * time.Millisecond)
		if saves := n.queues[machine.Save]; len(saves) > 0 && height > 1 {
			n.queues[machine.Save] = saves[1:]
			n.OfferCertificate(head.at(height + 1).certificate())
			saves[0].run()
			saves[0].done()
		}
	}
	n.wantHead(head)
}

func TestRecoveryRegainsTheFormerHeadIfTheSavedTipIsInvalid(t *testing.T) {
	w, n, head := following(t, 40)
	invalid := w.grow(head.at(20), 1, heavier(100), wrongRoot)
	n.stuck[machine.Apply] = true
	n.push(invalid)
	n.pass(time.Second)
	if tip := n.store.Progress().HighWater.Best(); tip.Ref() != invalid.ref() {
		t.Fatal("the saved tip is", tip.Ref())
	}
	n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.plan.SpillBytes = 1 << 30
	if err := n.open(); err != nil {
		t.Fatal(err)
	}
	n.stuck[machine.Save] = true
	rival := w.grow(head.at(20), 1, heavier(200))
	n.push(rival)
	if !n.recovered() {
		t.Fatal("recovery waits for a block that has come since the start")
	}
	n.wantHead(head)
	n.stuck[machine.Save] = false
	n.pass(0)
	n.wantHead(rival)
}

// The chain has no fork, so nothing excuses a fall. It is many windows of headers long, and
// bodies or diffs come without the other, so that each stage can be far above the head.
func TestNoSavedHeightFallsInARestartOnAChainWithoutForks(t *testing.T) {
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 200)
	for seed := range testmark.Seeds(140) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := seeded(seed)
			config := stages.Config{WindowHeaders: 12 + rng.IntN(40)}
			if seed >= 100 { // so that headers which are not final leave memory too
				config.UnfinalHeaders = 12
			}
			n := start(t, w, config)
			for range 30 {
				switch rng.IntN(6) {
				case 0:
					n.OfferCertificate(tip.at(1 + rng.Uint64N(200)).certificate())
				case 1:
					n.OfferHeaders(tip.at(1 + rng.Uint64N(200)).Header)
				case 2:
					for range rng.IntN(60) {
						if gaps := n.MissingHeaders(); len(gaps) > 0 {
							n.serveHeaders(gaps[rng.IntN(len(gaps))], tip)
						}
					}
				default:
					needs, parts := slices.Collect(n.MissingPayloads()), rng.IntN(3)
					for _, need := range needs[:min(len(needs), rng.IntN(80))] {
						b := *w.blocks[need.Header.Ref()].Block
						if parts == 0 {
							b.Body = nil
						} else if parts == 1 {
							b.Diff = nil
						}
						_, _ = n.OfferBlock(&b) // they match
					}
				}
				n.pass(time.Duration(rng.IntN(1500)) * time.Millisecond)
				if rng.IntN(3) == 0 {
					was := n.Status()
					n.cutPower()
					if is := n.Status(); is.Saved.Headers < was.Saved.Headers || is.Saved.Bodies < was.Saved.Bodies || is.Saved.Diffs < was.Saved.Diffs {
						t.Fatalf("they fell from %+v to %+v, with the head at %d, and %d final", was.Saved, is.Saved, is.Head.Height, is.TopFinal.Height)
					}
				}
			}
		})
	}
}

func TestOneFailedWriteAmidTheStoresRecoveryForgetsNoLoss(t *testing.T) {
	testmark.Slow(t)
	for name, harm := range map[string]func(n *node){
		"the store's identity": func(n *node) { n.lose("blocks/FORMAT") },
		"the manifest":         func(n *node) { n.lose("blocks/MANIFEST", "blocks/FORMAT") },
		"only the record":      func(*node) {},
		"a log's name":         func(n *node) { _ = n.fs.Rename(n.newestLog(), "blocks/#12") },
	} {
		t.Run(name, func(t *testing.T) {
			for failing := int64(1); ; failing++ {
				n, tip, older := stopped(t, 8, 12)
				n.cutPowerAndLose(headRecord, "blocks")
				n.putBack(older, "blocks")
				harm(n)
				var writes atomic.Int64
				faulty := errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.HasSuffix(op.Path, "LOCK") && writes.Add(1) == failing {
						return syscall.ENOSPC
					}
					return nil
				}))
				store, err := blockstore.Open(blockstore.Options{FS: faulty, Dir: "blocks", Genesis: n.world.genesis.ref().Hash, SegmentBytes: 8 << 10})
				if err == nil {
					_ = store.Close() // the fault may come here
				}
				if writes.Load() < failing {
					return
				} else if err == nil {
					continue
				}
				t.Log("write", failing, err)
				n.mustBoot()
				n.mustNotAnswerBelow(tip)
				n.announce(tip.at(4))
			}
		})
	}
}

// The state was damaged at block 60. Block 53 breaks a new rule, and then becomes final.
func TestARestartDoesNotPassAnInvalidFinalBlockBesideADamagedState(t *testing.T) {
	testmark.Slow(t)
	first, tip := archive(t, 150)
	first.remove(slices.Max(repairBugFiles(first, "state", ".history")))
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	first.mendAlone(tip, 60)
	n := newNode(t, first.world, cuts[0].fs.CrashClone(vfs.CrashCloneCfg{}), first.config)
	n.config.Rule, n.config.RuleName = notAtHeight(53), "new"
	for start := range 2 {
		n.mustBoot()
		n.certify(tip)
		n.announce(tip)
		n.serve()
		if status := n.Status(); status.Mode != stages.Halted || status.Head.Height >= 53 {
			t.Fatalf("after %d restarts it is %s at %s", start, status.Mode, status.Head.Ref())
		}
		n.fs = n.snapshotOfDisk()
	}
}

type countingStore struct {
	storage.Store
	read int
}

func (s *countingStore) Entries(first, last uint64) ([]blockstore.Entry, error) {
	entries, err := s.Store.Entries(first, last)
	s.read += len(entries)
	return entries, err
}

func TestAStateOnABranchThatFinalityHasRuledOutLeavesItInOneStep(t *testing.T) {
	const length = 300
	w := newWorld()
	w.transactionBytes = 32
	fork := w.grow(w.genesis, 10)
	lost, live := w.grow(fork, length), w.grow(fork, length, heavier(1))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.announce(lost)
	n.wantHead(lost)
	if err := n.state.Flush(); err != nil {
		t.Fatal(err)
	}
	n.stuck[machine.Apply] = true
	n.certify(live)
	n.announce(live)

	n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	store := new(countingStore)
	n.wrapStore = func(s storage.Store) storage.Store {
		store.Store = s
		return store
	}
	n.mustBoot()
	n.wantHead(live)
	if store.read > 20*length {
		t.Fatalf("%d headers were read to leave %d blocks", store.read, length)
	}
}
