package stages_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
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
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// restartWith stops a node, and starts it with another checkpoint.
func (n *node) restartWith(checkpoint chain.Ref) {
	n.t.Helper()
	n.stop()
	n.config.Checkpoint, n.config.AllowStaleStart = checkpoint, true
	n.mustBoot()
}

// neverLive fails the test if the node answers before its next start.
func (n *node) neverLive() {
	check := func() {
		if s := n.Status(); s.Mode == stages.Live {
			n.t.Fatalf("the node answers at %s, with the checkpoint %s", s.Head.Ref(), n.config.Checkpoint)
		}
	}
	check()
	n.Listen(stages.Listener{Changed: check})
}

func TestALowerCheckpointIsLinkedBeforeAnyAnswerThroughAnyPowerCut(t *testing.T) {
	first, from, tip := checkpointedAt20(t)
	first.firstHeader = 20
	first.restartWith(tip.at(5).ref())
	first.neverLive()
	first.sync(from, tip, 2*time.Minute)
	first.stop()

	finish := func(n *node) {
		n.firstHeader = 0
		n.mustBoot()
		n.announce(tip)
		n.wantHead(tip)
		n.wantMode(stages.Live)
		if headers, _ := n.Held(); headers.First != 5 || n.Status().Counters.Damaged > 0 {
			t.Fatal(headers, n.Status().Counters)
		}
	}
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	finish(first)
	for _, c := range cuts {
		finish(newNode(t, first.world, c.fs, first.config))
	}
}

func TestACheckpointBelowASkipIsLinkedAcrossTheSkippedHeaders(t *testing.T) {
	for _, height := range []uint64{10, 40} {
		for _, right := range []bool{true, false} {
			t.Run(fmt.Sprint(height, right), func(t *testing.T) {
				n, from, tip := returning(t, stages.Config{}, false)
				n.certify(tip.at(80))
				n.sync(from, tip, 80*time.Second)
				checkpoint, mode := tip.at(height), stages.Live
				if !right {
					checkpoint, mode = n.world.grow(checkpoint.parent, 1), stages.Halted
				}
				n.damaged = true // a wrong checkpoint rules out what was promised
				n.restartWith(checkpoint.ref())
				n.sync(from, tip, time.Minute)
				n.wantMode(stages.Syncing)
				n.firstHeader = 0
				n.sync(from, tip, time.Minute)
				n.wantMode(mode)
			})
		}
	}
}

func TestACheckpointIsCheckedEvenIfTheHeadersThereAreDamaged(t *testing.T) {
	for _, lost := range []uint64{1, 3} {
		w, n, tip := following(t, 30)
		n.certify(tip.at(25))
		n.stop()
		for _, b := range tip.at(9 + lost).after(9) {
			n.spoil("blocks", b.Header.Encode())
		}
		n.config.Checkpoint, n.config.AllowStaleStart = w.grow(tip.at(9), 1).ref(), true
		n.mustBoot()
		n.neverLive()
		n.sync(n, tip, 10*time.Second)
		n.wantMode(stages.Halted)
	}
}

func TestAConflictIsNotForgottenIfTheHeadersThereAreDamaged(t *testing.T) {
	w, n, tip := following(t, 30)
	n.certify(tip.at(25))
	n.certify(w.grow(tip.at(9), 1))
	n.wantMode(stages.Halted)
	n.stop()
	for _, b := range tip.at(12).after(9) {
		n.spoil("blocks", b.Header.Encode())
	}
	n.config.AllowStaleStart = true
	n.mustBoot()
	n.neverLive()
	n.pass(5 * time.Second)
	n.cutPower()
	n.neverLive()
	n.sync(n, tip, 10*time.Second)
	n.wantMode(stages.Halted)
}

func TestAFetchedStateKeepsItsCheckpointWhenNoneIsGiven(t *testing.T) {
	n, _, tip := checkpointedAt20(t)
	n.damaged = true
	n.restartWith(chain.Ref{Height: 40, Hash: chain.Hash{1}})
	n.wantMode(stages.Halted)
	n.restartWith(chain.Ref{})
	n.certify(tip.at(55))
	n.wantMode(stages.Live)
	if kept := n.store.Progress().Checkpoint; kept != tip.at(20).ref() {
		t.Fatalf("its base is %s, and its checkpoint %s", n.Status().Base, kept)
	}
}

