package statedb

import (
	"context"
	"errors"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// refill is the parts of an import that are being built from the blocks alone.
type refill struct {
	Parts []proof.Prefix // in path order
	// SoundAt is a height that all other parts have reached, so they are spared the writes up to it.
	SoundAt uint64
}

// Refill durably takes the missing parts of an import as they were at the genesis: empty. Rolling forward
// then needs every block, and builds them from those in one pass, however large they are.
func (s *Store) Refill() error {
	err := s.writer.advance(func(v *version) (*version, error) {
		if v.Importing == nil {
			return nil, errNoImport
		}
		next := *v
		next.Refill = &refill{v.Importing.Missing, v.Importing.Lowest}
		next.Importing = &Progress{Lowest: s.checkpointer.genesis.Height, Highest: v.Importing.Highest}
		return &next, nil
	})
	return errors.Join(err, s.Flush())
}

// UndoRefill durably empties the parts that have yet to catch up with the others, so that they are missing again.
func (s *Store) UndoRefill(ctx context.Context) error {
	err := s.writer.advance(func(v *version) (_ *version, err error) {
		if p, _ := v.importProgress(); !p.Refilling {
			return nil, nil
		}
		progress := &Progress{Missing: v.Refill.Parts, Lowest: v.Refill.SoundAt, Highest: v.Importing.Highest}
		for _, part := range progress.Missing {
			if v, err = s.withoutKeys(ctx, v, part, progress); err != nil {
				return nil, err
			}
		}
		next := *v
		next.Refill, next.Importing = nil, progress
		return &next, nil
	})
	return errors.Join(err, s.Flush())
}

// narrow leaves out of some blocks the writes that no part needs. A nil refill leaves out none.
func (f *refill) narrow(blocks Blocks) Blocks {
	return func(yield func(Block, error) bool) {
		for b, err := range blocks {
			if err == nil && f != nil && b.Ref.Height <= f.SoundAt {
				var needed []chain.Write
				for w := range b.Diff.Writes() {
					if f.needs(w.Key) {
						needed = append(needed, w)
					}
				}
				b.Diff = chain.NewDiff(needed)
			}
			if !yield(b, err) {
				return
			}
		}
	}
}

func (f *refill) needs(key []byte) bool { return anyHolds(f.Parts, pathOf(key).bits()) }

// anyHolds reports whether a path is under one of some disjoint prefixes, which are in order.
func anyHolds(parts []proof.Prefix, bits uint64) bool {
	i := sort.Search(len(parts), func(i int) bool { return parts[i].Bits > bits }) - 1
	return i >= 0 && bits <= lastOf(parts[i].Bits, parts[i].Len)
}
