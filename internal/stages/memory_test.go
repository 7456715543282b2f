package stages_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// inMemory counts the blocks whose headers the node has in memory.
func (n *node) inMemory(blocks []*block) (count int) {
	for _, b := range blocks {
		if n.Header(b.ref()) != nil {
			count++
		}
	}
	return count
}

// watchMemory fails the test if the node, until it is next started, ever has more than so many headers in memory.
func (n *node) watchMemory(most int) { n.watchMemoryOf(most, func(chain.Ref) bool { return true }) }

func (n *node) watchMemoryOf(most int, counts func(chain.Ref) bool) {
	n.Listen(stages.Listener{Changed: func() {
		if n.TreeLen() >= most { // counting takes time
			n.wantInMemory(most, counts)
		}
	}})
}

func (n *node) wantInMemory(most int, counts func(chain.Ref) bool) {
	n.t.Helper()
	held := 0
	for ref := range n.world.blocks {
		if n.Header(ref) != nil && counts(ref) {
			held++
		}
	}
	if held > most {
		n.t.Fatalf("%d headers are in memory", held)
	}
}

func headersOf(blocks []*block) (headers []*chain.Header) {
	for _, b := range blocks {
		headers = append(headers, b.Header)
	}
	return headers
}

func TestWithheldCertificatesDoNotFillMemoryWithTheHeadsChain(t *testing.T) {
	testmark.Slow(t)
	const window, unfinal = 16, 100
	w := newWorld()
	tip := w.grow(w.genesis, 600)
	n := start(t, w, stages.Config{WindowHeaders: window, UnfinalHeaders: unfinal})
	n.watchMemory(unfinal + 5*window)
	n.announce(tip)
	n.wantHead(tip)
	n.certify(tip.at(550))
	n.announce(tip)
	n.wantHead(tip)
}

func TestReplayedCertificatesDoNotFillMemoryWithTheHeadersAboveThem(t *testing.T) {
	testmark.Slow(t)
	const step, batch, count = 10_000, 1000, 30
	w := newWorld()
	n := newNode(t, w, vfs.NewCrashableMem(), stages.Config{WindowHeaders: 16})
	n.bootWithOwnPlan()
	kept := 0
	for i := range uint64(count) {
		certified := w.grow(w.genesis, 1, func(f *chain.Fields) { f.Height = (i + 1) * step })
		n.OfferCertificate(certified.certificate())
		kept += n.OfferHeaders(headersOf(w.grow(certified, batch).after(certified.Header.Height))...)
	}
	if kept > 20*batch {
		t.Fatalf("%d headers are in memory", kept)
	}
}

func TestANodeWithAllItsRunsTakenStillLinksTheHighestCertificate(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 200)
	n := start(t, w, stages.Config{})
	for height := uint64(4); height < 200; height += 4 {
		n.OfferCertificate(tip.at(height).certificate())
		n.OfferHeaders(tip.at(height).Header)
	}
	n.pass(time.Second)
	if runs := len(n.store.Progress().Final); runs > 17 {
		t.Fatalf("it keeps %d runs", runs)
	}
	n.announce(tip)
	n.wantHead(tip)
	if final := n.Finalized().Height; final != 196 {
		t.Fatal(final)
	}
}

func TestTheHeadersOfARemovedCheckpointAreNotAllReadIntoMemory(t *testing.T) {
	testmark.Slow(t)
	w := newWorld()
	w.transactionBytes = 32
	tip := w.grow(w.genesis, 10_000)
	blocks := tip.after(10)
	n := newNode(t, w, vfs.NewCrashableMem(), stages.Config{WindowHeaders: 16})
	n.bootWithOwnPlan()
	n.push(tip.at(1))
	n.stop()
	n.config.Checkpoint = tip.ref()
	n.bootWithOwnPlan()
	for _, batch := range slices.Backward(slices.Collect(slices.Chunk(blocks, 1000))) {
		n.OfferHeaders(headersOf(batch)...)
	}
	n.stop()
	n.config.Checkpoint = chain.Ref{}
	n.bootWithOwnPlan()
	if held := n.inMemory(blocks); held > 4096 {
		t.Fatalf("%d headers are in memory", held)
	}
}

