package stages_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

func TestBlocksThatAStateHasPassedAndAnOlderStoreLacksAreAGap(t *testing.T) {
	testmark.Slow(t)
	w := newWorld()
	tip := w.grow(w.genesis, 400)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.push(tip.at(5).after(0)...)
	n.firstBlock = 1000
	n.announce(tip)
	n.certify(tip.at(390))
	older := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.firstBlock = 0
	n.sync(from, tip, time.Minute)
	n.push(w.grow(tip, 1))
	n.stop()
	err := n.fs.RemoveAll("blocks")
	if _, copyErr := vfs.Clone(older, n.fs, "blocks", "blocks"); errors.Join(err, copyErr) != nil {
		t.Fatal(err, copyErr)
	}
	n.damaged, n.firstBlock = true, 391
	n.mustBoot()
	n.announce(tip)
	n.wantHead(tip)
	if _, blocks := n.Held(); (blocks[0].First <= 20 && blocks[0].Last >= 20) || !n.Status().Gaps.Has(20) {
		t.Errorf("it offers blocks %v, and its gaps are %v", blocks, n.Status().Gaps)
	}
	n.firstBlock = 0
	n.sync(from, tip, 2*time.Minute)
	n.wantBlocks(tip, 1, 400)
	if gaps := n.Status().Gaps; len(gaps) > 0 {
		t.Fatal(gaps)
	}
}

func TestANodeThatLosesItsBlocksFetchesItsCheckpointsHeaderAndAllAboveItsBase(t *testing.T) {
	n, from, tip := checkpointedAt20(t)
	base := n.Status().Base.Height
	n.stop()
	if err := n.fs.RemoveAll("blocks"); err != nil {
		t.Fatal(err)
	}
	n.damaged, n.firstHeader = true, 20
	n.mustBoot()
	n.sync(from, tip, 2*time.Minute)
	n.wantHead(tip)
	n.wantMode(stages.Live)
	if entries, err := n.store.Entries(20, 20); len(entries) != 1 {
		t.Errorf("the checkpoint's header is not saved: %v", err)
	}
	n.wantBlocks(tip, base+1, 60)
}

func TestWhicheverOlderStoreAStateIsGivenTheNodeEndsWithAllThatItOffers(t *testing.T) {
	t.Parallel()
	w := newWorld()
	w.ballast = 1
	tip := w.grow(w.genesis, 240)
	from := source(t, w, tip)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := seeded(seed)
			anyCheckpoint := func() chain.Ref {
				if r.IntN(2) == 0 {
					return chain.Ref{}
				}
				return tip.at(1 + r.Uint64N(100)).ref()
			}
			n := newNode(t, w, vfs.NewCrashableMem(), stages.Config{WindowHeaders: 12 << r.IntN(6), Checkpoint: anyCheckpoint(), AllowStaleStart: true})
			n.mustBoot()
			n.OfferCertificate(tip.at(100 + r.Uint64N(50)).certificate())
			n.OfferHeaders(tip.at(200).Header)
			for range r.IntN(4) * r.IntN(100) {
				if r.IntN(10) == 0 {
					n.serveChunk(from)
				}
				n.serveSome()
				for range r.IntN(8) {
					n.step()
				}
			}
			older := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
			if r.IntN(2) == 0 {
				n.certify(tip.at(190))
			}
			n.sync(from, tip.at(200), time.Minute)
			n.stop()
			err := n.fs.RemoveAll("blocks")
			if r.IntN(4) > 0 {
				if _, copyErr := vfs.Clone(older, n.fs, "blocks", "blocks"); errors.Join(err, copyErr) != nil {
					t.Fatal(err, copyErr)
				}
			}
			n.damaged = true
			if r.IntN(3) == 0 {
				n.config.Checkpoint = anyCheckpoint()
			}
			n.mustBoot()
			for range r.IntN(3) {
				for range r.IntN(30) {
					n.serveSome()
					n.step()
				}
				n.cutPower()
			}
			n.certify(tip.at(235))
			n.sync(from, tip, 5*time.Minute)
			n.wantHead(tip)
			n.wantMode(stages.Live)
			headers, blocks := n.Held()
			if len(n.Status().Gaps) > 0 {
				t.Fatal(n.Status().Gaps)
			}
			for h := max(headers.First, 1); h <= 235; h++ {
				if e, _ := n.store.Entries(h, h); len(e) == 0 {
					t.Fatalf("no header %d %+v", h, n.store.Progress())
				}
			}
			for _, s := range blocks {
				n.wantBlocks(tip, s.First, s.Last)
			}
		})
	}
}

