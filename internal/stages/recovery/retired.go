package recovery

import (
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// markBelowRetired takes each block of a high-water mark back below the retired ones
// on its chain, which could never be regained. Those must still be in the store.
func (t *Terms) markBelowRetired(store storage.Store, w blockstore.HighWater, retired []chain.Ref) (_ blockstore.HighWater, err error) {
	isRetired, lowest := map[chain.Ref]bool{}, uint64(math.MaxUint64)
	for _, block := range retired {
		isRetired[block], lowest = true, min(lowest, block.Height)
	}
	lower := func(h *chain.Header) *chain.Header {
		if h == nil || h.Height == 0 {
			return nil
		}
		kept, drop := h, t.Genesis.VerifyHeader(h) != nil // the store may have lost it
		for h != nil && err == nil && (drop || h.Height > lowest) {
			if h, err = t.savedParent(store, h); drop {
				kept = h
			}
			drop = h != nil && isRetired[h.Ref()]
		}
		w.Unknown = w.Unknown || kept == nil
		return kept
	}
	w.Pending = slices.Clone(w.Pending)
	for i, h := range w.Pending {
		w.Pending[i] = lower(h)
	}
	w.Pending = slices.DeleteFunc(w.Pending, func(h *chain.Header) bool { return h == nil })
	w.Head = lower(w.Head)
	return w, err
}

// savedParent is nil if the header has been lost.
func (t *Terms) savedParent(store storage.Store, h *chain.Header) (*chain.Header, error) {
	if h.Height == 1 {
		return t.Genesis.Origin().Header, nil
	}
	entries, err := store.Entries(h.Height-1, h.Height-1)
	for _, e := range entries {
		if e.Header.Hash() == h.Parent {
			return e.Header, nil
		}
	}
	return nil, err
}
