package stages_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// largeStateBytes is what a node of these tests takes its state for. Peers have only the few keys of the test's world.
const largeStateBytes = 300 << 30

// skipLarge has peers answer a node's sample, and returns once it has begun to fetch a state anew.
func (n *node) skipLarge(from *node) {
	n.t.Helper()
	for end := n.now.Add(time.Hour); !n.Status().Snapshot && n.Status().Base.Height < n.Certificate().Block.Height; n.serve() {
		if _, missing := n.MissingState(); len(missing) > 0 && missing[0].Len == 0 {
			at := n.world.blocks[n.Certificate().Block]
			n.OfferChunk(at.ref(), wholeChunk(at), func(error) {})
		}
		if n.now.After(end) {
			n.t.Fatal("it does not skip")
		}
	}
	n.serveChunk(from)
}

func TestALargeStateIsSkippedAsSoonAsASmallOneIfPeersDeliverAnother(t *testing.T) {
	t.Parallel()
	for _, claims := range []bool{false, true} {
		for _, blocks := range []int{30, 100} {
			n, from, tip := away(t, blocks)
			n.size = largeStateBytes
			n.AskPeersWith(func(uint64) bool { return claims })
			began := n.now
			if n.skipLarge(from); n.now.Sub(began) > 40*time.Second {
				t.Errorf("%d blocks behind, it had its first chunk after %v", blocks, n.now.Sub(began))
			}
			n.sync(from, tip, 20*time.Second)
			n.wantHead(tip)
		}
	}
}

// Its link brings a part of the state no sooner than a block, or nobody has a state.
func TestALargeStateIsNotGivenUpForBlocksThatAreSlowToCome(t *testing.T) {
	t.Parallel()
	n, from, tip := away(t, 60)
	n.size = largeStateBytes
	for i, b := range tip.at(66).after(56) {
		n.hear(tip, 5*time.Minute)
		if i%2 == 0 {
			n.serveChunk(from)
		}
		n.push(b)
		n.pass(stages.GatherTime)
		if n.wantHead(b); n.Status().Snapshot {
			t.Fatal("it has skipped")
		}
	}
}

func TestBlocksThatComeDuringASkipTakeTheNodeBackIfThatIsQuicker(t *testing.T) {
	t.Parallel()
	for size, goesBack := range map[int64]bool{largeStateBytes: true, 0: false} {
		n, from, tip := away(t, 100)
		n.size = size
		n.skipLarge(from)
		n.firstBlock = 0
		n.serve()
		n.sync(from, tip, 20*time.Second)
		n.wantState(tip)
		if base := n.Status().Base.Height; (base == 30) != goesBack {
			t.Errorf("with a state of %d bytes, its base is %d", size, base)
		}
		n.wantBlocks(tip, 31, tip.Header.Height)
		n.wantOneState()
	}
}

func TestBlocksDoNotTakeANodeBackWhileOneIsWithheld(t *testing.T) {
	t.Parallel()
	n, from, tip := away(t, 100)
	n.size = largeStateBytes
	n.skipLarge(from)
	n.firstBlock, n.withheld[tip.at(120).ref()] = 0, true
	if n.serve(); !n.Status().Snapshot || !slices.Equal(n.needs(), []uint64{120}) {
		t.Fatalf("it is %s, and asks for %v", n.Status().Reason, n.needs())
	}
	n.sync(from, tip, 20*time.Second)
	n.wantState(tip)
}

func TestMissedBlocksAreNotFetchedIntoTheRoomThatTheNewStateNeeds(t *testing.T) {
	t.Parallel()
	n, _, tip := checkpointedAt20(t)
	n.world.transactionBytes = 50_000
	tip = n.world.grow(tip, 100)
	from := source(t, n.world, tip)
	n.size, n.firstBlock, n.free = largeStateBytes, 150, func() int64 { return 0 }
	n.certify(tip.at(155))
	n.hear(tip, 35*time.Second)
	n.wantWaitForRoom()
	justEnough := n.Status().LacksRoomBytes + 2<<20 // and the blocks take 5 MB
	n.free = func() int64 { return justEnough }
	n.skipLarge(from)
	if needs := n.needs(); slices.Contains(needs, 100) {
		t.Errorf("it asks for the blocks %v", needs)
	}
	n.sync(from, tip, 20*time.Second)
	n.wantState(tip)
}

