package stages_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// withAWaitingValue is a pruned node without a checkpoint, at block 40. The value of one key waits for the
// sweep, though its block is pruned. Block 45 replaces it, and block 42 has a change, and may be refused by a rule.
func withAWaitingValue(t *testing.T, byRule bool, change func(*chain.Fields)) (n *node, tip *block, key string) {
	w := newWorld()
	w.ballast = 300
	swept := w.grow(w.genesis, 10, everyTwoSeconds)
	w.ballast = 60
	writer := w.grow(swept, 1, everyTwoSeconds)
	w.ballast = 0
	head := w.grow(writer, 29, everyTwoSeconds)
	config := stages.Config{History: 4, MemoryBytes: 8 << 10, AllowStaleStart: true}
	if byRule {
		config.Rule = refusesHeight(42)
	}
	n = start(t, w, config)
	for _, b := range head.after(0) {
		n.push(b)
		n.certify(b)
		flush(n)
	}
	if _, err := n.store.Diff(writer.ref()); err == nil {
		t.Fatal("the block was not pruned")
	}
	below := w.grow(w.grow(w.grow(head, 1, everyTwoSeconds), 1, everyTwoSeconds, change), 2, everyTwoSeconds)
	for w.ballast = 60; ; {
		tip = w.grow(below, 1, everyTwoSeconds)
		for _, key := range slices.Sorted(maps.Keys(writer.state)) {
			if value := writer.state[key]; len(value) > 100 && !bytes.Equal(value, swept.state[key]) && !bytes.Equal(value, tip.state[key]) {
				w.ballast = 0
				return n, w.grow(tip, 10, everyTwoSeconds), key
			}
		}
	}
}

// loseValue has a query find that a value is gone, and then finality pass the head.
func (n *node) loseValue(tip *block, key string) {
	n.spoil("state", tip.at(40).state[key])
	n.firstBlock = 30
	_, _ = n.View().State(stages.Selector{}, [][]byte{[]byte(key)}, false)
	n.certify(tip.at(50))
}

func TestALostValueThatIsReplacedCostsNoReplayIfItsHashIsLeft(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip, key := withAWaitingValue(t, false, everyTwoSeconds)
	n.loseValue(tip, key)
	n.supply(source(t, n.world, tip), tip, 20*time.Second)
	n.wantState(tip)
	n.wantBaseZero()
	if n.Status().Counters.StatesSalvaged == 0 {
		t.Error("the damage was not noticed")
	}
	if !slices.ContainsFunc(n.changes, func(c stages.HeadChange) bool { return c.Head.Height == 45 && len(c.Added) == 5 }) {
		t.Error("listeners were not told of the blocks that the repair applied")
	}
}

func TestARepairFromTheHashOfAValuePassesOverNoInvalidBlock(t *testing.T) {
	testmark.Slow(t)
	for name, c := range map[string]struct {
		change        func(*chain.Fields)
		byRule, valid bool
	}{
		"a valid block":  {change: everyTwoSeconds, valid: true},
		"a wrong root":   {change: wrongRoot},
		"a wrong weight": {change: func(f *chain.Fields) { f.Weight = 1 }},
		"a broken rule":  {change: everyTwoSeconds, byRule: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, tip, key := withAWaitingValue(t, c.byRule, c.change)
			n.loseValue(tip, key)
			for end := n.env.Now().Add(20 * time.Second); n.env.Now().Before(end); n.serve() {
				n.announce(tip)
				if _, missing := n.MissingState(); len(missing) > 0 {
					n.OfferChunk(tip.at(50).ref(), wholeChunk(tip.at(50)), func(error) {})
				}
			}
			if at := n.state.Head(); at.Height >= 42 != c.valid {
				t.Errorf("the state is at %s", at)
			}
		})
	}
}

// refusesHeight is an embedder's rule.
type refusesHeight uint64

func (r refusesHeight) Check(b *chain.Block) error {
	if b.Header.Height == uint64(r) {
		return chain.ErrInvalid
	}
	return nil
}

func TestAPowerCutAnywhereInARepairFromTheHashOfAValueLeavesARightState(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, tip, key := withAWaitingValue(t, false, everyTwoSeconds)
	from := source(t, first.world, tip)
	first.stop()
	first.spoil("state", tip.at(40).state[key])
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	finish := func(n *node) {
		n.damaged, n.firstBlock = true, 30
		n.mustBoot()
		_, _ = n.View().State(stages.Selector{}, [][]byte{[]byte(key)}, false)
		n.certify(tip.at(50))
		n.supply(from, tip, 20*time.Second)
		n.wantState(tip)
		n.wantBaseZero()
	}
	finish(first)
	for _, c := range cuts {
		n := newNode(t, first.world, c.fs, first.config)
		n.promises = c.promises
		finish(n)
	}
}
