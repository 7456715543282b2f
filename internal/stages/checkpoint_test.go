package stages_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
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
	if _, blocks := n.Held(); n.Status().Counters.StateBytesImported > 0 || blocks[0].First <= 40 {
		t.Fatal(n.Status().Counters, blocks)
	}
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

func TestANodeJustBelowFinalityWaitsLongerAndThenSkipsPastTheMissingBlock(t *testing.T) {
	n, from, tip := away(t, 30)
	n.sync(from, tip, 5*time.Minute)
	if n.Status().Snapshot {
		t.Fatal("it has skipped for what may be a slow link")
	}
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
