package model

import (
	"iter"
	"maps"
	"math"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Store is a storage.Store. A commit is durable at once and as a whole, so a
// power cut changes nothing in it. One goroutine at a time may use it.
type Store struct {
	chain      *Chain
	parts      []blockstore.Parts // by block index
	top        uint64             // the highest height ever saved
	compacted  uint64             // payloads below it have been dropped
	progress   blockstore.Progress
	rules      []byte
	uncompared map[blockstore.Span][]*chain.Certificate
}

// Start is what a node has on its disk when it first starts.
type Start struct {
	// Head is the last block applied. It and its ancestors must have been added
	// to the Chain. Nil is an empty disk.
	Head *chain.Header
	// Certificate is for Head or one of its ancestors, or nil.
	Certificate *chain.Certificate
	// History and Slice say which payloads are held, as in stages.Config.
	History uint64
	Slice   blockstore.Slice
}

// NewDisk makes one node's store and state.
func (c *Chain) NewDisk(start Start) (*Store, *State) {
	store := &Store{chain: c}
	state := &State{chain: c, head: c.genesis, durable: c.genesis}
	if start.Head == nil || start.Head.Height == 0 {
		return store, state
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	head := c.byHash[start.Head.Hash()]
	state.head, state.durable = head, head

	if cert := start.Certificate; cert != nil {
		final := cert.Block
		state.final = final.Height
		store.progress.Certificate = cert
		store.progress.Final = []blockstore.Run{{First: 0, Last: final.Height, Hash: final.Hash}}
		if start.History > 0 && head.Header.Height > start.History {
			from := min(head.Header.Height-start.History+1, final.Height)
			store.progress.Kept = blockstore.Retention{From: from, Slice: start.Slice}
			store.compacted = from
		}
	}
	for b := head; b != c.genesis; b = c.byHash[b.Header.Parent] {
		if store.progress.Kept.Keeps(b.Header.Height) {
			store.add(b, blockstore.Whole)
		} else {
			store.add(b, blockstore.Header)
		}
		if b.Header.Height <= state.final {
			store.add(b, blockstore.Final)
		}
	}
	return store, state
}

// Clone copies the store, to bring a node back later with an old disk.
func (s *Store) Clone() *Store {
	clone := *s
	clone.parts = append([]blockstore.Parts(nil), s.parts...)
	clone.uncompared = maps.Clone(s.uncompared)
	return &clone
}

func (s *Store) add(b *block, parts blockstore.Parts) {
	if short := b.index + 1 - len(s.parts); short > 0 {
		s.parts = append(s.parts, make([]blockstore.Parts, short)...)
	}
	s.parts[b.index] |= parts
	s.top = max(s.top, b.Header.Height)
}

func (s *Store) held(b *block) blockstore.Parts {
	if b == nil || b.index >= len(s.parts) {
		return 0
	}
	return s.parts[b.index]
}

// Progress is the last that was committed.
func (s *Store) Progress() blockstore.Progress { return s.progress }

// Entries lists the saved headers from one height to another, lowest first.
func (s *Store) Entries(first, last uint64) ([]blockstore.Entry, error) {
	s.chain.mu.RLock()
	defer s.chain.mu.RUnlock()
	var entries []blockstore.Entry
	for height := first; height <= min(last, s.top); height++ {
		for _, b := range s.chain.byHeight[height] {
			if parts := s.held(b); parts.Has(blockstore.Header) {
				entries = append(entries, blockstore.Entry{Header: b.Header, Parts: parts})
			}
		}
	}
	return entries, nil
}

// Marked implements storage.Store.
func (s *Store) Marked(first, last uint64, marks blockstore.Parts) (heights []uint64, err error) {
	entries, err := s.Entries(first, last)
	for _, e := range entries {
		if e.Parts.Has(marks) {
			heights = append(heights, e.Header.Height)
		}
	}
	return heights, err
}

// Stretches is one span, as all of a modelled chain is in memory anyway.
func (s *Store) Stretches() []blockstore.Span { return []blockstore.Span{{First: 1, Last: s.top}} }

func (s *Store) find(hash chain.Hash, parts blockstore.Parts) (chain.Block, error) {
	s.chain.mu.RLock()
	defer s.chain.mu.RUnlock()
	if b := s.chain.byHash[hash]; s.held(b).Has(parts) {
		return b.Block, nil
	}
	return chain.Block{}, blockstore.ErrNotFound
}

// Find looks up the height of a saved header.
func (s *Store) Find(hash chain.Hash, _ func() error) (uint64, error) {
	b, err := s.find(hash, blockstore.Header)
	if err != nil {
		return 0, err
	}
	return b.Header.Height, nil
}

// Search is Find for many blocks, in one step.
func (s *Store) Search(hashes []chain.Hash, _ uint64) iter.Seq2[[]chain.Ref, error] {
	return func(yield func([]chain.Ref, error) bool) {
		var found []chain.Ref
		for _, hash := range hashes {
			if height, err := s.Find(hash, nil); err == nil {
				found = append(found, chain.Ref{Height: height, Hash: hash})
			}
		}
		yield(found, nil)
	}
}

// Headless returns none, as this store is never damaged.
func (s *Store) Headless(_, _ uint64) (blockstore.Headless, error) { return nil, nil }

// TakeLost returns none, as this store is never damaged.
func (s *Store) TakeLost() blockstore.Spans { return nil }

// UncomparedHeights implements storage.Store.
func (s *Store) UncomparedHeights() (heights blockstore.Spans, _ error) {
	for stretch := range s.uncompared {
		heights = heights.With(stretch.First, stretch.Last)
	}
	return heights, nil
}

// Uncompared implements storage.Store.
func (s *Store) Uncompared(height uint64) ([]*chain.Certificate, error) {
	return s.uncompared[blockstore.UncomparedStretch(height)], nil
}

// SetUncompared implements storage.Store.
func (s *Store) SetUncompared(height uint64, list []*chain.Certificate) error {
	if s.uncompared == nil {
		s.uncompared = map[blockstore.Span][]*chain.Certificate{}
	}
	s.uncompared[blockstore.UncomparedStretch(height)] = list
	return nil
}

// Rules implements storage.Store.
func (s *Store) Rules() [2][]byte { return [2][]byte{s.rules, s.rules} }

// SaveRules implements storage.Store.
func (s *Store) SaveRules(record []byte) error {
	s.rules = record
	return nil
}

// Unread implements storage.Store.
func (s *Store) Unread() error { return nil }

// FoundDamage is false, as this store is never damaged.
func (s *Store) FoundDamage() bool { return false }

// Body reads a saved body.
func (s *Store) Body(block chain.Ref) (*chain.Body, error) {
	b, err := s.find(block.Hash, blockstore.Body)
	return b.Body, err
}

// Diff reads a saved diff.
func (s *Store) Diff(block chain.Ref) (*chain.Diff, error) {
	b, err := s.find(block.Hash, blockstore.Diff)
	return b.Diff, err
}

// DiscardedHeader finds nothing, as nobody subscribes to a model.
func (s *Store) DiscardedHeader(chain.Ref) (*chain.Header, error) { return nil, blockstore.ErrNotFound }

// DiscardedDiff finds nothing either.
func (s *Store) DiscardedDiff(chain.Ref) (*chain.Diff, error) { return nil, blockstore.ErrNotFound }

// Commit saves a batch.
func (s *Store) Commit(batch *blockstore.Batch) error {
	for _, put := range batch.Puts {
		s.add(s.chain.intern(chain.Block{Header: put.Header, Body: put.Body, Diff: put.Diff}), put.Parts)
	}
	s.chain.mu.RLock()
	defer s.chain.mu.RUnlock()
	for _, ref := range batch.Pardons {
		if b := s.chain.byHash[ref.Hash]; s.held(b) != 0 {
			s.parts[b.index] &^= blockstore.Invalid
		}
	}
	for _, ref := range batch.Discards {
		if b := s.chain.byHash[ref.Hash]; s.held(b) != 0 {
			s.parts[b.index] = 0
		}
	}
	if batch.Progress != nil {
		s.progress = *batch.Progress
		s.progress.Final = append([]blockstore.Run(nil), s.progress.Final...)
	}
	return nil
}

// Compact drops the payloads that keep does not name.
func (s *Store) Compact(keep blockstore.Retention) error {
	s.chain.mu.RLock()
	defer s.chain.mu.RUnlock()
	for ; s.compacted < min(keep.From, s.top+1); s.compacted++ {
		for _, b := range s.chain.byHeight[s.compacted] {
			if s.held(b) != 0 && !keep.Keeps(s.compacted) {
				s.parts[b.index] &^= blockstore.Payload
			}
		}
	}
	return nil
}

// Overdue reports no backlog, as Compact drops everything at once.
func (s *Store) Overdue(blockstore.Retention) bool { return false }

// BytesBelow finds nothing to free.
func (s *Store) BytesBelow(uint64) int64 { return 0 }

// OldestWithin has no room for blocks beyond their count.
func (s *Store) OldestWithin(int64, int64) uint64 { return math.MaxUint64 }