// Each wait that a snapshot's blocks outlast makes the next longer.
func TestASnapshotWhoseBlocksTakeMinutesIsFinishedInTheEnd(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 20, everyTwoSeconds)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.firstBlock = 1 << 30
	began, attempts := n.now, 0
	for !n.HasState() && n.now.Sub(began) < time.Hour {
		for range 4 { // each quarter is of a later block
			tip = w.grow(tip, 2, everyTwoSeconds)
			from.push(tip.after(tip.Header.Height - 2)...)
			n.certify(tip)
			n.serveChunk(from)
		}
		attempts++
		for end := n.now.Add(2 * time.Minute); n.Status().SnapshotShare == 1 && n.now.Before(end); {
			n.serve()
		}
		if n.Status().SnapshotShare == 1 {
			n.firstBlock = 0
			n.serve()
		}
	}
	t.Log(attempts, "attempts took", n.now.Sub(began))
	n.wantState(tip)
}

// restartDownload has a peer answer a node's sample, and returns once a later chunk has begun its download again.
func (n *node) restartDownload(from *node) {
	n.t.Helper()
	before, _ := n.state.Importing()
	for end := n.now.Add(40 * time.Second); ; n.serve() {
		if _, missing := n.MissingState(); slices.Equal(missing, []proof.Prefix{{}}) && n.Status().SnapshotShare < 1 {
			n.OfferChunk(n.Certificate().Block, wholeChunk(n.world.blocks[n.Certificate().Block]), func(error) {})
		} else if storage.ShareWithout(missing) == 0 {
			n.serveChunk(from)
		}
		if now, _ := n.state.Importing(); now.Lowest > before.Lowest {
			return
		}
		if n.now.After(end) {
			n.t.Fatal("it does not begin again:", n.Status().Reason)
		}
	}
}

// stranded has a node fetch half of the state at block 60, lose power, and fetch a quarter at block 120. Its peer has pruned the blocks between.
func stranded(n *node, old *block) (from *node, tip *block) {
	n.world.ballast = 2
	tip = n.world.grow(old, 130-int(old.Header.Height), everyTwoSeconds)
	from = source(n.t, n.world, tip)
	n.size, n.firstBlock = largeStateBytes, 110
	if n.certify(tip.at(60)); n.HasState() {
		n.skipLarge(from)
	} else {
		n.serveChunk(from)
	}
	n.serveChunk(from)
	if !n.isBeside() { // or else it would first go back to its old state
		n.cutPower()
	}
	n.certify(tip.at(120))
	n.serveChunk(from)
	return from, tip
}

// interrupted is a new node that was stranded with so much free disk, and has begun again.
func interrupted(t *testing.T, free int64) (n, from *node, tip *block) {
	w := newWorld()
	tip = w.grow(w.genesis, 10, everyTwoSeconds)
	n = start(t, w, stages.Config{Checkpoint: tip.ref()})
	n.free = func() int64 { return free }
	from, tip = stranded(n, tip)
	n.restartDownload(from)
	return n, from, tip
}

func TestADownloadThatLacksABlockIsBegunAgainInThirtySecondsAndLosesNothing(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*testing.T) (n, from *node, tip *block){
		"with room for two states": func(t *testing.T) (n, from *node, tip *block) { return interrupted(t, 1<<40) },
		"without":                  func(t *testing.T) (n, from *node, tip *block) { return interrupted(t, 1<<10) },
		"beside an old state": func(t *testing.T) (n, from *node, tip *block) {
			n, _, tip = checkpointedAt20(t)
			from, tip = stranded(n, tip.at(56))
			n.restartDownload(from)
			return n, from, tip
		},
		"after an outage and a power cut": func(t *testing.T) (n, from *node, tip *block) {
			n, from, tip = interrupted(t, 1<<10)
			n.pass(time.Minute)
			n.cutPower()
			return n, from, tip
		},
	} {
		for _, blocksCome := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "; the blocks come: ", blocksCome), func(t *testing.T) {
				n, from, tip := begin(t)
				if n.wantSavedHeadersNeverToFall(); blocksCome {
					n.firstBlock = 60
				}
				n.serve()
				fetched, whole := n.supply(from, tip, 10*time.Second), stateBytes(tip.at(120))
				if n.wantState(tip); (blocksCome && fetched > 0) || fetched >= whole {
					t.Errorf("it has fetched %d more bytes of %d", fetched, whole)
				}
				n.wantOneState()
			})
		}
	}
}

