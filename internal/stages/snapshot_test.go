package stages_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// source is a node from which chunks can be had at any block of a chain.
func source(t testing.TB, w *world, tip *block) *node {
	n := start(t, w, stages.Config{})
	n.push(tip.after(0)...)
	return n
}

func (n *node) chunk(minHeight uint64, prefix proof.Prefix) (at chain.Ref, chunk *proof.Chunk) {
	n.ReadChunk(minHeight, prefix, proof.MaxChunkBytes, func(ref chain.Ref, c *proof.Chunk) { at, chunk = ref, c })
	n.pass(0)
	return at, chunk
}

// serveChunk hands over a quarter of the state, as it was at the certificate.
func (n *node) serveChunk(from *node) {
	minHeight, missing := n.MissingState()
	if len(missing) == 0 {
		return
	}
	prefix := missing[0]
	for prefix.Len < 2 {
		prefix = prefix.Child(0)
	}
	at, chunk := from.chunk(minHeight, prefix)
	if c := n.Certificate(); c != nil {
		at, chunk = from.chunk(max(minHeight, c.Block.Height), prefix)
	}
	n.OfferChunk(at, chunk, func(err error) {
		if errors.Is(err, chain.ErrMismatch) {
			n.t.Fatal(err)
		}
	})
	n.serve()
}

func TestACheckpointStartRollsChunksForwardAsTheTipMoves(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 60)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{Checkpoint: tip.at(20).ref()})
	for height := uint64(40); height < 48; height += 2 {
		n.wantMode(stages.Syncing)
		n.wantHead(w.genesis)
		n.certify(tip.at(height))
		n.announce(tip.at(height + 5))
		n.serveChunk(from)
	}
	n.announce(tip)
	n.wantMode(stages.Live)
	for range 2 {
		n.wantHead(tip)
		headers, blocks := n.Held()
		if base := n.Status().Base; base != tip.at(46).ref() || headers.First != 20 || blocks[0].First != 46 || n.saved[tip.at(40).ref()] {
			t.Fatal(base, headers, blocks)
		}
		n.cutPower()
	}
}

func TestAChunkWithAKeyLeftOutIsBlamedOnItsSender(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 20)
	n := start(t, w, stages.Config{Checkpoint: tip.ref()})
	n.serve()
	at, whole := source(t, w, tip).chunk(20, proof.Prefix{})
	short := *whole
	for write := range whole.Writes() {
		short.Entries = whole.Entries[len(proof.AppendEntry(nil, write.Key, write.Value)):]
		break
	}
	var err error
	n.OfferChunk(at, &short, func(e error) { err = e })
	n.pass(0)
	if !errors.Is(err, chain.ErrMismatch) {
		t.Fatal(err)
	}
	n.OfferChunk(at, whole, func(e error) { err = e })
	n.pass(0)
	n.wantHead(tip)
}

func TestAWrongCheckpointHaltsAndCanBeCorrected(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30)
	wrong := chain.Ref{Height: 10, Hash: chain.Hash{1}}
	for _, synced := range []bool{false, true} {
		n := start(t, w, stages.Config{})
		if synced {
			n.announce(tip.at(8))
			n.certify(tip.at(5))
		}
		n.stop()
		n.config.Checkpoint = wrong
		n.mustBoot()
		n.OfferCertificate(tip.at(25).certificate())
		for _, b := range tip.after(10) {
			n.OfferHeaders(b.Header)
		}
		n.pass(0)
		n.wantMode(stages.Halted)

		n.stop()
		n.config.Checkpoint = tip.at(10).ref()
		n.mustBoot()
		n.announce(tip)
		for range 4 {
			n.serveChunk(source(t, w, tip))
		}
		next := n.pushNew(tip)
		n.wantMode(stages.Live)
		w.forget(next)
	}
}

func TestAChunkIsNotTakenBeforeItsBlockLinksToTheCheckpoint(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.serve()
	n.OfferCertificate(tip.certificate())
	n.OfferHeaders(tip.Header)
	at, chunk := from.chunk(30, proof.Prefix{})
	n.OfferChunk(at, chunk, func(error) {})
	n.pass(0)
	n.serve()
	for range 4 {
		n.serveChunk(from)
	}
	n.wantHead(tip)
}

func TestBeingAskedForBlocksBelowASnapshotIsNotDamage(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.certify(tip)
	n.serveChunk(source(t, w, tip))
	n.readAll(tip)
	if n.Status().Counters.Damaged > 0 || len(n.needs()) > 0 {
		t.Fatal(n.Status().Counters, n.needs())
	}
}

