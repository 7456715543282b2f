package fetch

import (
	"math"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/wire"
)

func TestAStatusOffersExactlyTheBlocksOfALongSlice(t *testing.T) {
	// The first stretch is cut by block 0, and the last span is the recent blocks.
	held := []wire.Span{{First: 1, Last: 3}}
	for at := uint64(16); at < 3200; at += 16 {
		held = append(held, wire.Span{First: at, Last: at + 3})
	}
	held = append(held, wire.Span{First: 3205, Last: 3300})
	var s supplier
	s.blocks, s.slices = fold(held)
	if len(s.blocks) > wire.MaxSpans {
		t.Fatalf("%d spans", len(s.blocks))
	}
	for height := range uint64(3400) {
		want := uint64(math.MaxUint64)
		if i := slices.IndexFunc(held, func(span wire.Span) bool { return span.Last >= height }); i >= 0 {
			want = max(height, held[i].First)
		}
		if got := s.nextBlock(height); got != want {
			t.Fatalf("from %d the next block is %d, not %d", height, got, want)
		}
	}
}

func TestAbsurdSlicesNeverNameALowerHeight(t *testing.T) {
	const most = math.MaxUint64
	for _, claim := range []wire.Slices{{Last: most}, {Last: most, Blocks: 1}, {First: 1, Last: most, Blocks: 1, Period: most}} {
		if next := (&supplier{slices: claim}).nextBlock(5); next != most {
			t.Errorf("%+v offers block %d", claim, next)
		}
	}
}