func TestACheckpointOnWhichNothingWasBuiltIsForgotten(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 60)
	n := start(t, w, stages.Config{Checkpoint: tip.at(20).ref()})
	n.certify(tip.at(50))
	n.promises.headers = 0 // they no longer reach down to where the node begins
	n.restartWith(chain.Ref{})
	n.sync(source(t, w, tip), tip, 20*time.Second)
	n.wantHead(tip)
	n.wantBaseZero()
}

// takeState replaces a stopped node's state with another's.
func (n *node) takeState(from *node) {
	n.loseState()
	if _, err := vfs.Clone(from.fs, n.fs, "state", "state"); err != nil {
		n.t.Fatal(err)
	}
}

func TestAnotherNodesFetchedStateDoesNotMoveTheBaseWithoutACheckpoint(t *testing.T) {
	for own, replayed := range map[uint64]uint64{10: 60, 55: 5} {
		other, from, tip := checkpointedAt20(t) // whose base is 30
		other.stop()
		n := start(t, other.world, stages.Config{})
		n.announce(tip.at(own))
		n.certify(tip.at(own - 5))
		n.certify(tip.at(own - 4))
		n.stop()
		n.takeState(other)
		n.mustBoot()
		n.certify(tip.at(55))
		n.sync(from, tip, 20*time.Second)
		n.wantHead(tip)
		n.wantBaseZero()
		if applied := n.Status().Counters.BlocksApplied; applied != replayed {
			t.Fatalf("having checked %d blocks itself, it applied %d", own, applied)
		}
	}
}

// misled is a node that has fetched a part of the state at a checkpoint on a branch that has lost.
func misled(t *testing.T) (n, from *node, tip *block) {
	w := newWorld()
	w.ballast = 4 // so that later blocks do not overwrite all that is wrong
	tip = w.grow(w.genesis, 60)
	other := w.grow(tip.at(5), 25)
	n = start(t, w, stages.Config{Checkpoint: other.ref()})
	n.serve()
	n.serveChunk(source(t, w, other))
	if n.Status().SnapshotShare == 0 {
		t.Fatal("it has fetched nothing")
	}
	n.damaged = true
	return n, source(t, w, tip), tip
}

func TestANewNodesSnapshotOfAWrongCheckpointGoesWithIt(t *testing.T) {
	n, from, tip := misled(t)
	n.restartWith(tip.at(20).ref())
	n.certify(tip.at(50))
	n.sync(from, tip, 20*time.Second)
	n.wantHead(tip)
	if c := n.Status().Counters; c.BlocksInvalid+c.Damaged > 0 {
		t.Fatalf("%+v", c)
	}
}

func TestASnapshotThatWasFoundOnDiskCondemnsNoBlock(t *testing.T) {
	other, from, tip := misled(t)
	other.stop()
	n := start(t, other.world, stages.Config{Checkpoint: tip.at(20).ref()})
	n.certify(tip.at(50))
	n.stop()
	n.takeState(other)
	n.mustBoot()
	n.sync(from, tip, time.Minute)
	n.wantHead(tip)
}

func TestANodeThatLosesItsBlocksKeepsItsStateUnderANewerCheckpoint(t *testing.T) {
	n, from, tip := checkpointedAt20(t)
	n.stop()
	if err := n.fs.RemoveAll("blocks"); err != nil {
		t.Fatal(err)
	}
	n.damaged, n.firstHeader, n.config.Checkpoint = true, 20, tip.at(40).ref()
	n.mustBoot()
	n.certify(tip.at(58))
	n.sync(from, tip, 2*time.Minute)
	n.wantHead(tip)
	n.wantMode(stages.Live)
	if _, blocks := n.Held(); n.Status().Counters.StateBytesImported > 0 || len(blocks) != 1 || blocks[0].First != 31 { // its base was 30
		t.Fatal(n.Status().Counters, blocks)
	}
	n.wantBlocks(tip, 31, tip.Header.Height)
}

func TestAMistypedCheckpointCanBeCorrectedAfterTheBlocksWereLost(t *testing.T) {
	n, from, tip := checkpointedAt20(t)
	n.stop()
	if err := n.fs.RemoveAll("blocks"); err != nil {
		t.Fatal(err)
	}
	n.damaged, n.config.Checkpoint = true, chain.Ref{Height: 20, Hash: chain.Hash{1}}
	n.mustBoot()
	n.certify(tip.at(58))
	n.wantMode(stages.Halted)
	n.restartWith(tip.at(20).ref())
	n.sync(from, tip, 20*time.Second)
	n.certify(n.pushNew(tip)) // after a loss, the new block must be final
	n.wantMode(stages.Live)
}

