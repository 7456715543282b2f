package finality

import (
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// fitKeys plans to delete the saved blocks whose key the genesis has retired.
func (p *Plan) fitKeys() error {
	retired, err := storage.Retired(p.store, p.config.Genesis)
	if err != nil {
		return err
	}
	if len(retired) > 0 {
		p.config.Log.Warn("saved blocks are signed with a key that the genesis has retired, and are dropped", "count", len(retired), "first", retired[0])
		p.RetiredUpTo = max(p.RetiredUpTo, retired[len(retired)-1].Height)
	}
	if slices.Contains(retired, p.Checked) {
		p.Checked = chain.Ref{}
	}
	p.Keys, p.batch.Discards = p.config.Genesis.Sequencers, retired
	p.HighWater, err = p.markBelowRetired(p.HighWater, retired)
	return err
}

// markBelowRetired takes each block of a high-water mark back below the retired ones
// on its chain, which could never be regained. Those must still be in the store.
func (p *Plan) markBelowRetired(w blockstore.HighWater, retired []chain.Ref) (_ blockstore.HighWater, err error) {
	isRetired, lowest := map[chain.Ref]bool{}, uint64(math.MaxUint64)
	for _, block := range retired {
		isRetired[block], lowest = true, min(lowest, block.Height)
	}
	lower := func(h *chain.Header) *chain.Header {
		if h == nil || h.Height == 0 {
			return nil
		}
		kept, drop := h, p.config.Genesis.VerifyHeader(h) != nil // the store may have lost it
		for h != nil && err == nil && (drop || h.Height > lowest) {
			if h, err = p.savedParent(h); drop {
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
func (p *Plan) savedParent(h *chain.Header) (*chain.Header, error) {
	if h.ParentRef() == p.config.Genesis.First() {
		return p.config.Genesis.Block().Header, nil
	}
	entries, err := p.store.Entries(h.Height-1, h.Height-1)
	for _, e := range entries {
		if e.Header.Hash() == h.Parent {
			return e.Header, nil
		}
	}
	return nil, err
}