func TestAChunkWaitsForTheCommitThatSavesItsBlocksFinality(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.certify(tip.at(20))
	n.announce(tip)
	for half := range 2 { // the first chunk, and a later one
		final := tip.at(21 + uint64(half))
		at, chunk := from.chunk(final.Header.Height, proof.Prefix{}.Child(half))
		n.stuck[machine.Save] = true
		n.OfferCertificate(final.certificate())
		unanswered := errors.New("no answer")
		outcome := unanswered
		n.OfferChunk(at, chunk, func(err error) { outcome = err })
		n.pass(0)
		if outcome != unanswered {
			t.Fatalf("before the commit: %v", outcome)
		}
		n.stuck[machine.Save] = false
		n.pass(0)
		if outcome != nil {
			t.Fatalf("after the commit: %v", outcome)
		}
	}
	n.serve()
	n.wantHead(tip)
}

// Config.WindowHeaders "bounds, within a small factor, the headers held in memory during
// catch-up". But a snapshot keeps every header from its oldest chunk to its newest, at about
// 500 bytes each. The first chunk is old if the node was stopped in mid-snapshot for some weeks,
// or if the first peer that it met showed it an old certificate and state to go with that.
func TestASnapshotWithAnOldFirstChunkKeepsFewHeadersInMemory(t *testing.T) {
	testmark.Long(t)
	const window, length = 16, 1500
	for _, restarts := range []bool{true, false} {
		name := map[bool]string{true: "stopped in mid-snapshot", false: "the first peer is far behind"}[restarts]
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, length)
			from, blocks := source(t, w, tip), tip.after(0)
			n := start(t, w, stages.Config{Checkpoint: tip.at(20).ref(), WindowHeaders: window})
			most := 0
			count := func() {
				held := 0
				for _, b := range blocks {
					if n.Header(b.ref()) != nil {
						held++
					}
				}
				most = max(most, held)
			}
			n.certify(tip.at(30))
			n.serveChunk(from)
			if restarts {
				n.stop()
				n.mustBoot()
			}
			n.certify(tip.at(length - 10))
			n.announce(tip)
			count()
			t.Logf("%d headers in memory once the certificate is linked", most)
			for range 8 {
				n.serveChunk(from)
				count()
			}
			n.wantHead(tip)
			if most > 10*window {
				t.Fatalf("%d of the chain's %d headers were in memory at once, with a window of %d", most, length, window)
			}
		})
	}
}

// An operator starts a node from genesis, sees how long that takes, and adds a --checkpoint. The
// run of final headers that the node has linked so far is then dropped from its progress, so at
// the start all of them above the checkpoint are read into memory, as if they were not final.
func TestAddingACheckpointToANewNodeLeavesItsFinalHeadersOnDisk(t *testing.T) {
	const window, length = 16, 1000
	w := newWorld()
	tip := w.grow(w.genesis, length)
	n := start(t, w, stages.Config{WindowHeaders: window})
	n.firstHeader = 50 // it is stopped before it has linked them all
	n.certify(tip.at(length - 10))
	n.stop()

	n.config.Checkpoint = tip.at(100).ref()
	n.mustBoot()
	held := 0
	for _, b := range tip.after(0) {
		if n.Header(b.ref()) != nil {
			held++
		}
	}
	if held > 10*window {
		t.Fatalf("%d of the chain's %d headers are in memory, with a window of %d", held, length, window)
	}
}

// loseBlock takes a block out of a stopped node's store, and no peer sends its payload again.
func (n *node) loseBlock(b *block, keepsHeader bool) {
	store, err := blockstore.Open(blockstore.Options{FS: n.fs, Dir: "blocks", Genesis: n.world.genesis.ref().Hash, SegmentBytes: 8 << 10})
	if err != nil {
		n.t.Fatal(err)
	}
	err = store.Commit(&blockstore.Batch{Discards: []chain.Ref{b.ref()}})
	if keepsHeader && err == nil {
		err = store.Commit(&blockstore.Batch{Puts: []blockstore.Put{{Header: b.Header}}})
	}
	if err := errors.Join(err, store.Close()); err != nil {
		n.t.Fatal(err)
	}
	n.damaged, n.withheld[b.ref()] = true, true
}

// Block 75 was applied without the rule, and is not final. The checkpoint vouches only up to block 70.
func TestABaseOfZeroDoesNotCoverALostBlockThatANewRuleCouldNotJudge(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, keepsHeader := range []bool{true, false} {
		t.Run(fmt.Sprint("header ", keepsHeader), func(t *testing.T) {
			n, _, tip := prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
			n.loseState()
			n.loseBlock(tip.at(75), keepsHeader)
			n.config.Checkpoint, n.config.Rule, n.config.RuleName = tip.at(70).ref(), notAtHeight(75), "new"
			n.mustBoot()
			n.announce(tip)
			n.certify(tip)
			n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
			n.serve()
			n.wantHead(tip)
			if base := n.Status().Base; base != tip.ref() {
				t.Errorf("the base is %s", base)
			}
		})
	}
}

