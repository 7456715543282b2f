package rpc

import (
	"context"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/proof"
)

// sparseState has one empty subtree after another.
type sparseState struct {
	Chain
	reads int
}

func (s *sparseState) Held(_ stages.Selector, at proof.Prefix, _ int) (*chain.Header, *proof.Chunk, error) {
	s.reads++
	return nil, &proof.Chunk{Prefix: proof.Prefix{Bits: at.Bits, Len: 40}}, nil
}

func TestAScansPageEndsOnceItsRequestIsSpent(t *testing.T) {
	state := new(sparseState)
	page := &scanPage{chain: state}
	page.at.limit = defaultScanLimit
	ctx, spend := context.WithCancel(t.Context())
	defer spend()
	for !page.ending {
		piece, err := page.Piece(ctx)
		if err != nil {
			t.Fatal(err)
		}
		piece(nil)
		page.Advance()
		spend()
	}
	if state.reads != 1 || page.at.finished {
		t.Errorf("it has read %d subtrees", state.reads)
	}
}
