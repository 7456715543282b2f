package statedb

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// A value that waited for the sweep, or was alone in its group, leaves its hash behind, and a root needs no more than that. No such
// state can be read or swept, so it is never published. It only serves to check the roots of the blocks that replace those values.

// lostLeaf is the hash of a lost value's leaf, and the start of its path.
type lostLeaf struct {
	Bits uint64
	Hash chain.Hash
}

// maxLostLeaves bounds their list, which is in every manifest of the repair.
const maxLostLeaves = 1 << 12

// noteLoneLeaf keeps the hash of a damaged group of one entry, which is that of its leaf, if the key
// can still be read and none of some later leaves is over it.
//
// The key must not be guessed from later blocks. Any key of the group would give the same root, so
// the node could not tell a block that replaces this one from a block that adds another and drops it.
func (s *salvager) noteLoneLeaf(group *tile, at proof.Prefix, left []byte, over []leaf) {
	if group.keys != one || len(left) < chain.WriteOverheadBytes || len(s.lone) >= maxLostLeaves {
		return
	}
	keyEnd := min(chain.WriteOverheadBytes+int(binary.BigEndian.Uint16(left)), len(left))
	key := left[chain.WriteOverheadBytes:keyEnd]
	if _, replaced := findLeaf(over, pathOf(key)); !replaced && at.Holds(new(proof.PathOf(key))) {
		s.lone = append(s.lone, lostLeaf{pathOf(key).bits(), group.hash})
	}
}

func (s *salvager) lostLeaves() (leaves []lostLeaf) {
	for hash, key := range s.lost {
		leaves = append(leaves, lostLeaf{key.bits, hash})
	}
	leaves = append(leaves, s.lone[:min(len(s.lone), max(maxLostLeaves-len(leaves), 0))]...)
	slices.SortFunc(leaves, func(a, b lostLeaf) int { return cmp.Compare(a.Bits, b.Bits) })
	return leaves[:min(len(leaves), maxLostLeaves)]
}

// pastLostValues gives their lost leaves back to some keys that a guess at a block lacks. If it then has that block's root, it applies
// the later blocks until all those leaves are replaced. It returns nil unless every root was right.
func (w *writer) pastLostValues(ctx context.Context, v *version, lacking []string, from Block, blocks Blocks) (*version, chain.Ref, error) {
	edits, hashOnly := w.lostEdits(v.Supplied.Lost, lacking)
	if len(edits) == 0 {
		return nil, chain.Ref{}, nil
	}
	lastEnd := sum(w.ends()) + uint64(w.directory.freeBytes()/crampedShare)
	v, _, err := w.derive(v, w.newPass(v, v.Importing.Highest, nil), edits, 0)
	if err == nil && v.root.hash == from.Root {
		for b, readErr := range Above(from.Ref.Height, blocks) {
			if err = cmp.Or(readErr, ctx.Err(), checkHeights(from.Ref.Height, []Block{b})); err != nil || sum(w.ends()) > lastEnd {
				break
			}
			if v, err = w.withEntries(v, sourcesOf([]Block{b}), v.Importing, 0); err != nil || v.root.hash != b.Root {
				break
			}
			for write := range b.Diff.Writes() {
				delete(hashOnly, string(write.Key))
			}
			if from = b; len(hashOnly) == 0 {
				return v, b.Ref, nil
			}
		}
	}
	if errors.Is(err, ErrCorrupt) { // a page that overflows needs its values
		err = nil
	}
	return nil, chain.Ref{}, err
}

// lostEdits finds the lost leaves of some keys. Their places are made up, so reading one fails as damage does.
func (w *writer) lostEdits(lost []lostLeaf, keys []string) (edits []edit, found map[string]bool) {
	found = map[string]bool{}
	for _, key := range keys {
		p := pathOf([]byte(key))
		if i, ok := slices.BinarySearchFunc(lost, p.bits(), func(l lostLeaf, bits uint64) int { return cmp.Compare(l.Bits, bits) }); ok {
			e := edit{leaf: leaf{path: *p, hash: lost[i].Hash}, source: logged}
			e.setPlace(w.logs[valueLog].end.Load(), 1)
			edits, found[key] = append(edits, e), true
		}
	}
	slices.SortFunc(edits, func(a, b edit) int { return a.path.compare(&b.path) })
	return edits, found
}