// These tests start a node, with no checkpoint, on the blocks of one directory and the state of another.

// directory is a stopped node's disk.
type directory struct {
	fs                 vfs.FS
	base, head, checks uint64 // checks is the highest final block up to which it replayed from block 0
}

func directoriesOf(t *testing.T, from *node, tip *block) map[string]directory {
	all := map[string]directory{}
	keep := func(name string, n *node, checks uint64) {
		n.stop()
		all[name] = directory{n.snapshotOfDisk(), n.Status().Base.Height, n.Status().Head.Height, checks}
	}
	replayed := func(head uint64, config stages.Config) *node {
		n := start(t, from.world, config)
		n.announce(tip.at(head))
		n.certify(tip.at(head - 5))
		return n
	}
	fetched := func(checkpoint uint64) *node {
		n := start(t, from.world, stages.Config{Checkpoint: tip.at(checkpoint).ref()})
		n.certify(tip.at(checkpoint + 5))
		n.sync(from, tip.at(checkpoint+15), 20*time.Second)
		n.certify(tip.at(checkpoint + 10))
		return n
	}
	keep("replayed to 15", replayed(15, stages.Config{}), 10)
	keep("replayed to 70", replayed(70, stages.Config{}), 65)
	keep("fetched at 25", fetched(20), 0)
	keep("fetched at 55", fetched(50), 0)

	for name, firstHeader := range map[string]uint64{"skipped": 0, "skipped without headers": 40} {
		n := replayed(15, stages.Config{})
		n.stop()
		n.config.Checkpoint, n.firstBlock, n.firstHeader = tip.at(40).ref(), 40, firstHeader
		n.mustBoot()
		n.certify(tip.at(45))
		n.sync(from, tip.at(50), 80*time.Second)
		n.wantHead(tip.at(50))
		keep(name, n, 10)
	}

	n := start(t, from.world, stages.Config{Checkpoint: tip.at(40).ref()})
	n.certify(tip.at(45))
	n.serveChunk(from)
	keep("being fetched", n, 0)
	return all
}

func TestTheBaseIsNeverThatOfAnotherDirectorysBlocks(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	from := source(t, w, tip)
	all := directoriesOf(t, from, tip)
	for blocksName, blocks := range all {
		for stateName, state := range all {
			t.Run("blocks "+blocksName+", state "+stateName, func(t *testing.T) {
				n := newNode(t, w, state.fs, stages.Config{})
				n.cutPowerAndLose("blocks")
				n.putBack(blocks.fs, "blocks")
				replayed := state.base == 0 && state.head > 0
				mayMove := !replayed && (blocks.base > 0 || blocks.head == 0)
				for range 2 {
					n.mustBoot()
					if !mayMove {
						n.wantBaseZero()
					}
					n.pass(time.Second)
					if applied := n.store.Progress().Applied; replayed && blocks.base > 0 && applied > n.Status().Head.Height {
						t.Fatalf("it takes the roots up to block %d for checked", applied)
					}
					n.fs = n.snapshotOfDisk()
				}
				n.certify(tip.at(80))
				n.sync(from, tip, 80*time.Second)
				n.wantState(tip)
				n.wantMode(stages.Live)

				status := n.Status()
				if mayMove {
					if status.Base.Height < max(state.base, 1) {
						t.Fatalf("the base is %s, but the state's is %d", status.Base, state.base)
					}
					return
				}
				n.wantBaseZero()
				n.wantBlocks(tip, 1, 90)
				if p := n.store.Progress(); p.Checkpoint.Height > 0 || p.Final[0].First > 0 {
					t.Fatalf("it keeps the checkpoint %s, and its headers begin at %d", p.Checkpoint, p.Final[0].First)
				}
				if vouched := replayed || state.base <= blocks.checks; !vouched && status.Counters.BlocksApplied < 90-blocks.head {
					t.Fatalf("it applied only %d blocks", status.Counters.BlocksApplied)
				}
			})
		}
	}
}