func TestAReplayedStateOutlivesItsBlocksThoughTheOldHeadersAreSlowToCome(t *testing.T) {
	w, n, tip := following(t, 60)
	n.certify(tip.at(50))
	n.push(w.grow(tip, 1))
	n.stop()
	if err := n.fs.RemoveAll("blocks"); err != nil {
		t.Fatal(err)
	}
	tip = w.grow(tip, 5)
	from := source(t, w, tip)
	n.damaged, n.firstHeader, n.config.Checkpoint = true, 20, tip.at(20).ref()
	n.mustBoot()
	n.certify(tip.at(58))
	n.sync(from, tip, 2*time.Minute)
	n.wantHead(tip)
	if c := n.Status().Counters; c.StateBytesImported > 0 {
		t.Fatalf("it fetched %d bytes of state", c.StateBytesImported)
	}
	n.config.AllowStaleStart = true
	n.cutPower()
	n.wantMode(stages.Live)
	n.firstHeader = 0
	n.sync(from, tip, 2*time.Minute)
	n.wantBlocks(tip, 1, 65)
}

// away is a node past its checkpoint, whose peer has pruned its next block.
func away(t *testing.T, blocks int) (n, from *node, tip *block) {
	n, _, tip = checkpointedAt20(t)
	tip = n.world.grow(tip, blocks)
	n.firstBlock = tip.Header.Height - 10
	n.certify(tip.at(tip.Header.Height - 5))
	return n, source(t, n.world, tip), tip
}

func (n *node) serveUntilSkip() {
	n.t.Helper()
	for end := n.env.Now().Add(time.Hour); !n.Status().Snapshot; n.serve() {
		if n.env.Now().After(end) {
			n.t.Fatal("it does not skip")
		}
	}
}

func TestANodePastItsCheckpointDoesNotSkipForAnOutage(t *testing.T) {
	n, from, tip := away(t, 100)
	n.pass(time.Hour)
	n.firstBlock = 0
	n.sync(from, tip, 20*time.Second)
	n.wantHead(tip)
	if base := n.Status().Base; base.Height != 30 {
		t.Fatal(base)
	}
}

func TestANodeJustBelowFinalitySkipsPastTheMissingBlock(t *testing.T) {
	n, from, tip := away(t, 30)
	n.serveUntilSkip()
	_, missing := n.MissingState()
	at, chunk := from.chunk(56, missing[0])
	n.OfferChunk(at, chunk, func(error) {})
	n.sync(from, tip, 20*time.Second)
	n.wantHead(tip)
}

func TestARestartInASkipPastTheCheckpointKeepsWhatWasFetched(t *testing.T) {
	n, from, tip := away(t, 100)
	n.serveUntilSkip()
	n.serveChunk(from)
	n.restartWith(n.config.Checkpoint)
	n.serveUntilSkip()
	if n.Status().SnapshotShare == 0 {
		t.Fatal("the snapshot was begun again")
	}
	n.sync(from, tip, 20*time.Second)
	n.wantHead(tip)
}

func TestANodeFarBelowItsCheckpointAsksForItsNextBlockBeforeItSkips(t *testing.T) {
	for _, reorg := range []bool{false, true} {
		w := newWorld()
		tip := w.grow(w.genesis, 400)
		n := start(t, w, stages.Config{WindowHeaders: 16})
		n.announce(tip.at(20))
		if reorg {
			n.announce(w.grow(tip.at(18), 3))
		}
		n.restartWith(tip.at(390).ref())
		for n.Head().Ref() != tip.at(n.Head().Height).ref() || n.Head().Height < 390 {
			// The peer has everything, but answers only the most urgent request in each second.
			n.Heard()
			if gaps := n.MissingHeaders(); len(gaps) > 0 {
				n.serveHeaders(gaps[0], tip)
			}
			for _, height := range n.needs() {
				n.push(tip.at(height))
			}
			n.pass(time.Second)
			if n.Status().Snapshot || n.env.Now().Sub(epoch) > time.Hour {
				t.Fatalf("at block %d it is %s", n.Head().Height, n.Status().Reason)
			}
		}
	}
}

// The node is started again and again, with a true checkpoint, a mistyped one or none, at any point of its sync.
func TestCheckpointsThatKeepChangingLeaveANodeThatReachesTheTip(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	keepChangingCheckpoints(t, func(_ *node, at *block) chain.Ref { return chain.Ref{Height: at.Header.Height, Hash: chain.Hash{1}} })
}

