package storage

import (
	"crypto/ed25519"
	"slices"
	"sync/atomic"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// HideVoid wraps a store so that a header with a void signature counts as lost. Nothing then reads or serves it, and it
// is fetched again like any lost header. Its payload and its marks stay, and so does the header itself, should the keys change back.
//
// A signature is void if it is not by the key that the progress lists for its height. Only those at the Rekeyed heights are checked.
func HideVoid(store Store, p blockstore.Progress) Store {
	if len(p.Rekeyed) == 0 || len(p.Keys) == 0 {
		return store
	}
	return voidHidden{store, p.Rekeyed, &chain.Genesis{Sequencers: p.Keys}}
}

// VoidHider is HideVoid for a store whose keys change while it is being read.
type VoidHider struct {
	Store
	hidden atomic.Pointer[Store]
}

// Hide must be called before the first read, and whenever the progress's Keys have changed.
func (s *VoidHider) Hide(p blockstore.Progress) { s.hidden.Store(new(HideVoid(s.Store, p))) }

// Entries implements Store.
func (s *VoidHider) Entries(first, last uint64) ([]blockstore.Entry, error) {
	return (*s.hidden.Load()).Entries(first, last)
}

// Headless implements Store.
func (s *VoidHider) Headless(first, last uint64) (blockstore.Headless, error) {
	return (*s.hidden.Load()).Headless(first, last)
}

type voidHidden struct {
	Store
	rekeyed blockstore.Spans
	keys    *chain.Genesis // has nothing but the keys, since some tools are given no genesis
}

func (s voidHidden) isVoid(e blockstore.Entry) bool {
	h, hash := e.Header, e.Header.Hash()
	return s.rekeyed.Has(h.Height) && !h.IsFirst() && !ed25519.Verify(s.keys.SequencerKey(h.Height), hash[:], h.Signature())
}

// Entries implements Store.
func (s voidHidden) Entries(first, last uint64) ([]blockstore.Entry, error) {
	entries, err := s.Store.Entries(first, last)
	return slices.DeleteFunc(entries, s.isVoid), err
}

// Headless implements Store.
func (s voidHidden) Headless(first, last uint64) (blockstore.Headless, error) {
	headless, err := s.Store.Headless(first, last)
	for _, span := range s.rekeyed {
		if err != nil || span.Last < first || last < span.First {
			continue
		}
		var entries []blockstore.Entry
		entries, err = s.Store.Entries(max(span.First, first), min(span.Last, last))
		for _, e := range entries {
			if s.isVoid(e) {
				headless = headless.With(e.Header.Hash(), e.Parts&blockstore.Payload)
			}
		}
	}
	return headless, err
}
