package finality

import (
	"fmt"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// fitKeys plans for the saved blocks whose key the genesis has retired. The state leaves the unfinal ones, and they are
// deleted. A final block stays, and its header is fetched again; see storage.HideVoid.
//
// A genesis that disowns a final block may instead be mistaken, and nothing here can tell. So then the unfinal
// blocks are only hidden too, and a start with the right file finds them all.
func (p *Plan) fitKeys() error {
	found, err := storage.FindDisowned(p.store, p.config.Genesis)
	if err != nil {
		return err
	}
	for _, span := range found.Rekeyed {
		p.Rekeyed, p.Gaps = p.Rekeyed.With(span.First, span.Last), p.Gaps.With(span.First, span.Last)
	}
	if p.retired = found.Unfinal; len(p.retired) > 0 {
		p.config.Log.Warn("saved blocks are signed with a key that the genesis has retired, and are dropped", "count", len(p.retired), "first", p.retired[0])
	}
	for _, block := range p.retired {
		p.RetiredUpTo, p.Rekeyed = max(p.RetiredUpTo, block.Height), p.Rekeyed.With(block.Height, block.Height)
	}
	if found.Final.Height > 0 {
		p.config.Log.Warn("final blocks are signed with a key that the genesis does not list for their heights; they stay, and their headers are not served until peers "+
			"have supplied the right signatures; if none does, check --genesis", "heights", fmt.Sprint(found.Rekeyed))
	} else {
		p.batch.Discards = p.retired
	}
	if slices.Contains(p.retired, p.Checked) {
		p.Checked = chain.Ref{}
	}
	p.Keys = p.config.Genesis.Sequencers
	p.HighWater, err = p.markBelowRetired(p.HighWater, p.retired)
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
		_, final := storage.RunAt(slices.Concat(p.Earlier, p.Final), h.Height)
		kept, drop := h, !final && p.config.Genesis.VerifyHeader(h) != nil // the store may have lost it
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