// The same with checkpoints on branches that have lost, of which peers have the headers but not the blocks.
func TestCheckpointsOnLostBranchesLeaveANodeThatReachesTheTip(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	keepChangingCheckpoints(t, func(n *node, at *block) chain.Ref {
		rival := n.world.grow(at.parent, 1).ref()
		n.withheld[rival] = true
		return rival
	})
}

func keepChangingCheckpoints(t *testing.T, wrong func(n *node, at *block) chain.Ref) {
	w := newWorld()
	w.ballast = 1
	tip := w.grow(w.genesis, 240)
	from := source(t, w, tip)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, final, given := seeded(seed), uint64(20), false
			n := newNode(t, w, vfs.NewCrashableMem(), stages.Config{WindowHeaders: 12 << r.IntN(4), History: r.Uint64N(3) * 20, AllowStaleStart: true})
			for left := 6; left > 0; left-- {
				final += r.Uint64N(36)
				n.config.Checkpoint = chain.Ref{}
				if r.IntN(4) > 0 {
					n.config.Checkpoint, given = tip.at(1+r.Uint64N(final)).ref(), true
				}
				mistyped := seed%2 == 0 && left > 1 && r.IntN(3) == 0
				if mistyped {
					n.config.Checkpoint = wrong(n, tip.at(1+r.Uint64N(final+10)))
					n.damaged = true // it may rule out what was promised
				}
				n.firstBlock = r.Uint64N(2) * (final - 5)
				n.promises.headers = 0 // they count from where the node begins
				n.cutPower()
				if mistyped {
					n.neverLive()
				}
				for range r.IntN(4) * r.IntN(30) {
					switch r.IntN(12) {
					case 0:
						n.OfferCertificate(tip.at(final - r.Uint64N(3)).certificate())
					case 1:
						n.serveChunk(from)
					case 2:
						n.pass(14 * time.Second)
					default:
						n.serveSome()
					}
				}
			}
			n.firstBlock = 0
			n.certify(tip.at(235))
			n.sync(from, tip, 5*time.Minute)
			n.wantHead(tip)
			n.wantMode(stages.Live)
			s, p := n.Status(), n.store.Progress()
			if s.Counters.Damaged > 0 || (s.Base.Height > 0 && (!given || p.Checkpoint.Height < p.Final[0].First)) {
				t.Fatalf("%+v\n%+v", s, p)
			}
		})
	}
}

// bootWithOwnPlan is boot without the test's plan, so that the state decides for itself when to
// spill, and without the checks that follow every event.
func (n *node) bootWithOwnPlan() {
	var err error
	must := func() {
		if err != nil {
			n.t.Fatal(err)
		}
	}
	genesis := n.world.genesis.ref()
	n.env = &env{now: epoch, rng: rand.New(rand.NewPCG(1, 2))}
	n.store, err = blockstore.Open(blockstore.Options{FS: n.fs, Dir: "blocks", Genesis: genesis.Hash})
	must()
	n.state, err = storage.OpenState(statedb.Options{FS: n.fs, Dir: "state", Genesis: genesis, MemoryBytes: 1 << 20, Workers: 1, Inline: true})
	must()
	n.beginRun()
	n.Stages, err = stages.New(n.env, n.store, n.state, slog.New(slog.DiscardHandler), n.config)
	must()
	for !n.recovered() {
		if !n.step() {
			n.t.Fatal("recovery has stalled")
		}
	}
}

// growLargeValues signs a block that writes 60 kB to each of some numbered keys.
func (w *world) growLargeValues(parent *block, firstKey, count int) *block {
	values := maps.Clone(parent.state)
	var writes []chain.Write
	for i := range count {
		write := chain.Write{Key: fmt.Append(nil, "large", firstKey+i), Value: bytes.Repeat(fmt.Appendf(nil, "%020d", w.rng.Uint64()), 3000)}
		values[string(write.Key)], writes = write.Value, append(writes, write)
	}
	diff := chain.NewDiff(writes)
	draft := seal.Draft{Parent: parent.Header, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(values)}
	fields := draft.Fields()
	b := &block{Block: &chain.Block{Header: fields.Sign(network.SequencerKey), Body: draft.Body, Diff: diff}, parent: parent, state: values}
	w.blocks[b.ref()] = b
	return b
}