func TestAPowerCutAnywhereInTheRaceOfBlocksAndStateLosesNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, begin := range map[string]func() (n, from *node, tip *block){
		"a state":    func() (n, from *node, tip *block) { return away(t, 40) },
		"a download": func() (n, from *node, tip *block) { return interrupted(t, 1<<40) },
	} {
		first, from, tip := begin()
		t.Log(name)
		var cuts []cut
		first.stop()
		cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
		first.size = largeStateBytes
		first.mustBoot()
		firstBlock := first.firstBlock
		for name == "a state" && !first.isBeside() {
			first.serveChunk(from)
			first.serve()
		}
		first.serveChunk(from)
		first.firstBlock = 0
		first.serve()
		first.sync(from, tip, 20*time.Second)
		first.wantState(tip)
		for i, c := range cuts {
			n := newNode(t, first.world, c.fs, first.config)
			n.promises, n.size, n.firstBlock = c.promises, largeStateBytes, firstBlock*uint64(i%2)
			n.mustBoot()
			n.sync(from, tip, 2*time.Minute)
			n.wantHead(tip)
		}
	}
}

func (n *node) isBeside() bool {
	_, kept := n.state.Kept()
	return kept
}

// The node's only peer proves ever newer states, and sends no block but those that a snapshot ends at.
func TestAPeerThatWithholdsBlocksGetsEverFewerStatesOutOfANode(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, _, tip := away(t, 10)
	n.AskPeersWith(func(uint64) bool { return true })
	var states [4]int
	for period := range states {
		for end := n.now.Add(10 * time.Minute << period); n.now.Before(end); n.serve() {
			if _, missing := n.MissingState(); len(missing) > 0 {
				n.OfferChunk(n.Certificate().Block, wholeChunk(n.world.blocks[n.Certificate().Block]), func(error) {})
			}
			if n.HasState() && n.Head().Height >= n.Certificate().Block.Height {
				states[period]++
				tip = n.world.grow(tip, 10)
				n.firstBlock = tip.Header.Height
				n.certify(tip)
			}
		}
	}
	// Each period is twice as long as the last. Without a rest there would be 40 in the first, and 320 in the last.
	if states[0] > 13 || states[3] > 2*states[0] || states[3] == 0 {
		t.Errorf("it has fetched %v states", states)
	}
}

func TestABacklogThatIsLargerThanTheStateIsSkippedHoweverFastItComes(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	w := newWorld()
	old := w.grow(w.genesis, 10, everyTwoSeconds)
	w.transactionBytes = 1_000_000
	tip := w.grow(old, 1300, everyTwoSeconds)
	from := start(t, w, stages.Config{Checkpoint: tip.ref()})
	from.certify(tip)
	from.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
	from.serve()
	_, drop := from.chunk(tip.Header.Height, proof.Prefix{Len: 8}) // with one in each sample, the state takes four times as long as the blocks
	for name, c := range map[string]struct {
		history uint64
		size    int64
		drips   bool
		skips   bool
	}{
		"a small state":           {history: 100, skips: true},
		"a large one":             {history: 100, size: largeStateBytes},
		"an archive":              {},
		"a state that only drips": {history: 100, drips: true},
	} {
		n := start(t, w, stages.Config{History: c.history})
		n.pour(old.after(0))
		n.restartWith(old.ref())
		n.size, n.firstBlock = c.size, 2000
		n.certify(tip)
		for began := n.now; n.now.Sub(began) < 30*time.Second && !n.Status().Snapshot; n.pass(500 * time.Millisecond) {
			n.Heard()
			n.pour([]*block{tip.at(n.needs()[0])}) // four times as fast as they were signed
			if _, missing := n.MissingState(); len(missing) > 0 && c.drips {
				n.OfferChunk(tip.ref(), drop, func(error) {})
			} else if len(missing) > 0 {
				n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
			}
		}
		if n.Status().Snapshot != c.skips {
			t.Errorf("with %s it is %s", name, n.Status().Reason)
		}
	}
}

