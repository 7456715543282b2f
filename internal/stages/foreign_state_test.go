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

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// The salvage is at block 40, and only a peer's chunk can lift the base from there.
func TestARestartAfterASalvageDoesNotLetAPeerPutTheBaseBelowTheCheckpoint(t *testing.T) {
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
	tip = n.world.grow(tip, 39, everyTwoSeconds)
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