// Promise 2 covers a power cut during recovery. If a recovery that spills a window saved a ceiling, the next start
// would open the RPC port below the head and the finalized block that it had reported.
func TestAPowerCutInARecoveryThatSpillsKeepsTheHeadAndFinality(t *testing.T) {
	testmark.Slow(t)
	w := newWorld()
	n := newNode(t, w, vfs.NewCrashableMem(), stages.Config{AllowStaleStart: true})
	n.bootWithOwnPlan()
	tip := w.genesis
	for i := range 40 { // 38 MB of state, which is many times the memory
		tip = w.growLargeValues(tip, 16*i, 16)
		n.push(tip)
	}
	flush(n)
	for range 30 { // too little for the next checkpoint of the state to be due
		tip = w.growLargeValues(tip, 0, 4)
		n.push(tip)
	}
	n.certify(tip)
	before := n.Status()
	if before.Mode != stages.Live || before.Finalized.Ref() != tip.ref() {
		t.Fatalf("%+v", before)
	}
	t.Logf("the state is durable at %d, and a window has %d bytes", n.state.Durable().Height, n.state.WindowBytes())

	disk := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	var cut *vfs.MemFS
	n.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if cut == nil && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, "window.spill") {
			cut = disk.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	}))
	n.bootWithOwnPlan()
	n.wantHead(tip)
	if cut == nil {
		t.Fatal("the recovery did not spill")
	}
	n.fs = cut
	n.bootWithOwnPlan()
	if s := n.Status(); s.Head.Height < before.Head.Height || s.Finalized.Height < before.Finalized.Height {
		t.Fatalf("after a cut in the recovery the node opens with head %d and finalized %d; it had been live at %d, with %d finalized",
			s.Head.Height, s.Finalized.Height, before.Head.Height, before.Finalized.Height)
	}
}

// A machine whose hardware clock keeps local time boots hours ahead, and NTP then steps it
// back. Blocks that are signed after the node's start are fresh, but the node compares them
// with the wrong time that it read at its start.
func TestANodeThatStartedBeforeItsClockWasSteppedBackGoesLive(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	const ahead = 9 * time.Hour
	n.env.now = n.env.now.Add(-ahead)
	n.timers.Shift(-ahead) // timers run on the monotonic clock
	tip := w.genesis
	for range 300 {
		n.pass(2 * time.Second)
		tip = w.grow(tip, 1, signedAt(n.env.now.Sub(epoch)))
		n.push(tip)
	}
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

// checkpointedAt20 is a live node whose directory was begun with a checkpoint at 20.
func checkpointedAt20(t *testing.T) (n, from *node, tip *block) {
	w := newWorld()
	tip = w.grow(w.genesis, 60)
	from = source(t, w, tip)
	n = start(t, w, stages.Config{Checkpoint: tip.at(20).ref()})
	n.certify(tip.at(30))
	n.sync(from, tip.at(55), 20*time.Second)
	n.certify(tip.at(50))
	n.push(tip.at(56))
	n.wantHead(tip.at(56))
	n.wantMode(stages.Live)
	return n, from, tip
}

// Promise 1: the head links to genesis or to the configured checkpoint. The node may refuse
// to start, refuse queries or halt, but it must not answer from a chain that the checkpoint rules out.
func TestACheckpointOfAnotherChainBelowTheFirstOneStopsAnswers(t *testing.T) {
	n, from, tip := checkpointedAt20(t)
	n.stop()
	other := n.world.grow(tip.at(5), 10)
	n.config.Checkpoint, n.damaged = other.ref(), true
	if n.boot() != nil {
		return
	}
	n.sync(from, tip, 2*time.Minute) // the peer has every header
	if s := n.Status(); s.Mode == stages.Live {
		t.Fatalf("the node answers at %s, which does not descend from its checkpoint %s", s.Head.Ref(), other.ref())
	}
}

// With eight runs of final headers on disk, a checkpoint that falls between two of them is
// dropped as if it were a certificate that a higher one implies. Any peer can leave such runs
// in a node that is catching up, by replaying old certificates.
func TestACheckpointIsCheckedThoughEightCertificatesAreUnlinked(t *testing.T) {
	for _, replayed := range []uint64{0, 6} {
		t.Run(fmt.Sprint(replayed, " old certificates"), func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 100)
			n := start(t, w, stages.Config{})
			n.announce(tip.at(10))
			n.OfferCertificate(tip.at(95).certificate())
			for i := range replayed {
				n.OfferCertificate(tip.at(60 + 5*i).certificate())
			}
			n.stop()
			n.config.Checkpoint = w.grow(tip.at(20), 20).ref() // block 40 of another chain
			n.withheld[n.config.Checkpoint], n.damaged = true, true
			delete(w.blocks, n.config.Checkpoint)
			n.mustBoot()
			for range 5 {
				n.announce(tip)
			}
			if s := n.Status(); s.Mode != stages.Halted {
				t.Fatalf("the node is %s at %s with %s finalized, and that chain does not contain its checkpoint %s", s.Mode, s.Head.Ref(), s.Finalized.Ref(), n.config.Checkpoint)
			}
		})
	}
}