func TestASkipThatIsCutShortAnywhereEndsWellWithoutItsCheckpoint(t *testing.T) {
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 60, everyTwoSeconds)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{})
	n.announce(tip.at(15))
	n.certify(tip.at(10))
	n.stop()
	n.config.Checkpoint, n.firstBlock = tip.at(40).ref(), 40
	cuts := n.cutsAtEverySync()
	n.mustBoot()
	n.certify(tip.at(45))
	n.sync(from, tip.at(50), 80*time.Second)
	n.wantHead(tip.at(50))
	bases := map[bool]bool{}
	for _, disk := range *cuts {
		n := newNode(t, w, disk, stages.Config{})
		n.mustBoot()
		if n.store.Progress().HighWater.Unknown || n.Status().Counters.Damaged > 0 {
			t.Fatalf("a sound disk is taken for a damaged one:\n%s", &n.log)
		}
		n.certify(tip.at(55))
		n.sync(from, tip, 80*time.Second)
		n.wantState(tip)
		n.wantMode(stages.Live)
		if base := n.Status().Base.Height; base != n.state.Base().Height {
			t.Fatalf("it reports the base %d, and the state's is %s", base, n.state.Base())
		}
		bases[n.state.Base().Height > 0] = true
	}
	if len(bases) != 2 {
		t.Fatal("the cuts were all on one side of the skip")
	}
}

func TestTheBlocksOfACheckpointedDirectoryDoNotMoveTheBaseOfAStateThatWasReplayed(t *testing.T) {
	other, from, tip := checkpointedAt20(t) // whose base is 30
	other.stop()
	n := start(t, other.world, stages.Config{})
	n.certify(tip.at(50))
	n.sync(from, tip, 20*time.Second)
	n.wantHead(tip)
	n.wantBaseZero()
	n.stop()

	err := n.fs.RemoveAll("blocks")
	if _, copyErr := vfs.Clone(other.fs, n.fs, "blocks", "blocks"); errors.Join(err, copyErr) != nil {
		t.Fatal(err, copyErr)
	}
	n.damaged = true
	n.mustBoot()
	if base := n.Status().Base; base.Height != 0 {
		t.Errorf("with no checkpoint, and a state that it replayed from block 0, its base is %s", base)
	}
}

// The salvage is at block 40, and only a peer's chunk can lift the base from there.
func TestARestartAfterASalvageDoesNotLetAPeerPutTheBaseBelowTheCheckpoint(t *testing.T) {
	t.Parallel()
	n, _, tip := pruned(t, 10)
	n.stop()
	keys := n.spoilValues(tip, 1)
	salvageAndRestart(t, n, n.world.grow(tip, 40, everyTwoSeconds), keys)
}

func TestARestartAfterABlockMetDamageDoesNotLetAPeerPutTheBaseBelowTheCheckpoint(t *testing.T) {
	t.Parallel()
	n, _, tip := pruned(t, 10)
	n.stop()
	// The next block overwrites a value that no saved diff has, so every start meets the damage to it.
	var keys [][]byte
	for parent := tip; len(keys) == 0; {
		tip = n.world.grow(parent, 1, everyTwoSeconds)
		for key, value := range parent.at(19).state {
			if strings.HasPrefix(key, "ballast") && bytes.Equal(value, parent.state[key]) && !bytes.Equal(value, tip.state[key]) {
				n.spoil("state", value)
				keys = append(keys, []byte(key))
			}
		}
	}
	salvageAndRestart(t, n, n.world.grow(tip, 39, everyTwoSeconds), keys)
}

func salvageAndRestart(t *testing.T, n *node, tip *block, keys [][]byte) {
	from := source(t, n.world, tip)
	n.config.Checkpoint = tip.at(70).ref()
	n.mustBoot()
	_, _ = n.View().State(stages.Selector{}, keys, false) // which may find the damage
	n.serve()
	n.stop()
	n.mustBoot()
	n.serve()
	_, missing := n.MissingState()
	if len(missing) == 0 {
		t.Fatalf("it is %s", n.Status().Reason)
	}
	for _, prefix := range missing {
		at, chunk := from.chunk(40, prefix)
		n.OfferChunk(at, chunk, func(error) {})
	}
	if fetched := n.supply(from, tip, 20*time.Second); fetched > stateBytes(tip)/4 {
		t.Errorf("it fetched %d bytes of %d", fetched, stateBytes(tip))
	}
	n.wantState(tip)
	if base := n.Status().Base; base.Height < 70 {
		t.Errorf("the base is %s", base)
	}
}

func TestAnArchiveThatLosesThePowerAmidARepairKeepsItsBase(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, checkpoint := range []uint64{10, 70} {
		first, tip := archive(t, 10)
		tip = first.world.grow(tip, 20, everyTwoSeconds)
		first.config.Checkpoint = tip.at(checkpoint).ref()
		first.spoilValues(tip, 1)
		var cuts []cut
		cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
		first.mendAlone(tip, 75)
		for i, c := range cuts {
			t.Run(fmt.Sprint(checkpoint, "/", i), func(t *testing.T) {
				n := newNode(t, first.world, c.fs, first.config)
				n.promises = c.promises
				n.mendAlone(tip, 76)
			})
		}
	}
}

