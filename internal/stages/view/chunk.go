package view

import (
	"errors"
	"fmt"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// Chunk reads the finalized block's state under a prefix, or the largest leftmost part of it that fits a chunk.
// No reorg can change that state, so the node need not be live. One that has halted, or has no state, fails with ErrNotLive.
// Idle is as in a Selector.
func (v *View) Chunk(prefix proof.Prefix, idle func(wait func())) (*chain.Header, *proof.Chunk, error) {
	var deadline <-chan time.Time
	for {
		p := v.latest.Load()
		if p.Mode == Halted || !p.HasState {
			return nil, nil, fmt.Errorf("%w: %s: %s", ErrNotLive, p.Mode, p.Reason)
		}
		var chunk *proof.Chunk
		err := v.patched(idle, func() (err error) {
			chunk, err = v.state.Export(p.Finalized.Ref(), prefix, proof.MaxChunkBytes)
			return err
		})
		switch {
		case errors.Is(err, statedb.ErrCorrupt):
			return nil, nil, v.damaged(ErrNotLive, err)
		case !errors.Is(err, statedb.ErrNotRetained):
			return p.Finalized, chunk, err
		case v.awaitNext(p, &deadline):
			continue // finality has moved under the reader
		}
		return nil, nil, fmt.Errorf("%w: %v", ErrNotLive, err)
	}
}
