package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// follow gives a node so many more blocks of about 2.5 KB, and makes them final as they come.
func (n *node) follow(tip *block, count int) *block {
	n.world.transactionBytes = 2000
	for range count / 4 {
		tip = n.world.grow(tip, 4)
		n.pour(tip.after(tip.Header.Height - 4))
		n.OfferCertificate(tip.certificate())
		flush(n) // or the blocks since its last checkpoint stay on disk
		n.pass(time.Second)
	}
	return tip
}

// wantRecent checks how many consecutive blocks up to the tip the node offers, and reads them.
func (n *node) wantRecent(tip *block, least, most uint64) {
	n.t.Helper()
	_, held := n.Held()
	last := held[len(held)-1]
	if count := last.Last + 1 - last.First; last.Last != tip.Header.Height || count < least || count > most {
		n.t.Fatalf("it offers the blocks %v, and should offer the last %d to %d", held, least, most)
	}
	n.wantBlocks(tip, last.First, last.Last)
}

func TestExtraBlocksTakeAQuarterOfTheStateAndGiveWayAsTheDiskFills(t *testing.T) {
	t.Parallel()
	w := newWorld()
	n := start(t, w, stages.Config{History: 10, ExtraHistory: true, MemoryBytes: 32 << 10})
	n.size = 2 << 20 // a quarter is about 125 blocks, with their headers and commits. Up to 64 more come between two measurements
	tip := n.follow(w.genesis, 500)
	n.wantRecent(tip, 110, 200)

	n.cutPower()
	n.wantRecent(tip, 110, 200)

	n.free = func() int64 { return 1 << 30 }
	before, _ := n.store.Stats()
	if before.LogBytes < n.size/5 || before.LogBytes > n.size/2 {
		t.Errorf("its logs take %d bytes", before.LogBytes)
	}
	tip = n.follow(tip, 100)
	n.wantRecent(tip, 10, 90)
	if after, _ := n.store.Stats(); after.LogBytes >= before.LogBytes {
		t.Errorf("its files have gone from %d to %d bytes", before.LogBytes, after.LogBytes)
	}

	n.free = nil
	n.wantRecent(n.follow(tip, 300), 110, 200)
}

func TestAGivenCountIsKeptExactlyWhateverTheStateAndTheDisk(t *testing.T) {
	t.Parallel()
	for _, free := range []int64{1 << 30, 1 << 40} {
		w := newWorld()
		n := start(t, w, stages.Config{History: 100, MemoryBytes: 32 << 10})
		n.size, n.free = 2<<20, func() int64 { return free }
		n.wantRecent(n.follow(w.genesis, 200), 100, 100)
	}
}

func TestSkippedBlocksAreNotFetchedOnlyToBeKeptAsExtra(t *testing.T) {
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{History: 5, ExtraHistory: true})
	n.size = 2 << 20
	tip = n.follow(tip, 40)
	n.serve()
	if n.wantRecent(tip, 50, 51); len(n.needs()) > 0 {
		t.Error("it asks for the blocks", n.needs())
	}
}

func TestExtraBlocksGiveWayToASecondStateOnlyIfThatMakesRoom(t *testing.T) {
	t.Parallel()
	w := newWorld()
	first := w.grow(w.genesis, 4)
	n := start(t, w, stages.Config{History: 10, ExtraHistory: true, MemoryBytes: 32 << 10})
	n.pour(first.after(0))
	n.restartWith(first.ref())
	n.size = 2 << 20
	tip := n.follow(first, 100)
	n.wantRecent(tip, 104, 104)
	before, _ := n.store.Stats()
	last := tip
	tip = w.grow(tip, 40)
	n.firstBlock, n.free = tip.Header.Height-5, func() int64 { return 0 }
	from := source(t, w, tip)
	n.certify(tip)
	n.hear(tip, time.Minute)
	n.wantWaitForRoom()
	if _, held := n.Held(); held[0].First != 1 || held[0].Last < last.Header.Height {
		t.Fatalf("it has only the blocks %v, though all of them would not make room", held)
	}

	nearly := n.Status().LacksRoomBytes - before.LogBytes/4
	n.free = func() int64 { // there is room once a quarter of the blocks are gone
		if now, _ := n.store.Stats(); now.LogBytes < before.LogBytes*3/4 {
			return 1 << 40
		}
		return nearly
	}
	for range 30 { // the chain goes on, as only a node that saves something compacts its logs
		tip = w.grow(tip, 1)
		n.sync(from, tip, 3*time.Second)
	}
	n.wantHead(tip)
}

func TestExtraBlocksGiveWayToADownloadThatRunsOutOfRoom(t *testing.T) {
	testmark.KnownBug(t, "B5416")
	w := newWorld()
	first := w.grow(w.genesis, 4)
	n := start(t, w, stages.Config{History: 10, ExtraHistory: true, MemoryBytes: 32 << 10})
	n.pour(first.after(0))
	n.restartWith(first.ref())
	n.size = 2 << 20
	tip := w.grow(n.follow(first, 100), 40)
	before, _ := n.store.Stats()
	n.firstBlock = tip.Header.Height - 5
	from := source(t, w, tip)
	n.certify(tip)
	if n.hear(tip, time.Minute); n.HasState() {
		t.Fatal("it has not begun to skip")
	}
	n.free = func() int64 { // there is room once a quarter of the blocks are gone
		if now, _ := n.store.Stats(); now.LogBytes < before.LogBytes*3/4 {
			return 1 << 40
		}
		return 0
	}
	for range 30 {
		tip = w.grow(tip, 1)
		n.sync(from, tip, 3*time.Second)
	}
	n.wantHead(tip)
}
