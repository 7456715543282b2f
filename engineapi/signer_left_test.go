package engineapi

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

func TestLeftBlocksWaitInTheirOrderOnceThoughTheClientHadSomeOfThem(t *testing.T) {
	r := newKeptRig(t)
	r.accept(0, 1, 2)
	var left []leftBlock
	for i, raw := range r.kept.raws() {
		id := removedID{Number: uint64(i + 1), Hash: common.Hash{byte(i + 1)}}
		left = slices.Insert(left, 0, leftBlock{removedBlock{ID: id, Transactions: [][]byte{raw}}, common.Hash{byte(i)}})
	}
	check(t, r.add(r.snapshot().nextBranch(removedBlocks{left[2].removedBlock}), nil))
	for range 2 {
		check(t, r.saveLeft(left))
		var nonces []uint64
		for _, waiting := range r.backlog().order {
			nonces = append(nonces, waiting.nonce)
		}
		if branch := r.snapshot().latestBranch(); branch != 2 || !slices.Equal(nonces, []uint64{0, 1, 2}) {
			t.Fatalf("the nonces %v wait, in branch %d", nonces, branch)
		}
	}
	check(t, r.add(r.snapshot().newRecord(ofDone, [][]byte{left[0].ID.Hash[:], left[1].ID.Hash[:], left[2].ID.Hash[:]}), nil))
	if check(t, r.saveLeft(left)); !r.backlog().isEmpty() {
		t.Error("blocks that were done wait again")
	}
}