// docs/storage.md says that a state which is ahead of the lost blocks is kept. On a node that
// began from a checkpoint it is thrown away and fetched whole, unless the headers back to
// block 0, which such a node never needed, arrive within 30 s.
func TestACheckpointedNodeThatLosesItsBlocksKeepsItsSoundState(t *testing.T) {
	n, from, tip := checkpointedAt20(t)
	n.stop()
	if err := n.fs.RemoveAll("blocks"); err != nil {
		t.Fatal(err)
	}
	n.damaged, n.firstHeader = true, 20 // the peer has all that the node had
	n.mustBoot()
	n.certify(tip.at(58))
	n.sync(from, tip, 2*time.Minute)
	n.wantHead(tip)
	if c := n.Status().Counters; c.StateBytesImported > 0 {
		t.Fatalf("it fetched %d bytes of state, and its base went from 30 to %d", c.StateBytesImported, n.Status().Base.Height)
	}
}

// Promise 5. A new node with a checkpoint of some days ago hears first from a liar, who keeps
// the latest certificate from it and serves the state at the checkpoint. The honest peer has all
// that a start from that checkpoint needs: every header, the final state, and the recent blocks.
func TestAPeerThatServesAnOldSnapshotFirstCannotStrandANewNode(t *testing.T) {
	for _, liar := range []bool{false, true} {
		t.Run(fmt.Sprint("a liar is first: ", liar), func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 200, everyTwoSeconds)
			from := source(t, w, tip)
			n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
			n.firstBlock = 150
			n.serve()
			for i := 0; liar && i < 4; i++ {
				n.serveChunk(from)
			}
			n.certify(tip.at(190))
			n.sync(from, tip, time.Hour)
			n.wantHead(tip)
		})
	}
}

// The same with one chunk only. The liar then sends one of the pruned blocks every 25 s, which
// keeps the node from giving that snapshot up.
func TestAPeerThatDripsOldBlocksCannotHoldASnapshotUp(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 200, everyTwoSeconds)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.firstBlock = 150
	n.serve()
	n.serveChunk(from)
	n.certify(tip.at(190))
	for _, b := range tip.at(110).after(10) {
		n.push(b)
		n.sync(from, tip, 20*time.Second)
	}
	if s := n.Status(); s.Head.Ref() != tip.ref() {
		t.Fatalf("after %v beside an honest peer the head is %s (%s: %s)", n.env.Now().Sub(epoch), s.Head.Ref(), s.Mode, s.Reason)
	}
}

// The contract has the base at or above the checkpoint. A returning node accepts state from up to 64 blocks below it.
func TestAPeerCannotPutTheBaseJustBelowTheCheckpoint(t *testing.T) {
	n, from, tip := returning(t, stages.Config{}, true)
	n.certify(tip.at(80))
	n.serve()
	n.pass(31 * time.Second)
	for range 8 {
		if _, missing := n.MissingState(); len(missing) > 0 {
			at, chunk := from.chunk(25, missing[0])
			n.OfferChunk(at, chunk, func(error) {})
			n.pass(time.Second)
		}
	}
	if base := n.Status().Base; base.Height > 0 && base.Height < n.config.Checkpoint.Height {
		t.Fatalf("the base is %s, and the checkpoint %s", base, n.config.Checkpoint)
	}
}

// A certificate for a lighter branch that the node holds moves the head, and has queries answered
// there, before it is durable. After a power cut the node answers from the excluded branch again.
func TestAHeadThatFinalityRuledOutDoesNotComeBackAfterAPowerCut(t *testing.T) {
	w, n, heavy := following(t, 10)
	n.config.AllowStaleStart = true
	light := w.grow(heavy.at(4), 2)
	n.push(light.after(4)...)
	n.stuck[machine.Save] = true // the fsync is slow
	n.OfferCertificate(light.certificate())
	n.pass(0)
	answer, err := n.View().State(stages.Selector{}, allKeys, false)
	if err != nil {
		return // it waits for the fsync
	}
	n.head = nil
	n.cutPower()
	if again, err := n.View().State(stages.Selector{}, allKeys, false); err == nil && again.Header.Ref() != answer.Header.Ref() {
		t.Fatalf("it answered at the final block %s, and after the cut answers at %s, which that block rules out", answer.Header.Ref(), again.Header.Ref())
	}
}

