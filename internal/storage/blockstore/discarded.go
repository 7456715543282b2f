package blockstore

import (
	"errors"

	"github.com/tessel-network/tessel/chain"
)

// keptDiscards is several reorgs as deep as the usual finality lag. Up to twice as many are remembered, in about 3 MB.
const keptDiscards = 16_384

// discards remembers where the blocks were that have been discarded since the start. Their
// records stay in the log until their segment is pruned, so this costs no disk, and a crash
// leaves nothing to clean up. When recent is full it replaces older.
type discards struct{ recent, older map[id]slot }

func (d *discards) add(s slot) {
	if !s.parts().Has(Header | Diff) {
		return
	}
	if d.recent == nil || len(d.recent) == keptDiscards {
		d.recent, d.older = map[id]slot{}, d.recent
	}
	d.recent[s.id] = s
}

func (x *index) discarded(block id) (slot, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	s, found := x.discards.recent[block]
	if !found {
		s, found = x.discards.older[block]
	}
	return s, found
}

// DiscardedHeader reads the header of a block that has lately been discarded, or fails with ErrNotFound.
func (s *Store) DiscardedHeader(block chain.Ref) (*chain.Header, error) {
	data, err := s.readDiscarded(block, kindHeader)
	if err != nil {
		return nil, err
	}
	return chain.DecodeHeader(data)
}

// DiscardedDiff is DiscardedHeader for the block's diff.
func (s *Store) DiscardedDiff(block chain.Ref) (*chain.Diff, error) {
	data, err := s.readDiscarded(block, kindDiff)
	if err != nil {
		return nil, err
	}
	return chain.DiffOf(data), nil
}

func (s *Store) readDiscarded(block chain.Ref, k kind) ([]byte, error) {
	slot, found := s.index.discarded(idOf(block.Hash))
	if !found {
		return nil, ErrNotFound
	}
	data, err := s.logs.data(record{kind: k, height: block.Height, id: slot.id, place: slot.places[k]})
	if errors.Is(err, ErrDamaged) {
		return nil, ErrNotFound // it has been pruned, or else is nothing that needs repair
	}
	return data, err
}