func TestALargeStateDoesNotIdleAfterASampleOfThePaceThatChangedNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := newTrickle(t, 100)
	k.config.History, k.size = 100, largeStateBytes
	k.cutPower()
	if k.run(4*time.Second, 0, 18*time.Second) {
		t.Fatal("it has skipped, though no state came")
	}
	began := k.now
	if k.hear(k.tip, 12*time.Second); k.Status().Snapshot {
		t.Fatal("it has skipped already")
	}
	if k.skipLarge(k.from); k.now.Sub(began) > 40*time.Second {
		t.Errorf("it had its first chunk %v after the last block", k.now.Sub(began))
	}
}

func TestADownloadWithNoRoomForAnotherOutwaitsABlockThatIsAMinuteLate(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 40, everyTwoSeconds)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.size, n.firstBlock, n.free = largeStateBytes, 35, func() int64 { return 1 << 10 }
	n.certify(tip.at(20))
	n.serveChunk(from)
	n.serveChunk(from)
	n.certify(tip)
	n.serveChunk(from)
	had, began := n.Status().SnapshotShare, n.now
	for ; n.now.Sub(began) < time.Minute; n.serve() {
		if _, missing := n.MissingState(); len(missing) > 0 && missing[0].Len == 0 && n.Status().SnapshotShare == had {
			n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {}) // its sample
		} else if n.Status().SnapshotShare == 0 {
			n.serveChunk(from)
		}
	}
	n.firstBlock = 0
	if n.serve(); n.Status().SnapshotShare < had {
		t.Errorf("it had saved %v of the state, and has %v now that the blocks have come", had, n.Status().SnapshotShare)
	}
}

// fetchingEarly is a node that has fetched three quarters of a state in the first 20 s of its wait, as all peers say that they have pruned its next block.
func fetchingEarly(n, from *node) {
	n.t.Helper()
	n.AskPeersWith(func(height uint64) bool { return height < n.firstBlock })
	head, began := n.Head(), n.now
	for imported, _ := n.state.Aside(); len(imported.Missing) != 1 || imported.Missing[0].Len != 2; imported, _ = n.state.Aside() {
		n.serve()
		if n.serveChunk(from); n.now.Sub(began) > 28*time.Second || n.Status().Snapshot || n.Head() != head {
			n.t.Fatalf("after %v it has %+v, and is %s", n.now.Sub(began), imported, n.Status().Reason)
		}
	}
}

func TestAStateIsFetchedDuringTheWaitForAPrunedBlockAndUsedOnlyIfThatDoesNotCome(t *testing.T) {
	t.Parallel()
	for _, blockComes := range []bool{false, true} {
		n, from, tip := away(t, 100)
		n.size = largeStateBytes
		fetchingEarly(n, from)
		if blockComes {
			n.firstBlock = 0
		}
		fetched := n.supply(from, tip, 30*time.Second)
		if base := n.Status().Base.Height; (base == 30) != blockComes || fetched > stateBytes(tip)/2 {
			t.Errorf("its base is %d, and it has fetched %d more bytes of %d", base, fetched, stateBytes(tip))
		}
		n.wantState(tip)
		n.wantOneState()
	}
}

func TestNoStateIsFetchedDuringTheWaitIntoADiskWithoutRoom(t *testing.T) {
	t.Parallel()
	n, from, tip := away(t, 100)
	n.size, n.free = largeStateBytes, func() int64 { return 1 << 10 }
	n.AskPeersWith(func(uint64) bool { return true })
	n.hear(tip, 12*time.Second)
	n.serveChunk(from)
	n.hear(tip, time.Minute)
	n.wantWaitForRoom()
	if _, missing := n.MissingState(); len(missing) > 0 {
		t.Error("it goes on asking for", missing)
	}
	n.wantOneState()
}