// Block 53 breaks a rule that comes in the middle of a salvage at block 60.
func TestASalvageThatIsResumedDoesNotPassALostOrInvalidBlock(t *testing.T) {
	testmark.Long(t)
	first, tip := archive(t, 150)
	first.remove(slices.Max(repairBugFiles(first, "state", ".history")))
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	first.mendAlone(tip, 60)
	for i, c := range cuts {
		for _, how := range []string{"lost", "invalid", "invalid under a checkpoint"} {
			t.Run(fmt.Sprint(how, "/", i), func(t *testing.T) {
				n := newNode(t, first.world, c.fs.CrashClone(vfs.CrashCloneCfg{}), first.config)
				n.damaged = true
				if how == "lost" {
					n.loseBlock(tip.at(53), false)
				} else if how != "invalid" {
					n.config.Checkpoint = tip.at(10).ref()
				}
				n.config.Rule, n.config.RuleName = notAtHeight(53), "new"
				if err := n.boot(); errors.Is(err, blockstore.ErrIncompatible) {
					return
				} else if err != nil {
					t.Fatal(err)
				}
				n.certify(tip)
				n.announce(tip)
				n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
				n.serve()
				if status := n.Status(); status.Head.Height >= 53 {
					t.Fatalf("it is %s at %s with base %s", status.Mode, status.Head.Ref(), status.Base)
				}
			})
		}
	}
}

// Block 45 is final, and not even its header is left.
func TestANewRuleIsRefusedIfAnAppliedBlockIsWhollyLost(t *testing.T) {
	t.Parallel()
	n, tip := archive(t, 1)
	n.loseBlock(tip.at(45), false)
	n.config.Rule, n.config.RuleName = notAtHeight(45), "new"
	disk := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	if err := n.boot(); !errors.Is(err, blockstore.ErrIncompatible) {
		t.Errorf("the start ends with %v", err)
	}
	n = newNode(t, n.world, disk, n.config)
	n.damaged, n.config.Checkpoint = true, tip.at(50).ref()
	n.mustBoot()
	n.wantHead(tip)
}

// It lacks no chunk, only more blocks than it can keep headers of, when its checkpoint is raised.
func TestAFetchedSnapshotIsRolledForwardUnderARaisedCheckpoint(t *testing.T) {
	t.Parallel()
	n, _, head := pruned(t, 1)
	n.stop()
	n.loseState()
	tip := n.world.grow(head, 160, everyTwoSeconds)
	from := source(t, n.world, tip)
	n.config.WindowHeaders = 12
	n.withheld[tip.at(50).ref()] = true
	n.mustBoot()
	n.serveChunk(from)
	n.certify(tip.at(180))
	n.OfferChunk(tip.at(180).ref(), wholeChunk(tip.at(180)), func(error) {})
	n.serve()
	if reason := n.Status().Reason; reason != "rolling the fetched state forward" {
		t.Fatalf("it is %s", reason)
	}
	n.stop()
	clear(n.withheld)
	n.config.Checkpoint = tip.at(190).ref()
	n.mustBoot()
	n.certify(tip.at(190))
	if fetched := n.supply(from, tip, 2*time.Minute); fetched > 0 {
		t.Errorf("it fetched %d bytes again", fetched)
	}
	n.wantState(tip)
}

// Block 52 is lost, and block 53 breaks a rule that comes in the middle of a salvage at block 60.
func TestASalvageThatIsResumedDoesNotPassAnInvalidBlockBeyondAGap(t *testing.T) {
	testmark.Slow(t)
	first, tip := archive(t, 150)
	first.remove(slices.Max(repairBugFiles(first, "state", ".history")))
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	first.mendAlone(tip, 60)
	for i, c := range cuts {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			n := newNode(t, first.world, c.fs.CrashClone(vfs.CrashCloneCfg{}), first.config)
			n.loseBlock(tip.at(52), false)
			n.config.Checkpoint, n.config.Rule, n.config.RuleName = tip.at(10).ref(), notAtHeight(53), "new"
			if err := n.boot(); errors.Is(err, blockstore.ErrIncompatible) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
			n.certify(tip)
			n.announce(tip)
			n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
			n.serve()
			entries, err := n.store.Entries(53, 53)
			if err != nil {
				t.Fatal(err)
			}
			marked := slices.ContainsFunc(entries, func(e blockstore.Entry) bool { return e.Parts.Has(blockstore.Invalid) })
			if status := n.Status(); marked && status.Head.Height >= 53 {
				t.Fatalf("it is %s at %s with base %s", status.Mode, status.Head.Ref(), status.Base)
			}
		})
	}
}

// Each answer is on its way while 100 more blocks become final.
func TestASnapshotBeginsThoughFinalityOutrunsEveryChunk(t *testing.T) {
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 320)
	from, n := source(t, w, tip), start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.certify(tip.at(20))
	for final := uint64(20); final < 320; final += 100 {
		at, chunk := from.chunk(final, proof.Prefix{})
		n.certify(tip.at(final + 100))
		n.OfferChunk(at, chunk, func(error) {})
		n.serve()
	}
	n.serve()
	n.pass(stages.GatherTime)
	n.wantHead(tip)
}