// Block 45 has a wrong root, which block 46 heals. The node has saved both, and has lost its own
// state. What it finds instead is of a node that was behind, on another branch, or began above them.
func TestAStaleOrForeignStateVouchesForNoWrongRoot(t *testing.T) {
	t.Parallel()
	w := newWorld()
	w.ballast = 10
	good := w.grow(w.genesis, 44, everyTwoSeconds)
	tip := w.grow(w.grow(good, 1, everyTwoSeconds, wrongRoot), 15, everyTwoSeconds)
	fetched := start(t, w, stages.Config{Checkpoint: tip.at(50).ref(), AllowStaleStart: true})
	fetched.certify(tip.at(50))
	fetched.OfferChunk(tip.at(50).ref(), wholeChunk(tip.at(50)), func(error) {})
	fetched.announce(tip)
	fetched.wantHead(tip)
	others := map[string]*node{"behind": source(t, w, good.at(35)), "beside": source(t, w, w.grow(good.at(40), 25)), "above": fetched}
	for _, name := range slices.Sorted(maps.Keys(others)) {
		others[name].stop()
		for _, lost := range []string{"", ".values", ".history", ".pages"} {
			for seed := range testmark.Seeds(3) {
				t.Run(fmt.Sprint(name, "/", lost, "/", seed), func(t *testing.T) {
					n := start(t, w, stages.Config{AllowStaleStart: true})
					n.push(good.after(0)...)
					n.certify(good.at(30))
					n.stop()
					n.saveUnchecked(tip.after(44))
					n.loseState()
					if _, err := vfs.Clone(others[name].fs, n.fs, "state", "state"); err != nil {
						t.Fatal(err)
					}
					if lost != "" {
						files := repairBugFiles(n, "state", lost)
						n.remove(files[rand.New(rand.NewPCG(seed, 1)).IntN(len(files))])
					}
					n.mustBoot()
					n.certify(tip.at(55))
					n.announce(tip)
					n.pass(time.Minute)
					n.announce(tip)
					n.wantBaseZero()
					if status := n.Status(); status.Head.Height >= 45 || status.Mode != stages.Halted {
						t.Fatalf("it is %s at %s", status.Mode, status.Head.Ref())
					}
				})
			}
		}
	}
}

// saveUnchecked puts blocks into a stopped node's store, as if they had come and had yet to be applied.
func (n *node) saveUnchecked(blocks []*block) {
	store, err := blockstore.Open(blockstore.Options{FS: n.fs, Dir: "blocks", Genesis: n.world.genesis.ref().Hash, SegmentBytes: 8 << 10})
	if err != nil {
		n.t.Fatal(err)
	}
	var batch blockstore.Batch
	for _, b := range blocks {
		batch.Puts = append(batch.Puts, blockstore.Put{Header: b.Header, Body: b.Body, Diff: b.Diff, Parts: blockstore.Whole})
	}
	if err := errors.Join(store.Commit(&batch), store.Close()); err != nil {
		n.t.Fatal(err)
	}
}

func wholeChunk(b *block) *proof.Chunk {
	c := &proof.Chunk{Height: b.Header.Height}
	byPath := func(a, b string) int {
		x, y := proof.PathOf([]byte(a)), proof.PathOf([]byte(b))
		return bytes.Compare(x[:], y[:])
	}
	for _, key := range slices.SortedFunc(maps.Keys(b.state), byPath) {
		c.Entries = proof.AppendEntry(c.Entries, []byte(key), b.state[key])
	}
	return c
}

// Block 53 was applied without the rule. It cannot be read when the rule comes, in the middle of a salvage at block 60.
func TestASalvageThatIsResumedDoesNotVouchForABlockThatANewRuleCouldNotJudge(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, tip := archive(t, 150)
	first.remove(slices.Max(repairBugFiles(first, "state", ".history")))
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	first.mendAlone(tip, 60)
	for i, c := range cuts {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			n := newNode(t, first.world, c.fs, first.config)
			n.spoil("blocks", tip.at(53).Diff.Bytes()[100:200])
			n.withheld[tip.at(53).ref()] = true
			n.config.Rule, n.config.RuleName = notAtHeight(53), "new"
			if err := n.boot(); errors.Is(err, blockstore.ErrIncompatible) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
			n.certify(tip)
			n.announce(tip)
			if status := n.Status(); status.Head.Height >= 53 {
				t.Fatalf("it is %s at %s", status.Mode, status.Head.Ref())
			}
		})
	}
}