// Promise 3: a node is syncing while it fetches a heavier chain that needs over 3 blocks
// and spans over 6 s. One heavier header whose block never comes switches that off for reorgs.
func TestAWithheldHeaderDoesNotLetANodeAnswerThroughADeepReorg(t *testing.T) {
	for _, withheld := range []bool{false, true} {
		t.Run(fmt.Sprint("a header is withheld: ", withheld), func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 30, everyTwoSeconds)
			n := start(t, w, stages.Config{})
			n.push(tip.after(0)...)
			if withheld {
				for _, b := range w.grow(tip, 5, everyTwoSeconds, heavier(1000)).after(30) {
					n.OfferHeaders(b.Header)
				}
				n.pass(11 * time.Second)
			}
			n.wantMode(stages.Live)
			rival := w.grow(tip.at(10), 21, signedAt(70*time.Second)).after(10)
			for _, b := range rival {
				n.OfferHeaders(b.Header)
			}
			for _, b := range rival[:15] {
				n.push(b)
				n.pass(200 * time.Millisecond)
			}
			n.wantMode(stages.Syncing)
		})
	}
}

// One flipped bit in a header above finality costs that block's sound body and diff too.
func TestADamagedHeaderDoesNotCostItsSoundPayload(t *testing.T) {
	_, n, tip := following(t, 10)
	n.stop()
	n.spoil("blocks", tip.at(6).Header.Encode())
	n.mustBoot()
	if _, err := n.store.Diff(tip.at(6).ref()); err != nil {
		t.Fatal(err)
	}
	n.OfferHeaders(tip.at(6).Header)
	n.pass(time.Second)
	if needs := n.needs(); len(needs) > 0 {
		t.Fatalf("it asks for the payload of blocks %v, which is sound on its disk", needs)
	}
}

// With --allow-stale-start, a node that has lost a header to damage answers below its former
// head, and with stale false, though it knows that it had been higher.
func TestAStaleStartDoesNotAnswerBelowTheFormerHeadAfterDamage(t *testing.T) {
	_, n, tip := following(t, 10)
	n.certify(tip.at(2))
	n.stop()
	n.spoil("blocks", tip.at(6).Header.Encode())
	n.config.AllowStaleStart = true
	n.mustBoot()
	if answer, err := n.View().State(stages.Selector{}, allKeys, false); err == nil && answer.Header.Height < tip.Header.Height {
		t.Fatalf("it had answered at %s, and now answers at %s (stale %t); its progress says that %s was checked",
			tip.ref(), answer.Header.Ref(), answer.Stale, n.store.Progress().Checked)
	}
}

// A checkpoint that nothing was built on can be taken back, but taking it back is not saved
// until a certificate comes. The node that has replayed from block 0 meanwhile finds the old
// checkpoint at its next start, gives up its head, and waits for that block for ever.
func TestARemovedCheckpointDoesNotComeBackAtTheNextStart(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30) // nothing is final yet
	n := start(t, w, stages.Config{Checkpoint: chain.Ref{Height: 500, Hash: chain.Hash{1}}, AllowStaleStart: true})
	n.stop()
	n.config.Checkpoint = chain.Ref{}
	n.mustBoot()
	n.announce(tip)
	n.wantHead(tip)
	n.wantMode(stages.Live)
	n.stop()
	n.promises = promises{saved: map[chain.Ref]bool{}}
	n.mustBoot()
	n.certify(tip.at(20))
	for range 100 {
		n.announce(tip)
	}
	n.wantHead(tip)
}

// Promise 3: a chain whose blocks never come costs 10 s of refusals, and more headers alone
// never renew that. Here each header leads by less than 10 s of the real chain, so the refusal
// never lapses, the chain is never noted as withheld, and the next header begins another.
func TestHeadersAloneCannotKeepANodeRefusingQueries(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 200, everyTwoSeconds)
	withheld := w.grow(w.grow(tip.at(10), 1, everyTwoSeconds), 200, everyTwoSeconds)
	n := start(t, w, stages.Config{})
	n.push(tip.at(20).after(0)...)
	var refused, total time.Duration
	shown := uint64(10)
	for _, b := range tip.after(20) {
		if n.Status().Mode == stages.Live {
			for _, next := range withheld.at(n.Head().Height + 3).after(shown) {
				n.OfferHeaders(next.Header)
				shown = next.Header.Height
			}
		}
		for range 20 {
			n.pass(100 * time.Millisecond)
			total += 100 * time.Millisecond
			if n.Status().Mode != stages.Live {
				refused += 100 * time.Millisecond
			}
		}
		n.push(b)
	}
	n.wantHead(tip)
	if refused > 11*time.Second {
		t.Fatalf("it refused queries for %v of %v, for a chain of which not one block came", refused, total)
	}
}

