package statedb

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// Peers have no state below their finalized block. So the parts that a salvage lacks may come only as they are at a
// later block than the caller may end at. Most of their keys are the same at both, and the root shows whether all are.

// supplied lists the chunks that an import has been given since it was salvaged from a whole state.
type supplied struct {
	Chunks []suppliedChunk
	// Replaced has the sound entries that were under those chunks, as encoded writes.
	Replaced []byte `json:",omitempty"`
	// Unlisted is the highest block of the chunks that the list had no room for.
	Unlisted uint64 `json:",omitempty"`
	// Lost has the leaves of which the salvage found only the hashes.
	Lost []lostLeaf `json:",omitempty"`
}

type suppliedChunk struct {
	Prefix proof.Prefix
	Height uint64
}

// maxSupplied bounds that list.
const maxSupplied = 1 << 12

// maxReplacedBytes bounds those entries, which are in every manifest. One that its chunk agrees with
// is needed only if another chunk replaces it, so beyond maxAgreedBytes those are left out.
const maxReplacedBytes, maxAgreedBytes = 1 << 20, 256 << 10

// with returns nil if the list is not kept. The view is of the import without the chunks.
func (s *supplied) with(chunks []*proof.Chunk, before *View) *supplied {
	if s == nil {
		return nil
	}
	next := &supplied{slices.Clone(s.Chunks), slices.Clip(s.Replaced), s.Unlisted, s.Lost}
	for _, c := range chunks {
		if len(next.Chunks) < maxSupplied {
			next.Chunks = append(next.Chunks, suppliedChunk{c.Prefix, c.Height})
		} else {
			next.Unlisted = max(next.Unlisted, c.Height)
		}
		next.Replaced = s.appendReplaced(next.Replaced, c, before)
	}
	return next
}

// appendReplaced adds the salvaged entries under a chunk, as far as they fit.
// They serve only a guess, so any may be left out.
func (s *supplied) appendReplaced(replaced []byte, c *proof.Chunk, before *View) []byte {
	sound, err := before.Export(c.Prefix, proof.MaxChunkBytes)
	if err != nil || len(sound.Entries) == 0 {
		return replaced
	}
	suppliedAt, later := s.heights(), valuesOf(c.Entries)
	for w := range chain.WritesOf(sound.Entries) {
		maxBytes := maxReplacedBytes
		if bytes.Equal(w.Value, later[string(w.Key)]) {
			maxBytes = maxAgreedBytes
		}
		salvaged := c.Prefix.Holds(new(proof.PathOf(w.Key))) && suppliedAt(w.Key) == 0 // an export may show a neighbour
		if salvaged && len(replaced)+w.EncodedBytes() <= maxBytes {
			replaced = w.Append(replaced)
		}
	}
	return replaced
}

// valuesOf has the first value of each key in some encoded writes.
func valuesOf(writes []byte) map[string][]byte {
	values := map[string][]byte{}
	for w := range chain.WritesOf(writes) {
		if values[string(w.Key)] == nil {
			values[string(w.Key)] = w.Value
		}
	}
	return values
}

// MarkSalvaged durably says that an import is all that was sound of a state which another store had.
func (s *Store) MarkSalvaged() error {
	err := s.writer.advance(func(v *version) (*version, error) {
		if v.Importing == nil {
			return nil, errNoImport
		}
		next := *v
		next.Supplied = new(supplied)
		return &next, nil
	})
	return cmp.Or(err, s.Flush())
}

// heights returns a function that gives the highest block at which a key has been supplied, or zero.
func (s *supplied) heights() func(key []byte) uint64 {
	byPrefix, depths := map[proof.Prefix]uint64{}, []uint8(nil)
	for _, c := range s.Chunks {
		if byPrefix[c.Prefix] = max(byPrefix[c.Prefix], c.Height); !slices.Contains(depths, c.Prefix.Len) {
			depths = append(depths, c.Prefix.Len)
		}
	}
	return func(key []byte) (height uint64) {
		path := proof.Prefix{Bits: pathOf(key).bits(), Len: proof.MaxPrefixBits}
		for _, depth := range depths {
			height = max(height, byPrefix[path.Truncate(depth)])
		}
		return height
	}
}

// FinishImportBelow tries to finish a complete import at a block from Lowest up, and below some of its chunks. Blocks
// are those up to end. Saved are any from Highest down, in that order, and end's diff is not used. It reports whether the
// state then has end's root. If not, the import has only been rolled forward, and can still be finished at Highest.
//
// Blocks may go on above end, with final ones that are valid if their roots are right. If the state has only the hashes
// of some values at end, it checks each root up to the block that replaces the last of those, and that is then the head.
func (s *Store) FinishImportBelow(ctx context.Context, blocks, saved Blocks, end Block, base chain.Ref) (finished bool, _ error) {
	if p, _ := s.Importing(); !p.Salvaged || len(p.Missing) > 0 || end.Ref.Height < p.Lowest {
		return false, nil
	}
	if err := s.RollImport(ctx, upTo(end.Ref.Height, blocks), end.Ref.Height); err != nil {
		return false, err
	}
	err := s.writer.moveHead(func(v *version) (*version, error) {
		v, takenAsNew, err := s.backdated(ctx, v, saved, end.Ref.Height)
		head := end.Ref
		if err == nil && v.root.hash != end.Root {
			v, head, err = s.writer.pastLostValues(ctx, v, takenAsNew, end, blocks)
		}
		if err != nil || v == nil {
			return nil, err
		}
		v, err = s.writer.finished(v, head, base)
		finished = err == nil
		return v, err
	}, true)
	return finished, cmp.Or(err, s.Flush())
}

// backdated takes the writes above a height out of an import's chunks. Each such key gets its last saved value
// from up to there. One that has none gets its salvaged value, or else is taken to be new, which is a guess.
// If some chunks are not listed, a key is taken to be of one if it has the value of such a write.
func (s *Store) backdated(ctx context.Context, v *version, saved Blocks, height uint64) (_ *version, takenAsNew []string, _ error) {
	suppliedAt, tooNew := v.Supplied.heights(), map[string]bool{}
	for b, err := range saved {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, nil, err
		}
		if b.Ref.Height <= height && len(tooNew) == 0 || int64(len(tooNew)) > s.writer.budget.lostKeys() {
			break
		}
		var older []byte
		for write := range b.Diff.Writes() {
			switch {
			case b.Ref.Height > height && b.Ref.Height <= suppliedAt(write.Key):
				tooNew[string(write.Key)] = true
			case b.Ref.Height > height && b.Ref.Height <= v.Supplied.Unlisted:
				value, err := (&View{store: s, tree: v.root}).Get(write.Key)
				if err != nil {
					return nil, nil, err
				}
				if bytes.Equal(value, write.Value) {
					tooNew[string(write.Key)] = true
				}
			case b.Ref.Height <= height && tooNew[string(write.Key)]:
				older = write.Append(older)
				delete(tooNew, string(write.Key))
			}
		}
		if len(older) == 0 {
			continue
		}
		if v, err = s.writer.withEntries(v, [][]byte{older}, v.Importing, 0); err != nil {
			return nil, nil, err
		}
	}
	salvaged := valuesOf(v.Supplied.Replaced)
	var rest []byte
	for _, key := range slices.Sorted(maps.Keys(tooNew)) {
		rest = chain.Write{Key: []byte(key), Value: salvaged[key]}.Append(rest)
		if salvaged[key] == nil {
			takenAsNew = append(takenAsNew, key)
		}
	}
	v, err := s.writer.withEntries(v, [][]byte{rest}, v.Importing, 0)
	return v, takenAsNew, err
}