// longSnapshot is a node with every block, and three chunks of four, of a snapshot that spans many windows.
func longSnapshot(t *testing.T, tip *block, w *world, rule chain.Rule) (n, from *node) {
	from = source(t, w, tip)
	n = start(t, w, stages.Config{Checkpoint: tip.at(20).ref(), WindowHeaders: 16, Rule: rule})
	n.certify(tip.at(30))
	n.serveChunk(from)
	n.certify(tip.at(190))
	n.serveChunk(from)
	n.serveChunk(from)
	if n.Header(tip.at(100).ref()) != nil || n.Header(tip.at(190).ref()) == nil {
		t.Fatal("the root has not passed over the saved blocks")
	}
	return n, from
}

func TestALongSnapshotFetchesAgainOnlyWhatIsLostOfTheBlocksThatHaveLeftMemory(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 200)
	n, from := longSnapshot(t, tip, w, nil)
	n.spoil("blocks", tip.at(60).Header.Encode())
	n.spoil("blocks", tip.at(100).Diff.Bytes())
	n.sound = func(b *block) bool { return b != tip.at(60) && b != tip.at(100) }
	n.sync(from, tip, 20*time.Second)
	n.wantHead(tip)
}

func TestALongSnapshotHaltsAtAnInvalidBlockThatHasLeftMemory(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 200)
	refuse := false
	n, from := longSnapshot(t, tip, w, ruleFunc(func(b *chain.Block) error {
		if refuse && b.Header.Height == 100 {
			return chain.ErrInvalid
		}
		return nil
	}))
	refuse = true
	n.sync(from, tip, 20*time.Second)
	n.wantMode(stages.Halted)
	if entries, _ := n.store.Entries(100, 100); !entries[0].Parts.Has(blockstore.Invalid) {
		t.Fatal("the verdict was not saved")
	}
}

// stalled is a node whose chain has gone on without finality for longer than it has memory for.
func stalled(t *testing.T) (n *node, tip *block) {
	w := newWorld()
	tip = w.grow(w.genesis, 300)
	n = start(t, w, stages.Config{WindowHeaders: 16, UnfinalHeaders: 100})
	n.announce(tip.at(100))
	if n.log.Len() > 0 {
		t.Fatal(n.log.String())
	}
	for range 50 {
		n.announce(tip)
	}
	return n, tip
}

func TestANodeWarnsOfEachLongStallOfFinality(t *testing.T) {
	n, tip := stalled(t)
	n.certify(tip.at(290))
	tip = n.world.grow(tip, 300)
	for range 50 {
		n.announce(tip)
	}
	if count := strings.Count(n.log.String(), "finality is far below the head"); count != 2 {
		t.Fatalf("it warned %d times of two stalls", count)
	}
}

// Promise 5 does not depend on finality.
func TestTheHeadMovesOnInALongStallOfFinality(t *testing.T) {
	n, tip := stalled(t)
	n.wantHead(tip)
}

func TestAStartWithLessMemoryInAStallOfFinalityKeepsOnlyTheHeadersThatFit(t *testing.T) {
	const window, unfinal = 16, 20
	_, n, tip := following(t, 300)
	n.config.WindowHeaders, n.config.UnfinalHeaders = window, unfinal
	n.cutPower()
	if held := n.inMemory(tip.after(0)); held > unfinal+5*window {
		t.Fatalf("%d headers are in memory", held)
	}
}

func TestTheHeadersOfLongRivalChainsFitTheirBudget(t *testing.T) {
	testmark.Long(t)
	wantRivalsToFit(t, 3, 5000, 8)
}