// Promise 1: the head is saved. A block is applied while it is being saved. If it is final already,
// and the state reaches the disk but the block does not, recovery takes its header's word for it.
// The node then has a head that it does not hold, says that it does, and later blames its disk.
func TestAFinalBlockThatWasAppliedButNeverSavedDoesNotBecomeTheHead(t *testing.T) {
	for name, interrupt := range map[string]func(n *node, next *block){
		"a stop while an earlier commit is under way": func(n *node, next *block) {
			n.stuck[machine.Save] = true
			n.OfferHeaders(n.world.grow(next, 1).Header)
			n.pass(time.Second)
			n.push(next)
			n.Stop()
			n.stuck[machine.Save] = false
			n.stop()
		},
		"a power cut in a slow fsync": func(n *node, next *block) {
			n.stuck[machine.Save] = true
			n.push(next)
			flush(n)
			n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n, tip := following(t, 10)
			next := w.grow(tip, 1)
			n.OfferHeaders(next.Header)
			n.OfferCertificate(next.certificate())
			n.pass(time.Second)
			interrupt(n, next)
			n.damaged = true // only to let this test see more than the first fault
			n.mustBoot()
			status := n.Status()
			_, claimed := n.Held()
			if _, err := n.View().Block(stages.Selector{}); err != nil {
				n.pass(2 * time.Minute)
				t.Fatalf("the head is %s, saved is %+v, peers are offered %v and the gaps are %v, but the head block gives: %v; the node then reports %d case of damage",
					status.Head.Ref(), status.Saved, claimed, status.Gaps, err, n.Status().Counters.Damaged)
			}
		})
	}
}

// Once finality has stalled for four windows of headers (262,144 blocks by default, or six days),
// a node keeps only headers that extend one that it has. If it misses the first header of a reorg,
// it drops the later ones, and so never asks for that one.
func TestANodeFollowsAReorgAfterALongStallOfFinality(t *testing.T) {
	testmark.Long(t)
	w := newWorld()
	w.transactionBytes = 32
	tip := w.grow(w.genesis, 4200)
	n := newNode(t, w, vfs.NewCrashableMem(), stages.Config{WindowHeaders: 1000})
	n.bootWithOwnPlan()
	n.push(tip.after(0)...)
	n.certify(tip.at(10))
	rival := w.grow(tip.parent, 6)
	for range 20 {
		n.OfferHeaders(rival.Header)
		for _, gap := range n.MissingHeaders() {
			n.serveHeaders(gap, rival)
		}
		for _, need := range slices.Collect(n.MissingPayloads()) {
			n.push(w.blocks[need.Header.Ref()])
		}
		n.pass(time.Second)
	}
	n.wantHead(rival)
}

// TestASnapshotFromAWrongCheckpointIsNotBuiltOn, with one more restart before the checkpoint is corrected.
func TestASnapshotFromAWrongCheckpointIsNotBuiltOnAfterASecondRestart(t *testing.T) {
	n, from, tip := returning(t, stages.Config{}, false)
	other := n.world.grow(tip.at(30), 60, everyTwoSeconds)
	n.stop()
	n.config.Checkpoint = other.at(70).ref()
	n.mustBoot()
	n.serve()
	n.pass(31 * time.Second)
	n.serveChunk(source(t, n.world, other))
	n.stop()
	n.promises = promises{saved: map[chain.Ref]bool{}}
	n.mustBoot()
	n.OfferCertificate(tip.at(18).certificate()) // anything that saves the progress
	n.stop()
	n.config.Checkpoint, n.promises = tip.at(70).ref(), promises{saved: map[chain.Ref]bool{}}
	n.mustBoot()
	n.sync(from, tip, 5*time.Minute)
	if s := n.Status(); s.Head.Ref() != tip.ref() || s.Counters.BlocksInvalid+s.Counters.Damaged > 0 {
		t.Fatalf("the node is %s (%s) at %s; it calls %d blocks invalid, and reports %d cases of damage: %v", s.Mode, s.Reason, s.Head.Ref(), s.Counters.BlocksInvalid, s.Counters.Damaged, n.fatal)
	}
}
