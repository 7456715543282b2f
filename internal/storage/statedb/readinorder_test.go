package statedb

import (
	"io"
	"sync/atomic"
	"testing"

	"github.com/tessel-network/tessel/chain"
)

func TestBlocksReadAtOnceComeInOrderUpToTheFirstThatFails(t *testing.T) {
	const count, readers = 50, 3
	for bad := range count + 1 {
		var yielded atomic.Int64
		var last error
		for b, err := range ReadInOrder(count, readers, func(i int) (Block, error) {
			if i >= int(yielded.Load())+readers*readerBlocks {
				t.Errorf("block %d is read after only %d", i, yielded.Load())
			}
			if i == bad || i == bad+readerBlocks {
				return Block{}, io.ErrUnexpectedEOF
			}
			return Block{Ref: chain.Ref{Height: uint64(i)}, Diff: chain.NewDiff(nil)}, nil
		}) {
			if last != nil || (err == nil && int64(b.Ref.Height) != yielded.Add(1)-1) {
				t.Fatalf("block %d came after %d and %v", b.Ref.Height, yielded.Load(), last)
			}
			last = err
		}
		if int(yielded.Load()) != bad || (last == nil) != (bad == count) {
			t.Fatalf("%d blocks and %v, where block %d fails", yielded.Load(), last, bad)
		}
	}
}
