package blockstore

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// maxPrintPages bounds the fingerprints in memory to 40 MiB, which is 10 million blocks.
// A search that goes further down reads the pages there.
const maxPrintPages = 2560

// Find looks up the height of a block of which anything is saved, even if its header has
// been lost, or fails with ErrNotFound. Recent blocks are found soonest. An unknown one takes a pass through
// the whole index, so between two pages it calls any yield, and ends with an error of that.
func (s *Store) Find(hash chain.Hash, yield func() error) (uint64, error) {
	blocks, numbers := newSought([]chain.Hash{hash}), s.index.between(0, math.MaxUint64)
	for left, number := range slices.Backward(numbers) {
		found, err := s.index.search(number, blocks)
		if len(found) > 0 {
			return found[0].Height, nil
		}
		if err == nil && yield != nil && left > 0 {
			err = yield()
		}
		if err != nil {
			return 0, err
		}
	}
	return 0, ErrNotFound
}

// Search is Find for many blocks, in one pass. Each step gives those in one page of the
// index, highest first. It ends with the page that has a height.
func (s *Store) Search(hashes []chain.Hash, lowest uint64) iter.Seq2[[]chain.Ref, error] {
	return func(yield func([]chain.Ref, error) bool) {
		blocks := newSought(hashes)
		for _, number := range slices.Backward(s.index.between(lowest, math.MaxUint64)) {
			if !yield(s.index.search(number, blocks)) {
				return
			}
		}
	}
}

// sought is the blocks of one search.
type sought struct {
	hashes map[id]chain.Hash
	prints map[uint32]bool
	// starts has a bit for the first two bytes of each print. It rules out
	// nearly every slot in less time than a map would take.
	starts [1 << 16 / 64]uint64
}

func newSought(hashes []chain.Hash) *sought {
	s := &sought{hashes: map[id]chain.Hash{}, prints: map[uint32]bool{}}
	for _, hash := range hashes {
		mark := printOf(idOf(hash))
		s.hashes[idOf(hash)], s.prints[mark] = hash, true
		s.starts[mark>>22] |= 1 << (mark >> 16 % 64)
	}
	return s
}

func printOf(block id) uint32 { return binary.BigEndian.Uint32(block[:]) }

func (s *sought) hasPrint(mark uint32) bool {
	return s.starts[mark>>22]>>(mark>>16%64)&1 == 1 && s.prints[mark]
}

func (s *sought) hasAny(prints []uint32) bool {
	for _, mark := range prints {
		if s.hasPrint(mark) {
			return true
		}
	}
	return false
}

// search looks for blocks in one page.
func (x *index) search(number uint64, blocks *sought) (found []chain.Ref, err error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	prints, known := x.prints[number]
	if known && !blocks.hasAny(prints) {
		return nil, nil
	}
	p, err := x.page(number)
	if p == nil {
		return nil, err
	}
	prints = make([]uint32, len(p.slots))
	for i, s := range slices.Backward(p.slots) {
		prints[i] = printOf(s.id)
		if !blocks.hasPrint(prints[i]) || s.parts() == 0 {
			continue
		}
		if hash, wanted := blocks.hashes[s.id]; wanted {
			found = append(found, chain.Ref{Height: number*pageHeights + uint64(s.offset), Hash: hash})
		}
	}
	x.keepPrints(number, prints)
	return found, nil
}

// keepPrints remembers the prints of a page, if it is among the highest that have been searched.
func (x *index) keepPrints(number uint64, prints []uint32) {
	x.prints[number] = prints
	if len(x.prints) <= maxPrintPages {
		return
	}
	for other := range x.prints {
		number = min(number, other)
	}
	delete(x.prints, number)
}
