package stages_test

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// repairBugFiles lists a directory's files of one kind, oldest first.
func repairBugFiles(n *node, dir, suffix string) (paths []string) {
	names, _ := n.fs.List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, dir+"/"+name)
		}
	}
	return paths
}

// An undo file holds only the past. The tree at the head is whole without it, and so
// is every block. Finality trails the head, as it always does on a running chain.
func TestBugALostUndoFileDoesNotCostTheWholeTree(t *testing.T) {
	n, from, tip := pruned(t, 100)
	n.stop()
	undo := repairBugFiles(n, "state", ".undo")
	if err := n.fs.Remove(undo[len(undo)-1]); err != nil {
		t.Fatal(err)
	}
	n.damaged = true
	n.mustBoot()
	fetched := n.supply(from, tip, 20*time.Second)
	n.certify(tip) // a repair may wait for this
	fetched += n.supply(from, tip, 20*time.Second)
	n.wantState(tip)
	if fetched > stateBytes(tip)/8 {
		t.Errorf("it fetched %d bytes of a state of %d, of which none was damaged", fetched, stateBytes(tip))
	}
}

// The newest tree file holds the records of one block, which are spread over the tree.
func TestBugALostTreeFileCostsAboutWhatWasInIt(t *testing.T) {
	testmark.KnownBug(t, "B58")
	w := newWorld()
	w.ballast = 3000
	tip := w.grow(w.genesis, 40, everyTwoSeconds)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), AllowStaleStart: true})
	n.certify(tip)
	n.supply(from, tip, 3*time.Minute)
	n.wantHead(tip)
	n.stop()
	n.mustBoot() // which begins new files
	w.ballast = 600
	tip = w.grow(tip, 1, everyTwoSeconds)
	from.push(tip)
	n.push(tip)
	n.certify(tip)
	n.stop()
	trees := repairBugFiles(n, "state", ".tree")
	lost, _ := n.fs.Stat(trees[len(trees)-1])
	if err := n.fs.Remove(trees[len(trees)-1]); err != nil {
		t.Fatal(err)
	}
	n.damaged = true
	n.mustBoot()
	fetched := n.supply(from, tip, 3*time.Minute)
	n.wantHead(tip)
	if fetched > stateBytes(tip)/8 {
		t.Errorf("a lost file of %d bytes cost %d bytes of %d", lost.Size(), fetched, stateBytes(tip))
	}
}

// repairBugHalfFetched is a new node that has saved three quarters of a snapshot.
func repairBugHalfFetched(t *testing.T) (n, from *node, tip *block) {
	w := newWorld()
	w.ballast = 100
	tip = w.grow(w.genesis, 30, everyTwoSeconds)
	from = source(t, w, tip)
	n = start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), AllowStaleStart: true})
	n.certify(tip.at(20))
	for range 3 {
		n.serveChunk(from)
	}
	if share := n.Status().SnapshotShare; share != 0.75 {
		t.Fatal("it has", share)
	}
	return n, from, tip
}

func TestBugOneDamagedValueDoesNotCostAnUnfinishedSnapshot(t *testing.T) {
	n, from, tip := repairBugHalfFetched(t)
	n.stop()
	// It is a value that has been fetched, and that a later block writes to.
	for _, key := range slices.Sorted(maps.Keys(tip.at(20).state)) {
		value, path := tip.at(20).state[key], proof.PathOf([]byte(key))
		if path[0] < 0x40 && len(value) > 100 && !bytes.Equal(value, tip.at(25).state[key]) {
			n.spoil("state", value)
			break
		}
	}
	n.mustBoot()
	n.certify(tip.at(25))
	n.serveChunk(from)
	fetched := n.supply(from, tip, 20*time.Second)
	n.wantState(tip)
	if fetched > stateBytes(tip)/8 {
		t.Errorf("after the last quarter had come, it fetched %d bytes of a state of %d again", fetched, stateBytes(tip.at(25)))
	}
}

// Every chunk is saved, and so is every block but one. That one comes 35 s late.
func TestBugOneLateBlockDoesNotCostAWholeSnapshot(t *testing.T) {
	n, from, tip := repairBugHalfFetched(t)
	n.withheld[tip.at(23).ref()] = true
	n.certify(tip.at(25))
	n.serveChunk(from)
	if share := n.Status().SnapshotShare; share != 1 {
		t.Fatal("it has", share)
	}
	for end := n.env.Now().Add(35 * time.Second); n.env.Now().Before(end); {
		n.announce(tip)
	}
	clear(n.withheld)
	fetched := n.supply(from, tip, 20*time.Second)
	n.wantState(tip)
	if fetched > 0 {
		t.Errorf("it fetched %d bytes of a state of %d again", fetched, stateBytes(tip.at(25)))
	}
}

func TestBugADamagedIncomingSnapshotIsReported(t *testing.T) {
	n, from, tip := returning(t, stages.Config{}, true)
	n.certify(tip.at(80))
	n.pass(31 * time.Second)
	n.serveChunk(from)
	n.stop()
	trees := repairBugFiles(n, "state/incoming", ".tree")
	if err := n.fs.Remove(trees[0]); err != nil {
		t.Fatal(err)
	}
	var log bytes.Buffer
	d, err := storage.OpenState(state.Options{FS: n.fs, Dir: "state", Genesis: n.world.genesis.ref(), Log: slog.New(slog.NewTextHandler(&log, nil))})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if _, err := n.fs.Stat("state/incoming"); !strings.Contains(log.String(), trees[0]) {
		t.Fatalf("the log says %q, and of the snapshot: %v", log.String(), err)
	}
}

// A node was fetching the state of an earlier launch. After the relaunch it refuses its
// directory, so its operator deletes blocks/, which is the part that the error is about.
func TestBugASnapshotOfAnotherLaunchDoesNotCondemnAFinalBlock(t *testing.T) {
	earlier := newWorld()
	earlier.rng, earlier.ballast = seeded(99), 5
	_, chunk := source(t, earlier, earlier.grow(earlier.genesis, 20)).chunk(20, proof.Prefix{Len: 1})
	fs := vfs.NewCrashableMem()
	old, err := state.Open(state.Options{FS: fs, Dir: "state", Genesis: chain.Ref{Hash: chain.Hash{1}}, Inline: true})
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(old.Import(chunk), old.Close()); err != nil {
		t.Fatal(err)
	}

	w := newWorld()
	tip := w.grow(w.genesis, 30, everyTwoSeconds)
	n := newNode(t, w, fs, stages.Config{Checkpoint: tip.at(10).ref(), AllowStaleStart: true})
	n.damaged = true
	if n.boot() != nil {
		return // to refuse the directory is right too
	}
	n.certify(tip.at(20))
	n.supply(source(t, w, tip), tip, 2*time.Minute)
	if status := n.Status(); status.Counters.BlocksInvalid > 0 {
		t.Fatalf("it has judged a valid block invalid, and is %s: %s", status.Mode, status.Reason)
	}
}