func TestADownloadThatTheStateHasPassedIsNotResumedByALaterSkip(t *testing.T) {
	t.Parallel()
	n, from, tip := away(t, 100)
	n.size = largeStateBytes
	fetchingEarly(n, from)
	last := n.world.grow(tip, 100)
	n.withheld[last.at(tip.Header.Height+1).ref()] = true
	n.OfferCertificate(last.certificate())
	n.OfferHeaders(headersOf(last.after(tip.Header.Height))...)
	n.pass(0)
	n.firstBlock = 0
	n.hear(last, 15*time.Second)
	n.wantHead(tip)
	if _, left := n.state.Aside(); !left {
		t.Fatal("the download is gone already")
	}
	from = source(t, n.world, last)
	n.Listen(stages.Listener{Changed: func() {
		if imported, importing := n.state.Importing(); importing && imported.Lowest < tip.Header.Height {
			t.Fatalf("it goes back to a download at %d", imported.Lowest)
		}
	}})
	n.supply(from, last, 25*time.Second)
	n.wantHead(last)
}

func TestAPowerCutAnywhereInAnEarlyDownloadSparesNoRoot(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, from, tip := away(t, 40)
	var cuts []cut
	first.stop()
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	first.size = largeStateBytes
	first.mustBoot()
	fetchingEarly(first, from)
	duringWait := len(cuts)
	first.supply(from, tip, 20*time.Second)
	first.wantState(tip)
	for i, c := range cuts {
		n := newNode(t, first.world, c.fs, first.config)
		n.promises, n.size, n.firstBlock = c.promises, largeStateBytes, first.firstBlock*uint64(i%2)
		n.mustBoot()
		n.sync(from, tip, 2*time.Minute)
		if n.wantHead(tip); i < duringWait && n.firstBlock == 0 && n.Status().Base.Height != 30 {
			t.Fatalf("after cut %d it has skipped to %s, though its blocks came", i, n.Status().Base)
		}
	}
}

func TestTheChunksOfAnEarlyDownloadAreSavedWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	n, from, _ := away(t, 100)
	n.size = largeStateBytes
	fetchingEarly(n, from)
	fetched, _ := n.state.Aside()
	n.pass(2 * time.Second)
	n.cutPower()
	if saved, _ := n.state.Aside(); !slices.Equal(saved.Missing, fetched.Missing) {
		t.Errorf("it lacked %v, and after a power cut it has %+v", fetched.Missing, saved)
	}
}

// The node's only peer says that it has pruned each block, and sends it after all just before the node would skip.
func TestAPeerThatSendsBlocksAtTheLastMomentGetsEverFewerEarlyDownloadsOutOfANode(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, _, tip := away(t, 10)
	n.size = largeStateBytes
	n.AskPeersWith(func(uint64) bool { return true })
	var states [3]int
	for period := range states {
		for end := n.now.Add(10 * time.Minute << period); n.now.Before(end); {
			n.firstBlock = 0
			n.announce(tip)
			tip = n.world.grow(tip, 1)
			n.firstBlock = tip.Header.Height + 1
			n.certify(tip)
			if n.hear(tip, 15*time.Second); n.Status().Snapshot {
				t.Fatal("it has skipped")
			}
			if _, missing := n.MissingState(); len(missing) > 0 {
				n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
				n.serve()
				states[period]++
			}
		}
	}
	if states[0] > 13 || states[2] > 2*states[0] || states[2] == 0 {
		t.Errorf("it has fetched %v states", states)
	}
}

func TestAStrandedDownloadIsBegunAgainFromAStateFile(t *testing.T) {
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 10, everyTwoSeconds)
	n := start(t, w, stages.Config{Checkpoint: tip.ref()})
	from, tip := stranded(n, tip)
	n.stop()
	n.config.Seed, n.size = 120, 0
	n.mustBoot()
	for end := n.now.Add(time.Minute); n.now.Before(end) && !n.HasState(); n.announce(tip) {
		missing, err := n.MissingOfSeed(tip.at(120).Header)
		if err != nil {
			t.Fatal(err)
		}
		for _, part := range missing {
			at, chunk := from.chunk(120, part)
			n.OfferChunk(at, chunk, func(error) {})
		}
	}
	n.hear(tip, 5*time.Second)
	n.wantState(tip)
}

