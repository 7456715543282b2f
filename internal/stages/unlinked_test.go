package stages_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// farFromCheckpoint is a node that has yet to start, with a checkpoint at block 10 of 100. Its peer holds back the headers below 80.
func farFromCheckpoint(t *testing.T) (n, from *node, tip *block) {
	w := newWorld()
	w.ballast = 2
	tip = w.grow(w.genesis, 100, everyTwoSeconds)
	n = newNode(t, w, vfs.NewCrashableMem(), stages.Config{Checkpoint: tip.at(10).ref(), WindowHeaders: 16, AllowStaleStart: true})
	return n, source(t, w, tip), tip
}

// fetchUnlinked has such a node fetch each quarter of the state at another block.
func (n *node) fetchUnlinked(from *node, tip *block) {
	n.serve()
	n.firstHeader = 80
	for _, height := range []uint64{90, 92, 94, 96} {
		n.certify(tip.at(height))
		n.serveChunk(from)
	}
}

func TestTheStateIsFetchedWhileHeadersAreLinkedButIsNotUsedBefore(t *testing.T) {
	t.Parallel()
	n, from, tip := farFromCheckpoint(t)
	n.mustBoot()
	n.fetchUnlinked(from, tip)
	for range 2 {
		n.hear(tip, 2*time.Minute)
		n.wantMode(stages.Syncing)
		n.wantHead(n.world.genesis)
		if _, chunk := n.chunk(0, proof.Prefix{}); n.Status().SnapshotShare != 1 || n.Status().Base.Height > 0 || chunk != nil && len(chunk.Entries) > 0 {
			t.Fatalf("it serves %v, and its status is %+v", chunk, n.Status())
		}
		n.cutPower()
	}
	n.firstHeader, n.firstBlock = 0, 90
	n.wantSavedHeadersNeverToFall()
	if fetched := n.supply(from, tip, 10*time.Second); fetched > 0 || n.Status().Base != tip.at(96).ref() {
		t.Errorf("it has fetched %d bytes again, and its base is %s", fetched, n.Status().Base)
	}
	n.wantState(tip)
}

func TestAStateThatTurnsOutNotToFollowTheCheckpointIsNeverUsed(t *testing.T) {
	t.Parallel()
	n, _, tip := farFromCheckpoint(t)
	other := n.world.grow(tip.at(5), 95, everyTwoSeconds)
	from := source(t, n.world, other)
	n.mustBoot()
	n.fetchUnlinked(from, other)
	if share := n.Status().SnapshotShare; share != 1 {
		t.Fatal("it has only", share)
	}
	n.firstHeader = 0
	for range 2 {
		n.hear(other, time.Minute)
		n.wantMode(stages.Halted)
		n.wantHead(n.world.genesis)
		n.cutPower()
	}
	n.stop()
	n.config.Checkpoint, n.promises = other.at(10).ref(), promises{saved: map[chain.Ref]bool{}}
	n.mustBoot()
	n.supply(from, other, 10*time.Second)
	n.wantState(other)
}

func TestADamagedDownloadIsRepairedOnceItIsLinked(t *testing.T) {
	t.Parallel()
	n, from, tip := farFromCheckpoint(t)
	n.mustBoot()
	n.fetchUnlinked(from, tip)
	n.stop()
	n.removeAll(".values")
	n.damaged = true
	n.mustBoot()
	n.hear(tip, time.Minute)
	n.firstHeader = 0
	if n.supply(from, tip, time.Minute); n.Status().Counters.StatesSalvaged == 0 {
		t.Error("it has kept nothing")
	}
	n.wantState(tip)
}

func TestAPowerCutAnywhereInAnUnlinkedDownloadLosesNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, from, tip := farFromCheckpoint(t)
	var cuts []cut
	var shares []float64
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	first.mustBoot()
	first.serve()
	first.firstHeader = 80
	for _, height := range []uint64{90, 92, 94, 96} {
		for share := first.Status().SnapshotShare; len(shares) < len(cuts); {
			shares = append(shares, max(share-0.25, 0)) // the last quarter was on its way to the disk
		}
		first.certify(tip.at(height))
		first.serveChunk(from)
	}
	first.firstHeader = 0
	first.supply(from, tip, 5*time.Second)
	for i, c := range cuts {
		n := newNode(t, first.world, c.fs, first.config)
		n.promises = c.promises
		n.mustBoot()
		if saved := shares[min(i, len(shares)-1)]; n.Status().SnapshotShare < saved && !n.HasState() {
			t.Fatalf("it had saved %v of the state, and has %v after cut %d", saved, n.Status().SnapshotShare, i)
		}
		n.certify(tip.at(96))
		n.supply(from, tip, 10*time.Second)
		n.wantState(tip)
	}
}

func (n *node) wantSavedHeadersNeverToFall() {
	highest := uint64(0)
	n.Listen(stages.Listener{Changed: func() {
		saved := n.Status().Saved.Headers
		if highest = max(highest, saved); saved < highest {
			n.t.Errorf("the saved headers fell from %d to %d", highest, saved)
		}
	}})
}

// A thief has certified a rival far above the true chain, and supplies its state, but no headers that would give him away.
func TestAStateThatRestsOnARevokedCertificateIsForgotten(t *testing.T) {
	t.Parallel()
	for _, hasState := range []bool{false, true} {
		for _, when := range []string{"running", "stopped", "cut"} {
			for _, wait := range []time.Duration{0, time.Minute} {
				t.Run(fmt.Sprint("with a state: ", hasState, ", ", when, ", after ", wait), func(t *testing.T) {
					w, heir := newWorld(), refchain.NewNetwork(2).FinalityKey
					tip := w.grow(w.genesis, 60, everyTwoSeconds)
					rival := w.grow(tip.at(30), 170, everyTwoSeconds)
					from, thief := source(t, w, tip), source(t, w, rival)
					n := newNode(t, w, vfs.NewCrashableMem(), stages.Config{Checkpoint: tip.at(10).ref(), WindowHeaders: 16, AllowStaleStart: true})
					n.config.Genesis, n.size, n.damaged = refchain.NewNetwork(1).Genesis, largeStateBytes, true
					refchain.AddRules(n.config.Genesis, 1)
					n.mustBoot()
					n.AskPeersWith(func(uint64) bool { return true })
					if n.serve(); hasState {
						n.certify(tip.at(20))
						n.supply(from, tip.at(20), 5*time.Second)
						n.firstBlock = 50
						n.certify(tip.at(25))
					}
					n.firstHeader, n.firstBlock = 190, 50
					n.certify(rival)
					for range 4 {
						n.serve()
						n.serveChunk(thief)
					}
					n.hear(rival, wait)
					n.serveChunk(thief)
					imported, _ := n.state.Importing()
					if aside, _ := n.state.Aside(); max(imported.Highest, aside.Highest) != 200 {
						t.Fatal("it has nothing of the thief's:", n.Status().Reason)
					}
					record := n.config.Genesis.NextRecord()
					record.FinalityKey = refchain.Public(heir)
					next, err := n.config.Genesis.With(refchain.SignRecord(record.Certified(chain.SignCertificate(n.config.Genesis.Network(), tip.at(55).ref(), heir)), 1))
					if err != nil {
						t.Fatal(err)
					}
					switch n.config.Genesis = next; when {
					case "running":
						n.TakeRules(next, func() {}, func() {})
					case "stopped":
						n.stop()
						n.mustBoot()
					default:
						n.cutPower()
					}
					n.firstHeader = 0
					n.supply(from, tip, 2*time.Minute)
					n.wantState(tip)
				})
			}
		}
	}
}