func TestTheHeadersOfManyRivalsInOnePageFitTheirBudget(t *testing.T) {
	testmark.KnownBug(t, "B931")
	wantRivalsToFit(t, 80, 500, 8)
}

// This bounds what the test above shows, which is 22 MiB.
func TestTheHeadersOfManyRivalsInOnePageTakeAtMost26MiB(t *testing.T) {
	testmark.Long(t)
	wantRivalsToFit(t, 80, 500, 26)
}

// wantRivalsToFit has the limits of the smallest node. What the stages hold is what dropping them frees.
func wantRivalsToFit(t *testing.T, branches uint64, length int, mostMiB float64) {
	const budget = 8 << 20
	n := newBare(t, stages.Config{HeaderBytes: budget})
	genesis := n.Head()
	n.extend(20_000)
	n.fetch(tinyBranch(genesis, 1, 20_001))
	for branch := range branches {
		for _, h := range tinyBranch(genesis, 2+branch, length) {
			body, diff, _ := tinyPayload(h.Height)
			if _, err := n.Submit(&chain.Block{Header: h, Body: body, Diff: diff}); err != nil || n.Header(h.Ref()) == nil {
				t.Fatalf("block %s was not taken: %v", h.Ref(), err)
			}
			if h.Height%250 == 0 {
				n.pass(0)
			}
		}
	}
	held := liveHeapMiB()
	runtime.KeepAlive(n)
	held -= liveHeapMiB()
	if t.Logf("%.1f MiB", held); held < 1 || held > mostMiB {
		t.Fail()
	}
}

// See testdata/write/stall_test.go for how the release left each directory.
func TestAReleasedDirectoryWithMoreUnfinalHeadersThanMemoryOpensWhole(t *testing.T) {
	for _, name := range []string{"stalled", "gathered", "reorged", "linking"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			w.transactionBytes = 32
			tip := w.grow(w.genesis, 150, everyTwoSeconds)
			head, final := w.grow(tip.at(40), 111, everyTwoSeconds), uint64(10)
			switch name {
			case "stalled":
				head = tip
			case "gathered": // as far as its first block that wins
				head = head.at(150)
			case "linking":
				head, final = tip, 100
			}
			n := newNode(t, w, releasedDisk(t, "stall", name), stages.Config{WindowHeaders: 16, UnfinalHeaders: 20, AllowStaleStart: true})
			for _, b := range slices.Concat(tip.after(0), head.after(0)) {
				n.saved[b.ref()] = true
			}
			n.mustBoot()
			n.pass(stages.GatherTime)
			n.wantChain(head, final)
			tip = w.grow(tip, 5, everyTwoSeconds)
			n.announce(tip) // the peer fails the test if it is asked for a saved block
			n.wantChain(tip, final)
		})
	}
}

// The chain has to be followed down beside the dead branch, and the tree has no room for both. The
// branches are this long because headers within 4,096 of finality are kept in any crowd.
func TestADeadBranchThatFillsTheTreeDoesNotKeepTheLivingOneOut(t *testing.T) {
	testmark.Long(t)
	const length, window = 4400, 1125
	w := newWorld()
	w.transactionBytes = 32
	lost, live := w.grow(w.genesis, length), w.grow(w.genesis, length+50, heavier(1))
	n := start(t, w, stages.Config{WindowHeaders: window, UnfinalHeaders: window, AllowStaleStart: true})
	for blocks := lost.after(0); len(blocks) > 0; blocks = blocks[2:] {
		n.OfferHeaders(blocks[0].Header, blocks[1].Header)
	}
	n.push(live.at(1))
	n.certify(live.at(1))
	n.cutPower()
	for range 8 {
		n.OfferHeaders(live.Header)
		for i := 0; i < 5000 && n.serveSome(); i++ {
			n.pass(0)
		}
		n.pass(time.Second)
	}
	n.wantHead(live)
	n.wantMode(stages.Live)
}