func TestAnEarlyDownloadGoesOnAfterARestartAndFetchesNothingAgain(t *testing.T) {
	t.Parallel()
	n, from, tip := away(t, 100)
	n.size = largeStateBytes
	fetchingEarly(n, from)
	had, _ := n.state.Aside()
	n.cutPower()
	n.AskPeersWith(func(height uint64) bool { return height < n.firstBlock })
	n.hear(tip, 15*time.Second)
	if _, missing := n.MissingState(); !slices.Equal(missing, had.Missing) {
		t.Errorf("it lacks %v, and asks for %v", had.Missing, missing)
	}
	if fetched := n.supply(from, tip, 30*time.Second); fetched > stateBytes(tip)/2 {
		t.Errorf("it has fetched %d more bytes of %d", fetched, stateBytes(tip))
	}
	n.wantState(tip)
	n.wantOneState()
}

func TestAfterARestartNoSavedPartIsAskedForThoughAPeerClaimsTheBlock(t *testing.T) {
	t.Parallel()
	n, from, tip := away(t, 100)
	n.size = largeStateBytes
	fetchingEarly(n, from)
	had, _ := n.state.Aside()
	n.cutPower()
	for range 60 {
		n.hear(tip, time.Second)
		_, missing := n.MissingState()
		for _, asked := range missing {
			if !slices.ContainsFunc(had.Missing, func(p proof.Prefix) bool { return p.Covers(asked) }) {
				t.Fatalf("it lacks %v, and asks for %v", had.Missing, missing)
			}
		}
	}
	n.supply(from, tip, time.Minute)
	n.wantState(tip)
}

func TestAPowerCutAnywhereAsADownloadIsBegunAgainLosesNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 10, everyTwoSeconds)
	first := start(t, w, stages.Config{Checkpoint: tip.ref()})
	from, tip := stranded(first, tip)
	first.stop()
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	first.mustBoot()
	first.restartDownload(from)
	first.serveChunk(from)
	for i, c := range cuts {
		for _, firstBlock := range []uint64{60, 110} {
			n := newNode(t, w, c.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: seeded(1)}), first.config)
			n.promises, n.size, n.firstBlock = c.promises.clone(), largeStateBytes, firstBlock
			n.mustBoot()
			if n.hear(tip, 5*time.Second); firstBlock == 60 && !n.HasState() && n.Status().SnapshotShare < 0.75 {
				t.Errorf("after cut %d it has %v of the state, though the blocks have come", i, n.Status().SnapshotShare)
			}
			n.supply(from, tip, time.Minute)
			n.wantState(tip)
		}
	}
}

func TestAWholeEarlyDownloadIsNotUsedBeforeThirtySeconds(t *testing.T) {
	t.Parallel()
	n, from, tip := away(t, 100)
	n.size = largeStateBytes
	n.AskPeersWith(func(uint64) bool { return true })
	base, began := n.Status().Base, n.now
	if fetched := n.supply(from, tip, 15*time.Second); fetched == 0 {
		t.Fatal("it has fetched nothing")
	}
	for n.now.Sub(began) < 26*time.Second { // the wait began 3 s before
		n.Heard()
		n.pass(time.Second)
	}
	n.firstBlock = 0
	n.hear(tip, 15*time.Second)
	if n.wantState(tip); n.Status().Base != base {
		t.Error("it has skipped to", n.Status().Base)
	}
}

// B4320: the state on disk is below the blocks that the node offers, but those that lead up from it have not been deleted.
func TestAPowerCutDuringAnEarlyDownloadLeavesAShortHistoryItsHead(t *testing.T) {
	t.Parallel()
	n, _, tip := checkpointedAt20(t)
	n.stop()
	n.config.History, n.size = 5, largeStateBytes
	n.mustBoot()
	tip = n.world.grow(tip, 20)
	n.certify(tip)
	n.sync(source(t, n.world, tip), tip, 20*time.Second)
	head := tip

	tip = n.world.grow(tip, 100)
	n.firstBlock = tip.Header.Height - 10
	n.certify(tip.at(tip.Header.Height - 5))
	from := source(t, n.world, tip)
	fetchingEarly(n, from)
	n.pass(2 * time.Second)
	n.cutPower()
	n.wantHead(head)
	n.firstBlock = 0
	n.sync(from, tip, 20*time.Second)
	if n.wantState(tip); n.Status().Base.Height != 30 {
		t.Error("it has skipped to", n.Status().Base)
	}
}
