package stages_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

// bulky is a write that is worth a pass by itself.
func bulky(key []byte) []byte {
	return chain.Write{Key: key, Value: make([]byte, chain.MaxValueBytes)}.Append(nil)
}

// segmentsOf returns three segments, each worth a pass, whose writes come to a
// block's diff once the later have replaced the earlier. Genesis has none.
func segmentsOf(b *block) [][]byte {
	if b == nil || b.Diff.Len() == 0 {
		return make([][]byte, 3)
	}
	w := slices.Collect(b.Diff.Writes())
	return [][]byte{
		slices.Concat(bulky(w[0].Key), bulky(w[1].Key)),
		w[0].Append(bulky(w[2].Key)),
		w[2].Append(w[1].Append(bulky(w[1].Key))),
	}
}

// stream hands over the first segments of an attempt on a block's parent.
func (n *node) stream(b *block, attempt uint64, segments [][]byte) {
	for i, writes := range segments {
		n.Speculate(b.parent.ref(), attempt, i, writes)
	}
}

// pushAlreadyApplied checks that a block becomes the head with no more of its entries written.
func (n *node) pushAlreadyApplied(b *block) {
	n.t.Helper()
	n.pass(0)
	n.wantHead(b.parent)
	before := n.state.Stats().ValueBytes
	n.push(b)
	n.wantHead(b)
	if wrote := n.state.Stats().ValueBytes - before; wrote > 0 {
		n.t.Fatalf("block %s wrote %d bytes that should have been applied early", b.ref(), wrote)
	}
}

func TestAStreamedBlockIsAppliedEarlyButCountsOnlyOnceItIsSigned(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	next := w.grow(w.genesis, 4)
	n.push(next.parent.after(0)...)
	for i, writes := range segmentsOf(next) {
		n.Speculate(next.parent.ref(), 7, i, writes)
		n.pass(0)
		n.checkAnswers()
	}
	if saved := n.Status().Saved.Diffs; saved != 3 || n.state.Head() != next.parent.ref() {
		t.Fatalf("%d diffs are saved, and the state is at %s", saved, n.state.Head())
	}
	n.pushAlreadyApplied(next)
}

func TestSegmentsWaitForTheirParent(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	next := w.grow(w.genesis, 3)
	n.stream(next, 1, segmentsOf(next))
	n.push(next.parent.after(0)...)
	n.pushAlreadyApplied(next)
}

func TestTheAttemptThatBeganLastIsFollowedAndReplaysAreIgnored(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	next := w.grow(w.genesis, 1)
	for i, writes := range segmentsOf(next) {
		n.Speculate(w.genesis.ref(), 9, i, bulky([]byte("abandoned")))
		n.pass(0)
		n.Speculate(w.genesis.ref(), 2, i, writes)
		n.pass(0)
	}
	n.stream(next, 2, segmentsOf(next)[:2])
	n.pushAlreadyApplied(next)
}

func TestAStreamThatLiesOrIsNeverSignedHoldsNothingUp(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	lied := w.grow(w.genesis, 1)
	n.stream(lied, 1, segmentsOf(w.grow(lied, 1)))
	n.push(lied)
	n.wantHead(lied)

	withheld, rival := w.grow(lied, 1, heavier(5)), w.grow(lied, 1)
	n.stream(withheld, 1, segmentsOf(withheld))
	n.push(rival)
	n.wantHead(rival)

	// A reorg takes the parent from under an open block.
	orphan := w.grow(rival, 1)
	n.stream(orphan, 1, segmentsOf(orphan))
	n.push(withheld, orphan)
	n.wantHead(withheld)

	bad := w.grow(withheld, 1, wrongRoot)
	n.stream(bad, 1, segmentsOf(bad))
	n.push(bad)
	n.wantHead(withheld)
}

func TestAPowerCutForgetsWhatWasAppliedSpeculatively(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	lost := w.grow(w.genesis, 3)
	n.push(lost.parent.after(0)...)
	n.stream(lost, 1, segmentsOf(lost))
	n.pass(0)
	flush(n)
	n.cutPower()
	n.wantHead(lost.parent)
	other := w.grow(lost.parent, 1)
	n.push(other)
	n.wantHead(other)
}

func TestASequencerThatNeverSignsCostsBoundedMemoryAndDisk(t *testing.T) {
	const boundBytes = 24 << 20 // a tenth of what is streamed
	w := newWorld()
	n := start(t, w, stages.Config{})
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	for attempt := range 20 {
		unknown := chain.Ref{Height: 1, Hash: chain.Hash{byte(attempt)}}
		for index := range 100 {
			n.Speculate(w.genesis.ref(), uint64(attempt), index, bulky([]byte{byte(index)}))
			n.Speculate(unknown, uint64(attempt), index, bulky([]byte{byte(index)}))
			n.pass(0)
		}
	}
	// The disk is in memory too.
	written := n.state.Stats().WrittenBytes
	if held := heap() - before - written; written > boundBytes || held > boundBytes {
		t.Fatalf("wrote %d bytes, and holds %d", written, held)
	}
	next := w.grow(w.genesis, 2)
	n.push(next.parent)
	n.stream(next, 1, segmentsOf(next))
	n.pushAlreadyApplied(next)
}
