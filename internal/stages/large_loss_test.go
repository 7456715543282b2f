package stages_test

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// growLarge adds blocks that each put nearly a megabyte of new keys into an empty state.
// Unlike grow it hashes each value once, and all the blocks have the state of the last.
func (w *world) growLarge(count int) *block {
	b, state := w.genesis, map[string][]byte{}
	var leaves []proof.Leaf
	for height := range count {
		var writes []chain.Write
		for i := range 240 {
			write := chain.Write{Key: fmt.Appendf(nil, "large%d/%d", height, i), Value: bytes.Repeat(fmt.Appendf(nil, "%016x", w.rng.Uint64()), 256)}
			state[string(write.Key)] = write.Value
			writes, leaves = append(writes, write), append(leaves, proof.LeafOf(write.Key, write.Value))
		}
		slices.SortFunc(leaves, func(a, b proof.Leaf) int { return bytes.Compare(a.Path[:], b.Path[:]) })
		diff := chain.NewDiff(writes)
		body := chain.NewBody([][]byte{{1}}, diff)
		fields := chain.Fields{
			Network: network.Genesis.Network(), Height: b.Header.Height + 1, Parent: b.Header.Hash(), Weight: b.Header.Weight + 1,
			BodyHash: body.Hash(), BodyLen: uint32(len(body.Bytes())),
			DiffHash: diff.Hash(), DiffLen: uint32(len(diff.Bytes())), StateRoot: proof.SubtreeHash(leaves, 0),
		}
		everyTwoSeconds(&fields)
		b = &block{Block: &chain.Block{Header: fields.Sign(network.SequencerKey), Body: body, Diff: diff}, parent: b, state: state}
		w.blocks[b.ref()] = b
	}
	return b
}

// replayedAfterLosing has a node with all its blocks lose every file of its tree.
// This returns how many blocks it then applies.
func replayedAfterLosing(t *testing.T, megabytes int) uint64 {
	defer debug.SetGCPercent(debug.SetGCPercent(10)) // the disk is in memory
	w := newWorld()
	tip := w.growLarge(megabytes)
	n := start(t, w, stages.Config{AllowStaleStart: true})
	for _, b := range tip.after(0) {
		n.push(b)
		n.certify(b)
	}
	n.stop()
	n.removeAll(".extents", ".values")
	n.mendAlone(tip, tip.Header.Height)
	return n.Status().Counters.BlocksApplied
}

func TestBugAnArchiveMendsALossOfMoreThanItsMemory(t *testing.T) {
	testmark.Long(t)
	if applied := replayedAfterLosing(t, 290); applied > 0 {
		t.Errorf("it replayed %d blocks", applied)
	}
}
